"""`lazyjoin.ray`, on a Ray cluster of several nodes on this machine."""

import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest
import ray
from harness import frozen, wait_until, write
from ray.cluster_utils import Cluster as RayCluster

import lazyjoin
import lazyjoin.ray
from lazyjoin._table import stream_batches
from lazyjoin.ray._dataset import _Assignment, _Task

MEMORY = 64 << 20
SCANS, PARCELS = 240_000, 30_000
RAY_SETTINGS = {
    # Ray must not give up when other programs fill this machine's memory, disk or processors.
    "RAY_memory_monitor_refresh_ms": "0",
    "RAY_local_fs_capacity_threshold": "1",
    "RAY_raylet_start_wait_time_s": "180",
    # A dead node refuses Ray's checks at once, and a slow one still has ten seconds for each.
    "RAY_health_check_period_ms": "300",
    "RAY_health_check_initial_delay_ms": "0",
}
# With one xdist worker for all of them, the tests share one Ray cluster.
pytestmark = pytest.mark.xdist_group("ray")


@pytest.fixture(scope="module")
def nodes() -> Iterator[Any]:
    """A head with no CPUs, as on a real cluster, and two nodes that have some."""
    # Ray puts Unix sockets in its folder, so the path must be short.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        os.environ |= {"RAY_TMPDIR": folder, **RAY_SETTINGS}
        nodes: Any = RayCluster()
        add_node(nodes, num_cpus=0, include_dashboard=False)
        for _ in range(2):
            add_node(nodes)
        ray.init(address=nodes.address)
        yield nodes
        ray.shutdown()
        nodes.shutdown()


def add_node(nodes: Any, **options: object) -> Any:
    options = {"num_cpus": 2, "memory": 2 << 30, "object_store_memory": 100 << 20, **options}
    return nodes.add_node(wait=False, **options)


@pytest.fixture
def work_dir(tmp_path: Path) -> Iterator[Path]:
    """The nodes' `--work-dir`. No file and no process of theirs may outlast a test."""
    (folder := tmp_path / "work").mkdir()
    yield folder
    wait_until(lambda: not processes_in(folder))
    assert list(folder.iterdir()) == []


@pytest.fixture
def lake(tmp_path: Path) -> Path:
    (folder := tmp_path / "lake").mkdir()
    return folder


