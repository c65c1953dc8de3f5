package io.lazyjoin.spark.writes

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.Json
import io.lazyjoin.spark.planner.{JoinRequest, StaysInSpark}
import io.lazyjoin.spark.tables.StoredAs
import org.apache.spark.sql.catalyst.expressions.{Cast, EvalMode, Literal}
import org.apache.spark.sql.types._

/** The JSON of `lazyjoin join --layout`, which says how a table's files must be written. */
final case class Layout(
    schema: JsonNode,
    partitionBy: Seq[PartitionField],
    storesPartitionColumns: Boolean)

final case class PartitionField(name: String, source: Seq[String], transform: String = "identity")

object Layout {

  /**
   * @param table all of the table's columns, with any [[StoredAs]] metadata
   * @param written the table's name for each column of the join's result
   */
  def apply(
      table: StructType,
      written: Seq[String],
      partitionBy: Seq[PartitionField],
      storesPartitionColumns: Boolean): Layout = {
    val inResultOrder = written ++ table.fieldNames.diff(written)
    val names = inResultOrder.zip(inResultOrder.indices.map(JoinRequest.nameAt)).toMap
    val columns = table.map { column =>
      val metadata =
        new MetadataBuilder().putString(StoredAs.Name, column.name).withMetadata(column.metadata)
      column.copy(name = names(column.name), metadata = metadata.build())
    }
    val fields = partitionBy.map(it => it.copy(source = names(it.source.head) +: it.source.tail))
    Layout(Json.of(StructType(columns)), fields, storesPartitionColumns)
  }

  /** Reads a partition value as lazyjoin writes it, where instants are in UTC. */
  def partitionValue(text: Option[String], dataType: DataType): Literal =
    Literal(
      Cast(Literal.create(text.orNull, StringType), dataType, Some("UTC"), EvalMode.ANSI).eval(),
      dataType)

  /** No two engines spell these alike. */
  def isUnfitForPartition(dataType: DataType): Boolean =
    Seq(BinaryType, FloatType, DoubleType).contains(dataType)

  def checkPartitionType(name: String, dataType: DataType): Unit = StaysInSpark.when(
    isUnfitForPartition(dataType),
    s"it is partitioned by $name, which is a ${dataType.sql}")
}
