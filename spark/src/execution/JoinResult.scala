package io.lazyjoin.spark.execution

import java.util.UUID
import java.util.concurrent.FutureTask

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.cluster._
import org.apache.spark.internal.Logging

/**
 * Tells tasks where the rows of a join's segments are now. If every copy of one is lost, it runs the
 * join again with the same cuts, so that no task gets rows that another has already read.
 *
 * The tasks that wait hold the cores for that run, and it is cancelled once none does.
 */
private final class JoinResult(command: JoinCommand, lease: DriverHost#Lease) extends Logging {
  import JoinResult._

  /** The segments that the join first made. */
  val first: Seq[Listed] = list(lease.job, identity)

  private var (table, origins) = (lease.job, first.map(_.origin).toIndexedSeq)
  private var pieces = first.groupBy(_.origin)
  private var rerun: Option[(String, FutureTask[Try[JsonNode]])] = None
  private var failures = List.empty[Throwable]
  @volatile private var askedAt = Deadline.now

  def locate(asked: Locate): Location = synchronized {
    askedAt = Deadline.now
    rerun.filter(_._2.isDone).foreach { case (name, run) => adopt(name, run.get) }
    def wanted = asked.segments.flatMap(pieces)
    def isLost = wanted.exists(!_.holders.exists(lease.cluster.mayHave))
    // Copies move, so the list may only be old.
    if (rerun.isEmpty && (asked.hasFailed || isLost))
      pieces = list(table, origins).groupBy(_.origin)
    if (!isLost) Found(table, wanted.map(_.segment))
    else if (rerun.isEmpty && failures.size >= FailuresMax) {
      val error = failures.head
      failures = Nil
      throw error
    } else {
      if (rerun.isEmpty) rerun = Some(start())
      Recomputing
    }
  }

  private def start() = {
    logWarning(s"lazyjoin: a segment of ${lease.job} is lost, so its join runs again")
    val name = s"spark-${UUID.randomUUID()}"
    val options = Seq(s"--into=$name", "--cut-like=" + first.head.version)
    val check = () =>
      if ((askedAt + UnwantedAfter).isOverdue()) throw new LazyJoinException("no task waits for it")
    lease.tables ::= name
    val run = new FutureTask(() => Try(command.run(name, options, None, _ => (), check)))
    val thread = new Thread(run, s"lazyjoin-$name")
    thread.setDaemon(true)
    thread.start()
    name -> run
  }

  private def adopt(name: String, outcome: Try[JsonNode]): Unit = {
    outcome match {
      case Failure(error) => failures ::= error
      case Success(summary) =>
        val found = summary.get("origins").asScala.map(_.asInt).toIndexedSeq
        pieces = list(name, found).groupBy(_.origin)
        table = name
        origins = found
        failures = Nil
    }
    rerun = None
  }

  private def list(name: String, originOf: Int => Int): Seq[Listed] = {
    val listing = lease.cluster.client.run("segments", name)
    val exact = listing.get("exact_version").asText
    listing.get("segments").asScala.toSeq.map { json =>
      val (segment, addresses) = Segment.held(exact, json)
      Listed(segment, listing.get("version").asText, originOf(segment.index), addresses)
    }
  }
}

private object JoinResult {
  private val FailuresMax = 3
  private val UnwantedAfter = 30.seconds

  /** @param origin the index of the first run's segment, of which this is all or a piece */
  final case class Listed(segment: Segment, version: String, origin: Int, holders: Seq[String])
}