def processes_in(work_dir: Path) -> dict[int, bytes]:
    """The environment of each process whose command line names the folder."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if bytes(work_dir) in (process / "cmdline").read_bytes():
                found[int(process.name)] = (process / "environ").read_bytes()
    return found


def workers_in(work_dir: Path) -> list[int]:
    """The worker processes themselves, without their supervisors."""
    found = processes_in(work_dir).items()
    return [pid for pid, env in found if b'"page_port":null' in env]


def workers_up(cluster: lazyjoin.Client) -> int:
    return sum(worker["state"] == "up" for worker in cluster.status()["workers"])


def running_fractions(cluster: lazyjoin.Client) -> list[float]:
    return [job["fraction"] for job in cluster.status()["jobs"]]


def attach(cluster: lazyjoin.Client, folder: Path) -> None:
    for first in range(0, SCANS, SCANS // 8):
        scans = range(first, first + SCANS // 8)
        table = pa.table({"id": [scan * 7919 % PARCELS for scan in scans], "scan": scans})
        write(folder / "scans" / f"{first}.parquet", table)
    sizes = [parcel % 7 for parcel in range(PARCELS)]
    write(folder / "parcels" / "0.parquet", pa.table({"id": range(PARCELS), "size": sizes}))
    for name in ("scans", "parcels"):
        cluster.attach(name, f"file://{folder}/{name}/")


def assert_is_the_join(dataset: Any) -> None:
    found = pa.concat_tables(dataset.iter_batches(batch_size=None, batch_format="pyarrow"))
    ids = [scan * 7919 % PARCELS for scan in range(SCANS)]
    expected = pa.table({"id": ids, "scan": range(SCANS), "size": [it % 7 for it in ids]})
    assert found.sort_by("scan").to_pydict() == expected.to_pydict()


def test_each_node_reads_the_segments_that_it_holds(nodes: Any, work_dir: Path, lake: Path) -> None:
    wait_until(lambda: ray.cluster_resources().get("CPU") == 4)
    with lazyjoin.ray.start(
        memory=MEMORY, work_dir=work_dir, shared=[lake], one_copy=True
    ) as cluster:
        assert len(cluster.status()["workers"]) == 2
        attach(cluster, lake)

        def is_joined_on_both_nodes() -> bool:
            cluster.join("scans", "parcels", on="id", into="out", placement="even", replace=True)
            segments = cluster._ask("segments", ["out"], {})["segments"]
            return len({segment["holders"][0]["address"] for segment in segments}) == 2

        # On a busy machine a worker can seem silent for a moment, and then gets no share.
        wait_until(is_joined_on_both_nodes)
        assert_is_the_join(cluster.dataset("out"))
        cluster.join("scans", "parcels", on="id", how="anti", into="none")
        empty: Any = cluster.dataset("none", columns=["scan"])
        assert (empty.count(), empty.columns()) == (0, ["scan"])

        node_at = {address: node for node, address in cluster._workers.ready().items()}
        node_of_scan: dict[object, str] = {}
        for segment in cluster._ask("segments", ["out"], {})["segments"]:
            command = ["cat", *cluster._cluster, f"--segments={segment['index']}"]
            (holder,) = segment["holders"]
            for batch in stream_batches(command, "out", segment["rows"]):
                node_of_scan |= dict.fromkeys(batch["scan"].to_pylist(), node_at[holder["address"]])

        # A node reads the other's segments only when its own are all taken, so not both can.
        readers_of_remote_rows = set()
        dataset: Any = cluster.dataset("out", columns=["scan"])
        for bundle in dataset.iter_internal_ref_bundles():
            for block, metadata in zip(bundle.block_refs, bundle.metadata, strict=True):
                holders = {node_of_scan.pop(scan) for scan in ray.get(block)["scan"].to_pylist()}
                assert metadata.node_id in node_at.values()
                if holders - {metadata.node_id}:
                    readers_of_remote_rows.add(metadata.node_id)
        assert node_of_scan == {}
        assert len(readers_of_remote_rows) < 2


def test_a_column_that_was_an_index_of_pandas_stays_a_column(nodes: Any, tmp_path: Path) -> None:
    scans = pd.DataFrame({"id": ["a", "b"], "n": pd.array([2**53 + 1, None], "Int64")}, ["x", "y"])
    scans.set_index("id", append=True).to_parquet(tmp_path / "scans.parquet")
    with lazyjoin.ray.start(memory=MEMORY, one_copy=True) as cluster:
        cluster.load("scans", tmp_path / "scans.parquet")
        dataset: Any = cluster.dataset("scans")
        assert list(dataset.to_pandas().columns) == dataset.columns()
        assert dataset.map_batches(lambda it: it, batch_format="pandas").take_all() == [
            {"n": 2**53 + 1, "__index_level_0__": "x", "id": "a"},
            {"n": None, "__index_level_0__": "y", "id": "b"},
        ]


def test_a_task_that_is_run_again_on_another_node_reads_the_same_segments() -> None:
    holders = [["a"], ["b"], ["a", "c"], [], ["b"], ["b"], ["c"]]
    segments = [
        {"index": n, "holders": [{"address": a} for a in it]} for n, it in enumerate(holders)
    ]
    assignment = _Assignment(segments)

    def indexes(number: int, address: str) -> list[int]:
        return sorted(it["index"] for it in assignment.segments_of(_Task(3, number), address))

    assert [indexes(2, "a"), indexes(0, "b"), indexes(1, "a")] == [[0, 2], [1, 4, 5], [3, 6]]
    assert indexes(2, "b") == [0, 2]


def test_the_parts_of_a_seeded_split_have_every_row_once(
    nodes: Any, work_dir: Path, lake: Path
) -> None:
    with lazyjoin.ray.start(memory=MEMORY, work_dir=work_dir, shared=[lake]) as cluster:
        attach(cluster, lake)
        cluster.join("scans", "parcels", on="id", into="out")
        dataset: Any = cluster.dataset("out")
        dataset.context.execution_options.preserve_order = True
        for seed in range(3):
            parts = dataset.streaming_train_test_split(0.2, seed=seed)
            batches = (batch for part in parts for batch in part.iter_batches(batch_size=None))
            scans = [scan for batch in batches for scan in batch["scan"].tolist()]
            assert len(scans) == len(set(scans)) == SCANS


def test_a_seeded_split_has_every_row_once_though_ray_grows_between_its_parts(
    nodes: Any, work_dir: Path, lake: Path
) -> None:
    def scans_of(part: Any) -> list[int]:
        return [it for batch in part.iter_batches(batch_size=None) for it in batch["scan"].tolist()]

    wait_until(lambda: ray.cluster_resources().get("CPU") == 4)
    with lazyjoin.ray.start(memory=MEMORY, work_dir=work_dir, shared=[lake]) as cluster:
        # Ray cuts a task's output only if it wants more blocks than there are segments.
        write(lake / "one.parquet", pa.table({"scan": range(SCANS)}))
        cluster.load("one", lake / "one.parquet")
        dataset: Any = cluster.dataset("one")
        dataset.context.execution_options.preserve_order = True
        first, second = dataset.streaming_train_test_split(0.2, seed=1)
        scans = scans_of(first)
        added = add_node(nodes)
        wait_until(lambda: ray.cluster_resources().get("CPU") == 6 and workers_up(cluster) == 3)
        scans += scans_of(second)
    nodes.remove_node(added, allow_graceful=False)
    wait_until(lambda: ray.cluster_resources().get("CPU") == 4)
    assert len(scans) == len(set(scans)) == SCANS


def test_a_dataset_outlives_the_nodes_on_which_it_was_opened(
    nodes: Any, work_dir: Path, lake: Path
) -> None:
    labels = {"pool": "replaced"}
    old = [add_node(nodes, labels=labels) for _ in range(2)]
    wait_until(lambda: ray.cluster_resources().get("CPU") == 8)
    with lazyjoin.ray.start(
        memory=MEMORY, work_dir=work_dir, shared=[lake], labels=labels
    ) as cluster:
        attach(cluster, lake)
        cluster.join("scans", "parcels", on="id", into="out")
        dataset, addresses = cluster.dataset("out"), cluster._workers.ready()
        new = [add_node(nodes, labels=labels) for _ in old]
        wait_until(lambda: workers_up(cluster) == 4)
        gone: set[str] = set()

        def is_repaired() -> bool:
            segments = cluster._ask("segments", ["out"], {})["segments"]
            holders = ({it["address"] for it in segment["holders"]} for segment in segments)
            return all(len(it - gone) >= 2 for it in holders)

        for node in old:
            wait_until(is_repaired)
            gone.add(addresses[node.node_id])
            nodes.remove_node(node, allow_graceful=False)
        wait_until(lambda: ray.cluster_resources().get("CPU") == 8)
        assert_is_the_join(dataset)
    for node in new:
        nodes.remove_node(node, allow_graceful=False)
    wait_until(lambda: ray.cluster_resources().get("CPU") == 4)


def test_nodes_die_and_arrive_during_a_join_and_before_a_read(
    nodes: Any, work_dir: Path, lake: Path
) -> None:
    doomed = add_node(nodes)
    wait_until(lambda: ray.cluster_resources().get("CPU") == 6)
    env = {"LAZYJOIN_BANDWIDTH": "300kB/s"}
    with (
        ThreadPoolExecutor() as threads,
        lazyjoin.ray.start(memory=MEMORY, work_dir=work_dir, shared=[lake], env=env) as cluster,
    ):
        attach(cluster, lake)
        workers = workers_in(work_dir)
        assert len(workers) == 3

        def kill_during_a_join() -> Future[lazyjoin.Summary] | None:
            """Returns nothing if this test was so slow that the join had ended first."""
            join = threads.submit(
                cluster.join, "scans", "parcels", on="id", into="out", replace=True
            )
            wait_until(
                lambda: join.done() or any(done > 0.1 for done in running_fractions(cluster))
            )
            with frozen(*workers):
                if running_fractions(cluster):
                    nodes.remove_node(doomed, allow_graceful=False)
                    wait_until(lambda: len(workers_in(work_dir)) == 2)
                    return join
            join.result()
            return None

        join = next(filter(None, (kill_during_a_join() for _ in range(10))))
        late = add_node(nodes)
        assert join.result().rows == SCANS
        wait_until(lambda: workers_up(cluster) == 3)

        cluster.join("scans", "parcels", on="id", into="again", placement="even")
        dataset = cluster.dataset("again")
        nodes.remove_node(late, allow_graceful=False)
        assert_is_the_join(dataset)
        assert_is_the_join(cluster.dataset("out"))


def test_nothing_outlives_a_driver_that_is_killed(nodes: Any, work_dir: Path) -> None:
    script = f"""
import sys, ray, lazyjoin.ray
ray.init(address="{nodes.address}", log_to_driver=False)
cluster = lazyjoin.ray.start(memory={MEMORY}, work_dir="{work_dir}")
print("ready", flush=True)
sys.stdin.read()
"""
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", script], stdin=pipe, stdout=pipe) as driver:
        assert driver.stdout is not None
        assert b"ready\n" in driver.stdout
        assert len(workers_in(work_dir)) >= 2
        driver.send_signal(signal.SIGKILL)


def test_a_worker_that_cannot_start_says_why(nodes: Any, work_dir: Path) -> None:
    with pytest.raises(lazyjoin.FailedError, match="--memory"):
        lazyjoin.ray.start(memory=1, work_dir=work_dir)
    with pytest.raises(lazyjoin.BadInputError, match="labels"):
        lazyjoin.ray.start(labels={"pool": "none"}, work_dir=work_dir)
