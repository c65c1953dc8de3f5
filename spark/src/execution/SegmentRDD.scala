package io.lazyjoin.spark.execution

import java.lang.ref.Cleaner

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import io.lazyjoin.spark.cluster.{ClusterRef, DriverHost}
import org.apache.spark.{Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * A join's result, whose tasks read its segments in the executors that hold them. Like the files of
 * a shuffle, the result is kept until the driver has garbage-collected this RDD.
 */
private final class SegmentRDD private (
    context: SparkContext,
    @transient private val joined: Joined,
    @transient private val planned: Array[Partition],
    cluster: ClusterRef,
    table: String,
    shape: BatchShape)
    extends RDD[ColumnarBatch](context, Nil) {

  override protected def getPartitions: Array[Partition] = planned

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    partition.asInstanceOf[SegmentPartition].location.toSeq

  override def compute(partition: Partition, task: TaskContext): Iterator[ColumnarBatch] = {
    val segments = partition.asInstanceOf[SegmentPartition].segments
    val reader = new SegmentReader(cluster.connect(), table, segments, shape, task)
    task.addTaskCompletionListener[Unit](_ => reader.close())
    reader
  }
}

private final case class Segment(version: String, index: Int, rows: Long, bytes: Long)

private final case class SegmentPartition(
    index: Int,
    segments: Seq[Segment],
    location: Option[String])
    extends Partition

private object SegmentRDD {
  private val cleaner = Cleaner.create()

  def apply(context: SparkContext, conf: SQLConf, joined: Joined, shape: BatchShape): SegmentRDD = {
    val lease = joined.lease
    cleaner.register(joined, () => lease.release())
    // This is the rule by which Spark sizes the tasks that read files.
    val taskBytes = (joined.summary.get("bytes").asLong / context.defaultParallelism)
      .max(conf.filesOpenCostInBytes).min(conf.filesMaxPartitionBytes)
    val groups = byReader(lease).toSeq.flatMap { case (location, segments) =>
      pack(segments, taskBytes).map(location -> _)
    }
    val partitions = groups.zipWithIndex.map { case ((location, segments), index) =>
      SegmentPartition(index, segments, location)
    }
    new SegmentRDD(context, joined, partitions.toArray, lease.cluster.ref, lease.job, shape)
  }

  /** Gives each segment to the executor, among those that hold it, that has the least to read. */
  private def byReader(lease: DriverHost#Lease): Map[Option[String], Seq[Segment]] = {
    val executors = DriverHost.current.executors
    def locationOf(worker: String) = for {
      id <- lease.cluster.executorOf(worker)
      executor <- executors.get(id)
    } yield s"executor_${executor.executorHost}_$id"

    val locations = mutable.Map.empty[String, Option[String]]
    val loads = mutable.Map.empty[Option[String], Long].withDefaultValue(0)
    val listing = lease.cluster.client.run("segments", lease.job)
    val version = listing.get("exact_version").asText
    val listed = listing.get("segments").asScala.toSeq
    val assigned = listed.filter(_.get("rows").asLong > 0).map { json =>
      val segment =
        Segment(version, json.get("index").asInt, json.get("rows").asLong, json.get("bytes").asLong)
      val holders = json.get("holders").asScala.map(_.get("address").asText)
      val reader = holders.flatMap(it => locations.getOrElseUpdate(it, locationOf(it)))
        .minByOption(it => loads(Some(it)))
      loads(reader) += segment.bytes
      reader -> segment
    }
    assigned.groupMap { case (reader, _) => reader } { case (_, segment) => segment }
  }

  /** Cuts one executor's segments into runs of about `taskBytes` each. */
  private def pack(segments: Seq[Segment], taskBytes: Long): Seq[Seq[Segment]] = {
    val starts = segments.zip(segments.scanLeft(0L)(_ + _.bytes)).toMap
    segments.groupBy(starts(_) / taskBytes).values.toSeq
  }
}
