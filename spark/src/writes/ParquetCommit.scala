package io.lazyjoin.spark.writes

import java.io.IOException
import java.util.Date
import java.util.concurrent.{Callable, Executors}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.Job
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.parquet.hadoop.ParquetOutputCommitter
import org.apache.spark.SparkContext
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.expressions.Cast
import org.apache.spark.sql.connector.write.WriterCommitMessage
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.lazyjoin.SparkInternals
import org.apache.spark.sql.types.StringType

/**
 * Gives lazyjoin's files to the committer of Spark's job, as the output of tasks that have finished.
 * So Spark's commit makes them visible, and its abort removes them.
 */
private final class ParquetCommit(job: WriteJobDescription, committer: FileCommitProtocol)
    extends Serializable {

  /** In S3 a rename is a copy and several other requests, for all of which the driver only waits. */
  private val RenamesAtOnce = 64
  private val Extension = ".zstd.parquet"
  private val started = new Date

  private def hadoop = job.serializableHadoopConf.value

  /** Returns what those tasks would report. The files are in `hidden`, which may then be deleted. */
  def stage(
      files: Seq[WrittenFile],
      hidden: Path,
      context: SparkContext): Seq[WriterCommitMessage] =
    if (isDefaultCommitter) Seq(stageByRenaming(files, new Path(hidden, "_task")))
    else context.parallelize(files).glom().map(it => stageByCopying(it.toSeq)).collect().toSeq

  /** It commits a job by moving into the table whatever the folders of its finished tasks hold. */
  private def isDefaultCommitter: Boolean =
    committer.getClass == classOf[SQLHadoopMapReduceCommitProtocol] &&
      hadoop.get("spark.sql.sources.outputCommitterClass") ==
      classOf[ParquetOutputCommitter].getName &&
      hadoop.getTrimmed(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION) == "1"

  /** Like a task, it fills a folder of its own, and then hands that over with one rename. */
  private def stageByRenaming(files: Seq[WrittenFile], task: Path): WriterCommitMessage = {
    val moves = files.zipWithIndex.map { case (file, index) =>
      val name = f"part-$index%05d-${job.uuid}$Extension"
      new Path(file.path) -> new Path(task, (folderOf(file).toSeq :+ name).mkString("/"))
    }
    rename(moves)
    val finished =
      FileOutputCommitter.getJobAttemptPath(Job.getInstance(hadoop), new Path(job.path))
    rename(Seq(task -> new Path(finished, s"task_${job.uuid}")))
    report(files, new TaskCommitMessage(Map.empty[String, String] -> files.flatMap(folderOf).toSet))
  }

  /** Other committers keep their own records of what a task writes, so a real task must write it. */
  private def stageByCopying(files: Seq[WrittenFile]): WriterCommitMessage = {
    val message = SparkInternals.runWriteTask(job, committer, started) { task =>
      for ((file, index) <- files.zipWithIndex) {
        val name = FileNameSpec("", f"-c$index%03d$Extension")
        val source = new Path(file.path)
        val target = new Path(committer.newTaskTempFile(task, folderOf(file), name))
        Using.resources(
          source.getFileSystem(hadoop).open(source),
          target.getFileSystem(hadoop).create(target))(_.transferTo(_))
      }
    }
    report(files, message)
  }

  private def rename(moves: Seq[(Path, Path)]): Unit = {
    val fs = new Path(job.path).getFileSystem(hadoop)
    moves.map { case (_, target) => target.getParent }.distinct.foreach(fs.mkdirs)
    val calls = moves.map[Callable[Try[Unit]]] { case (source, target) =>
      () => Try(if (!fs.rename(source, target)) throw new IOException(s"cannot make $target"))
    }
    val pool = Executors.newFixedThreadPool(RenamesAtOnce)
    try pool.invokeAll(calls.asJava).forEach(_.get.get)
    finally pool.shutdownNow()
  }

  private def report(files: Seq[WrittenFile], message: TaskCommitMessage): WriterCommitMessage = {
    val onePerPartition = files.filter(_.partition.nonEmpty).distinctBy(folderOf)
    val values = onePerPartition.map(file => InternalRow.fromSeq(valuesOf(file).map(_.value)))
    val (bytes, rows) = (files.map(_.bytes).sum, files.map(_.rows).sum)
    val stats = job.statsTrackers.map(_ => BasicWriteTaskStats(values, files.size, bytes, rows))
    WriteTaskResult(message, ExecutedWriteSummary(onePerPartition.flatMap(folderOf).toSet, stats))
  }

  private def valuesOf(file: WrittenFile) =
    file.partition.lazyZip(job.partitionColumns.map(_.dataType)).map(Layout.partitionValue)

  /** The folder that Spark's tasks would give the file's partition, if the table has any. */
  private def folderOf(file: WrittenFile): Option[String] =
    valuesOf(file).lazyZip(job.partitionColumns).map { (value, column) =>
      val text = Option(Cast(value, StringType, Some(job.timeZoneId)).eval())
      getPartitionPathString(column.name, text.map(_.toString).orNull)
    }.reduceOption(_ + "/" + _)
}
