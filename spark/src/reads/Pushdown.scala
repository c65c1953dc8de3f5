package io.lazyjoin.spark.reads

import io.lazyjoin.spark.planner.{StaysInSpark, Translator}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.connector.expressions.filter.Predicate
import org.apache.spark.sql.connector.read.{Scan, ScanBuilder, SupportsPushDownRequiredColumns}
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters
import org.apache.spark.sql.types.StructType

/**
 * Takes the columns and filters of one scan. Spark applies every filter again, so one that is left
 * out here costs only time.
 */
private final class Pushdown(version: Version)
    extends ScanBuilder
    with SupportsPushDownRequiredColumns
    with SupportsPushDownCatalystFilters {

  private var columns = version.schema
  private var conjuncts = Seq.empty[String]
  private val translator = new Translator(it => s""""${it.name.replace("\"", "\"\"")}"""")

  /** A struct is read whole. */
  override def pruneColumns(required: StructType): Unit =
    columns = StructType(required.map(it => version.schema(it.name)))

  override def pushFilters(filters: Seq[Expression]): Seq[Expression] = {
    conjuncts = filters.filterNot(_.exists(isRisky)).flatMap { filter =>
      try Some(translator.sql(filter))
      catch { case _: StaysInSpark => None }
    }
    filters
  }

  override def pushedFilters: Array[Predicate] = Array.empty

  override def build(): Scan = DirectScan(version, columns, conjuncts.sorted)

  /** A filter that failed in lazyjoin would fail the query, and the stream does not pad a `CHAR`. */
  private def isRisky(node: Expression): Boolean = node match {
    case column: Attribute =>
      version.schema.find(_.name == column.name)
        .forall(it => CharVarcharUtils.getRawTypeString(it.metadata).isDefined)
    case _: Literal | _: GetStructField | _: And | _: Or | _: Not => false
    case _: BinaryComparison | _: IsNull | _: IsNotNull | _: In | _: InSet => false
    case _: StartsWith | _: EndsWith | _: Contains | _: Like => false
    case cast: Cast => !Cast.canUpCast(cast.child.dataType, cast.dataType)
    case _ => true
  }
}
