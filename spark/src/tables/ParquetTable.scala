package io.lazyjoin.spark.tables

import io.lazyjoin.spark.planner.StaysInSpark
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.ResolveDefaultColumnsUtils.EXISTS_DEFAULT_COLUMN_METADATA_KEY
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.{ParquetOptions, ParquetUtils}
import org.apache.spark.sql.types._

/** Parquet files that Spark's own file source lists, with or without a table in a catalog. */
class ParquetTable(relation: LogicalRelation, source: HadoopFsRelation) extends Table {
  private val NullStructs = "spark.sql.legacy.parquet.returnNullStructIfAllFieldsMissing"
  private val sessionState = source.sparkSession.sessionState
  private val conf = sessionState.conf
  private lazy val options = new ParquetOptions(source.options, conf)
  private val partitionColumns =
    AttributeSet(relation.resolve(source.partitionSchema, conf.resolver))

  /** Once a catalog has pruned partitions, the index has only their folders, and perhaps none. */
  private val roots =
    relation.catalogTable.flatMap(_.storage.locationUri).map(
      new Path(_)).toSeq ++ source.location.rootPaths

  override def location: String = FileList.url(roots.head)

  override def credentials: Credentials = {
    val hadoop = sessionState.newHadoopConfWithOptions(source.options)
    roots.distinctBy(_.toUri.resolve("/")).map(it =>
      Credentials.of(FileList.url(it), hadoop)).reduce(_ ++ _)
  }

  override def hasFieldIds: Boolean = false

  override def isReadBySpark: Boolean = true

  override def prunesExactly(filter: Expression): Boolean =
    filter.references.nonEmpty && filter.references.subsetOf(partitionColumns)

  override def isClusteredBy(keys: Seq[Expression]): Boolean =
    conf.bucketingEnabled && source.bucketSpec.exists(_.bucketColumnNames.forall { name =>
      keys.collect { case column: Attribute => column.name }.exists(conf.resolver(_, name))
    })

  override def files(
      partitionFilters: Seq[Expression],
      rowFilters: Seq[Expression]): Seq[DataFile] = {
    StaysInSpark.when(conf.caseSensitiveAnalysis, "lazyjoin matches a file's columns in any case")
    StaysInSpark.when(
      options.ignoreCorruptFiles || options.ignoreMissingFiles,
      "lazyjoin never ignores a corrupt or missing file")
    // A file index binds these by name, so each column must be spelled as the table spells it.
    def respelled(filters: Seq[Expression]) = filters.map(_.transformUp { case it: Attribute =>
      relation.output.find(_.exprId == it.exprId).getOrElse(it)
    })
    source.location.listFiles(respelled(partitionFilters), respelled(rowFilters)).flatMap {
      folder =>
        val values = source.partitionSchema.zipWithIndex.map { case (column, position) =>
          val value = Literal(folder.values.get(position, column.dataType), column.dataType)
          column.name -> FileList.partitionValue(value)
        }.toMap
        folder.files.filter(_.getLen > 0).map { file =>
          DataFile(FileList.url(file.getPath), file.getLen, None, values, deletionVector(file))
        }
    }
  }

  protected def deletionVector(file: FileStatusWithMetadata): Option[DeletionVector] = None

  override protected def storedField(column: Attribute): Option[StructField] =
    fieldOf(column).map { field =>
      StaysInSpark.when(
        conf.parquetFieldIdReadEnabled && ParquetUtils.hasFieldIds(StructType(Seq(field))),
        s"Spark finds ${field.name} by its field id")
      StoredAs.annotate(field)(member => StoredAs(member.name, None))
    }

  /** The column in the table's schema, provided that lazyjoin reads the same values from it. */
  protected def fieldOf(column: Attribute): Option[StructField] = {
    val position = relation.output.indexWhere(_.exprId == column.exprId)
    val isMetadata = MetadataAttribute.isValid(relation.output(position).metadata) ||
      column.name == "_tmp_metadata_row_index"
    val field = source.schema.find(it => !isMetadata && conf.resolver(it.name, column.name))
    field.foreach { field =>
      StaysInSpark.when(
        field.metadata.contains(EXISTS_DEFAULT_COLUMN_METADATA_KEY),
        s"${field.name} has a default for the files that lack it")
      StaysInSpark.when(
        hasTimes(field.dataType) && !readsTimesAsStored,
        s"Spark is set to shift the dates and timestamps in ${field.name} as it reads them")
      StaysInSpark.when(
        hasStruct(field.dataType) && conf.getConfString(NullStructs, "false").toBoolean,
        s"Spark is set to read a struct in ${field.name} as null if a file lacks its members")
    }
    field
  }

  /** Both engines rebase the files whose footers ask for it. These settings are for the others. */
  private def readsTimesAsStored: Boolean =
    Seq(options.datetimeRebaseModeInRead, options.int96RebaseModeInRead)
      .forall(_.toString.equalsIgnoreCase("CORRECTED")) && !conf.isParquetINT96TimestampConversion

  private def hasStruct(dataType: DataType): Boolean = dataType match {
    case array: ArrayType => hasStruct(array.elementType)
    case map: MapType => hasStruct(map.keyType) || hasStruct(map.valueType)
    case other => other.isInstanceOf[StructType]
  }

  private def hasTimes(dataType: DataType): Boolean = dataType match {
    case struct: StructType => struct.exists(member => hasTimes(member.dataType))
    case array: ArrayType => hasTimes(array.elementType)
    case map: MapType => hasTimes(map.keyType) || hasTimes(map.valueType)
    case other => other == DateType || other == TimestampType
  }
}
