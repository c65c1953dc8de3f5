package io.lazyjoin.spark.writes

import java.util.Locale

import io.lazyjoin.spark.execution.JoinMetrics
import io.lazyjoin.spark.planner.StaysInSpark
import io.lazyjoin.spark.tables.{Credentials, FileList}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.{InternalRow, TableIdentifier}
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import org.apache.spark.sql.catalyst.expressions.{Attribute, Literal}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.delta.{DeltaConfigs, DeltaLog, DeltaOptions}
import org.apache.spark.sql.delta.ColumnWithDefaultExprUtils.USE_NULL_AS_DEFAULT_DELTA_OPTION
import org.apache.spark.sql.delta.catalog.{DeltaCatalog, DeltaTableV2}
import org.apache.spark.sql.delta.commands.{CreateDeltaTableCommand, TableCreationModes, WriteIntoDelta}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.datasources.{DataSource, DataSourceUtils, SaveIntoDataSourceCommand}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, LeafV2CommandExec}
import org.apache.spark.sql.lazyjoin.SparkInternals

/** A whole Delta command, whose rows come from a join. */
case class DeltaWriteExec(description: String, @transient write: JoinMetrics => Unit)
    extends LeafV2CommandExec
    with WritesFiles {
  override def output: Seq[Attribute] = Nil
  override protected def run(): Seq[InternalRow] = { write(joinMetrics); Nil }
}

/**
 * Delta plans its writes deep inside its commands, out of any strategy's reach. So the three common
 * commands are put together again here, from Delta's own parts, around a [[DeltaWrite]].
 */
private object DeltaCommands {

  /** Others, such as `replaceWhere`, make the commit depend on the rows that Delta sees. */
  private val KnownOptions = Set(
    "path",
    "mergeschema",
    "overwriteschema",
    "usermetadata",
    DataSourceUtils.PARTITIONING_COLUMNS_KEY,
    "__v1_save_as_table_overwrite")

  /** `df.write.format("delta").save(path)`. */
  def save(command: SaveIntoDataSourceCommand, session: SparkSession): SparkPlan = {
    val path = command.options.getOrElse("path", StaysInSpark.because("it names no path"))
    val partitionBy = command.options.get(DataSourceUtils.PARTITIONING_COLUMNS_KEY).toSeq
      .flatMap(DataSourceUtils.decodePartitioningColumns)
    plan(command.query, new Path(path), command.options, session) { handOver =>
      val log = DeltaLog.forTable(session, new Path(path))
      val data = SparkInternals.dataFrame(session, command.query)
      val options = new DeltaOptions(command.options, session.sessionState.conf)
      val write = WriteIntoDelta(log, command.mode, options, partitionBy, Map.empty, data)
      handOver(write).run(session)
    }
  }

  /** `INSERT INTO` and `INSERT OVERWRITE`. Delta wants the query from before it was optimized. */
  def insert(command: V2WriteCommand, session: SparkSession): SparkPlan = {
    val (mode, options, query) = command match {
      case it: AppendData => (SaveMode.Append, it.writeOptions, it.analyzedQuery.get)
      case it: OverwriteByExpression if it.deleteExpr == Literal.TrueLiteral =>
        (SaveMode.Overwrite, it.writeOptions, it.analyzedQuery.get)
      case _ => StaysInSpark.because("it overwrites a part of a Delta table")
    }
    val table = command.table.asInstanceOf[DataSourceV2Relation].table match {
      case table: DeltaTableV2 => table
      case _ => StaysInSpark.because("Delta has staged the table, and writes it later")
    }
    plan(query, table.deltaLog.dataPath, options, session) { handOver =>
      val (log, data) = (table.deltaLog, SparkInternals.dataFrame(session, query))
      val properties = log.unsafeVolatileSnapshot.metadata.configuration
      // As in Delta's own inserts, this fills with null the columns that the statement leaves out.
      val conf = session.sessionState.conf
      val nullAsDefault =
        Option.when(conf.useNullsForMissingDefaultColumnValues)(USE_NULL_AS_DEFAULT_DELTA_OPTION)
      val deltaOptions = new DeltaOptions(options ++ nullAsDefault.map(_ -> "true"), conf)
      val write = WriteIntoDelta(log, mode, deltaOptions, Nil, properties, data, table.catalogTable)
      handOver(write).run(session)
    }
  }

