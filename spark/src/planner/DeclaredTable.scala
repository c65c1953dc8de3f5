package io.lazyjoin.spark.planner

import scala.collection.mutable

import io.lazyjoin.spark.Json
import io.lazyjoin.spark.tables.{DataFile, FileList, StoredAs}
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, IsNotNull, Literal}
import org.apache.spark.sql.types._

/**
 * One side's table, as it is declared to lazyjoin.
 *
 * Each use of a column is declared as a column of its own, under a made-up name such as `l2_city`.
 * So names never clash or need quotes, a column can be selected twice, and an outer join can yield
 * both of its keys although lazyjoin merges each pair of key columns into one.
 */
private final class DeclaredTable(prefix: String, side: JoinSide, carriesTextAsBytes: Boolean) {
  private val declared = mutable.Buffer.empty[Declared]
  private val translator = new Translator(operand)

  /**
   * @param shared is the table's column, if this has its type and so can be an operand for it
   * @param partitionValue gives its value in a file that does not store it, which may be null
   */
  private class Declared(
      val field: StructField,
      val shared: Option[Attribute],
      val partitionValue: DataFile => Option[String])

  /** Declares a key or a column of the result, and returns its name. */
  def column(source: Attribute): String = declare(source, carriesTextAsBytes)

  /** A constant, such as the day of a nightly `INSERT`, is a partition value of every file. */
  def constant(value: Literal): String = {
    StaysInSpark.when(!Types.isCompared(value.dataType), s"it has the constant $value")
    val text = FileList.partitionValue(value)
    val name = s"$prefix${declared.size}_constant"
    val field = StructField(name, value.dataType, metadata = StoredAs(name, Some(Int.MaxValue)))
    declared += new Declared(field, None, _ => Some(text))
    name
  }

  def sql(expression: Expression): String = translator.sql(expression)

  /** Spark adds `key IS NOT NULL` to most joins, though a null key matches nothing in any case. */
  def filter(keepsUnmatched: Boolean): Option[String] = {
    val needed = side.rowFilters.filter {
      case IsNotNull(operand) => keepsUnmatched || !side.keys.exists(_.semanticEquals(operand))
      case _ => true
    }
    needed.map(sql).reduceOption(_ + " AND " + _)
  }

  def fileList: FileList = FileList(
    side.table.location,
    Json.of(StructType(declared.map(_.field).toSeq)),
    if (side.table.hasFieldIds) "field_id" else "name",
    side.table.isReadBySpark,
    side.files.map(file => file.copy(partitionValues = partitionValues(file))),
    side.table.deleteFiles)

  private def partitionValues(file: DataFile): Map[String, String] =
    declared.flatMap(column => column.partitionValue(file).map(column.field.name -> _)).toMap

  def operand(source: Attribute): String =
    declared.find(_.shared.exists(_.exprId == source.exprId))
      .fold(declare(source, textAsBytes = false))(_.field.name)

  private def declare(source: Attribute, textAsBytes: Boolean): String = {
    StaysInSpark.when(
      !Types.isCarried(source.dataType),
      s"lazyjoin does not carry ${source.name}, which is a ${source.dataType.sql}")
    val name = s"$prefix${declared.size}_${source.name.replaceAll("\\W", "").take(40)}"
    val typed = side.table.declare(source)
    val field = if (textAsBytes) Types.textAsBytes(typed) else typed
    val shared = Option.when(field.dataType == typed.dataType)(source)
    declared += new Declared(field.copy(name = name), shared, _.partitionValues.get(field.name))
    name
  }
}
