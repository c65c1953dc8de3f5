"""Runs a lazyjoin cluster on the Ray cluster at hand, and opens its tables as `ray.data` datasets.

>>> with lazyjoin.ray.start() as cluster:
...     cluster.join("s3://lake/scans/", "s3://lake/parcels/", on="parcel_id", into="enriched")
...     cluster.dataset("enriched").map_batches(predict).write_parquet("s3://lake/predicted/")

The coordinator is a child of the driver, and each Ray node gets one actor whose child is a worker.
All of them end with the driver. docs/guide/ray.md says more.
"""

import secrets
from collections.abc import Mapping, Sequence
from typing import Self

import ray
import ray.data

from lazyjoin._client import Client, Path, _flags
from lazyjoin._command import Json
from lazyjoin._errors import FailedError
from lazyjoin._hosted import HostedNode, PortableKeys
from lazyjoin.ray._dataset import Access, open_dataset
from lazyjoin.ray._workers import WorkerPlan, Workers

__all__ = ["Cluster", "start"]

MEMORY_BYTES_DEFAULT = 8 << 30
# A worker may pass its `--memory` by 64 MiB. The rest is for its actor and its supervisor.
OVERHEAD_BYTES = 256 << 20


def start(
    *,
    memory: int | None = None,
    threads: int | None = None,
    scratch: int | None = None,
    work_dir: Path | None = None,
    shared: Sequence[Path] = (),
    labels: Mapping[str, str] | None = None,
    rack_label: str | None = None,
    env: Mapping[str, str] | None = None,
    one_copy: bool = False,
    timeout: float = 300,
) -> "Cluster":
    """Starts a worker on every Ray node that has CPUs, and on each such node that is added later.

    Args:
        memory: The bytes that each worker may use, which are reserved from Ray. The default is
            8 GiB, or a quarter of a smaller node.
        threads: Each worker's threads for joining. The default is its node's CPUs. They are not
            reserved, so that the tasks which read the result have room to run.
        scratch: The bytes of disk that each worker may use for spills.
        work_dir: A folder on every node, in which its spills and results lie.
        shared: Folders that every node has mounted. Tables in them are named as `file:///...`.
        labels: Use only the nodes that have these Ray labels.
        rack_label: The label that names a node's rack, such as `ray.io/availability-zone`.
        env: More variables for the workers, such as credentials for S3. They travel as an
            actor's arguments, and so do not show in Ray's dashboard as a runtime environment does.
        one_copy: Keep one copy of a result. That is quicker, but a lost node then loses the table.
        timeout: How many seconds to wait for the workers of the nodes that exist now.
    """
    if not ray.is_initialized():
        ray.init()
    flags = _flags({"scratch": scratch, "work_dir": work_dir})
    flags += [f"--shared={folder}" for folder in shared]

    def plan_worker(node: Json) -> WorkerPlan | None:
        cpus, node_labels = node["Resources"].get("CPU", 0), node["Labels"]
        if not cpus or not (labels or {}).items() <= node_labels.items():
            return None
        quarter = int(node["Resources"].get("memory", 0)) // 4
        memory_bytes = memory or min(MEMORY_BYTES_DEFAULT, quarter)
        own = {
            "host": node["NodeManagerAddress"],
            "memory": memory_bytes,
            "threads": threads or max(1, int(cpus)),
            "rack": node_labels.get(rack_label),
        }
        return WorkerPlan([*flags, *_flags(own)], memory_bytes + OVERHEAD_BYTES, dict(env or {}))

    secret = secrets.token_hex(32)
    own = {"host": ray.util.get_node_ip_address(), "work_dir": work_dir, "one_copy": one_copy}
    coordinator = HostedNode(["coordinator", *_flags(own)], secret, {})
    workers = Workers(coordinator.address, secret, plan_worker)
    cluster = Cluster(coordinator, workers, dict(labels or {}), work_dir)
    try:
        workers.start(timeout)
    except BaseException:
        cluster.stop()
        raise
    return cluster


class Cluster(Client):
    """A cluster from `start`, and a `Client` of it. Its tables are gone once it has stopped."""

    def __init__(
        self,
        coordinator: HostedNode,
        workers: Workers,
        labels: Mapping[str, str],
        work_dir: Path | None,
    ) -> None:
        super().__init__(coordinator.address, coordinator.keys)
        self._coordinator, self._workers = coordinator, workers
        self._labels, self._work_dir = labels, work_dir
        self.page = coordinator.page
        """The link to the cluster's page. It includes the page's token."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        """Stops every node, and removes their files."""
        try:
            self._workers.stop()
        finally:
            self._coordinator.stop()

    def dataset(self, table: str, *, columns: Sequence[str] | None = None) -> ray.data.Dataset:
        """The table as it is committed now. Each Ray task reads segments that lie on its node.

        The dataset is lazy, so use it or `materialize()` it before the cluster stops.
        """
        opened = self.read(table, columns=columns)
        listing = self._ask("segments", [table], {})
        workers = self._workers.ready()
        if not workers:
            raise FailedError(f"no worker is left to read `{table}` from", "stuck")
        command = ["cat", f"--coordinators={self._coordinator.address}"]
        # The exact version also names the files. If the listing is another job's, the tasks fail.
        is_same = listing["version"] == opened.version
        command += [f"--if-version={listing['exact_version'] if is_same else opened.version}"]
        command += [f"--column={name}" for name in opened.schema.names if columns]
        access = Access(PortableKeys(self._coordinator.keys, self._work_dir), self._labels, workers)
        return open_dataset(table, command, opened.schema, listing["segments"], access)
