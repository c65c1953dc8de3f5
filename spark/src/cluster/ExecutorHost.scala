package io.lazyjoin.spark.cluster

import scala.collection.concurrent.TrieMap
import scala.util.Try

import io.lazyjoin.spark.WorkerSettings
import org.apache.spark.SparkEnv
import org.apache.spark.api.plugin.{ExecutorPlugin, PluginContext}

/**
 * The plugin's part in an executor. It starts a worker when a task first needs one, and keeps it
 * for later joins. So an executor that is added in the middle of a join needs no special care.
 */
final class ExecutorHost extends ExecutorPlugin {
  private var plugin: PluginContext = _
  private val workers = TrieMap.empty[String, Worker]

  private class Worker(val node: Node, val client: Client)

  override def init(context: PluginContext, extra: java.util.Map[String, String]): Unit = {
    plugin = context
    ExecutorHost.instance = Some(this)
  }

  def poll(job: String, task: Int): Verdict =
    ask(PollJoin(job, plugin.executorID, task)).asInstanceOf[Verdict]

  def locate(asked: Locate): Location = ask(asked).asInstanceOf[Location]

  private[cluster] def workerOf(cluster: String): Client = synchronized {
    // A worker whose supervisor was killed is gone for good, and so is the folder of its keys.
    workers.updateWith(cluster)(_.filterNot(_.node.hasDied))
    workers.getOrElseUpdate(cluster, start(cluster)).client
  }

  private def start(cluster: String): Worker = {
    val plan = ask(PlanWorker(cluster, plugin.executorID)).asInstanceOf[WorkerPlan]
    workers.keys.filterNot(plan.liveClusters).flatMap(workers.remove).foreach(_.node.stop())

    val host = SparkEnv.get.blockManager.blockManagerId.host
    val settings = new WorkerSettings(plugin.conf)
    val isThreadsSet = settings.options.exists(_.startsWith("--threads"))
    val options = Seq(
      s"--coordinators=${plan.coordinator}",
      s"--host=$host",
      s"--memory=${settings.memoryMiB}MiB",
      // Spark's tasks may use any file on the machine, and so may the worker that stands for them.
      "--shared=/") ++ plan.cores.filterNot(_ => isThreadsSet).map(
      "--threads=" + _) ++ settings.options
    val node = Try(new Node("worker", options, plan.secret, plan.credentials.environment))
    ask(WorkerStarted(cluster, plugin.executorID, node.toOption.map(_.address)))
    new Worker(node.get, Client(plan.coordinator, node.get.keys, Some(node.get.address)))
  }

  private def ask(message: AnyRef) = Messages.decode(plugin.ask(Messages.encode(message)))

  /** Has the workers hand over what they hold, because the executor is being decommissioned. */
  def drain(): Unit = workers.values.foreach(_.node.drain())

  override def shutdown(): Unit = workers.values.foreach(_.node.stop())
}

object ExecutorHost {
  @volatile private var instance: Option[ExecutorHost] = None

  def current: ExecutorHost =
    instance.getOrElse(throw new LazyJoinException("spark.plugins does not name LazyJoinPlugin"))
}
