package io.lazyjoin.spark.execution

import java.nio.file.{Files, Path}

import scala.util.{Try, Using}

import com.fasterxml.jackson.databind.JsonNode
import io.lazyjoin.spark.Json
import io.lazyjoin.spark.cluster.{Client, Command}
import io.lazyjoin.spark.planner.JoinRequest
import io.lazyjoin.spark.tables.Credentials
import org.apache.commons.io.FileUtils

/**
 * The command for a request, which can be run more than once. It keeps no part of Spark's plan,
 * which must stay free to be garbage-collected.
 */
final class JoinCommand(
    request: JoinRequest,
    client: Client,
    credentials: Credentials,
    stallTimeout: Option[String],
    scratch: Path) {
  private val tables = request.tables
  private val (options, prefixes) = (request.arguments, request.tablePrefixes)
  private val CheckMillis = 100L

  /** Returns the job's summary. The job is cancelled if `check` throws. */
  def run(
      job: String,
      into: Seq[String],
      layout: Option[AnyRef],
      onProgress: JsonNode => Unit,
      check: () => Unit): JsonNode = {
    val folder = Files.createTempDirectory(scratch, job)
    def file(name: String, json: Any): Path = Files.write(folder.resolve(name), Json.bytes(json))
    try {
      val lists = tables.zipWithIndex.map { case (table, at) =>
        s"${prefixes(at)}list:${file(s"table-$at.json", table)}"
      }
      val arguments =
        options ++ lists ++ stallTimeout.map("--stall-timeout=" + _) ++ into ++
          layout.map(it => s"--layout=${file("layout.json", it)}") ++
          Seq(s"--job-id=$job", "--generated-job-id")
      val environment = client.environment ++ credentials.environment
      Using.resource(new Command(arguments, environment, false, onProgress)) { command =>
        while (!command.hasEndedWithin(CheckMillis)) check()
        command.result()
      }
    } catch {
      case error: Throwable =>
        Try(client.run("cancel", job))
        throw error
    } finally FileUtils.deleteQuietly(folder.toFile)
  }
}
