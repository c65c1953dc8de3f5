package io.lazyjoin.spark.planner

import scala.collection.mutable

import io.lazyjoin.spark.tables.FileList
import org.apache.spark.sql.catalyst.expressions._

/** An eligible join in the terms of one of lazyjoin's commands. */
trait JoinRequest {
  def tables: Seq[FileList]

  /** The command and its options. */
  def arguments: Seq[String]

  /** What precedes the location of each table, in an argument of its own. */
  def tablePrefixes: Seq[String]
}

/** A join of two tables on nothing but keys, for `lazyjoin join`. */
private final class PlainRequest(
    join: EligibleJoin,
    columns: Seq[Expression],
    carriesTextAsBytes: Boolean)
    extends JoinRequest {
  private val left = new DeclaredTable("l", join.left, carriesTextAsBytes)
  private val right = new DeclaredTable("r", join.right, carriesTextAsBytes)
  private val keys = join.left.keys.zip(join.right.keys)

  /** By its position, each pair of keys that are both plain columns. */
  private val storedKeys = keys.zipWithIndex.collect {
    case ((l: Attribute, r: Attribute), position) => position -> (left.column(l), right.column(r))
  }.toMap

  private val selected = {
    // A merged key has its left name, and like any column it can be selected only once.
    val unselectedKeys = mutable.Map.from(storedKeys.view.mapValues { case (name, _) => name })
    columns.map(EligibleJoin.unaliased).map { column =>
      join.keyThatEquals(column).flatMap(unselectedKeys.remove).getOrElse(declare(column))
    }
  }

  // Expressions come last, so that they can share the columns that are read anyway.
  private val on = keys.zipWithIndex.map { case ((l, r), position) =>
    val (leftKey, rightKey) = storedKeys.getOrElse(position, (left.sql(l), right.sql(r)))
    s"--on=($leftKey)=($rightKey)"
  }
  private val filters =
    left.filter(keepsUnmatched = join.right.isPadded || join.how == "anti").map(
      "--left-where=" + _) ++
      right.filter(keepsUnmatched = join.left.isPadded).map("--right-where=" + _)

  override def tables: Seq[FileList] = Seq(left.fileList, right.fileList)

  override def tablePrefixes: Seq[String] = Seq("", "")

  override def arguments: Seq[String] = {
    val select = selected.zipWithIndex.map { case (column, position) =>
      s"--select=$column AS ${JoinRequest.nameAt(position)}"
    }
    Seq("join", s"--how=${join.how}") ++ on ++ select ++ filters
  }

  private def declare(column: Expression): String = column match {
    case it: Attribute if join.left.relation.outputSet.contains(it) => left.column(it)
    case it: Attribute => right.column(it)
    case it: Literal if !join.left.isPadded => left.constant(it)
    case it: Literal if !join.right.isPadded => right.constant(it)
    case _ => StaysInSpark.because(s"Spark computes its column $column")
  }
}

object JoinRequest {

  /**
   * Throws [[StaysInSpark]] if any of the join's keys, filters or columns cannot be expressed.
   *
   * @param columns those of the result. Each is a constant, or one that the join can yield.
   * @param carriesTextAsBytes spares strings the check for UTF-8, which Spark does not make either
   */
  def apply(
      join: EligibleJoin,
      columns: Seq[Expression],
      carriesTextAsBytes: Boolean): JoinRequest = {
    for (key <- join.links.flatMap(_.leftKeys) if !Types.isKey(key.dataType))
      StaysInSpark.because(s"lazyjoin cannot join on a ${key.dataType.sql}")
    if (join.isPlain) new PlainRequest(join, columns, carriesTextAsBytes)
    else new QueryRequest(join, columns, carriesTextAsBytes)
  }

  /** The name of a column of the result. Spark's own names may repeat, or not fit in `--select`. */
  def nameAt(position: Int): String = s"c$position"
}
