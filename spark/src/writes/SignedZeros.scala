package io.lazyjoin.spark.writes

import io.lazyjoin.spark.planner.Types
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sort}
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{V1WriteCommand, WriteFiles}
import org.apache.spark.sql.types.StringType

/**
 * Spark sorts 0.0 and -0.0 as one value but gives each a partition, so a writer fails if they
 * alternate. The rows of a cache or an RDD may come from a join that was handed over before the
 * write was known. It is too late to give them Spark's order, so the write sorts them by sign too.
 */
private object SignedZeros {

  /** The write with that sort, unless it needs none or has it already. */
  def sortedApart(write: LogicalPlan): Option[LogicalPlan] =
    Option.when(mayHideJoin(write))(withSigns(write)).filterNot(_.fastEquals(write))

  private def mayHideJoin(plan: LogicalPlan): Boolean = plan.exists {
    case _: InMemoryRelation | _: LogicalRDD => true
    case stage: LogicalQueryStage => mayHideJoin(stage.logicalPlan)
    case _ => false
  }

  private def withSigns(write: LogicalPlan): LogicalPlan = write match {
    case command: V1WriteCommand =>
      command.mapChildren(sortedFirstBy(command.partitionColumns.flatMap(signOf), _))
    // Any other table that minds the order has asked for a sort, which may go beyond its partitions.
    case _ =>
      write.mapChildren {
        case sort: Sort =>
          sort.copy(order = sort.order.flatMap(it => it +: signOf(it.child).toSeq).distinct)
        case other => other
      }
  }

  private def sortedFirstBy(signs: Seq[SortOrder], rows: LogicalPlan): LogicalPlan = rows match {
    case files: WriteFiles => files.mapChildren(sortedFirstBy(signs, _))
    case _ if rows.outputOrdering.startsWith(signs) => rows
    case _ => Sort(signs ++ rows.outputOrdering, global = false, rows)
  }

  private def signOf(value: Expression): Option[SortOrder] =
    Option.when(Types.isFloat(value.dataType)) {
      SortOrder(EqualNullSafe(Cast(value, StringType, Some("UTC")), Literal("-0.0")), Descending)
    }
}
