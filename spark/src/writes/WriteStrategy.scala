package io.lazyjoin.spark.writes

import scala.util.Try

import io.lazyjoin.spark.Settings
import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.types.{DataType, DoubleType, FloatType}

/**
 * Plans a write that takes its rows straight from an eligible join, so that lazyjoin's workers write
 * the table's files and Spark only commits them. If a write stays in Spark, its join may still be
 * handed over, and Spark's tasks then read the result and write it.
 *
 * Delta and Iceberg are recognised by name, since their classes may be absent.
 */
class WriteStrategy(session: SparkSession) extends SparkStrategy {
  private val Floats = Set[DataType](FloatType, DoubleType)
  private val ByFloat = "its rows are written to files that are partitioned by a float"

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case write if isEnabled && isPartitionedByFloat(write) =>
      // Spark sorts 0.0 and -0.0 as one value, and a writer then fails if they alternate. Whether
      // they do depends on the order of the rows, which must therefore remain Spark's own.
      StaysInSpark.allJoinsIn(write, ByFloat)
      SignedZeros.mark(write)
      Nil
    case write: WriteFiles => handOver(write, write.child)(ParquetWrite.plan(write, session))
    case write: V2WriteCommand if write.productIterator.exists(isIcebergWrite) =>
      handOver(write, write.query)(planLater(IcebergWrite.plan(write, session)))
    case write: V2WriteCommand if isDelta(write.table) =>
      handOver(write, write.query)(DeltaCommands.insert(write, session))
    case save: SaveIntoDataSourceCommand if isDelta(save.dataSource) =>
      handOver(save, save.query)(DeltaCommands.save(save, session))
    case create: V2CreateTableAsSelectPlan if isDelta(create) =>
      handOver(create, create.query)(DeltaCommands.createTable(create, session))
    case files: JoinFiles => Seq(files.exec)
    case _ => Nil
  }

  private def isEnabled = new Settings(session.sessionState.conf).isEnabled

  /** It asks the command, since Spark may plan no [[WriteFiles]]. Delta takes rows in any order. */
  private def isPartitionedByFloat(plan: LogicalPlan): Boolean = plan match {
    case write: V1WriteCommand => write.partitionColumns.map(_.dataType).exists(Floats)
    case write: RowLevelWrite => hasFloatPartition(write.originalTable)
    case write: V2WriteCommand => hasFloatPartition(write.table)
    // A stream's sink may have no table to ask, but one that minds the order has asked for a sort.
    case _ => plan.nodeName == "WriteToDataSourceV2" && plan.children.exists(isSortedByFloat)
  }

  private def isSortedByFloat(query: LogicalPlan): Boolean = query match {
    case sort: Sort => sort.order.map(_.dataType).exists(Floats)
    case _ => false
  }

  private def hasFloatPartition(table: LogicalPlan): Boolean = table match {
    case relation: DataSourceV2Relation if !isDelta(relation) =>
      val resolver = session.sessionState.conf.resolver
      def sources = relation.table.partitioning.toSeq.flatMap(_.references)
        .flatMap(it => relation.resolve(it.fieldNames.toSeq, resolver))
      Try(sources.map(_.dataType).exists(Floats)).getOrElse(false)
    case _ => false
  }

  private def handOver(
      write: LogicalPlan,
      query: LogicalPlan)(plan: => SparkPlan): Seq[SparkPlan] = {
    val applies = isEnabled && query.exists(_.isInstanceOf[Join])
    if (applies) StaysInSpark.unless(write)(plan).toSeq else Nil
  }

  private def isIcebergWrite(argument: Any) = argument match {
    case Some(write) => write.getClass.getName.startsWith("org.apache.iceberg.spark.source.")
    case _ => false
  }

  private def isDelta(part: AnyRef): Boolean = part match {
    case relation: DataSourceV2Relation => isDelta(relation.table)
    case create: CreateTableAsSelect =>
      create.tableSpec.provider.exists(_.equalsIgnoreCase("delta"))
    case create: ReplaceTableAsSelect =>
      create.tableSpec.provider.exists(_.equalsIgnoreCase("delta"))
    case _ => part.getClass.getName.startsWith("org.apache.spark.sql.delta.")
  }
}
