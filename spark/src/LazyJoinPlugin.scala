package io.lazyjoin.spark

import io.lazyjoin.spark.cluster.{DriverHost, ExecutorHost}
import io.lazyjoin.spark.execution.TailInSparkExec
import io.lazyjoin.spark.planner.JoinStrategy
import io.lazyjoin.spark.writes.{SignedZeros, WriteStrategy}
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, SparkPlugin}
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}

/** The one class that a user names, in `spark.plugins`. It registers everything else. */
class LazyJoinPlugin extends SparkPlugin {
  override def driverPlugin(): DriverPlugin = new DriverHost
  override def executorPlugin(): ExecutorPlugin = new ExecutorHost
}

/** Adds lazyjoin's strategies to a session's planner, where they come before Spark's own. */
class LazyJoinExtensions extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPlannerStrategy(new WriteStrategy(_))
    extensions.injectPlannerStrategy(new JoinStrategy(_))
    extensions.injectColumnar(_ => LastRules)
  }
}

/** Only a columnar rule sees the finished plan both with adaptive execution and without it. */
private object LastRules extends ColumnarRule {
  override val postColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan =
      TailInSparkExec.above(SignedZeros.sortApart(plan))
  }
}
