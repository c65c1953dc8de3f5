package io.lazyjoin.spark.execution

import java.lang.ref.Cleaner

import scala.annotation.tailrec

import io.lazyjoin.spark.cluster._
import org.apache.spark.{Partition, SparkContext, TaskContext, TaskKilledException}
import org.apache.spark.rdd.{DeterministicLevel, RDD}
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
    job: String,
    shape: BatchShape)
    extends RDD[ColumnarBatch](context, Nil) {

  override protected def getPartitions: Array[Partition] = planned

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    partition.asInstanceOf[SegmentPartition].location.toSeq

  /** A segment that is made again has the same rows in another order, as a shuffle's part does. */
  override protected def getOutputDeterministicLevel: DeterministicLevel.Value =
    DeterministicLevel.UNORDERED

  override def compute(partition: Partition, task: TaskContext): Iterator[ColumnarBatch] = {
    val segments = partition.asInstanceOf[SegmentPartition].segments
    @tailrec def locate(hasFailed: Boolean): Found =
      ExecutorHost.current.locate(Locate(job, segments.map(_.index), hasFailed)) match {
        case found: Found => found
        case Recomputing if task.isInterrupted() => throw new TaskKilledException
        case Recomputing =>
          Thread.sleep(SegmentRDD.PollMillis)
          locate(hasFailed = false)
      }
    val (client, found) = (cluster.connect(), locate(hasFailed = false))
    val arguments = Seq(found.table, Segment.flag(found.segments)) ++
      found.segments.headOption.map("--if-version=" + _.version) ++
      client.localWorker.map("--prefer=" + _)
    val reader = new SegmentReader(client, arguments, Some(segments.map(_.rows).sum), shape, task)
    task.addTaskCompletionListener[Unit](_ => reader.close())
    Iterator.unfold(reader) { _ =>
      try reader.nextOption().map(_ -> reader)
      catch {
        // As after a failed fetch of a shuffle, Spark runs the task again and counts no failure.
        case _: LazyJoinException if locate(hasFailed = true) != found =>
          throw new TaskKilledException(
            "the rows that it was reading were lost, and are made again")
      }
    }
  }
}

private final case class SegmentPartition(
    index: Int,
    segments: Seq[Segment],
    location: Option[String])
    extends Partition

private object SegmentRDD {
  private val PollMillis = 200L
  private val cleaner = Cleaner.create()

  def apply(context: SparkContext, conf: SQLConf, joined: Joined, shape: BatchShape): SegmentRDD = {
    val lease = joined.lease
    cleaner.register(joined, () => lease.release())
    val result = new JoinResult(joined.command, lease)
    DriverHost.current.results(lease.job) = result.locate
    val taskBytes = Shares.taskBytes(joined.summary.get("bytes").asLong, context, conf)
    val groups =
      Shares.divide(result.first.map(it => it.segment -> it.holders), readerOf(lease), taskBytes)
    val partitions = groups.zipWithIndex.map { case ((location, segments), index) =>
      SegmentPartition(index, segments, location)
    }
    new SegmentRDD(context, joined, partitions.toArray, lease.cluster.ref, lease.job, shape)
  }

  /** The executor in which a worker runs, as Spark names a task's place. */
  private def readerOf(lease: DriverHost#Lease)(worker: String): Option[String] = for {
    id <- lease.cluster.executorOf(worker)
    executor <- DriverHost.current.executors.get(id)
  } yield s"executor_${executor.executorHost}_$id"
}
