package io.lazyjoin.spark.planner

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Spark's join puts a row in the same partition each time that it runs, and lazyjoin's does not.
 * Samples, seeded random numbers and generated ids follow from a row's position, and queries rely on
 * their being the same twice: each part of a `randomSplit` runs the join again.
 *
 * A shuffle in between does not help, since Spark cuts its partitions by the sizes that it observes.
 */
object RowPositions {

  /** Leaves to Spark each join of the query whose rows are later told apart by their position. */
  def keepStable(query: LogicalPlan): Unit = query.foreach { node =>
    for (user <- userOfPositions(node))
      StaysInSpark.allJoinsIn(node, s"$user depends on where it puts each row")
  }

  /** Whether the query leaves it to the joins which rows come first and last. */
  def endsAreOpen(query: LogicalPlan): Boolean = !isSorted(query) && query.output.nonEmpty

  private def userOfPositions(node: LogicalPlan): Option[String] = node match {
    case _: Sample => Some("a sample or a split")
    case _: GlobalLimit | _: Offset | _: Tail =>
      Option.when(endsAreOpen(node.children.head))("a limit or offset with no order")
    case _ => node.expressions.flatMap(_.find(isSourceOfChance)).headOption.map(_.toString)
  }

  private def isSorted(plan: LogicalPlan): Boolean = plan match {
    case sort: Sort => sort.global
    case _: GlobalLimit | _: LocalLimit | _: Offset | _: Project => isSorted(plan.children.head)
    case _ => false
  }

  private def isSourceOfChance(expression: Expression): Boolean =
    !expression.deterministic && expression.children.forall(_.deterministic)
}
