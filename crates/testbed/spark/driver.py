"""One Spark application that joins twice: a part of the data to warm its JVMs, then all of it.

Its one argument is a JSON request. It creates `warm` in its directory, waits for `go`, and creates `done` once the
result is written.
"""

import json
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession

# The warm-up reads the whole of the small table, so that its rows match and the writer is warmed too.
WARM_UP_FILE_STRIDE = 8

# With the usual 120 s, a slow link fails the job and there is no time to report.
DEFAULT = {"network.timeout": "600s"}
TUNED = DEFAULT | {
    "sql.shuffle.partitions": "240",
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
EVICTING = TUNED | {
    "shuffle.io.connectionTimeout": "5s",
    "shuffle.io.maxRetries": "0",
    "excludeOnFailure.enabled": "true",
    "excludeOnFailure.application.fetchFailure.enabled": "true",
    "stage.maxConsecutiveAttempts": "10",
}
SETTINGS = {"spark-default": DEFAULT, "spark-tuned": TUNED, "spark-evicting": EVICTING}

ALWAYS = {
    "executor.memory": "4g",
    "scheduler.minRegisteredResourcesRatio": "1",
    "scheduler.maxRegisteredResourcesWaitingTime": "600s",
    "sql.parquet.compression.codec": "zstd",
    "ui.enabled": "false",
    "ui.showConsoleProgress": "false",
}


def main(master, cores, settings, left, right, key, how, into):
    builder = SparkSession.builder.master(master).config("spark.cores.max", cores)
    spark = builder.config(map={f"spark.{name}": value for name, value in (ALWAYS | SETTINGS[settings]).items()}).getOrCreate()

    def join(left_paths, folder):
        spark.read.parquet(*left_paths).join(spark.read.parquet(right), key, how).write.parquet(folder)

    join(sorted(map(str, Path(left).glob("*.parquet")))[::WARM_UP_FILE_STRIDE], "warm-up")
    Path("warm").touch()
    while not Path("go").exists():
        time.sleep(0.002)
    join([left], into)
    Path("done").touch()
    # The executors end with the application, and their use of the machine has yet to be read.
    time.sleep(3600)


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
