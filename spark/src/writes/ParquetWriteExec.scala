package io.lazyjoin.spark.writes

import java.util.UUID

import io.lazyjoin.spark.Json
import io.lazyjoin.spark.execution.LazyJoinExec
import io.lazyjoin.spark.planner.StaysInSpark
import io.lazyjoin.spark.tables.{Credentials, FileList, StoredAs}
import org.apache.hadoop.fs.Path
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation
import org.apache.spark.sql.connector.write.WriterCommitMessage
import org.apache.spark.sql.execution.{LeafExecNode, QueryExecution, SparkPlan}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils
import org.apache.spark.sql.types.{MetadataBuilder, StructField, StructType}

/**
 * Takes the place of the tasks that write a plain Parquet table. Spark's command still deletes what
 * it overwrites, commits the job, writes `_SUCCESS`, and tells the catalog of new partitions.
 *
 * lazyjoin writes into a hidden folder, and no file leaves that until the whole join is complete.
 */
case class ParquetWriteExec(child: SparkPlan)(write: WriteFiles, join: WrittenJoin)
    extends WriteFilesExecBase {

  /** Only now is the table's location known, so the write may yet have to stay in Spark. */
  override protected def doExecuteWrite(spec: WriteFilesSpec): RDD[WriterCommitMessage] = {
    val (job, plain) = (spec.description, write.clone())
    val credentials = StaysInSpark.unless(plain) {
      StaysInSpark.when(
        job.customPartitionLocations.nonEmpty,
        "a partition has a location of its own, which no rename may reach")
      val table = FileList.url(new Path(job.path))
      join.credentialsWith(Credentials.of(table, job.serializableHadoopConf.value))
    }
    credentials match {
      case Some(credentials) => writeFiles(spec, credentials)
      case None => QueryExecution.prepareExecutedPlan(session, plain).executeWrite(spec)
    }
  }

  private def writeFiles(spec: WriteFilesSpec, credentials: Credentials) = {
    val job = spec.description
    val hidden = new Path(job.path, s"_lazyjoin-${UUID.randomUUID()}")
    val fs = hidden.getFileSystem(job.serializableHadoopConf.value)
    val columns = job.allColumns.map(stored)
    val partitionBy = job.partitionColumns.map(it => PartitionField(it.name, Seq(it.name)))
    val layout =
      Layout(StructType(columns), columns.map(_.name), partitionBy, storesPartitionColumns = false)
    val metrics = child.collectFirst { case it: WritesFiles => it.joinMetrics }.get
    try {
      join.write(hidden.toString, layout, credentials, it => fs.open(new Path(it)), metrics) match {
        case None => LazyJoinExec.givenBack(write, session).executeWrite(spec)
        case Some(written) if written.files.isEmpty =>
          // Spark writes one file with no rows, from which readers get the schema.
          val empty = write.withNewChildren(Seq(LocalRelation(child.output)))
          LazyJoinExec.givenBack(empty, session).executeWrite(spec)
        case Some(written) =>
          val commit = new ParquetCommit(job, spec.committer)
          val reports = commit.stage(written.files, hidden, sparkContext)
          sparkContext.parallelize(reports, reports.size)
      }
    } finally fs.delete(hidden, true)
  }

  private def stored(column: Attribute): StructField = {
    val field = StructField(column.name, column.dataType, true, column.metadata)
    // A column may still have the physical name of a table that it came from. Spark ignores that.
    val named = StoredAs.annotate(field) { it =>
      StoredAs(
        it.name,
        Option.when(ParquetUtils.hasFieldId(it))(ParquetUtils.getFieldId(it).toLong))
    }
    // Plain files have no other place than their footers for comments and other metadata.
    val metadata = new MetadataBuilder().withMetadata(named.metadata)
    named.copy(metadata = metadata.putString(
      "lazyjoin.footer",
      Json.of(StructType(Seq(field))).at("/fields/0").toString).build())
  }

  override def output: Seq[Attribute] = Nil
  override def nodeName: String = "WriteFiles"
  override protected def doExecute(): RDD[InternalRow] = throw new UnsupportedOperationException
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(write, join)
  override protected def withNewChildInternal(child: SparkPlan): SparkPlan =
    copy(child)(write, join)
}

/** Shows the join, and its metrics, under a [[ParquetWriteExec]], which never executes it. */
case class ParquetFilesExec(output: Seq[Attribute], description: String)
    extends LeafExecNode
    with WritesFiles {
  override protected def doExecute(): RDD[InternalRow] = throw new UnsupportedOperationException
}
