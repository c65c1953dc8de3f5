package io.lazyjoin.spark.tables

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import io.lazyjoin.spark.Json
import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.hadoop.fs.Path
import org.apache.iceberg
import org.apache.iceberg.{FileContent, FileFormat, FileScanTask, MetadataColumns, TableProperties}
import org.apache.iceberg.hadoop.HadoopConfigurable
import org.apache.iceberg.spark.{SparkSchemaUtil, SparkUtil}
import org.apache.iceberg.types.TypeUtil
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, Literal}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation
import org.apache.spark.sql.types.{StructField, StructType}

/**
 * The scan of an Iceberg table, as Iceberg's own library has planned it. Spark has pushed its
 * filters into the scan by now, and has kept those that the choice of files does not settle.
 */
private final class IcebergTable(relation: DataSourceV2ScanRelation, session: SparkSession)
    extends Table {
  private val table = IcebergInternals.call[iceberg.Table](relation.scan, "table")
  private val projection = IcebergInternals.call[iceberg.Schema](relation.scan, "projection")
  private val deleteFilePositions = mutable.LinkedHashMap.empty[DeleteFile, Int]

  StaysInSpark.when(table.isInstanceOf[iceberg.BaseMetadataTable], "it reads a metadata table")
  StaysInSpark.when(
    table.properties.containsKey(TableProperties.DEFAULT_NAME_MAPPING),
    s"${table.name} has imported files, whose columns Iceberg finds by a name mapping")

  override def location: String = IcebergTable.url(table.location)

  override def credentials: Credentials = IcebergTable.credentials(table, session)

  override def hasFieldIds: Boolean = true

  override def isReadBySpark: Boolean = false

  override def prunesExactly(filter: Expression): Boolean = false

  /** A scan reports its partitioning only if the user has asked for storage-partitioned joins. */
  override def isClusteredBy(keys: Seq[Expression]): Boolean =
    session.sessionState.conf.v2BucketingEnabled && relation.keyGroupedPartitioning.exists {
      _.flatMap(_.references).exists(column => keys.exists(_.semanticEquals(column)))
    }

  override def files(
      partitionFilters: Seq[Expression],
      rowFilters: Seq[Expression]): Seq[DataFile] = {
    val tasks = IcebergInternals.call[java.util.List[FileScanTask]](relation.scan, "tasks")
    tasks.asScala.toSeq.map { task =>
      val (file, deletes) = (task.file, task.deletes.asScala.toSeq)
      val (vectors, others) = deletes.partition(_.format == FileFormat.PUFFIN)
      (file +: others).foreach { it =>
        StaysInSpark.when(it.format != FileFormat.PARQUET, s"${table.name} has ${it.format} files")
        StaysInSpark.when(it.keyMetadata != null, s"${table.name} is encrypted")
      }
      DataFile(
        IcebergTable.url(file.location),
        file.fileSizeInBytes,
        Some(file.recordCount),
        partitionValues(task),
        vectors.headOption.map(deletionVector),
        others.map(deleteFile).map(deleteFilePositions.getOrElseUpdate(
          _,
          deleteFilePositions.size)))
    }
  }

  override def deleteFiles: Seq[DeleteFile] = deleteFilePositions.keys.toSeq

  override protected def storedField(column: Attribute): Option[StructField] =
    Option(projection.asStruct.field(column.name))
      .filterNot(field => MetadataColumns.metadataFieldIds.contains(field.fieldId))
      .map(IcebergTypes.field)

  /** Iceberg takes a column from the partition, and not from the file, if it is an identity field. */
  private def partitionValues(task: FileScanTask): Map[String, String] =
    task.spec.fields.asScala.zipWithIndex.flatMap { case (field, position) =>
      StaysInSpark.when(
        field.transform.isIdentity && projection.findField(field.sourceId) != null &&
          projection.asStruct.field(field.sourceId) == null,
        s"${table.name} is partitioned by a member of a struct, which its files may lack")
      Option(projection.asStruct.field(field.sourceId)).filter(_ =>
        field.transform.isIdentity).map {
        column =>
          val stored = task.file.partition.get(position, classOf[AnyRef])
          val value = SparkUtil.internalToSpark(column.`type`, stored)
          column.name -> FileList.partitionValue(Literal(
            value,
            SparkSchemaUtil.convert(column.`type`)))
      }
    }.toMap

  private def deletionVector(file: iceberg.DeleteFile) = DeletionVector(
    file.recordCount,
    url = Some(IcebergTable.url(file.location)),
    fileBytes = Some(file.fileSizeInBytes),
    offset = Some(file.contentOffset),
    bytes = Some(file.contentSizeInBytes))

  private def deleteFile(file: iceberg.DeleteFile): DeleteFile = {
    val key = Option.when(file.content == FileContent.EQUALITY_DELETES) {
      val ids = file.equalityFieldIds.asScala.toSet
      val columns = TypeUtil.select(table.schema, ids.asJava).columns.asScala.toSeq
      StaysInSpark.when(
        columns.map(it => Integer.valueOf(it.fieldId)).toSet != ids,
        s"${table.name} has deletes by a column that is nested or dropped")
      Json.of(StructType(columns.map(IcebergTypes.field)))
    }
    DeleteFile(IcebergTable.url(file.location), file.fileSizeInBytes, key)
  }
}

object IcebergTable {
  def apply(relation: DataSourceV2ScanRelation, session: SparkSession): Table =
    new IcebergTable(relation, session)

  def url(location: String): String = FileList.url(new Path(location))

  /** The catalog's properties, which hold any credentials that it vends, come before Hadoop's. */
  def credentials(table: iceberg.Table, session: SparkSession): Credentials = {
    val hadoop = table.io match {
      case io: HadoopConfigurable if io.getConf != null => io.getConf
      case _ => session.sessionState.newHadoopConf()
    }
    Credentials.ofIceberg(url(table.location), ioProperties(table), hadoop)
  }

  def ioProperties(table: iceberg.Table): Map[String, String] =
    Try(table.io.properties.asScala.toMap).getOrElse(Map.empty)
}
