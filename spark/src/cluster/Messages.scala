package io.lazyjoin.spark.cluster

import java.io._

import scala.jdk.CollectionConverters._
import scala.util.Using

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.tables.Credentials

/**
 * What executors ask the driver, over the channel that Spark gives to plugins. Secrets travel only
 * here, and never in the configuration or in a task, which Spark's UI and event log would show.
 *
 * That channel cannot load a class from `spark.jars`, so each message crosses it as bytes.
 */
private object Messages {
  def encode(message: Any): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    Using.resource(new ObjectOutputStream(bytes))(_.writeObject(message))
    bytes.toByteArray
  }

  def decode(bytes: AnyRef): AnyRef =
    new ObjectInputStream(new ByteArrayInputStream(bytes.asInstanceOf[Array[Byte]])) {
      // Inside one of Scala's collections, the default would be the loader of Scala's library.
      override def resolveClass(described: ObjectStreamClass): Class[_] =
        Class.forName(described.getName, false, Messages.getClass.getClassLoader)
    }.readObject()
}

/** Answered with a [[WorkerPlan]]. */
private final case class PlanWorker(cluster: String, executor: String)

/** @param liveClusters the executor stops its workers of any other cluster */
private final case class WorkerPlan(
    coordinator: String,
    secret: String,
    credentials: Credentials,
    cores: Option[Int],
    liveClusters: Set[String]) {
  override def toString: String = s"WorkerPlan($coordinator)"
}

/** @param address is empty if the worker could not be started */
private final case class WorkerStarted(cluster: String, executor: String, address: Option[String])

/** Sent again and again by a task that holds a core for a join. Answered with a [[Verdict]]. */
final case class PollJoin(job: String, executor: String, task: Int)

/** @param news lines for Spark's UI, each of which is given to only one task */
final case class Verdict(isReleased: Boolean, isDecommissioning: Boolean, news: Seq[String])

/** Asks where the rows are that a join first put in these segments. Answered with a [[Location]]. */
final case class Locate(job: String, segments: Seq[Int], hasFailed: Boolean)

sealed trait Location
final case class Found(table: String, segments: Seq[Segment]) extends Location

/** The task asks again. */
case object Recomputing extends Location

final case class Segment(version: String, index: Int, rows: Long, bytes: Long)

object Segment {

  /** One that the command has listed, and the addresses of its holders that are not down. */
  def held(version: String, json: JsonNode): (Segment, Seq[String]) = {
    val segment =
      Segment(version, json.get("index").asInt, json.get("rows").asLong, json.get("bytes").asLong)
    val holders = json.get("holders").asScala.toSeq.filter(_.get("state").asText != "down")
    segment -> holders.map(_.get("address").asText)
  }

  def flag(segments: Seq[Segment]): String = s"--segments=${segments.map(_.index).mkString(",")}"
}
