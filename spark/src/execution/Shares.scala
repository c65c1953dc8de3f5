package io.lazyjoin.spark.execution

import scala.collection.mutable

import io.lazyjoin.spark.cluster.Segment
import org.apache.spark.SparkContext
import org.apache.spark.sql.internal.SQLConf

/** Divides a table's segments among the tasks that read them. */
private[spark] object Shares {

  /** Each task fetches the table's whole list of files from the leader. */
  private val TasksMax = 10000

  /** Up to [[TasksMax]], this is the rule by which Spark sizes the tasks that read files. */
  def taskBytes(bytes: Long, context: SparkContext, conf: SQLConf): Long =
    (bytes / context.defaultParallelism).max(conf.filesOpenCostInBytes)
      .min(conf.filesMaxPartitionBytes).max(bytes / TasksMax)

  /**
   * Gives each segment to the place, among those of its holders, that has the least to read. The
   * places take turns in the list of tasks, so tasks that run at once draw on different links.
   */
  def divide(
      held: Seq[(Segment, Seq[String])],
      placeOf: String => Option[String],
      taskBytes: Long): Seq[(Option[String], Seq[Segment])] = {
    val places = mutable.Map.empty[String, Option[String]]
    val loads = mutable.Map.empty[Option[String], Long].withDefaultValue(0)
    val assigned = held.filter(_._1.rows > 0).map { case (segment, holders) =>
      val place = holders.flatMap(it => places.getOrElseUpdate(it, placeOf(it)))
        .minByOption(it => loads(Some(it)))
      loads(place) += segment.bytes
      place -> segment
    }
    val tasks = assigned.groupMap(_._1)(_._2).toSeq.flatMap { case (place, segments) =>
      val starts = segments.zip(segments.scanLeft(0L)(_ + _.bytes)).toMap
      segments.groupBy(starts(_) / taskBytes).map { case (turn, run) => (turn, place, run) }
    }
    tasks.sortBy { case (turn, place, _) => (turn, place) }
      .map { case (_, place, run) => place -> run }
  }
}
