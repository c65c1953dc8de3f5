"""One Spark application that runs each statement twice: on a part of the data to warm its JVMs, then on all of it.

Its one argument is a JSON request. It creates `warm` in its directory. For each statement it then takes `go`,
and creates `done` once the result is written.
"""

import json
import os
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession

# The warm-up reads the whole of the small table, so that its rows match and the writer is warmed too.
WARM_UP_FILE_STRIDE = 8
TUNED_PARTITIONS_PER_CORE = 4

# With the usual 120 s, a slow link fails the job, which would leave no time to compare.
DEFAULT = {"network.timeout": "600s"}
TUNED = DEFAULT | {
    "sql.adaptive.coalescePartitions.enabled": "false",
    "sql.autoBroadcastJoinThreshold": "-1",
    "speculation": "true",
    "speculation.quantile": "0.75",
    "speculation.multiplier": "1.5",
    "speculation.efficiency.enabled": "false",
    "locality.wait": "0",
    "shuffle.reduceLocality.enabled": "false",
    "io.compression.codec": "zstd",
}
EVICTING = {
    "shuffle.io.connectionTimeout": "5s",
    "shuffle.io.maxRetries": "0",
    "excludeOnFailure.enabled": "true",
    "excludeOnFailure.application.fetchFailure.enabled": "true",
    "stage.maxConsecutiveAttempts": "10",
}
COMET = {
    "plugins": "org.apache.spark.CometPlugin",
    "shuffle.manager": "org.apache.spark.sql.comet.execution.shuffle.CometShuffleManager",
    "memory.offHeap.enabled": "true",
    "memory.offHeap.size": "2g",
    "comet.exec.replaceSortMergeJoin": "true",
    "comet.exec.shuffle.compression.codec": "zstd",
}
# If lazyjoin failed, Spark would otherwise run the join itself, and its time would be taken for the plugin's.
PLUGIN = {"plugins": "io.lazyjoin.spark.LazyJoinPlugin", "lazyjoin.minBytes": "0", "lazyjoin.fallback": "false"}
DELTA = {
    "sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
    "sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
}
SETTINGS = {
    "spark-default": DEFAULT,
    "spark-tuned": TUNED,
    "spark-evicting": TUNED | EVICTING,
    "comet-tuned": TUNED | COMET,
    "comet-evicting": TUNED | EVICTING | COMET,
    "plugin": DEFAULT | PLUGIN,
    "plugin-delta": DEFAULT | PLUGIN | DELTA,
    "direct-read": DEFAULT,
    "plugin-unused": TUNED | PLUGIN | {"lazyjoin.minBytes": "1p"},
}
# What the join's physical plan must show. The other settings must show neither.
OPERATORS = {"comet-tuned": "CometHashJoin", "comet-evicting": "CometHashJoin", "plugin": "LazyJoin", "plugin-delta": "LazyJoin"}

ALWAYS = {
    "scheduler.minRegisteredResourcesRatio": "1",
    "scheduler.maxRegisteredResourcesWaitingTime": "600s",
    "sql.parquet.compression.codec": "zstd",
    "ui.enabled": "false",
    "ui.showConsoleProgress": "false",
}
# This spares Spark the copying of its files, which S3 cannot rename. The plugin's files are copied all the same.
MAGIC_COMMITTER = {
    "hadoop.fs.s3a.committer.name": "magic",
    "sql.sources.commitProtocolClass": "org.apache.spark.internal.io.cloud.PathOutputCommitProtocol",
    "sql.parquet.output.committer.class": "org.apache.spark.internal.io.cloud.BindingParquetOutputCommitter",
}


def for_s3():
    return {
        "hadoop.fs.s3a.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "hadoop.fs.s3a.endpoint.region": os.environ["AWS_REGION"],
        "hadoop.fs.s3a.access.key": os.environ["AWS_ACCESS_KEY_ID"],
        "hadoop.fs.s3a.secret.key": os.environ["AWS_SECRET_ACCESS_KEY"],
        "hadoop.fs.s3a.path.style.access": "true",
    } | MAGIC_COMMITTER


def take_go():
    while not Path("go").exists():
        time.sleep(0.002)
    Path("go").unlink()


def read(spark, table, into):
    spark.read.format("lazyjoin").load(table).write.parquet(into)
    Path("warm").touch()
    while True:
        take_go()
        spark.read.format("lazyjoin").load(table).write.format("noop").mode("append").save()
        Path("done").touch()


def main(master, settings, options, tables, statements, into):
    options = ALWAYS | (for_s3() if into.startswith("s3") else {}) | SETTINGS[settings] | options
    if TUNED.items() <= options.items():
        options["sql.shuffle.partitions"] = TUNED_PARTITIONS_PER_CORE * options["cores.max"]
    spark = SparkSession.builder.master(master).config(map={f"spark.{name}": it for name, it in options.items()}).getOrCreate()

    if settings == "direct-read":
        return read(spark, tables[0][0], into)

    def use(stride):
        for name, path in tables:
            table = spark.read.parquet(path)
            is_sampled = stride > 1 and name == tables[0][0]
            (spark.read.parquet(*sorted(table.inputFiles())[::stride]) if is_sampled else table).createOrReplaceTempView(name)

    use(1)
    plan = spark.sql(statements[0])._jdf.queryExecution().executedPlan().toString()
    print(plan, flush=True)
    if {it for it in OPERATORS.values() if it in plan} != {OPERATORS.get(settings)} - {None}:
        raise Exception(f"the plan is not that of {settings}")

    table_format = "delta" if settings == "plugin-delta" else "parquet"
    use(WARM_UP_FILE_STRIDE)
    for number, statement in enumerate(statements):
        spark.sql(statement).write.format(table_format).save(f"{into.rstrip('/')}-warm-up-{number}")
    use(1)
    if OPERATORS.get(settings) == "LazyJoin" and not spark._jvm.io.lazyjoin.spark.cluster.DriverHost.current().wroteFiles().getCount():
        raise Exception("the plugin has left the write to Spark")
    Path("warm").touch()
    for statement in statements:
        take_go()
        spark.sql(statement).write.format(table_format).save(into)
        Path("done").touch()
    # The executors would exit with the application, before the testbed has read their CPU time and memory.
    time.sleep(3600)


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
