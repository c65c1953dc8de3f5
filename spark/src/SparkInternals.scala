package org.apache.spark.sql.lazyjoin

import java.nio.file.Path
import java.util.Date

import org.apache.hadoop.mapreduce.{TaskAttemptContext, TaskAttemptID, TaskID, TaskType}
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl
import org.apache.spark.{SparkConf, SparkContext, TaskContext}
import org.apache.spark.internal.io.{FileCommitProtocol, SparkHadoopWriterUtils}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.{classic, DataFrame, SparkSession}
import org.apache.spark.sql.catalyst.catalog.CatalogUtils
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.WriteJobDescription
import org.apache.spark.sql.types.{DataType, StructType}
import org.apache.spark.util.Utils

/** The few things that Spark shows only to its own packages. */
object SparkInternals {

  /** One of the folders of `spark.local.dir`, or of those that the cluster manager has given. */
  def localFolder(conf: SparkConf): Path = Path.of(Utils.getLocalDir(conf))

  /** The configuration itself, where `getConf` gives a copy. */
  def liveConf(context: SparkContext): SparkConf = context.conf

  def isDecommissioning(context: SparkContext, executor: String): Boolean =
    context.taskScheduler.getExecutorDecommissionState(executor).isDefined

  def dataFrame(session: SparkSession, plan: LogicalPlan): DataFrame =
    classic.Dataset.ofRows(session.asInstanceOf[classic.SparkSession], plan)

  def asNullable(schema: StructType): StructType = schema.asNullable

  /** Whether it has such a type at any depth. */
  def hasType(schema: StructType, isIt: DataType => Boolean): Boolean =
    schema.existsRecursively(isIt)

  /** The `LOCATION` of a `CREATE TABLE`, which may be relative to the warehouse. */
  def tableLocation(session: SparkSession, location: String): java.net.URI =
    CatalogUtils.makeQualifiedDBObjectPath(
      CatalogUtils.stringToURI(location),
      session.sessionState.conf.warehousePath,
      session.sessionState.newHadoopConf())

  /**
   * Makes the running Spark task one of a write's, which commits the files that `write` makes.
   *
   * @param started is part of the task's id, and so must be the same in each of its attempts
   */
  def runWriteTask(job: WriteJobDescription, committer: FileCommitProtocol, started: Date)(
      write: TaskAttemptContext => Unit): TaskCommitMessage = {
    val running = TaskContext.get()
    val jobId = SparkHadoopWriterUtils.createJobID(started, running.stageId())
    val taskId = new TaskID(jobId, TaskType.MAP, running.partitionId())
    val attemptId = new TaskAttemptID(taskId, running.taskAttemptId().toInt & Int.MaxValue)
    val task = new TaskAttemptContextImpl(job.serializableHadoopConf.value, attemptId)
    committer.setupTask(task)
    Utils.tryWithSafeFinallyAndFailureCallbacks {
      write(task)
      committer.commitTask(task)
    }(catchBlock = committer.abortTask(task))
  }
}
