"""Other programs read a table where it lies, while it changes and nodes fail. `check.refreshes` judges what they get."""

import os
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any

from cluster import S3_PORT
from errands import Errand
from nemesis import Nemesis, a_round
from nights import Reader, nights
from places import Place

HERE = Path(__file__).parent
TOOLS = ["DuckDB", "Polars", "deltalake"]
# Long enough for a night or two to commit.
PAUSE_SECONDS_MAX = 8


def over_s3(tool: str, keys: dict[str, Any], it: Errand, place: Place) -> None:
    endpoint = it.cluster.hosts[it.rng.choice(it.spared)]
    settings = {
        "AWS_ACCESS_KEY_ID": keys["access_key_id"],
        "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"],
        "AWS_REGION": keys["region"],
        "AWS_ENDPOINT_URL": f"https://{endpoint}:{S3_PORT}",
        "SSL_CERT_FILE": keys["ca_file"],
        "POLARS_MAX_THREADS": "2",
    }
    words = [tool, place.name, str(it.rng.uniform(0, PAUSE_SECONDS_MAX))]
    reader = [*it.cluster.inside("operator"), HERE / "python", "--readers", HERE / "s3_reader.py"]
    began = it.load.record.now()
    ended = subprocess.run([*reader, *words], env=os.environ | settings, capture_output=True)
    failure = {"unreadable": ended.stderr[-600:].decode(errors="replace")}
    seen = failure if ended.returncode else it.client.look_at_stream(ended.stdout)
    it.load.record.add("glance", errand=it.name, began=began, tool=tool, **seen)


def under_a_lease(it: Errand, place: Place) -> None:
    """As Spark's direct read does: one command takes the lease, and a later one reads."""
    words, began = ["cat", place.name, "--lease=10m", *it.client.patience], it.load.record.now()
    streams = [b""]

    def keep(out: bytes) -> dict[str, Any]:
        streams.append(out)
        return {}

    code, opened = it.client.ask([*words, "--rows=0"], errand=it.name, promise="P190")
    if code == 0:
        time.sleep(it.rng.uniform(0, PAUSE_SECONDS_MAX))
        words.append(f"--if-version={opened['exact_version']}")
        it.client.ask(words, keep, errand=it.name, promise="P190")
    seen = it.client.look_at_stream(streams[-1])
    it.load.record.add("glance", errand=it.name, began=began, tool="cat --lease", **seen)


def readers(it: Errand) -> list[Reader]:
    keys = it.ask("P190", "keys", "s3", it.name)
    return [under_a_lease, *(partial(over_s3, tool, keys) for tool in TOOLS)]


def refreshed_nights(it: Errand) -> None:
    nights(it, "cluster", readers(it))


def replaced_nights(it: Errand) -> None:
    nights(it, "cluster", readers(it), "--replace")


@a_round(2)
def served_tables(it: Nemesis) -> None:
    it.errands([refreshed_nights, refreshed_nights, replaced_nights])
