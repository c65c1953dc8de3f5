package io.lazyjoin.spark.writes

import scala.jdk.CollectionConverters._
import scala.util.Using

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.Json
import io.lazyjoin.spark.execution.{Folder, JoinMetrics, JoinRun}
import io.lazyjoin.spark.planner.{EligibleJoin, JoinRequest, StaysInSpark}
import io.lazyjoin.spark.tables.{Credentials, FileList}
import org.apache.commons.io.IOUtils
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.AssertNotNull
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.types._

/** An eligible join whose rows are, as they stand, the rows that some write is to store. */
final class WrittenJoin private (
    join: EligibleJoin,
    request: JoinRequest,
    val output: Seq[Attribute],
    session: SparkSession) {

  /** Throws [[StaysInSpark]] if no one worker could have both the join's and the target's. */
  def credentialsWith(target: Credentials): Credentials = join.credentials ++ target

  def reads(location: String): Boolean =
    join.sides.exists(_.table.location == location)

  /**
   * Has lazyjoin write the rows as new files under `folder`, which nothing has committed yet.
   * Returns `None` if it has given the join back.
   *
   * @param open reads a file of that store, as the table's format would
   */
  def write(
      folder: String,
      layout: Layout,
      credentials: Credentials,
      open: String => java.io.InputStream,
      metrics: JoinMetrics): Option[WrittenFiles] = {
    val url = FileList.url(new Path(folder))
    val run = new JoinRun(session, credentials, metrics)
    run(request, Folder(url, layout)).map { joined =>
      joined.lease.release()
      joined.reserved.unpersist()
      def inFolder(path: String) = s"${folder.stripSuffix("/")}/${path.stripPrefix("/")}"
      val list = inFolder(joined.summary.get("file_list").asText.stripPrefix(url.stripSuffix("/")))
      val files = Using.resource(open(list)) { stream =>
        IOUtils.lineIterator(stream, "UTF-8").asScala.map(Json.parse).map { json =>
          WrittenFile(
            inFolder(json.get("path").asText),
            json.get("rows").asLong,
            json.get("bytes").asLong,
            json.get("partition").asScala.map(it => Option(it.textValue)).toSeq,
            json.get("stats").asText,
            json.get("columns").asScala.flatMap(WrittenColumn.withFieldId).toMap)
        }.toSeq
      }
      require(files.map(_.rows).sum == joined.summary.get("rows").asLong, s"$list is incomplete")
      WrittenFiles(files, list)
    }
  }

  override def toString: String = join.toString
}

object WrittenJoin {

  /** Throws [[StaysInSpark]] unless `query` is such a join, under any number of projections. */
  def apply(query: LogicalPlan, session: SparkSession): WrittenJoin = {
    val (join, columns) = flatten(query, query.output)
    val eligible = EligibleJoin(join, session)
    val values = columns.map(it => stored(eligible.inTermsOfTables(Alias(it, "column")())))
    values.filterNot(it => it.isInstanceOf[Literal] || eligible.canYield(it)).foreach { value =>
      StaysInSpark.because(s"Spark computes its column $value")
    }
    val request = JoinRequest(eligible, values, carriesTextAsBytes = false)
    new WrittenJoin(eligible, request, query.output, session)
  }

  /** Rules out most queries that are not optimized yet, so that few are optimized twice. */
  def checkBeforeOptimizing(query: LogicalPlan, session: SparkSession): Unit = {
    val leaves = query.collectLeaves()
    StaysInSpark.when(
      leaves.size < 2 || query.exists(_.isInstanceOf[Aggregate]),
      "its rows do not come straight from a join of two tables")
    val bytes = leaves.collect { case it: LogicalRelation => it.relation.sizeInBytes }
    if (bytes.size == leaves.size) EligibleJoin.checkSize(bytes.map(BigInt(_)).sum, session)
  }

  private def flatten(plan: LogicalPlan, columns: Seq[Expression]): (Join, Seq[Expression]) =
    plan match {
      case join: Join => (join, columns)
      case project: Project =>
        val aliases = project.projectList.collect { case it: Alias => it.exprId -> it.child }.toMap
        val inlined = columns.map(_.transformUp { case it: Attribute =>
          aliases.getOrElse(it.exprId, it)
        })
        flatten(project.child, inlined)
      case other =>
        StaysInSpark.because(s"its rows come from a ${other.nodeName}, and not from a join")
    }

  /** Leaves out what the layout does itself: it widens types, and refuses nulls where it must. */
  private def stored(column: Expression): Expression = column match {
    case _: Alias | _: AssertNotNull | _: Empty2Null => stored(column.children.head)
    case cast: Cast if isWidened(cast.child.dataType, cast.dataType) => stored(cast.child)
    case _ => column
  }

  private def isWidened(from: DataType, to: DataType) =
    Seq(IntegerType -> LongType, FloatType -> DoubleType).contains(from -> to) ||
      DataType.equalsIgnoreNullability(from, to)
}

/** @param list the file in which lazyjoin has listed the others, and which is no part of the table */
final case class WrittenFiles(files: Seq[WrittenFile], list: String)

/**
 * @param partition the file's value for each of the layout's partition fields, as text
 * @param stats its statistics in Delta's JSON
 * @param columns by field id, for those that have one
 */
final case class WrittenFile(
    path: String,
    rows: Long,
    bytes: Long,
    partition: Seq[Option[String]],
    stats: String,
    columns: Map[Int, WrittenColumn])

/** @param isBounded whether a least and a greatest value are known between which all others lie */
final case class WrittenColumn(nans: Long, isBounded: Boolean)

object WrittenColumn {
  def withFieldId(listed: JsonNode): Option[(Int, WrittenColumn)] =
    Option.when(listed.hasNonNull("field_id")) {
      val nans = listed.get("nans").asLong
      listed.get("field_id").asInt -> WrittenColumn(nans, listed.has("min") && nans == 0)
    }
}
