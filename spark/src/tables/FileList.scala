package io.lazyjoin.spark.tables

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.planner.{Literals, StaysInSpark}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.Literal

/** The JSON that `lazyjoin join list:FILE` reads. docs/reference/file-lists.md describes every field. */
final case class FileList(
    location: String,
    schema: JsonNode,
    matchBy: String,
    strict: Boolean,
    files: Seq[DataFile],
    deleteFiles: Seq[DeleteFile])

/**
 * @param partitionValues text or null, by the name of the column
 * @param deleteFiles positions in the list's own `deleteFiles`
 */
final case class DataFile(
    url: String,
    bytes: Long,
    rows: Option[Long] = None,
    partitionValues: Map[String, String] = Map.empty,
    deletionVector: Option[DeletionVector] = None,
    deleteFiles: Seq[Int] = Nil)

/** It is either a part of the file at `url`, or a `bitmap` that the table's log holds itself. */
final case class DeletionVector(
    rows: Long,
    url: Option[String] = None,
    fileBytes: Option[Long] = None,
    offset: Option[Long] = None,
    bytes: Option[Long] = None,
    bitmap: Option[String] = None)

/** One of Iceberg's delete files. It holds positions, or else values of the columns in `key`. */
final case class DeleteFile(url: String, bytes: Long, key: Option[JsonNode])

object FileList {
  private val Schemes = Set("file", "s3", "s3a", "gs", "abfs", "abfss", "hdfs")

  /** A path as lazyjoin takes it, which is without percent escapes. */
  def url(path: Path): String = {
    val uri = path.toUri
    val scheme = Option(uri.getScheme).getOrElse("file")
    StaysInSpark.when(!Schemes(scheme), s"lazyjoin cannot reach $scheme:// locations")
    s"$scheme://${Option(uri.getAuthority).getOrElse("")}${uri.getPath}"
  }

  def partitionValue(value: Literal): String =
    Option(value.value).map(Literals.text(_, value.dataType)).orNull
}
