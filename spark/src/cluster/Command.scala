package io.lazyjoin.spark.cluster

import java.io.{BufferedReader, InputStream, InputStreamReader}
import java.lang.ProcessBuilder.Redirect
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.Files
import java.util.concurrent.TimeUnit

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.Json
import org.apache.spark.SparkEnv
import org.apache.spark.sql.lazyjoin.SparkInternals

/**
 * One run of the `lazyjoin` command, which is followed through its `--events`. It has succeeded only
 * if it both says so and exits with 0. The process ends when this is closed, or the JVM dies.
 */
final class Command(
    arguments: Seq[String],
    environment: Map[String, String],
    keepsOutput: Boolean = false,
    onProgress: JsonNode => Unit = _ => ())
    extends AutoCloseable {

  // The JVM would garble any letter of an argument that the machine's locale lacks.
  private val file = {
    val folder = SparkInternals.localFolder(SparkEnv.get.conf)
    val file = Files.createTempFile(folder, "", s"-${arguments.head}.json")
    Files.write(file, Json.bytes("--events" +: arguments))
  }
  private val process = Command.builder(Seq(s"@$file"), environment + Command.EndsWithJvm)
    .redirectOutput(if (keepsOutput) Redirect.PIPE else Redirect.DISCARD)
    .start()
  @volatile private var outcome: Option[JsonNode] = None
  private val stderr = new Stderr(
    process,
    line =>
      Try(Json.parse(line)).toOption.filter(_.isObject).foreach { event =>
        if (event.has("progress")) onProgress(event.get("progress"))
        else if (event.has("done") || event.has("error")) outcome = Some(event)
      })

  def output: InputStream = process.getInputStream

  def hasEndedWithin(millis: Long): Boolean = process.waitFor(millis, TimeUnit.MILLISECONDS)

  /** Waits for the command to end, and returns its JSON result or throws its error. */
  def result(): JsonNode = {
    val status = process.waitFor()
    val lastLines = stderr.lastLines()
    outcome match {
      case Some(event) if event.has("done") && status == 0 => event.get("done")
      case Some(event) if event.has("error") =>
        val error = event.get("error")
        throw new LazyJoinException(error.get("error").asText, error.get("error_kind").asText)
      case _ => throw new LazyJoinException(s"lazyjoin died with status $status: $lastLines")
    }
  }

  override def close(): Unit = {
    process.destroy()
    if (!hasEndedWithin(Command.StopMillis)) process.destroyForcibly()
    Files.deleteIfExists(file)
  }
}

object Command {
  private val StopMillis = 10000L
  private val EndsWithJvm = "LAZYJOIN_END_WITH_STDIN" -> "1"

  /** The variables of a cluster or a session in the JVM's own environment must not leak in. */
  def builder(arguments: Seq[String], environment: Map[String, String]): ProcessBuilder = {
    val builder = new ProcessBuilder((Binary.path +: arguments).asJava)
    Seq("LAZYJOIN_COORDINATORS", "LAZYJOIN_KEYS").foreach(builder.environment.remove)
    if (environment.contains("AWS_ACCESS_KEY_ID")) builder.environment.remove("AWS_SESSION_TOKEN")
    builder.environment.putAll(environment.asJava)
    builder
  }
}

/** Reads a process's stderr on a thread of its own, and keeps its end for error messages. */
private final class Stderr(process: Process, onLine: String => Unit) {
  private val LinesKept = 5
  private val lines = mutable.Queue.empty[String]
  private val thread = new Thread(() => Try(read()), s"lazyjoin-stderr-${process.pid}")
  thread.setDaemon(true)
  thread.start()

  /** Waits for the stream to end. */
  def lastLines(): String = {
    thread.join()
    lines.mkString("\n")
  }

  private def read(): Unit =
    new BufferedReader(new InputStreamReader(process.getErrorStream, UTF_8)).lines.forEach { line =>
      onLine(line)
      if (lines.enqueue(line).size > LinesKept) lines.dequeue()
    }
}
