package io.lazyjoin.spark.execution

import java.util.UUID

import scala.collection.mutable
import scala.util.Using

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.Settings
import io.lazyjoin.spark.cluster.{DriverHost, LazyJoinException}
import io.lazyjoin.spark.planner.JoinRequest
import io.lazyjoin.spark.tables.Credentials
import org.apache.spark.internal.Logging
import org.apache.spark.sql.lazyjoin.SparkInternals
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession

/** Where a join's result goes. */
sealed trait Destination

/** A table of the cluster, whose segments Spark's tasks then read. */
case object ClusterTable extends Destination

/** Files under the folder at `url`, in the given layout, which Spark then commits. */
final case class Folder(url: String, layout: AnyRef) extends Destination

/**
 * A join that lazyjoin has completed.
 *
 * @param lease must be released once the result is no longer needed
 * @param reserved the RDD of the join's [[Reservation]], which must be kept for just as long
 */
final class Joined(
    val summary: JsonNode,
    val command: JoinCommand,
    val lease: DriverHost#Lease,
    val reserved: RDD[_])

/** Runs one join on the driver, from starting the cluster to the commit, and reports on it. */
final class JoinRun(session: SparkSession, credentials: Credentials, metrics: JoinMetrics)
    extends Logging {
  private val (context, conf) = (session.sparkContext, session.sessionState.conf)
  private val settings = new Settings(conf)
  private val job = s"spark-${UUID.randomUUID()}"
  private val slowLinks = mutable.Set.empty[String]

  /**
   * Returns `None` if Spark should run the join itself. Nothing has been published then. If the
   * query is cancelled, this cancels the join and throws Spark's exception.
   */
  def apply(request: JoinRequest, destination: Destination): Option[Joined] =
    try Some(run(request, destination))
    catch {
      case error: Exception if settings.fallsBack && JoinRun.isOurs(error) =>
        logWarning(s"lazyjoin gave a join back, which Spark now runs itself: ${error.getMessage}")
        metrics.set("givenBack", 1)
        DriverHost.current.givenBack.inc()
        None
    }

  private def run(request: JoinRequest, destination: Destination): Joined = {
    val sizes = request.tables.flatMap(_.files).map(_.bytes)
    metrics.set("numFiles", sizes.size)
    metrics.set("filesSize", sizes.sum)

    val lease = DriverHost.current.lease(job, credentials, settings)
    try {
      val scratch = SparkInternals.localFolder(context.getConf)
      val command =
        new JoinCommand(request, lease.cluster.client, credentials, settings.stallTimeout, scratch)
      val (into, layout) = destination match {
        case ClusterTable => (Seq(s"--into=$job", "--keep-cuts"), None)
        case Folder(url, layout) => (Seq(s"--into=$url"), Some(layout))
      }
      if (destination == ClusterTable) lease.tables ::= job
      val tasks = sizes.sum / conf.filesMaxPartitionBytes
      Using.resource(new Reservation(context, job, lease.cluster, tasks)) { reservation =>
        reservation.awaitWorkers()
        val summary =
          command.run(job, into, layout, show(_, lease, reservation), () => reservation.check())
        summary.get("warnings").forEach(warning => logWarning(s"lazyjoin: ${warning.asText}"))
        reservation.finish()
        metrics.setTotals(summary)
        DriverHost.current.completed.inc()
        if (destination != ClusterTable) DriverHost.current.wroteFiles.inc()
        new Joined(summary, command, lease, reservation.rdd)
      }
    } catch {
      case error: Throwable =>
        lease.release()
        throw error
    }
  }

  private def show(progress: JsonNode, lease: DriverHost#Lease, reservation: Reservation): Unit = {
    val fraction = progress.get("fraction").asDouble
    reservation.setProgress(fraction)
    metrics.set("progress", (fraction * 100).toLong)
    progress.get("slow_links").forEach { link =>
      val worker = link.get("worker").asText
      val owner = lease.cluster.executorOf(worker).fold(worker)(id => s"executor $id ($worker)")
      val name = s"the ${link.get("direction").asText.toLowerCase} link of $owner"
      if (slowLinks.add(name)) {
        def rate(field: String) = f"${link.get(field).asDouble * 8e-6}%.1f Mbit/s"
        val line = s"$name is slow: ${rate("bytes_per_second")}, where " +
          s"${rate("typical_bytes_per_second")} is typical"
        logWarning(s"lazyjoin: $line")
        reservation.announce(line)
        metrics.set("slowLinks", slowLinks.size)
      }
    }
  }
}

object JoinRun {

  /** Whether lazyjoin or its binary failed, here or in a task, as opposed to a cancellation. */
  private def isOurs(error: Throwable): Boolean =
    error != null && (error.isInstanceOf[LazyJoinException] ||
      error.isInstanceOf[java.io.IOException] || isOurs(error.getCause))
}
