package io.lazyjoin.spark.cluster

import java.io.{BufferedReader, InputStreamReader}
import java.nio.charset.StandardCharsets.UTF_8

import scala.util.Try

import io.lazyjoin.spark.Json
import org.apache.spark.SparkEnv
import org.apache.spark.internal.Logging
import org.apache.spark.sql.lazyjoin.SparkInternals

/**
 * A coordinator or a worker that this JVM has started with `lazyjoin hosted`. The node ends and
 * removes its files when its stdin closes, so it cannot outlive the JVM, however that ends.
 * Constructing one waits until it is ready.
 */
private final class Node(
    role: String,
    options: Seq[String],
    secret: String,
    environment: Map[String, String])
    extends Logging {

  private val folder = SparkInternals.localFolder(SparkEnv.get.conf)
  private val process =
    Command.builder(Seq("hosted", role, s"--work-dir=$folder") ++ options, environment).start()
  private val stderr = new Stderr(process, line => logInfo(s"lazyjoin $role: $line"))
  @volatile private var isDrained = false

  private val ready = {
    // If the node has failed already, its stderr says why, and a broken pipe does not.
    Try {
      process.getOutputStream.write(s"$secret\n".getBytes(UTF_8))
      process.getOutputStream.flush()
    }
    val line = new BufferedReader(new InputStreamReader(process.getInputStream, UTF_8)).readLine()
    if (line == null) throw new LazyJoinException(s"the $role did not start: ${stderr.lastLines()}")
    Json.parse(line)
  }

  def address: String = ready.get("address").asText

  /** The folder of the keys with which commands on this machine reach the cluster. */
  def keys: String = ready.get("keys").asText

  /** Whether it has ended, other than by leaving as [[drain]] asked it to. */
  def hasDied: Boolean = !process.isAlive && !isDrained

  /** Has a worker hand its work and its stored segments to others, and waits until it has left. */
  def drain(): Unit = {
    isDrained = true
    process.toHandle.destroy()
    process.waitFor()
  }

  def stop(): Unit = {
    Try(process.getOutputStream.close())
    process.waitFor()
  }
}
