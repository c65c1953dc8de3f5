package io.lazyjoin.spark.writes

import java.util.Locale

import scala.jdk.CollectionConverters._

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.expressions.objects.AssertNotNull
import org.apache.spark.sql.catalyst.plans.logical.Sort
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.datasources.WriteFiles
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat

/** Decides whether lazyjoin's files are what a write to a plain Parquet table has asked for. */
private object ParquetWrite {

  /** Options that change nothing in the files, or that are checked below. */
  private val KnownOptions = Set(
    "path",
    "compression",
    "mergeschema",
    "partitionoverwritemode",
    "serialization.format",
    "__partition_columns")

  /** These commit a job by adding its tasks' files, and so leave lazyjoin's where they are put. */
  private val Committers = Map(
    "spark.sql.sources.commitProtocolClass" ->
      Set("SQLHadoopMapReduceCommitProtocol", "PathOutputCommitProtocol"),
    "spark.sql.parquet.output.committer.class" ->
      Set("ParquetOutputCommitter", "BindingParquetOutputCommitter"))
  private val S3Committers = Set("file", "magic")

  /** If the user has set one of these to anything else, only Spark's writer can comply. */
  private val Fixed = Map(
    "spark.sql.files.maxRecordsPerFile" -> "0",
    "spark.sql.parquet.writeLegacyFormat" -> "false",
    "spark.sql.parquet.outputTimestampType" -> "TIMESTAMP_MICROS",
    "spark.sql.parquet.datetimeRebaseModeInWrite" -> "CORRECTED",
    "spark.sql.parquet.int96RebaseModeInWrite" -> "CORRECTED")

  def plan(write: WriteFiles, session: SparkSession): SparkPlan = {
    val format = write.fileFormat
    StaysInSpark.when(format.getClass != classOf[ParquetFileFormat], s"it writes $format")
    StaysInSpark.when(write.bucketSpec.isDefined, "the table is bucketed")
    write.partitionColumns.foreach(it => Layout.checkPartitionType(it.name, it.dataType))
    checkSettings(write, session)

    // Spark sorts rows by their partition only so that its tasks have one file open at a time.
    def isByPartition(order: SortOrder) = write.partitionColumns.exists(order.child.semanticEquals)
    val rows = write.child match {
      case sort: Sort if !sort.global && sort.order.forall(isByPartition) => sort.child
      case other => other
    }
    // Every column of a plain Parquet file is optional, so its layout refuses no null.
    StaysInSpark.when(
      rows.exists(_.expressions.exists(_.exists(_.isInstanceOf[AssertNotNull]))),
      "Spark checks one of its columns for nulls")
    val join = WrittenJoin(rows, session)
    ParquetWriteExec(ParquetFilesExec(write.child.output, s"writes Parquet, $join"))(write, join)
  }

  private def checkSettings(write: WriteFiles, session: SparkSession): Unit = {
    val conf = session.sessionState.conf
    def ifSet(key: String) = Option.when(conf.contains(key))(conf.getConfString(key))
    val options = write.options.map { case (key, value) => key.toLowerCase(Locale.ROOT) -> value }
    for (option <- options.keys if !KnownOptions(option))
      StaysInSpark.because(s"it has the option $option")
    for ((key, usual) <- Fixed if ifSet(key).exists(!_.equalsIgnoreCase(usual)))
      StaysInSpark.because(s"$key is set")
    val codec = options.get("compression").orElse(ifSet("spark.sql.parquet.compression.codec"))
    Layout.checkCompression(codec)

    val hadoop = session.sessionState.newHadoopConf()
    Layout.checkEncryption(hadoop)
    for ((key, known) <- Committers; name <- ifSet(key) if !known(name.split('.').last))
      StaysInSpark.because(s"it is committed by $name")
    val s3Committers = hadoop.getValByRegex("""^fs\.s3a\.(bucket\..*\.)?committer\.name$""")
    for (name <- s3Committers.values.asScala if !S3Committers(name))
      StaysInSpark.because(s"S3A's $name committer may delete files that it has not written")
  }
}
