package io.lazyjoin.spark.writes

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.spark.sql.SparkSession

/** What a user can ask of Parquet files that lazyjoin's would not have. Each keeps a write in Spark. */
private object WriterSettings {

  /** If the user has set one of these to anything else, only Spark's writer can comply. */
  private val Fixed = Map(
    "spark.sql.files.maxRecordsPerFile" -> "0",
    "spark.sql.parquet.writeLegacyFormat" -> "false",
    "spark.sql.parquet.outputTimestampType" -> "TIMESTAMP_MICROS",
    "spark.sql.parquet.datetimeRebaseModeInWrite" -> "CORRECTED",
    "spark.sql.parquet.int96RebaseModeInWrite" -> "CORRECTED")

  /**
   * For plain Parquet and for Delta, which both use Spark's own writer.
   *
   * @param codec the one that this write asks for, in place of the session's
   */
  def checkForSparksWriter(codec: Option[String], session: SparkSession): Unit = {
    val conf = session.sessionState.conf
    def ifSet(key: String) = Option.when(conf.contains(key))(conf.getConfString(key))
    for ((key, usual) <- Fixed if ifSet(key).exists(!_.equalsIgnoreCase(usual)))
      StaysInSpark.because(s"$key is set")
    checkForAnyWriter(codec.orElse(ifSet("spark.sql.parquet.compression.codec")), session)
  }

  /** lazyjoin's files get the bucket's default encryption, and never a key of Spark's choosing. */
  def checkForAnyWriter(codec: Option[String], session: SparkSession): Unit = {
    for (asked <- codec if !asked.equalsIgnoreCase("zstd"))
      StaysInSpark.because(s"it asks for $asked, and lazyjoin writes zstd")
    val keys =
      """^(fs\.s3a\..*(encryption.algorithm|encryption\.key)|parquet\.(crypto|encryption)\..*)$"""
    StaysInSpark.when(
      !session.sessionState.newHadoopConf().getValByRegex(keys).isEmpty,
      "Spark is set to encrypt what it writes")
  }
}
