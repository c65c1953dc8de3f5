package io.lazyjoin.spark.writes

import scala.jdk.CollectionConverters._

import org.apache.iceberg.{Metrics, MetricsConfig, Table}
import org.apache.iceberg.parquet.ParquetUtil
import org.apache.iceberg.types.Type.TypeID

/**
 * The statistics of one of lazyjoin's files, for a manifest of Iceberg's. Readers skip files by them,
 * and a `DELETE` drops files by them, so they must hold for every row.
 */
private object IcebergMetrics {

  /**
   * Iceberg makes what the table asks for from the footer. But it passes over each row group that
   * has no bounds, and counts no NaNs. So bounds stay only if the writer has some for all values.
   */
  def of(file: WrittenFile, table: Table): Metrics = {
    val input = table.io.newInputFile(file.path, file.bytes)
    val footer = ParquetUtil.fileMetrics(input, MetricsConfig.forTable(table))
    def proven(bounds: java.util.Map[Integer, java.nio.ByteBuffer]) =
      bounds.asScala.filter { case (id, _) => file.columns.get(id).exists(_.isBounded) }.asJava
    val nans = for {
      (id, values) <- footer.valueCounts.asScala.toSeq
      if Option(table.schema.findType(id)).map(_.typeId).exists(Set(TypeID.FLOAT, TypeID.DOUBLE))
      // Iceberg skips a file of only NaNs for `x > 3`, which is true of them in Spark.
      column <- file.columns.get(id) if column.nans < values
    } yield id -> Long.box(column.nans)
    new Metrics(
      footer.recordCount,
      footer.columnSizes,
      footer.valueCounts,
      footer.nullValueCounts,
      nans.toMap.asJava,
      proven(footer.lowerBounds),
      proven(footer.upperBounds))
  }
}
