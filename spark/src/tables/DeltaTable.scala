package io.lazyjoin.spark.tables

import java.util.HexFormat

import scala.collection.mutable

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.delta.{DeltaParquetFileFormat, IdMapping, NoMapping}
import org.apache.spark.sql.delta.actions.{DeletionVectorDescriptor, Metadata}
import org.apache.spark.sql.delta.files.TahoeFileIndex
import org.apache.spark.sql.delta.stats.PreparedDeltaFileIndex
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.types.StructField

/** One version of a Delta table: Parquet files, with column mapping and deletion vectors. */
private final class DeltaTable(
    relation: LogicalRelation,
    source: HadoopFsRelation,
    index: TahoeFileIndex,
    metadata: Metadata)
    extends ParquetTable(relation, source) {
  private lazy val fs = index.path.getFileSystem(index.deltaLog.newDeltaHadoopConf())
  private val vectorFileBytes = mutable.Map.empty[Path, Long]

  override def hasFieldIds: Boolean = metadata.columnMappingMode == IdMapping

  override protected def storedField(column: Attribute): Option[StructField] =
    fieldOf(column).flatMap(field => metadata.schema.find(_.name == field.name)).map { field =>
      StoredAs.annotate(field) { member =>
        if (metadata.columnMappingMode == NoMapping) StoredAs(member.name, None)
        else {
          val id = member.metadata.getLong(StoredAs.Id)
          StoredAs(member.metadata.getString(StoredAs.Name), Some(id))
        }
      }
    }

  override protected def deletionVector(file: FileStatusWithMetadata): Option[DeletionVector] =
    file.metadata.get(DeltaParquetFileFormat.FILE_ROW_INDEX_FILTER_ID_ENCODED).map { encoded =>
      val vector = DeletionVectorDescriptor.deserializeFromBase64(encoded.toString)
      if (vector.storageType == DeletionVectorDescriptor.INLINE_DV_MARKER) {
        DeletionVector(
          vector.cardinality,
          bitmap = Some(HexFormat.of().formatHex(vector.inlineData)))
      } else {
        val path = vector.absolutePath(index.path)
        DeletionVector(
          vector.cardinality,
          url = Some(FileList.url(path)),
          fileBytes = Some(vectorFileBytes.getOrElseUpdate(path, fs.getFileStatus(path).getLen)),
          offset = Some(vector.offset.getOrElse(1).toLong),
          bytes = Some(vector.sizeInBytes + DeltaTable.LengthAndChecksumBytes))
      }
    }
}

private object DeltaTable {
  private val LengthAndChecksumBytes = 8L

  /** Delta's other indexes serve its own commands and its change feed, which invert some vectors. */
  def apply(relation: LogicalRelation, source: HadoopFsRelation): Table =
    (source.location, source.fileFormat) match {
      case (index: PreparedDeltaFileIndex, format: DeltaParquetFileFormat) if !format.isCDCRead =>
        new DeltaTable(relation, source, index, format.metadata)
      case _ =>
        StaysInSpark.because("it reads Delta's change feed, or a Delta table within a Delta command or a write to Iceberg")
    }
}
