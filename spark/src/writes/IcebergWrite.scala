package io.lazyjoin.spark.writes

import scala.jdk.CollectionConverters._

import io.lazyjoin.spark.execution.JoinMetrics
import io.lazyjoin.spark.planner.StaysInSpark
import io.lazyjoin.spark.tables.{IcebergInternals, IcebergTable, IcebergTypes}
import org.apache.iceberg.{PartitionField => _, _}
import org.apache.iceberg.encryption.PlaintextEncryptionManager
import org.apache.iceberg.spark.SparkSchemaUtil
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.connector.distributions.UnspecifiedDistribution
import org.apache.spark.sql.connector.metric.{CustomMetric, CustomTaskMetric}
import org.apache.spark.sql.connector.write._
import org.apache.spark.sql.types.{Decimal, StructType}
import org.apache.spark.unsafe.types.UTF8String

/**
 * Wraps Iceberg's own write, and adds lazyjoin's files to its commit as if one more task had written
 * them. So appends, all kinds of overwrite, branches and staged tables behave as they always do.
 */
private final class IcebergWrite(write: Write, join: WrittenJoin, session: SparkSession)
    extends Write {
  private val table = IcebergInternals.field[Table](write, "table")
  private val spec = table.specs.get(IcebergInternals.field[Int](write, "outputSpecId"))
  private val schema = IcebergInternals.field[Schema](write, "writeSchema")
  private val credentials = join.credentialsWith(IcebergTable.credentials(table, session))
  private val folder =
    table.properties.getOrDefault(TableProperties.WRITE_DATA_LOCATION, s"${table.location}/data")
  private var written = Seq.empty[DataFile]

  private val layout = {
    val fields = spec.fields.asScala.toSeq.map { field =>
      val source = Option(schema.asStruct.field(field.sourceId)).getOrElse {
        StaysInSpark.because(s"the source of its partition field ${field.name} is nested or absent")
      }
      Layout.checkPartitionType(source.name, SparkSchemaUtil.convert(source.`type`))
      PartitionField(field.name, Seq(source.name), field.transform.toString)
    }
    val columns = StructType(schema.columns.asScala.toSeq.map(IcebergTypes.field))
    Layout(columns, columns.fieldNames.toSeq, fields, storesPartitionColumns = true)
  }

  /** Throws [[StaysInSpark]] unless lazyjoin's files are what the table asks for. */
  def check(): Unit = {
    val format = IcebergInternals.field[FileFormat](write, "format")
    val properties = IcebergInternals.field[java.util.Map[String, String]](write, "writeProperties")
    val isEncrypted = !table.encryption.isInstanceOf[PlaintextEncryptionManager] ||
      IcebergTable.ioProperties(table).contains("s3.sse.type")
    StaysInSpark.when(table.sortOrder.isSorted, "the table has a sort order")
    StaysInSpark.when(schema.columns.size != join.output.size, "it writes columns of Iceberg's own")
    StaysInSpark.when(format != FileFormat.PARQUET, s"it writes $format")
    StaysInSpark.when(isEncrypted, "the table is encrypted")
    val codec = Option(properties.get(TableProperties.PARQUET_COMPRESSION))
    WriterSettings.checkForAnyWriter(codec, session)
    IcebergTable.url(folder) // This refuses a store that lazyjoin cannot reach.
  }

  def writeFiles(metrics: JoinMetrics): Boolean = {
    val outcome =
      join.write(folder, layout, credentials, table.io.newInputFile(_).newStream, metrics)
    outcome.foreach { case WrittenFiles(files, list) =>
      table.io.deleteFile(list)
      written = IcebergWrite.describe(files, SerializableTable.copyOf(table), spec, session)
    }
    outcome.isDefined
  }

  override def toBatch: BatchWrite = new BatchWrite {
    private val batch = write.toBatch

    private def withOurs(messages: Array[WriterCommitMessage]) =
      messages :+ IcebergInternals.taskCommit(written.toArray)

    override def commit(messages: Array[WriterCommitMessage]): Unit =
      batch.commit(withOurs(messages))
    override def abort(messages: Array[WriterCommitMessage]): Unit = batch.abort(withOurs(messages))
    override def useCommitCoordinator: Boolean = batch.useCommitCoordinator
    override def createBatchWriterFactory(info: PhysicalWriteInfo): DataWriterFactory =
      batch.createBatchWriterFactory(info)
  }

  override def supportedCustomMetrics: Array[CustomMetric] = write.supportedCustomMetrics
  override def reportDriverMetrics: Array[CustomTaskMetric] = write.reportDriverMetrics
  override def toString: String = write.toString
}

private object IcebergWrite extends Serializable {

  /** The same command, with our write and with the join's files in place of its rows. */
  def plan(command: V2WriteCommand, session: SparkSession): LogicalPlan = {
    StaysInSpark.when(command.isInstanceOf[RowLevelWrite], "it updates rows")
    val theirs = command.productIterator.collectFirst { case Some(write: Write) => write }.get
    val join = WrittenJoin(withoutClustering(command.query, theirs), session)
    val ours = new IcebergWrite(theirs, join, session)
    ours.check()
    val files =
      JoinFilesExec(command.query.output, s"writes Iceberg, $join", command.query, ours.writeFiles)
    val arguments = command.withNewQuery(JoinFiles(files)).productIterator.map {
      case Some(`theirs`) => Some(ours)
      case other => other.asInstanceOf[AnyRef]
    }
    command.makeCopy(arguments.toArray)
  }

  /** Iceberg has Spark shuffle and sort rows by their partition, which lazyjoin does not need. */
  private def withoutClustering(query: LogicalPlan, write: Write): LogicalPlan = {
    val asked = write.asInstanceOf[RequiresDistributionAndOrdering]
    val unsorted = query match {
      case sort: Sort if asked.requiredOrdering.nonEmpty => sort.child
      case other => other
    }
    unsorted match {
      case _: RebalancePartitions | _: RepartitionByExpression
          if !asked.requiredDistribution.isInstanceOf[UnspecifiedDistribution] =>
        unsorted.children.head
      case other => other
    }
  }

  /** Spark's tasks read the footers, so that Iceberg makes the statistics that the table asks for. */
  private def describe(
      files: Seq[WrittenFile],
      table: Table,
      spec: PartitionSpec,
      session: SparkSession) =
    session.sparkContext.parallelize(files).map { file =>
      DataFiles.builder(spec)
        .withPath(file.path)
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.bytes)
        .withPartition(partitionOf(file, spec))
        .withMetrics(IcebergMetrics.of(file, table))
        .build()
    }.collect().toSeq

  private def partitionOf(file: WrittenFile, spec: PartitionSpec): PartitionData = {
    val partition = new PartitionData(spec.partitionType)
    for ((field, position) <- spec.partitionType.fields.asScala.zipWithIndex) {
      val dataType = SparkSchemaUtil.convert(field.`type`)
      val value = Layout.partitionValue(file.partition(position), dataType).value match {
        case string: UTF8String => string.toString
        case decimal: Decimal => decimal.toJavaBigDecimal
        case other => other
      }
      partition.set(position, value)
    }
    partition
  }
}
