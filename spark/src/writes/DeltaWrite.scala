package io.lazyjoin.spark.writes

import io.lazyjoin.spark.execution.JoinMetrics
import io.lazyjoin.spark.tables.{Credentials, StoredAs}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.delta._
import org.apache.spark.sql.delta.actions.{Action, AddFile}
import org.apache.spark.sql.delta.commands.{WriteIntoDelta, WriteIntoDeltaLike}
import org.apache.spark.sql.delta.commands.DMLUtils.TaggedCommitData
import org.apache.spark.sql.delta.constraints.{Constraint, Constraints}
import org.apache.spark.sql.delta.skipping.clustering.temp.ClusterBySpec
import org.apache.spark.sql.types.{DataType, StructType, TimestampType}

/**
 * Delta's own write, with lazyjoin's files in place of those that Spark's tasks would write.
 *
 * Delta first writes no rows into the transaction. That checks the save mode, makes or evolves the
 * schema, and removes what is overwritten. Only then is it known how the files must be laid out.
 * Everything is committed together, as one version.
 */
private final class DeltaWrite(
    plain: WriteIntoDelta,
    join: WrittenJoin,
    credentials: Credentials,
    metrics: JoinMetrics)
    extends WriteIntoDelta(
      plain.deltaLog,
      plain.mode,
      plain.options,
      plain.partitionColumns,
      plain.configuration,
      plain.data,
      plain.catalogTableOpt) {

  private val root = deltaLog.dataPath
  private val fs = root.getFileSystem(deltaLog.newDeltaHadoopConf())

  override def withNewWriterConfiguration(changed: Map[String, String]): WriteIntoDeltaLike =
    new DeltaWrite(plain.copy(configuration = changed), join, credentials, metrics)

  override def writeAndReturnCommitData(
      txn: OptimisticTransaction,
      session: SparkSession,
      clusterBy: Option[ClusterBySpec],
      isTableReplace: Boolean): TaggedCommitData[Action] = {
    // Without statistics, Delta cannot tell that its one file is empty, and so names it to us.
    val silent = session.newSession()
    session.sessionState.conf.getAllConfs.foreach((silent.sessionState.conf.setConfString _).tupled)
    silent.conf.set("spark.databricks.delta.stats.collect", value = false)
    val noRows = silent.createDataFrame(java.util.List.of[Row](), data.schema)
    val prepared = silent.withActive {
      plain.copy(data = noRows).writeAndReturnCommitData(txn, session, clusterBy, isTableReplace)
    }
    val (empty, others) = prepared.actions.partition(_.isInstanceOf[AddFile])
    empty.collect { case file: AddFile => fs.delete(file.absolutePath(deltaLog), false) }

    val isSkipped = mode == SaveMode.Ignore && txn.readVersion >= 0
    val added =
      if (isSkipped) Nil
      else writeFiles(txn, session).getOrElse(txn.writeFiles(data, Some(options)))
    prepared.copy(actions = others ++ added)
  }

  /** Returns `None` if the table needs Spark's writer, or if lazyjoin has given the join back. */
  private def writeFiles(
      txn: OptimisticTransaction,
      session: SparkSession): Option[Seq[AddFile]] = {
    val table = txn.metadata
    val columns = join.output.flatMap { written =>
      table.schema.find(_.name.equalsIgnoreCase(written.name))
        .filter(column => DataType.equalsIgnoreNullability(column.dataType, written.dataType))
    }
    if (columns.size < join.output.size || !DeltaWrite.takesPlainFiles(txn, session)) return None

    val partitionBy = table.partitionSchema.map { column =>
      PartitionField(DeltaColumnMapping.getPhysicalName(column), Seq(column.name))
    }
    val layout =
      Layout(table.schema, columns.map(_.name), partitionBy, storesPartitionColumns = false)
    val outcome =
      join.write(root.toString, layout, credentials, it => fs.open(new Path(it)), metrics)
    outcome.map { written =>
      fs.delete(new Path(written.list), false)
      record(written.files, txn)
      written.files.map(addAction(_, table.partitionSchema))
    }
  }

  /** The table's history gets these figures, which so far are those of the write with no rows. */
  private def record(files: Seq[WrittenFile], txn: OptimisticTransaction): Unit = {
    def set(metric: String, value: Long) = txn.getMetric(metric).foreach(_.set(value))
    set("numFiles", files.size)
    set("numOutputRows", files.map(_.rows).sum)
    set("numOutputBytes", files.map(_.bytes).sum)
  }

  private def addAction(file: WrittenFile, partitionColumns: StructType): AddFile = {
    val values = partitionColumns.lazyZip(file.partition).map { (column, text) =>
      DeltaColumnMapping.getPhysicalName(column) -> DeltaWrite.partitionValue(text, column.dataType)
    }
    val path = root.toUri.relativize(new Path(file.path).toUri).toString
    AddFile(path, values.toMap, file.bytes, System.currentTimeMillis, dataChange = true, file.stats)
  }
}

private object DeltaWrite {

  /** The writer features that ask nothing of new files, or only what is checked below. */
  private val KnownFeatures = Set(
    "appendOnly",
    "invariants",
    "checkConstraints",
    "generatedColumns",
    "identityColumns",
    "allowColumnDefaults",
    "changeDataFeed",
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "domainMetadata",
    "v2Checkpoint",
    "rowTracking",
    "inCommitTimestamp",
    "vacuumProtocolCheck",
    "typeWidening")

  /** The layout enforces `NOT NULL`. Any other constraint or computed column needs Spark. */
  private def takesPlainFiles(txn: OptimisticTransaction, session: SparkSession): Boolean =
    txn.protocol.writerFeatureNames.subsetOf(KnownFeatures) &&
      Constraints.getAll(txn.metadata, session).forall(isEnforcedByLayout) &&
      !hasUnusedPhysicalNames(txn) &&
      !ColumnWithDefaultExprUtils.tableHasDefaultExpr(
        txn.protocol,
        txn.metadata,
        nullAsDefault = false) &&
      !txn.metadata.partitionSchema.exists(it => Layout.isUnfitForPartition(it.dataType))

  /** Delta also refuses a null struct if a member is `NOT NULL`, which the layout would allow. */
  private def isEnforcedByLayout(constraint: Constraint): Boolean = constraint match {
    case Constraints.NotNull(column) => column.size == 1
    case _ => false
  }

  /** The layout would store the columns under those names, where Delta does not look for them. */
  private def hasUnusedPhysicalNames(txn: OptimisticTransaction): Boolean =
    txn.metadata.columnMappingMode == NoMapping && txn.metadata.schema.json.contains(StoredAs.Name)

  /** Delta reads a timestamp with no zone in the reader's own, and an empty string as null. */
  private def partitionValue(text: Option[String], dataType: DataType): String =
    text.filter(_.nonEmpty).map {
      case instant if dataType == TimestampType =>
        val micros = Layout.partitionValue(Some(instant), dataType).value.asInstanceOf[Long]
        DateTimeUtils.microsToInstant(micros).toString
      case other => other
    }.orNull
}
