package io.lazyjoin.spark.planner

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.classic.Dataset
import org.apache.spark.sql.execution.CacheManager
import org.apache.spark.sql.lazyjoin.SparkInternals

/**
 * Some of Spark's operations depend on the order of a query's rows, but add no node to its plan.
 * They plan the query on their own thread, so the stack shows them. They do not plan a frame again
 * that has been run or explained, except for a cache.
 */
object Callers {

  /** Leaves the query's joins to Spark if it is being planned for such an operation. */
  def keepOrder(query: LogicalPlan): Unit =
    if (query.containsPattern(JOIN)) reason(query).foreach(StaysInSpark.allJoinsIn(query, _))

  private def reason(query: LogicalPlan): Option[String] = {
    val frames = Thread.currentThread.getStackTrace
    def methodsOf(owner: Class[_]) =
      frames.filter(_.getClassName == owner.getName).map(_.getMethodName)
    val actions = methodsOf(classOf[Dataset[_]])
    val isKept = methodsOf(classOf[CacheManager]).nonEmpty || actions.contains("checkpoint")
    if (actions.contains("tailToPython")) {
      Option.when(RowPositions.endsAreOpen(query))("`tail` depends on where it puts each row")
    } else {
      // `WriteStrategy` has the reason, but sees the write too late.
      Option.when(isKept && SparkInternals.hasType(query.schema, Types.isFloat))(
        "its rows are kept, and may be written to files that are partitioned by a float")
    }
  }
}
