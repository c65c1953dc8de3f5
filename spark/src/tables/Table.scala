package io.lazyjoin.spark.tables

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LeafNode
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation
import org.apache.spark.sql.types._

/** The table that a scan reads. Spark and the table's own library plan its files. */
trait Table {

  /** The table's folder. It names the table in lazyjoin's messages, and is never listed. */
  def location: String

  def credentials: Credentials

  /** Whether the files identify their columns by field ids, and not by names. */
  def hasFieldIds: Boolean

  /** Whether Spark's own Parquet reader reads the files, so that lazyjoin must refuse what it does. */
  def isReadBySpark: Boolean

  /** Whether [[files]] leaves out every row that fails this filter, so that no scan need apply it. */
  def prunesExactly(filter: Expression): Boolean

  /** Whether Spark can join the table on these keys without shuffling it. */
  def isClusteredBy(keys: Seq[Expression]): Boolean

  def files(partitionFilters: Seq[Expression], rowFilters: Seq[Expression]): Seq[DataFile]

  /** The files of deleted rows to which those [[files]] refer. */
  def deleteFiles: Seq[DeleteFile] = Nil

  /** The whole of a column, with the [[StoredAs]] metadata on it and on each of its members. */
  protected def storedField(column: Attribute): Option[StructField]

  /** Only the members of `column` that the query reads, under the name that the table has for it. */
  final def declare(column: Attribute): StructField = {
    val stored = storedField(column).getOrElse {
      StaysInSpark.because(s"it reads the metadata column ${column.name}")
    }
    val dataType = Table.withMetadata(column.dataType, stored.dataType)
    StructField(stored.name, dataType, nullable = true, stored.metadata)
  }
}

object Table {

  /** Delta and Iceberg are recognised by name, since their classes may be absent. */
  def of(relation: LeafNode, session: SparkSession): Table = relation match {
    case logical: LogicalRelation =>
      logical.relation match {
        case files: HadoopFsRelation if files.fileFormat.getClass == classOf[ParquetFileFormat] =>
          new ParquetTable(logical, files)
        case files: HadoopFsRelation if isA(files.fileFormat, DeltaFormat) =>
          DeltaTable(logical, files)
        case files: HadoopFsRelation => refuse(s"${files.fileFormat} files")
        case other => refuse(s"a ${other.getClass.getSimpleName}")
      }
    case v2: DataSourceV2ScanRelation if isA(v2.scan, IcebergScan) => IcebergTable(v2, session)
    case v2: DataSourceV2ScanRelation => refuse(s"a ${v2.scan.getClass.getSimpleName}")
    case other => refuse(s"a ${other.nodeName}")
  }

  private val DeltaFormat = "org.apache.spark.sql.delta.DeltaParquetFileFormat"
  private val IcebergScan = "org.apache.iceberg.spark.source.SparkBatchQueryScan"

  private def isA(instance: AnyRef, className: String) = instance.getClass.getName == className

  private def refuse(source: String) =
    StaysInSpark.because(s"it reads $source, and not a Parquet, Delta or Iceberg table")

  /** The members that are in `pruned`, with the metadata that they have in `stored`. */
  private def withMetadata(pruned: DataType, stored: DataType): DataType = (pruned, stored) match {
    case (ours: StructType, theirs: StructType) =>
      StructType(ours.map { member =>
        val whole = theirs(member.name)
        StructField(
          member.name,
          withMetadata(member.dataType, whole.dataType),
          true,
          whole.metadata)
      })
    case (ours: ArrayType, theirs: ArrayType) =>
      ArrayType(withMetadata(ours.elementType, theirs.elementType))
    case (ours: MapType, theirs: MapType) =>
      val key = withMetadata(ours.keyType, theirs.keyType)
      MapType(key, withMetadata(ours.valueType, theirs.valueType))
    case _ => pruned
  }
}

/** The field metadata that says how files identify a column. lazyjoin uses Delta's keys for it. */
object StoredAs {
  val Name = "delta.columnMapping.physicalName"
  val Id = "delta.columnMapping.id"

  def apply(name: String, id: Option[Long]): Metadata = {
    val builder = new MetadataBuilder().putString(Name, name)
    id.fold(builder)(builder.putLong(Id, _)).build()
  }

  /** Replaces the metadata of a column and of all its members. */
  def annotate(field: StructField)(metadataOf: StructField => Metadata): StructField = {
    def within(dataType: DataType): DataType = dataType match {
      case struct: StructType => StructType(struct.map(annotate(_)(metadataOf)))
      case array: ArrayType => array.copy(elementType = within(array.elementType))
      case map: MapType =>
        map.copy(keyType = within(map.keyType), valueType = within(map.valueType))
      case other => other
    }
    StructField(field.name, within(field.dataType), field.nullable, metadataOf(field))
  }
}
