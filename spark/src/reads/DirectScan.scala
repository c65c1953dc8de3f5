package io.lazyjoin.spark.reads

import java.util.OptionalLong

import scala.jdk.CollectionConverters._

import io.lazyjoin.spark.cluster.{Client, LazyJoinException, Segment}
import io.lazyjoin.spark.execution.{BatchRows, BatchShape, SegmentReader, Shares}
import org.apache.spark.TaskContext
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.connector.metric.{CustomMetric, CustomSumMetric, CustomTaskMetric}
import org.apache.spark.sql.connector.read._
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.{ColumnarBatch, ColumnVector}

/** A scan whose tasks each read some segments from one of their holders, or else from the other. */
private final case class DirectScan(
    version: Version,
    readSchema: StructType,
    conjuncts: Seq[String])
    extends Batch
    with SupportsReportStatistics
    with Logging {

  /** The filter, if lazyjoin takes it, and the segments that it does not rule out. */
  private lazy val (filter, plan) = {
    def planned(filter: Option[String]) = {
      val flags = filter.map("--where=" + _).toSeq ++ columnFlags(version.schema)
      filter -> version.client.run("plan-read" +: version.arguments(flags): _*)
    }
    try planned(Option.when(conjuncts.nonEmpty)(conjuncts.mkString(" AND ")))
    catch {
      case error: LazyJoinException if error.kind == "bad_filter" =>
        logWarning(s"lazyjoin: Spark alone filters ${version.name}: ${error.getMessage}")
        planned(None)
    }
  }

  private lazy val segments = plan.get("segments").asScala.toSeq

  override def description(): String =
    s"LazyJoinScan ${version.name}${filter.fold("")(" where " + _)}"

  override def toBatch: Batch = this

  override def columnarSupportMode(): Scan.ColumnarSupportMode =
    if (BatchRows.areFlat(readSchema.map(_.dataType))) Scan.ColumnarSupportMode.SUPPORTED
    else Scan.ColumnarSupportMode.UNSUPPORTED

  override def supportedCustomMetrics(): Array[CustomMetric] = Array(new FetchedBytes)

  override def estimateStatistics(): Statistics = new Statistics {
    private def total(name: String) = OptionalLong.of(segments.map(_.get(name).asLong).sum)
    override def sizeInBytes(): OptionalLong = total("decoded_bytes")
    override def numRows(): OptionalLong = total("rows")
  }

  override def planInputPartitions(): Array[InputPartition] = {
    val held = segments.map(Segment.held(plan.get("exact_version").asText, _))
    val context = SparkSession.active.sparkContext
    val taskBytes = Shares.taskBytes(held.map(_._1.bytes).sum, context, SQLConf.get)
    Shares.divide(held, Some(_), taskBytes).map[InputPartition] { case (holder, segments) =>
      val flags = Seq("--spark-types", Segment.flag(segments)) ++ holder.toSeq.flatMap(it =>
        Seq(s"--prefer=$it", "--unless-slower")) ++
        filter.map("--where=" + _) ++ columnFlags(readSchema)
      Share(version.arguments(flags), Option.when(filter.isEmpty)(segments.map(_.rows).sum), holder)
    }.toArray
  }

  override def createReaderFactory(): PartitionReaderFactory =
    ShareReaders(version.client, BatchShape(readSchema.map(_.dataType), readSchema.indices))

  private def columnFlags(schema: StructType) = schema.map("--column=" + _.name)
}

private final case class Share(arguments: Seq[String], rows: Option[Long], holder: Option[String])
    extends InputPartition {
  override def preferredLocations(): Array[String] =
    holder.map(it => it.take(it.lastIndexOf(':'))).toArray
}

private final case class ShareReaders(client: Client, shape: BatchShape)
    extends PartitionReaderFactory {
  private val CountedRowsMax = 1L << 20

  override def supportColumnarReads(partition: InputPartition): Boolean =
    BatchRows.areFlat(shape.types)

  override def createReader(partition: InputPartition): PartitionReader[InternalRow] =
    read(partition)(BatchRows(_, shape.types))

  override def createColumnarReader(partition: InputPartition): PartitionReader[ColumnarBatch] =
    read(partition)(identity)

  private def read[T](partition: InputPartition)(items: Iterator[ColumnarBatch] => Iterator[T]) =
    partition.asInstanceOf[Share] match {
      // To count rows, the manifest is enough.
      case Share(_, Some(rows), _) if shape.types.isEmpty =>
        val sizes = Iterator.iterate(rows)(_ - CountedRowsMax).takeWhile(_ > 0)
        val noColumns = Array.empty[ColumnVector]
        val batches = sizes.map(it => new ColumnarBatch(noColumns, it.min(CountedRowsMax).toInt))
        new Items(items(batches))
      case Share(arguments, rows, _) =>
        val reader = new SegmentReader(client, arguments, rows, shape, TaskContext.get())
        new Items(items(reader)) {
          override def close(): Unit = reader.close()
          override def currentMetricsValues(): Array[CustomTaskMetric] =
            Array(new CustomTaskMetric {
              override def name(): String = new FetchedBytes().name()
              override def value(): Long = reader.fetchedBytes
            })
        }
    }
}

private class Items[T](items: Iterator[T]) extends PartitionReader[T] {
  private var current = Option.empty[T]

  override def next(): Boolean = {
    current = items.nextOption()
    current.isDefined
  }
  override def get(): T = current.get
  override def close(): Unit = ()
}

/** Spark makes this by its name. */
final class FetchedBytes extends CustomSumMetric {
  override def name(): String = "fetchedBytes"
  override def description(): String = "bytes fetched from workers"
}
