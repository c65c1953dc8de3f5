package io.lazyjoin.spark.planner

import scala.collection.mutable

import io.lazyjoin.spark.tables.FileList
import org.apache.spark.sql.catalyst.expressions._

/** A join with further conditions, lookups or first rows, as a statement for `lazyjoin sql`. */
private final class QueryRequest(
    join: EligibleJoin,
    columns: Seq[Expression],
    carriesTextAsBytes: Boolean)
    extends JoinRequest {
  private val declared = join.sides.zipWithIndex.map { case (side, at) =>
    new DeclaredTable(s"t${at}_", side, carriesTextAsBytes)
  }
  private val stored = mutable.Map.empty[ExprId, String]
  private val translator = new Translator(it => tableOf(it).operand(it))

  private val statement = {
    val selected = columns.map(EligibleJoin.unaliased).zipWithIndex.map { case (column, at) =>
      s"${select(column)} AS ${JoinRequest.nameAt(at)}"
    }
    val joins = join.links.zip(LazyList.from(1)).map { case (link, at) =>
      val equalities = link.leftKeys.zip(link.right.keys).map {
        case (l: Attribute, r: Attribute) => s"${select(l)} = ${select(r)}"
        case (l, r) => s"${translator.sql(l)} = ${translator.sql(r)}"
      }
      val on = (equalities ++ link.condition.map(translator.sql)).mkString(" AND ")
      s" ${link.how} JOIN ${source(at)} ON $on"
    }
    s"SELECT ${selected.mkString(", ")} FROM ${source(0)}${joins.mkString}"
  }

  override def tables: Seq[FileList] = declared.map(_.fileList)

  /** As a lookup, a small side's first rows would be chosen in a stage of their own. */
  override def arguments: Seq[String] = Seq("sql", statement) ++
    Option.when(join.sides.forall(_.firstRows.isDefined))("--lookup-size=0")

  override def tablePrefixes: Seq[String] = declared.indices.map(at => s"--table=t$at=")

  private def source(at: Int): String = {
    val where = declared(at).filter(keepsUnmatched = true).fold("")(" WHERE " + _)
    val qualify =
      join.sides(at).firstRows.fold("")(" QUALIFY " + _.sql(declared(at).operand, asKey))
    s"(SELECT * FROM t$at$where$qualify) s$at"
  }

  /** Each name that the keys have for the column, which is an operand if it meets an expression. */
  private def asKey(column: Attribute): String = {
    val isOperand = join.left.keys.zip(join.right.keys).exists {
      case (_: Attribute, _: Attribute) => false
      case (l, r) => Seq(l, r).exists(column.semanticEquals)
    }
    val names = select(column) +: Option.when(isOperand)(tableOf(column).operand(column)).toSeq
    names.distinct.mkString(", ")
  }

  private def select(column: Expression): String = column match {
    case it: Attribute => stored.getOrElseUpdate(it.exprId, tableOf(it).column(it))
    case it: Literal if !join.left.isPadded => declared.head.constant(it)
    case _ => StaysInSpark.because(s"Spark computes its column $column")
  }

  private def tableOf(column: Attribute): DeclaredTable =
    declared(join.sides.indexWhere(_.relation.outputSet.contains(column)))
}
