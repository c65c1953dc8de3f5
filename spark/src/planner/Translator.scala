package io.lazyjoin.spark.planner

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Translates Spark's expressions into the SQL of lazyjoin's filters and keys, whose meaning is
 * DuckDB's. This is an allow-list, and anything that it does not name stays in Spark.
 *
 * On every row, a translation either has Spark's value or fails. When one fails, as it does if an
 * integer overflows, Spark runs the join itself, and wraps or throws as its ANSI mode says. So
 * lazyjoin must never decide such an expression from a file's statistics, without reading the rows.
 *
 * @param nameOf gives the name under which lazyjoin knows a column of the table
 */
final class Translator(nameOf: Attribute => String) {
  private val LikePatternCharsMax = 256

  def sql(expression: Expression): String = {
    StaysInSpark.when(
      !Types.isCompared(expression.dataType),
      s"lazyjoin cannot compare $expression, which is a ${expression.dataType.sql}")
    val translate = values orElse logic orElse text orElse numbers orElse dates
    translate.applyOrElse(expression, refuse)
  }

  private type Cases = PartialFunction[Expression, String]

  private def values: Cases = {
    case column @ (_: Attribute | _: GetStructField) => path(column)
    case literal: Literal => Literals.sql(literal.value, literal.dataType)
    case cast: Cast if isNarrowing(cast.child.dataType, cast.dataType) =>
      narrowed(sql(cast.child), cast.dataType, cast.evalMode)
    case cast: Cast if isExact(cast.child.dataType, cast.dataType) =>
      s"CAST(${sql(cast.child)} AS ${Literals.typeName(cast.dataType)})"
    case it: Coalesce => call("coalesce", it.children: _*)
    case it: If => sql(CaseWhen(Seq(it.predicate -> it.trueValue), it.falseValue))
    case it: CaseWhen =>
      val branches = it.branches.map { case (test, value) =>
        s"WHEN ${sql(test)} THEN ${sql(value)}"
      }
      s"(CASE ${branches.mkString(" ")}${it.elseValue.fold("")(" ELSE " + sql(_))} END)"
  }

  private def logic: Cases = {
    case it: And => infix("AND", it.children)
    case it: Or => infix("OR", it.children)
    case it: Not => s"(NOT ${sql(it.child)})"
    case it: IsNull => s"(${nullable(it.child)} IS NULL)"
    case it: IsNotNull => s"(${nullable(it.child)} IS NOT NULL)"
    case it: EqualNullSafe => infix("IS NOT DISTINCT FROM", it.children)
    case it: BinaryComparison => infix(it.symbol, it.children)
    case it: In if it.list.nonEmpty => s"(${sql(it.value)} IN (${it.list.map(sql).mkString(", ")}))"
    // Spark looks floats up in a hash set, which need not agree with its own `=` on the two zeros.
    case it: InSet if !Types.isFloat(it.child.dataType) =>
      sql(In(it.child, it.hset.toSeq.map(Literal(_, it.child.dataType))))
  }

  /** `upper`, `lower` and `trim` are missing, because the two differ on letters beyond ASCII. */
  private def text: Cases = {
    case it: StartsWith if isText(it.left) => call("starts_with", it.left, it.right)
    case it: EndsWith if isText(it.left) => call("ends_with", it.left, it.right)
    case it: Contains if isText(it.left) => call("contains", it.left, it.right)
    case it: Length if isText(it.child) => call("length", it.child)
    case it: Concat if isText(it) && it.children.nonEmpty => infix("||", it.children)
    case it @ Substring(_, IntegerLiteral(start), IntegerLiteral(length))
        if isText(it) && start > 0 && length >= 0 =>
      call("substring", it.children: _*)
    case it @ Like(_, Literal(pattern: UTF8String, _), escape)
        if !pattern.toString.contains(escape) && pattern.numChars <= LikePatternCharsMax =>
      infix("LIKE", it.children)
  }

  private def numbers: Cases = {
    case it @ (_: Add | _: Subtract | _: Multiply) =>
      val arithmetic = it.asInstanceOf[BinaryArithmetic]
      val result = infix(arithmetic.symbol, it.children)
      it.dataType match {
        // lazyjoin computes in 64 bits, so it takes a cast to notice that a narrower type overflows.
        case integer if Types.isInteger(integer) => narrowed(result, integer, arithmetic.evalMode)
        case FloatType | DoubleType => result
        // Spark rounds a result only if it would need more digits than a decimal can have.
        case decimal: DecimalType if decimal.precision < DecimalType.MAX_PRECISION => result
        case _ => refuse(it)
      }
    case it: Remainder if Types.isInteger(it.dataType) && isPositive(it.right) =>
      infix("%", it.children)
    case it: Divide if it.dataType == DoubleType && isPositive(it.right) => infix("/", it.children)
  }

  /** Only dates are taken apart, since the parts of a timestamp depend on Spark's time zone. */
  private def dates: Cases = {
    case it: Year => datePart("year", it.child)
    case it: Quarter => datePart("quarter", it.child)
    case it: Month => datePart("month", it.child)
    case it: DayOfMonth => datePart("day", it.child)
  }

  /** lazyjoin takes the first and last dates for infinity, whose parts are null. That must fail. */
  private def datePart(part: String, date: Expression) =
    s"coalesce(${call(part, date)}, CAST(CAST(${sql(date)} AS VARCHAR) AS INT))"

  private def isNarrowing(from: DataType, to: DataType): Boolean =
    Types.isInteger(from) && Types.isInteger(to) && !Cast.canUpCast(from, to)

  /**
   * lazyjoin applies statistics through a `CAST` as if no value overflowed, and so would skip the
   * rows that must fail. It applies none through a function, which is all that `coalesce` is for.
   */
  private def narrowed(integer: String, to: DataType, mode: EvalMode.Value): String =
    if (mode == EvalMode.TRY) s"TRY_CAST($integer AS ${to.sql})"
    else s"coalesce(CAST($integer AS ${to.sql}))"

  private def isExact(from: DataType, to: DataType): Boolean = (from, to) match {
    case (_, StringType | DoubleType) if Types.isInteger(from) => true
    case (FloatType, DoubleType) => true
    case (_: DecimalType, _: DecimalType) => Cast.canUpCast(from, to)
    case (_, _: DecimalType) => Types.isInteger(from) && Cast.canUpCast(from, to)
    case _ => Types.isInteger(from) && Types.isInteger(to) && Cast.canUpCast(from, to)
  }

  /** A list, a map or a struct cannot be compared, but it can be tested for null. */
  private def nullable(operand: Expression) = operand match {
    case _: Attribute | _: GetStructField => path(operand)
    case _ => sql(operand)
  }

  private def path(column: Expression): String = column match {
    case attribute: Attribute => nameOf(attribute)
    case member: GetStructField =>
      val name = member.childSchema(member.ordinal).name
      s"""${path(member.child)}."${name.replace("\"", "\"\"")}""""
    case other => refuse(other)
  }

  private def isText(expression: Expression) = expression.dataType == StringType

  private def isPositive(expression: Expression) = expression match {
    case Literal(number: Number, _) => number.doubleValue > 0
    case _ => false
  }

  private def infix(operator: String, operands: Seq[Expression]) =
    operands.map(sql).mkString("(", s" $operator ", ")")

  private def call(function: String, operands: Expression*) =
    operands.map(sql).mkString(s"$function(", ", ", ")")

  private def refuse(expression: Expression): Nothing =
    StaysInSpark.because(s"$expression may not mean exactly the same in lazyjoin")
}
