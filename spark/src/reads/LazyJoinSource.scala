package io.lazyjoin.spark.reads

import java.util.EnumSet

import io.lazyjoin.spark.Settings
import io.lazyjoin.spark.cluster.{Client, LazyJoinException}
import org.apache.spark.internal.Logging
import org.apache.spark.sql.connector.catalog.{SupportsRead, Table, TableCapability, TableProvider}
import org.apache.spark.sql.connector.expressions.Transform
import org.apache.spark.sql.connector.read.ScanBuilder
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.sources.DataSourceRegister
import org.apache.spark.sql.types.{DataType, StructType}
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** `spark.read.format("lazyjoin").load(TABLE)`, which reads a table of a standing cluster. */
final class LazyJoinSource extends TableProvider with DataSourceRegister {
  private var opened: Option[Version] = None

  override def shortName(): String = "lazyjoin"

  /** Spark asks for the schema and then for the table, and both must be of one version. */
  override def inferSchema(options: CaseInsensitiveStringMap): StructType = {
    opened = Some(Version.open(options))
    opened.get.schema
  }

  override def getTable(
      schema: StructType,
      partitioning: Array[Transform],
      options: java.util.Map[String, String]): Table =
    opened.getOrElse(Version.open(new CaseInsensitiveStringMap(options)))
}

/**
 * One version of a table. Every query of its frame reads that version, or fails.
 *
 * @param flags what makes a command read this version, and renew its lease
 */
private final case class Version(
    name: String,
    override val schema: StructType,
    client: Client,
    flags: Seq[String])
    extends SupportsRead {

  override def capabilities(): java.util.Set[TableCapability] =
    EnumSet.of(TableCapability.BATCH_READ)

  override def newScanBuilder(options: CaseInsensitiveStringMap): ScanBuilder =
    new Pushdown(this)

  def arguments(more: Seq[String]): Seq[String] = flags ++ more ++ Seq("--", name)
}

private object Version extends Logging {
  private val DefaultLease = "10m"

  def open(options: CaseInsensitiveStringMap): Version = {
    val settings = new Settings(SQLConf.get)
    def option(name: String) = Option(options.get(name))
    def required(name: String, setting: Option[String]) =
      option(name).orElse(setting).orElse(sys.env.get(s"LAZYJOIN_${name.toUpperCase}"))
        .getOrElse(throw new LazyJoinException(s"set the option `$name`, or spark.lazyjoin.$name"))
    val name = option("path").getOrElse(throw new LazyJoinException("name the table in load()"))
    val client =
      Client(required("coordinators", settings.coordinators), required("keys", settings.keys))
    val columns = option("columns").toSeq.flatMap(_.split(',')).map("--column=" + _.trim)
    val timeout = settings.stallTimeout.map("--stall-timeout=" + _).toSeq

    def under(flags: Seq[String]) = {
      val plan = client.run(Seq("plan-read") ++ flags ++ columns ++ Seq("--", name): _*)
      val schema = DataType.fromJson(plan.get("schema").toString).asInstanceOf[StructType]
      Version(name, schema, client, flags :+ s"--if-version=${plan.get("exact_version").asText}")
    }
    try under(timeout :+ s"--lease=${option("lease").getOrElse(DefaultLease)}")
    catch {
      case error: LazyJoinException if error.kind == "forbidden" && option("lease").isEmpty =>
        logWarning(s"lazyjoin: a reader's key gets no lease, so replacing $name fails this read")
        under(timeout)
    }
  }
}
