package io.lazyjoin.spark.cluster

import java.util.Collections

import scala.collection.concurrent.TrieMap
import scala.util.Try

import com.codahale.metrics.Counter
import io.lazyjoin.spark.{LazyJoinExtensions, Settings}
import io.lazyjoin.spark.planner.ExplainReasons
import io.lazyjoin.spark.tables.Credentials
import org.apache.spark.SparkContext
import org.apache.spark.api.plugin.{DriverPlugin, PluginContext}
import org.apache.spark.sql.lazyjoin.SparkInternals
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.ExecutorInfo

/**
 * The plugin's part in the driver. It owns the hosted clusters, and answers the executors. Nothing
 * is started until a join is handed over.
 *
 * A worker gets its credentials when it starts. So a join that needs other credentials gets a new
 * cluster, and the old one is stopped when nothing holds a [[Lease]] on it any more.
 */
final class DriverHost extends SparkListener with DriverPlugin {
  private var context: SparkContext = _
  private var latest: Option[HostedCluster] = None
  private val clusters = TrieMap.empty[String, HostedCluster]
  private val leases = TrieMap.empty[Lease, Unit]

  val executors: TrieMap[String, ExecutorInfo] = TrieMap.empty

  /** By the name of its job, what answers the tasks of each running join. */
  val joins: TrieMap[String, PollJoin => Verdict] = TrieMap.empty

  /** The same for the tasks that read each result. */
  val results: TrieMap[String, Locate => Location] = TrieMap.empty

  /** Spark reports these through its metrics sinks. `wroteFiles` counts some of those `completed`. */
  val completed, wroteFiles, givenBack = new Counter

  override def init(sc: SparkContext, plugin: PluginContext): java.util.Map[String, String] = {
    context = sc
    register("spark.sql.extensions", classOf[LazyJoinExtensions])
    register("spark.sql.extendedExplainProviders", classOf[ExplainReasons])
    sc.addSparkListener(this)
    DriverHost.instance = Some(this)
    Collections.emptyMap()
  }

  override def registerMetrics(application: String, plugin: PluginContext): Unit = {
    plugin.metricRegistry.register("joinsCompleted", completed)
    plugin.metricRegistry.register("joinsThatWroteFiles", wroteFiles)
    plugin.metricRegistry.register("joinsGivenBack", givenBack)
  }

  private def register(key: String, added: Class[_]): Unit = {
    val conf = SparkInternals.liveConf(context)
    val names = conf.get(key, "").split(',').map(_.trim).filter(_.nonEmpty) :+ added.getName
    conf.set(key, names.distinct.mkString(","))
  }

  /** The right to use a cluster, for one join and then for as long as its result may be read. */
  final class Lease private[DriverHost] (val cluster: Cluster, val job: String) {
    @volatile var tables = List.empty[String]

    def release(): Unit = if (leases.remove(this).isDefined) {
      results.remove(job)
      tables.foreach(table => Try(cluster.client.run("drop", table)))
      stopUnused()
    }
  }

  def lease(job: String, credentials: Credentials, settings: Settings): Lease = synchronized {
    val cluster = settings.coordinators.fold[Cluster](hosted(credentials)) { coordinators =>
      val keys = settings.keys.getOrElse(throw new LazyJoinException("set spark.lazyjoin.keys"))
      new StandingCluster(Client(coordinators, keys))
    }
    val lease = new Lease(cluster, job)
    leases(lease) = ()
    stopUnused()
    lease
  }

  private def hosted(needed: Credentials): HostedCluster = {
    latest =
      latest.filter(it => needed.environment.toSet.subsetOf(it.credentials.environment.toSet))
        .orElse(Some(new HostedCluster(needed, context.getConf)))
    latest.foreach(cluster => clusters(cluster.id) = cluster)
    latest.get
  }

  private def stopUnused(): Unit = synchronized {
    val used = leases.keys.map(_.cluster).toSet ++ latest
    clusters.values.filterNot(used).foreach(it =>
      clusters.remove(it.id).foreach(_.coordinator.stop()))
  }

  override def receive(bytes: AnyRef): AnyRef = Messages.encode(answer(Messages.decode(bytes)))

  private def answer(message: AnyRef): AnyRef = message match {
    case PlanWorker(id, executor) =>
      val cluster = clusters.getOrElse(id, throw new LazyJoinException("its cluster has stopped"))
      cluster.workers(executor) = None
      val cores = executors.get(executor).map(_.totalCores)
      val live = clusters.keySet.toSet
      WorkerPlan(cluster.coordinator.address, cluster.secret, cluster.credentials, cores, live)
    case WorkerStarted(id, executor, address) =>
      clusters.get(id).foreach(_.workers.updateWith(executor)(_ => address.map(Some(_))))
      None
    case asked: Locate => results(asked.job)(asked)
    case poll: PollJoin =>
      joins.get(poll.job).fold(Verdict(isReleased = true, isDecommissioning = false, Nil))(_(poll))
  }

  override def onExecutorAdded(event: SparkListenerExecutorAdded): Unit =
    executors(event.executorId) = event.executorInfo

  override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit = {
    executors.remove(event.executorId)
    clusters.values.foreach(_.workers.remove(event.executorId))
  }

  /** A hosted cluster takes its tables with it, and a standing one must be told to drop them. */
  override def shutdown(): Unit = synchronized {
    DriverHost.instance = None
    latest = None
    leases.keys.filter(_.cluster.isInstanceOf[StandingCluster]).foreach(_.release())
    leases.clear()
    stopUnused()
  }
}

object DriverHost {
  @volatile private var instance: Option[DriverHost] = None

  def current: DriverHost =
    instance.getOrElse(throw new LazyJoinException("spark.plugins does not name LazyJoinPlugin"))
}
