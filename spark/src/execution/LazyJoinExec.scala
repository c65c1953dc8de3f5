package io.lazyjoin.spark.execution

import io.lazyjoin.spark.planner.{EligibleJoin, JoinRequest, OneStage, StaysInSpark}
import io.lazyjoin.spark.tables.Credentials
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.classic
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * A join that lazyjoin runs, with the scans, filters and projections under it. The join runs when
 * the plan is executed, and Spark's tasks then read its result.
 *
 * @param logical the same as a logical plan. It decides which nodes are equal, so that Spark can
 *   reuse an exchange, and Spark runs it if lazyjoin gives the join back.
 */
case class LazyJoinExec(output: Seq[Attribute], @transient logical: LogicalPlan)(
    @transient private val handedOver: LazyJoinExec.HandedOver)
    extends LeafExecNode {

  override lazy val metrics: Map[String, SQLMetric] = JoinMetrics.create(sparkContext)

  override def supportsColumnar: Boolean = BatchRows.areFlat(output.map(_.dataType))

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = batches

  override protected def doExecute(): RDD[InternalRow] = {
    val types = output.map(_.dataType)
    batches.mapPartitions(BatchRows(_, types))
  }

  @transient private lazy val batches: RDD[ColumnarBatch] = {
    import handedOver._
    val run = new JoinRun(session, credentials, new JoinMetrics(sparkContext, metrics))
    run(request, ClusterTable) match {
      case Some(joined) => SegmentRDD(sparkContext, conf, joined, shape)
      case None => RowToColumnarExec(LazyJoinExec.givenBack(logical, session)).executeColumnar()
    }
  }

  /** An executor's copy has no `logical`, and only its output tells it from another join. */
  override protected def doCanonicalize(): SparkPlan = Option(logical).fold(this) { plan =>
    LazyJoinExec(output.map(QueryPlan.normalizeExpressions(_, output)), plan.canonicalized)(null)
  }

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(handedOver)

  override def innerChildren: Seq[QueryPlan[_]] = Nil

  override protected def stringArgs: Iterator[Any] =
    Iterator(Option(handedOver).map(_.description), output)

  override def verboseStringWithOperatorId(): String =
    s"""$formattedNodeName
       |${ExplainUtils.generateFieldString("Output", output)}
       |Join: ${handedOver.description}
       |""".stripMargin
}

object LazyJoinExec {

  final class HandedOver(
      val request: JoinRequest,
      val credentials: Credentials,
      val shape: BatchShape,
      val description: String)

  /** Columns that are equal, as the two keys of an inner join are, travel and are stored once. */
  def apply(join: EligibleJoin, columns: Seq[NamedExpression]): LazyJoinExec = {
    OneStage.check(join)
    val values = columns.map(EligibleJoin.unaliased)
    val identities = values.map(value => join.keyThatEquals(value).toLeft(value.canonicalized))
    val distinct = identities.distinct
    // A result needs a column even if the query only counts its rows.
    val read =
      if (columns.isEmpty) Seq(join.left.keys.head.references.head)
      else distinct.map(it => values(identities.indexOf(it)))
    val request = JoinRequest(join, read, carriesTextAsBytes = true)
    val shape = BatchShape(read.map(_.dataType), identities.map(distinct.indexOf(_)))
    val handedOver = new HandedOver(request, join.credentials, shape, join.toString)
    LazyJoinExec(columns.map(_.toAttribute), join.logicalPlan(columns))(handedOver)
  }

  /** Plans `plan` as Spark would without lazyjoin. */
  def givenBack(plan: LogicalPlan, session: classic.SparkSession): SparkPlan = {
    val copy = plan.clone()
    copy.foreach(_.setTagValue(StaysInSpark.Reason, "lazyjoin gave it back"))
    QueryExecution.prepareExecutedPlan(session, copy)
  }
}
