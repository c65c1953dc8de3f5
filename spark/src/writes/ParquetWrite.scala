package io.lazyjoin.spark.writes

import java.util.Locale

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.expressions.objects.AssertNotNull
import org.apache.spark.sql.catalyst.plans.logical.Sort
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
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

  def plan(write: WriteFiles, session: SparkSession): SparkPlan = {
    val format = write.fileFormat
    StaysInSpark.when(format.getClass != classOf[ParquetFileFormat], s"it writes $format")
    StaysInSpark.when(write.bucketSpec.isDefined, "the table is bucketed")
    write.partitionColumns.foreach(it => Layout.checkPartitionType(it.name, it.dataType))
    checkSettings(write, session)
    // Spark notes such a length in the footer without enforcing it, and a layout cannot.
    for (column <- write.child.output if CharVarcharUtils.getRawType(column.metadata).isDefined)
      StaysInSpark.because(s"${column.name} has a declared length")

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
    val options = write.options.map { case (key, value) => key.toLowerCase(Locale.ROOT) -> value }
    for (option <- options.keys if !KnownOptions(option))
      StaysInSpark.because(s"it has the option $option")
    WriterSettings.checkForSparksWriter(options.get("compression"), session)
  }
}
