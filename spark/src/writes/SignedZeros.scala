package io.lazyjoin.spark.writes

import scala.util.Try

import io.lazyjoin.spark.cluster.DriverHost
import io.lazyjoin.spark.execution.LazyJoinExec
import io.lazyjoin.spark.planner.Types
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sort}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{RDDScanExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.datasources.{V1WriteCommand, WriteFiles}

/**
 * Spark sorts 0.0 and -0.0 as one value, and a partitioned write fails if they then alternate. A
 * join behind a cache or a checkpoint can no longer be left to Spark, so the write's own sort gets
 * the signs as further keys. No sort is ever added, since one that spills loses an earlier order.
 */
object SignedZeros extends AdaptiveSparkPlanHelper {

  /** How many of a sort's keys come before the signs. */
  private val LeadingKeys = TreeNodeTag[Int]("lazyjoin.leadingKeys")

  /** Marks the sort of a write that is partitioned by a float. */
  def mark(write: LogicalPlan): Unit = for (sort <- write.children.flatMap(sortOf)) {
    val count = write match {
      // This writer sorts again unless the keys begin with all of its own.
      case files: V1WriteCommand => files.requiredOrdering.size
      case _ => sort.order.lastIndexWhere(it => Types.isFloat(it.dataType)) + 1
    }
    sort.setTagValue(LeadingKeys, count)
  }

  /** Extends those marked sorts that Spark has not dropped as needless. */
  def sortApart(plan: SparkPlan): SparkPlan = plan.transformUp { case sort: SortExec =>
    sort.logicalLink.flatMap(_.getTagValue(LeadingKeys)) match {
      case Some(count) if mayReadJoin(sort) =>
        val (leading, rest) = sort.sortOrder.splitAt(count)
        val signs = leading.map(_.child).filter(it => Types.isFloat(it.dataType)).map(bySign)
        sort.copy(sortOrder = leading ++ signs ++ rest)
      case _ => sort
    }
  }

  private def sortOf(query: LogicalPlan): Option[Sort] = query match {
    case sort: Sort => Some(sort)
    case files: WriteFiles => sortOf(files.child)
    case _ => None
  }

  private def mayReadJoin(plan: SparkPlan): Boolean = find(plan) {
    case cache: InMemoryTableScanExec => mayReadJoin(cache.relation.cachedPlan)
    // A checkpoint does not say where its rows came from.
    case _: RDDScanExec => Try(DriverHost.current).toOption.exists(_.completed.getCount > 0)
    case other => other.isInstanceOf[LazyJoinExec]
  }.isDefined

  private def bySign(float: Expression): SortOrder = {
    val (zero, negative) = (Literal.default(float.dataType), Literal("-0.0"))
    val isNegativeZero = EqualTo(Cast(float, negative.dataType), negative)
    SortOrder(And(EqualTo(float, zero), isNegativeZero), Ascending)
  }
}
