package io.lazyjoin.spark.planner

import scala.util.control.{NonFatal, NoStackTrace}

import org.apache.spark.internal.Logging
import org.apache.spark.sql.ExtendedExplainGenerator
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper

/** Ends the attempt to hand something over. The reason completes "it stays in Spark, because". */
final class StaysInSpark(val reason: String) extends Exception(reason) with NoStackTrace

/**
 * Staying in Spark is the ordinary case, and must cost nothing. So the reason is only a tag on the
 * logical plan, and the physical plan is exactly the one that Spark would have made anyway.
 */
object StaysInSpark extends Logging {
  val Reason: TreeNodeTag[String] = TreeNodeTag("lazyjoin.staysBecause")

  def because(reason: String): Nothing = throw new StaysInSpark(reason)

  def when(condition: Boolean, reason: => String): Unit = if (condition) because(reason)

  /** The planner works from the top down, so it comes to these joins later. */
  def allJoinsIn(plan: LogicalPlan, reason: String): Unit =
    plan.collect { case join: Join => join }.foreach(_.setTagValue(Reason, reason))

  /**
   * Returns what `handOver` makes, or else tags `node` with the reason. A bug, or a release of
   * Spark, Delta or Iceberg whose classes have changed, must not fail a query that Spark can run.
   */
  def unless[T](node: LogicalPlan)(handOver: => T): Option[T] = {
    def stay(reason: String) = { node.setTagValue(Reason, reason); None }
    try Option.when(node.getTagValue(Reason).isEmpty)(handOver)
    catch {
      case stays: StaysInSpark => stay(stays.reason)
      case error @ (NonFatal(_) | _: LinkageError) =>
        logWarning(s"lazyjoin could not plan a ${node.nodeName}, which stays in Spark", error)
        stay(s"planning it failed with $error")
    }
  }
}

/** Lists the reasons at the end of `EXPLAIN`. */
class ExplainReasons extends ExtendedExplainGenerator with AdaptiveSparkPlanHelper {
  override def title: String = "lazyjoin"

  override def generateExtendedInfo(plan: SparkPlan): String = {
    val nodes = collectWithSubqueries(plan) { case node => node.logicalLink }.flatten
    val lines = nodes.flatMap { node =>
      node.getTagValue(StaysInSpark.Reason).map { reason =>
        s"${describe(node)} stays in Spark, because $reason.\n"
      }
    }
    lines.distinct.mkString
  }

  private def describe(node: LogicalPlan): String = node match {
    case join: Join => s"The ${join.joinType.sql} join${join.condition.fold("")(it => s" on $it")}"
    case _ => "The write"
  }
}