  /** `CREATE [OR REPLACE] TABLE AS` and `saveAsTable`, in Spark's session catalog. */
  def createTable(command: V2CreateTableAsSelectPlan, session: SparkSession): SparkPlan = {
    val (operation, spec, options) = command match {
      case it: CreateTableAsSelect => (TableCreationModes.Create, it.tableSpec, it.writeOptions)
      case it: ReplaceTableAsSelect if it.orCreate =>
        (TableCreationModes.CreateOrReplace, it.tableSpec, it.writeOptions)
      case _ => StaysInSpark.because("it is a REPLACE TABLE")
    }
    val (catalog, name) = command.name match {
      case ResolvedIdentifier(catalog: DeltaCatalog, it)
          if !it.namespace.exists(_.equalsIgnoreCase("delta")) =>
        (catalog, TableIdentifier(it.name, it.namespace.lastOption))
      case _ => StaysInSpark.because("the table is not in Spark's session catalog")
    }
    val existing = catalog.getExistingTableIfExists(name, None, operation)
    StaysInSpark.when(
      existing.isDefined && operation == TableCreationModes.Create,
      "the table exists")
    val isPlain = spec match {
      case it: TableSpec =>
        it.options.isEmpty && it.constraints.isEmpty && it.collation.isEmpty && it.serde.isEmpty &&
        !it.external
      case _ => false
    }
    StaysInSpark.when(!isPlain, "the table has options, constraints or a collation")
    StaysInSpark.when(
      command.partitioning.exists(_.name != "identity"),
      "the table is clustered or bucketed")

    val sessionCatalog = session.sessionState.catalog
    val location = spec.location.map(it => SparkInternals.tableLocation(session, it))
      .orElse(existing.map(_.location)).getOrElse(sessionCatalog.defaultTablePath(name))
    plan(command.query, new Path(location), options, session) { handOver =>
      val data = SparkInternals.dataFrame(session, command.query)
      val described = CatalogTable(
        name,
        if (spec.location.isDefined) CatalogTableType.EXTERNAL else CatalogTableType.MANAGED,
        DataSource.buildStorageFormatFromOptions(options).copy(locationUri = Some(location)),
        SparkInternals.asNullable(data.schema),
        Some("delta"),
        command.partitioning.map(_.references.head.fieldNames.head),
        properties = spec.properties,
        comment = spec.comment)
      val table = catalog.verifyTableAndSolidify(described, None)
      val write = WriteIntoDelta(
        DeltaLog.forTable(session, new Path(location)),
        operation.mode,
        new DeltaOptions(table.storage.properties, session.sessionState.conf),
        table.partitionColumnNames,
        DeltaConfigs.validateConfigurations(table.properties) ++ spec.comment.map("comment" -> _),
        data,
        existing)
      val rows = Some(handOver(write))
      CreateDeltaTableCommand(table, existing, operation.mode, rows, operation).run(session)
      session.catalog.refreshTable(name.quotedString)
    }
  }

  /** @param run runs the command, having passed Delta's write through the function it is given */
  private def plan(
      query: LogicalPlan,
      root: Path,
      options: Map[String, String],
      session: SparkSession)(
      run: (WriteIntoDelta => WriteIntoDelta) => Unit): SparkPlan = {
    val (conf, hadoop) = (session.sessionState.conf, session.sessionState.newHadoopConf())
    options.keys.map(_.toLowerCase(Locale.ROOT)).filterNot(KnownOptions).foreach { option =>
      StaysInSpark.because(s"it has the option $option")
    }
    StaysInSpark.when(
      conf.partitionOverwriteMode.toString != "STATIC",
      "partitionOverwriteMode is dynamic")
    WriterSettings.checkForSparksWriter(None, session)
    WrittenJoin.checkBeforeOptimizing(query, session)

    val join = WrittenJoin(session.sessionState.executePlan(query).optimizedPlan, session)
    val url = FileList.url(root.getFileSystem(hadoop).makeQualified(root))
    val credentials = join.credentialsWith(Credentials.of(url, hadoop))
    // The join is planned outside the transaction, which would then miss conflicts with its reads.
    StaysInSpark.when(join.reads(url), "it reads the table that it writes")
    DeltaWriteExec(
      s"writes Delta, $join",
      metrics => {
        run(new DeltaWrite(_, join, credentials, metrics))
        session.catalog.refreshByPath(root.toString)
      })
  }
}
