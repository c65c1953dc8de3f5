package io.lazyjoin.spark.planner

import org.apache.spark.sql.catalyst.expressions.{BinaryArithmetic, Cast, Expression}
import org.apache.spark.sql.types.{DecimalType, DoubleType, LongType, StringType}

/** lazyjoin can make a lost segment again only for a job of one stage, so Spark reads no other. */
object OneStage {

  /** Throws [[StaysInSpark]] if lazyjoin might plan the join as several stages. */
  def check(join: EligibleJoin): Unit = {
    checkLookups(join)
    val link = join.links.head
    val isExistence = Seq("semi", "anti").contains(link.how)
    val canFail = (link.leftKeys ++ link.right.keys ++ link.condition).exists(_.exists(canOverflow))
    for (side <- join.sides; firstRows <- side.firstRows) {
      val isDropped = isExistence && side == join.right
      // The join's own tasks choose the first rows, so a filter on them must be able to wait.
      StaysInSpark.when(
        !firstRows.isPrefix && (side.isPadded || isDropped || canFail),
        "a side's first rows must be filtered again before it")
    }
  }

  /** lazyjoin orders joins by size, and may look up the large join or a side's first rows instead. */
  private def checkLookups(join: EligibleJoin): Unit = {
    val (large, lookups) = join.sides.splitAt(2)
    val numbered = large.filter(_.firstRows.isDefined)
    val bytesMax = numbered.headOption.fold(large.map(_.bytes).max)(_.bytes)
    StaysInSpark.when(
      lookups.exists(numbered.size > 1 || _.bytes > bytesMax),
      "it cannot be a lookup in the stage of the join before it")
  }

  /** Whether lazyjoin's planner takes it to be able to. */
  private def canOverflow(expression: Expression): Boolean = expression match {
    case cast: Cast =>
      val to = cast.dataType
      val isWide =
        Seq(LongType, DoubleType, StringType).contains(to) || to.isInstanceOf[DecimalType]
      !(isWide && Cast.canUpCast(cast.child.dataType, to))
    case other => other.isInstanceOf[BinaryArithmetic]
  }
}
