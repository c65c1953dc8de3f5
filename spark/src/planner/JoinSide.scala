package io.lazyjoin.spark.planner

import io.lazyjoin.spark.tables.{DataFile, Table}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LeafNode, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.plans.logical.{Window, WindowGroupLimit}

/**
 * One side of a join: a table, under any number of filters and projections.
 *
 * @param keys the side's join keys, over the table's columns
 * @param isPadded whether the join fills this side with nulls beside unmatched rows of the other
 * @param firstRows which rows are kept of those that pass the filters
 * @param conjuncts what the filters ask, over the table's columns
 * @param aliases the definition of each column that a projection computes or renames
 */
final class JoinSide private (
    val relation: LeafNode,
    val table: Table,
    val keys: Seq[Expression],
    val isPadded: Boolean,
    val firstRows: Option[FirstRows],
    conjuncts: Seq[Expression],
    aliases: Map[ExprId, Expression]) {

  /** Runtime filters are left out. They only spare Spark's shuffle the rows that match nothing. */
  private val filters = conjuncts.filter {
    case _: DynamicPruning | _: BloomFilterMightContain => false
    case _ => true
  }

  /** Spark applies the filters on partition columns itself, whatever they are, as it lists files. */
  val (partitionFilters, rowFilters) = filters.partition(table.prunesExactly)

  lazy val files: Seq[DataFile] = table.files(partitionFilters, rowFilters)

  def bytes: Long = files.map(_.bytes).sum

  /** The side as a plan that yields the table's columns, for a join with `other`. */
  def plan(other: JoinSide): LogicalPlan = {
    conjuncts.collect { case it: DynamicPruningSubquery => it }.foreach { pruning =>
      // Without a broadcast to reuse, Spark too drops a filter that this very join has caused.
      val isOurs =
        pruning.buildKeys.forall(key => other.keys.exists(other.inline(key).semanticEquals))
      StaysInSpark.when(
        !isOurs || !pruning.onlyInBroadcast,
        "Spark prunes its partitions at run time")
    }
    filters.foreach { filter =>
      StaysInSpark.when(SubqueryExpression.hasSubquery(filter), "a filter under it has a subquery")
    }
    val rows = filters.reduceOption(And).fold[LogicalPlan](relation)(Filter(_, relation))
    firstRows.fold(rows)(_.plan(rows))
  }

  /** Rewrites `column` so that this side's projections are computed after the join, not before. */
  def lift(column: Expression): Expression = column.transformUp {
    case it: Attribute if aliases.contains(it.exprId) =>
      val definition = aliases(it.exprId)
      StaysInSpark.when(
        !Projections.canFollowJoin(definition, isPadded),
        s"the column $definition must be computed before it")
      definition
  }

  override def toString: String = {
    val where = if (filters.isEmpty) "" else filters.mkString(" where [", ", ", "]")
    s"${files.size} files of ${table.location} on ${keys.mkString("[", ", ", "]")}$where"
  }

  /** The same for an expression that sees only rows of this side, and never its padding. */
  def inline(expression: Expression): Expression = JoinSide.inline(expression, aliases)
}

object JoinSide extends PredicateHelper {

  def apply(
      plan: LogicalPlan,
      keys: Seq[Expression],
      isPadded: Boolean,
      session: SparkSession): JoinSide = {
    val Scan(relation, conjuncts, aliases, firstRows) = scanOf(plan)
    val (table, ownKeys) = (Table.of(relation, session), keys.map(inline(_, aliases)))
    firstRows.foreach(_.checkFits(ownKeys))
    StaysInSpark.when(
      !plan.output.forall(inline(_, aliases).references.subsetOf(relation.outputSet)),
      "it yields the row numbers of a window")
    new JoinSide(relation, table, ownKeys, isPadded, firstRows, conjuncts, aliases)
  }

  private case class Scan(
      relation: LeafNode,
      conjuncts: Seq[Expression],
      aliases: Map[ExprId, Expression],
      firstRows: Option[FirstRows] = None)

  private def scanOf(plan: LogicalPlan): Scan = plan match {
    case _: Project | _: Filter if !plan.expressions.forall(_.deterministic) =>
      StaysInSpark.because("one of its sides is not deterministic")
    case project: Project =>
      val scan = scanOf(project.child)
      val added = project.projectList.collect { case it: Alias =>
        it.exprId -> inline(it.child, scan.aliases)
      }
      scan.copy(aliases = scan.aliases ++ added)
    case filter: Filter =>
      val scan = scanOf(filter.child)
      val added = splitConjunctivePredicates(filter.condition).map(inline(_, scan.aliases))
      scan.firstRows.fold(scan.copy(conjuncts = scan.conjuncts ++ added)) { it =>
        scan.copy(firstRows = Some(it.copy(filters = it.filters ++ added)))
      }
    case window: Window =>
      val scan = scanOf(window.child match {
        // It only does early a part of what the filter above the window does.
        case limit: WindowGroupLimit => limit.child
        case other => other
      })
      window.windowExpressions.map(inline(_, scan.aliases)) match {
        case Seq(number @ Alias(WindowExpression(_: RowNumber, over), _))
            if scan.firstRows.isEmpty =>
          scan.copy(firstRows = Some(FirstRows(number, over, Nil)))
        case _ => StaysInSpark.because("one of its sides has a window other than one row_number()")
      }
    case leaf: LeafNode => Scan(leaf, Nil, Map.empty)
    case other => StaysInSpark.because(s"one of its sides is a ${other.nodeName}, and not a scan")
  }

  private def inline(expression: Expression, aliases: Map[ExprId, Expression]): Expression =
    expression.transformUp { case it: Attribute => aliases.getOrElse(it.exprId, it) }
}
