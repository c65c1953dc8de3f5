package io.lazyjoin.spark.planner

import io.lazyjoin.spark.Settings
import io.lazyjoin.spark.execution.LazyJoinExec
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, ReturnAnswer}
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan, SparkStrategy}

/** Plans each eligible join as a [[LazyJoinExec]], and leaves every other to Spark's strategies. */
class JoinStrategy(session: SparkSession) extends SparkStrategy {

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(query) if isEnabled =>
      RowPositions.keepStable(query)
      Callers.keepOrder(query)
      Nil
    case Project(columns, join: Join) if isEnabled => handOver(columns, join).toSeq
    case join: Join if isEnabled => handOver(join.output, join).toSeq
    case _ => Nil
  }

  private def isEnabled = new Settings(session.sessionState.conf).isEnabled

  /** The join yields only columns of its tables. Spark computes any others from those. */
  private def handOver(wanted: Seq[NamedExpression], join: Join): Option[SparkPlan] =
    StaysInSpark.unless(join) {
      val eligible = EligibleJoin(join, session)
      val columns = wanted.map(eligible.inTermsOfTables)
      if (columns.forall(eligible.canYield)) {
        LazyJoinExec(eligible, columns)
      } else {
        val read = AttributeSet(columns.flatMap(_.references))
        ProjectExec(columns, LazyJoinExec(eligible, eligible.plan.output.filter(read.contains)))
      }
    }
}
