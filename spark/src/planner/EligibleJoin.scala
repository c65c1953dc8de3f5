package io.lazyjoin.spark.planner

import io.lazyjoin.spark.Settings
import io.lazyjoin.spark.tables.Credentials
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project}

/**
 * How one more table is joined to those before it.
 *
 * @param how the kind of join, as `lazyjoin join --how` names it
 * @param condition what must hold besides the equality of the keys
 */
final case class Link(
    how: String,
    leftKeys: Seq[Expression],
    right: JoinSide,
    condition: Option[Expression]) {

  def plan(original: Join, left: LogicalPlan, other: JoinSide): Join = {
    val equalities = leftKeys.zip(right.keys).map[Expression] { case (l, r) => EqualTo(l, r) }
    val on = (equalities ++ condition).reduceOption(And)
    original.copy(left = left, right = right.plan(other), condition = on)
  }
}

/**
 * A large equi-join between two scans, for which Spark would shuffle, and any lookups in small
 * tables after it. Its expressions refer only to the columns of the tables, since the projections
 * under the join have been substituted.
 *
 * @param links the large join, and then the lookups
 * @param plan the same join as a logical plan, for Spark to run if lazyjoin cannot
 */
final class EligibleJoin private (val left: JoinSide, val links: Seq[Link], val plan: Join) {
  val sides: Seq[JoinSide] = left +: links.map(_.right)

  def how: String = links.head.how
  def right: JoinSide = links.head.right

  /** Whether `lazyjoin join` can express it. */
  def isPlain: Boolean = links.map(_.condition) == Seq(None) && sides.forall(_.firstRows.isEmpty)

  /** The bytes of the files that the join reads. This lists them, and so comes last in planning. */
  def bytes: Long = sides.map(_.bytes).sum

  def credentials: Credentials = sides.map(_.table.credentials).reduce(_ ++ _)

  private def lift(column: Expression): Expression = {
    val padded = AttributeMap(plan.output.map(it => it -> it))
    sides.foldLeft(column)((it, side) => side.lift(it)).transformUp {
      case it: Attribute if padded.contains(it) => it.withNullability(padded(it).nullable)
    }
  }

  /** Rewrites a column above the original join into one above `plan`. */
  def inTermsOfTables(column: NamedExpression): NamedExpression = lift(column) match {
    case named: NamedExpression if named.exprId == column.exprId => named
    case other => Alias(other, column.name)(column.exprId, column.qualifier, Some(column.metadata))
  }

  /** Whether lazyjoin's result can have this column, with no help from Spark. */
  def canYield(column: Expression): Boolean = EligibleJoin.unaliased(column) match {
    case _: Attribute => true
    case other => keyThatEquals(other).isDefined
  }

  /**
   * lazyjoin merges a pair of key columns into one, as `USING` does. This returns the position of
   * the pair whose merged column equals `column` in every row of the result.
   */
  def keyThatEquals(column: Expression): Option[Int] = {
    val position = left.keys.zip(right.keys).indexWhere {
      case (l: Attribute, r: Attribute) =>
        val unpadded = Seq(l).filterNot(_ => left.isPadded) ++ Seq(r).filterNot(_ => right.isPadded)
        (unpadded :+ Coalesce(Seq(l, r)) :+ Coalesce(Seq(r, l))).exists(_.semanticEquals(column))
      case _ => false
    }
    Option.when(position >= 0 && isPlain)(position)
  }

  def logicalPlan(columns: Seq[NamedExpression]): LogicalPlan = {
    def narrowed(join: Join, wanted: AttributeSet): LogicalPlan = {
      val read = wanted ++ join.references
      join.mapChildren { side =>
        val rows = side match {
          case inner: Join => narrowed(inner, read)
          case _ => side
        }
        Project(rows.output.filter(read.contains), rows)
      }
    }
    Project(columns, narrowed(plan, AttributeSet(columns.flatMap(_.references))))
  }

  override def toString: String =
    s"$how, left: $left, right: $right" + links.flatMap(_.condition).map(", if " + _).mkString +
      links.tail.map(it => s", ${it.how} lookup: ${it.right}").mkString
}

object EligibleJoin {

  /** Every worker has room for tables of this size, even if they are well compressed. */
  private val LookupBytesMax = 2 << 20

  /** Throws [[StaysInSpark]] unless the join is eligible. The cheapest checks come first. */
  def apply(join: Join, session: SparkSession): EligibleJoin = {
    val eligible = linked(join, session)
    // This translates the keys and filters, or says why it cannot.
    JoinRequest(eligible, Nil, carriesTextAsBytes = false)
    checkSize(eligible.bytes, session)
    eligible
  }

  private def linked(join: Join, session: SparkSession): EligibleJoin = {
    val (kind, how) = (join.joinType, nameOf(join.joinType))
    val (leftKeys, rightKeys, rest) = keysOf(join)
    StaysInSpark.when(join.isStreaming, "it is part of a stream")
    val right = JoinSide(join.right, rightKeys, Seq(LeftOuter, FullOuter).contains(kind), session)
    val padsLeft = Seq(RightOuter, FullOuter).contains(kind)
    def isSmall(sides: Seq[JoinSide]) =
      sides.map(_.relation.stats.sizeInBytes).sum <= LookupBytesMax

    joinIn(join.left).filter(_ =>
      !padsLeft && right.firstRows.isEmpty && isSmall(Seq(right))) match {
      case Some(inner) =>
        val before = linked(inner, session)
        StaysInSpark.when(!isSmall(before.sides.drop(2) :+ right), "its lookups are too large")
        val condition = rest.map(it => before.lift(right.inline(it)))
        val link = Link(how, leftKeys.map(before.lift), right, condition)
        new EligibleJoin(
          before.left,
          before.links :+ link,
          link.plan(join, before.plan, before.left))
      case None =>
        val left = JoinSide(join.left, leftKeys, padsLeft, session)
        Shuffles.checkNeeded(join, left, right, session.sessionState.conf)
        checkSize(left.relation.stats.sizeInBytes + right.relation.stats.sizeInBytes, session)
        val link = Link(how, left.keys, right, rest.map(it => left.inline(right.inline(it))))
        new EligibleJoin(left, Seq(link), link.plan(join, left.plan(right), left))
    }
  }

  private def joinIn(plan: LogicalPlan): Option[Join] = plan match {
    case join: Join => Some(join)
    case Project(columns, child) if columns.forall(_.isInstanceOf[Attribute]) => joinIn(child)
    case _ => None
  }

  def checkSize(bytes: BigInt, session: SparkSession): Unit = {
    val minBytes = new Settings(session.sessionState.conf).minBytes
    StaysInSpark.when(
      bytes < minBytes,
      s"it reads $bytes bytes, and spark.lazyjoin.minBytes is $minBytes")
  }

  def unaliased(column: Expression): Expression = column match {
    case alias: Alias => unaliased(alias.child)
    case other => other
  }

  private def nameOf(kind: JoinType): String = kind match {
    case _: InnerLike => "inner"
    case LeftOuter => "left"
    case RightOuter => "right"
    case FullOuter => "full"
    case LeftSemi => "semi"
    case LeftAnti => "anti"
    case _ => StaysInSpark.because("lazyjoin has no join of that kind")
  }

  /** Spark rewrites `a <=> b` into two ordinary keys here. `NOT IN` has no keys at all. */
  private def keysOf(join: Join) = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, rest, _, _, _, _) =>
      (leftKeys, rightKeys, rest)
    case _ => StaysInSpark.because("it is not an equi-join")
  }
}
