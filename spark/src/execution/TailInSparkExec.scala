package io.lazyjoin.spark.execution

import io.lazyjoin.spark.planner.RowPositions
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Literal, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.Tail
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.{SparkPlan, SQLExecution, UnaryExecNode}
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanExec, AdaptiveSparkPlanHelper}
import org.apache.spark.sql.execution.command.DataWritingCommandExec
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import org.apache.spark.sql.execution.exchange.Exchange

/**
 * The root of a plan whose join is handed over. It passes on every request but that for last rows.
 *
 * PySpark's `tail` asks the plan that its frame already has, while `take` makes a new one, whose
 * joins stay in Spark. So that the two agree, this makes a new plan too, as Scala's `tail` does.
 */
case class TailInSparkExec(child: SparkPlan) extends UnaryExecNode {

  override def executeTail(count: Int): Array[InternalRow] = {
    val running = Option(sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
      .flatMap(id => Option(SQLExecution.getQueryExecution(id.toLong)))
    running.filter(it => RowPositions.endsAreOpen(it.optimizedPlan)) match {
      case Some(query) =>
        val tail = Tail(Literal(count), query.analyzed)
        query.sparkSession.sessionState.executePlan(tail).executedPlan.executeCollect()
      case None => child.executeTail(count)
    }
  }

  override def output: Seq[Attribute] = child.output
  override def outputPartitioning: Partitioning = child.outputPartitioning
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
  override def executeCollect(): Array[InternalRow] = child.executeCollect()
  override def executeTake(count: Int): Array[InternalRow] = child.executeTake(count)
  override def executeToIterator(): Iterator[InternalRow] = child.executeToIterator()
  override protected def doExecute(): RDD[InternalRow] = child.execute()
  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

object TailInSparkExec extends AdaptiveSparkPlanHelper {

  /** Spark knows stages and commands by their roots, and asks neither for a join's last rows. */
  def above(plan: SparkPlan): SparkPlan = plan match {
    case _: Exchange | _: DataWritingCommandExec | _: V2CommandExec => plan
    // An adaptive plan comes here again with its last stage.
    case _: AdaptiveSparkPlanExec | _: TailInSparkExec => plan
    case _ if plan.supportsColumnar || find(plan)(_.isInstanceOf[LazyJoinExec]).isEmpty => plan
    case _ => TailInSparkExec(plan)
  }
}
