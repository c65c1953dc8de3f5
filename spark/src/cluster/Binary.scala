package io.lazyjoin.spark.cluster

import java.nio.file.{Files, Path}

import scala.util.Using

import org.apache.spark.SparkEnv
import org.apache.spark.sql.lazyjoin.SparkInternals

/**
 * The `lazyjoin` binary on this machine. It is unpacked from the jar when it is first needed, into
 * a folder that Spark removes with the application.
 */
object Binary {
  private var unpacked: Option[Path] = None

  def path: String =
    SparkEnv.get.conf.getOption("spark.lazyjoin.binary").getOrElse(unpack().toString)

  private def unpack(): Path = synchronized {
    unpacked = unpacked.filter(Files.exists(_)).orElse {
      val folder = Files.createTempDirectory(SparkInternals.localFolder(SparkEnv.get.conf), "bin-")
      val file = folder.resolve("lazyjoin")
      val packed = Option(getClass.getResourceAsStream("/io/lazyjoin/spark/lazyjoin")).getOrElse {
        throw new LazyJoinException(
          "this jar was built without the binary; set spark.lazyjoin.binary")
      }
      Using.resource(packed)(Files.copy(_, file))
      file.toFile.setExecutable(true)
      Some(file)
    }
    unpacked.get
  }
}

/** @param kind the command's `error_kind`, if the error is the command's */
class LazyJoinException(message: String, val kind: String = "") extends RuntimeException(message)
