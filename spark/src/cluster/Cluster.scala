package io.lazyjoin.spark.cluster

import java.security.SecureRandom
import java.util.{HexFormat, UUID}

import scala.collection.concurrent.TrieMap

import io.lazyjoin.spark.tables.Credentials
import org.apache.spark.SparkConf

/** What a task needs in order to reach a cluster from whichever executor it runs on. */
sealed trait ClusterRef extends Serializable {

  /** For a hosted cluster this starts the executor's worker, unless that is running. */
  def connect(): Client
}

final case class StandingRef(client: Client) extends ClusterRef {
  override def connect(): Client = client
}

final case class HostedRef(id: String) extends ClusterRef {
  override def connect(): Client = ExecutorHost.current.workerOf(id)
}

/** A cluster as the driver sees it. */
sealed trait Cluster {
  def client: Client
  def ref: ClusterRef

  /** The id of the executor in which the worker with this address runs. */
  def executorOf(worker: String): Option[String]

  /** False once Spark has lost the worker's executor, which it knows sooner than the cluster does. */
  def mayHave(worker: String): Boolean
}

/** A cluster that the user runs, with its own workers and their own credentials. */
final class StandingCluster(val client: Client) extends Cluster {
  override def ref: ClusterRef = StandingRef(client)
  override def executorOf(worker: String): Option[String] = None
  override def mayHave(worker: String): Boolean = true
}

/** A coordinator beside the driver, and a worker in each executor that has had a task for it. */
final class HostedCluster private[cluster] (val credentials: Credentials, conf: SparkConf)
    extends Cluster {
  val id: String = UUID.randomUUID().toString

  private[cluster] val secret = {
    val bytes = new Array[Byte](32)
    new SecureRandom().nextBytes(bytes)
    HexFormat.of().formatHex(bytes)
  }

  private[cluster] val coordinator = {
    val host = conf.get("spark.driver.host")
    val options = Seq(s"--host=$host", s"--bind=${conf.get("spark.driver.bindAddress", host)}")
    new Node("coordinator", options, secret, Map.empty)
  }

  /** By executor, the worker's address, which is empty while it starts. */
  val workers: TrieMap[String, Option[String]] = TrieMap.empty

  override def client: Client = Client(coordinator.address, coordinator.keys)
  override def ref: ClusterRef = HostedRef(id)
  override def executorOf(worker: String): Option[String] =
    workers.collectFirst { case (executor, Some(`worker`)) => executor }
  override def mayHave(worker: String): Boolean = executorOf(worker).isDefined
}
