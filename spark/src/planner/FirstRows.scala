package io.lazyjoin.spark.planner

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, Window}
import org.apache.spark.sql.types.{DoubleType, FloatType}

/**
 * Keeps the first rows of each group of a table, as a filter on `row_number()` does.
 *
 * @param number the call of `row_number()`, over the table's columns
 * @param filters what is asked of the rows once they are numbered
 */
final case class FirstRows(number: Alias, window: WindowSpecDefinition, filters: Seq[Expression]) {

  def plan(rows: LogicalPlan): LogicalPlan = {
    val numbered = Window(Seq(number), window.partitionSpec, window.orderSpec, rows)
    Project(rows.output, Filter(filters.reduce(And), numbered))
  }

  /** Throws [[StaysInSpark]] unless lazyjoin can do it in the tasks of a join on these keys. */
  def checkFits(keys: Seq[Expression]): Unit = {
    val isBounded = filters.exists {
      case it @ BinaryComparison(own: Attribute, _: Literal) if own.exprId == number.exprId =>
        Seq("=", "<", "<=").contains(it.symbol)
      case _ => false
    }
    StaysInSpark.when(!isBounded, "one of its sides keeps every row of a window")
    StaysInSpark.when(
      !keys.forall(key =>
        key.isInstanceOf[Attribute] && window.partitionSpec.exists(key.semanticEquals)),
      "one of its sides has a window that is not partitioned by the keys")
    // If the join were given back, the window that `plan` builds would tell 0.0 from -0.0.
    StaysInSpark.when(
      window.partitionSpec.exists(it => it.dataType == FloatType || it.dataType == DoubleType),
      "one of its sides has a window that is partitioned by a float")
  }

  /** Whether it asks for nothing but the first so many rows of each group. */
  def isPrefix: Boolean = filters match {
    case Seq(EqualTo(_, IntegerLiteral(1)) | _: LessThan | _: LessThanOrEqual) => true
    case _ => false
  }

  /** @param keyOf names a column as the join's keys do, by which lazyjoin sees that they agree */
  def sql(nameOf: Attribute => String, keyOf: Attribute => String): String = {
    val plain = new Translator(nameOf)
    val order =
      window.orderSpec.map(it =>
        s"${plain.sql(it.child)} ${it.direction.sql} ${it.nullOrdering.sql}")
    val groups = window.partitionSpec.map {
      case column: Attribute if Types.isKey(column.dataType) => keyOf(column)
      case other => plain.sql(other)
    }.mkString(", ")
    val call = s"row_number() OVER (PARTITION BY $groups ORDER BY ${order.mkString(", ")})"
    val numbered = new Translator(it => if (it.exprId == number.exprId) call else nameOf(it))
    filters.map(numbered.sql).mkString(" AND ")
  }
}
