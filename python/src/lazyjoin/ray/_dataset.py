"""A committed table as a `ray.data` dataset, whose tasks read the segments on their own nodes.

Ray Data cannot place each task of a read on a node of its own. So the segments follow the tasks
instead: wherever Ray starts a task, it asks one small actor for segments that lie on that node, and
gets others only when none of those are left. Rows never pass through that actor or the driver.

A task keeps its segments for as long as the dataset lives. Ray seeds a sample or a split by the
task's number, and executes the dataset once for each part, so each execution must be the same.
"""

import functools
import json
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import pyarrow as pa
import ray
import ray.data
from ray.data.block import BlockMetadata
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from lazyjoin._client import _flags
from lazyjoin._command import Json
from lazyjoin._hosted import PortableKeys
from lazyjoin._table import no_rows, stream_batches
from lazyjoin.ray._workers import Actor


class Access(NamedTuple):
    """How tasks reach the cluster, also from a node that is added later or has no worker."""

    keys: PortableKeys
    labels: Mapping[str, str]
    """Those of the nodes on which tasks may run."""
    workers: Mapping[str, str]
    """By node id, the address of each worker that may hold a segment now."""


def open_dataset(
    table: str, command: Sequence[str], schema: pa.Schema, segments: Sequence[Json], access: Access
) -> ray.data.Dataset:
    """`command` is a `lazyjoin cat` without its keys and segments."""
    dataset: ray.data.Dataset
    schema = _without_index(schema)
    if segments := [segment for segment in segments if segment["rows"]]:
        here = NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), soft=False)
        assigner = ray.remote(_Assigner).options(num_cpus=0, scheduling_strategy=here)
        read = functools.partial(_read, table, command, assigner.remote(segments, access))
        source = _Source(read, schema, segments)
        # Left to itself, Ray makes more blocks when its cluster has grown, which moves rows.
        blocks = min(len(segments), 2 * int(ray.cluster_resources().get("CPU", 1)))
        dataset = ray.data.read_datasource(
            source, override_num_blocks=blocks, label_selector=dict(access.labels)
        )
    else:
        dataset = ray.data.from_arrow(no_rows(schema))
    return dataset


def _without_index(schema: pa.Schema) -> pa.Schema:
    """Ray drops the index of a pandas frame, so no column may become one. The dtypes stay."""
    metadata = schema.metadata or {}
    if b"pandas" not in metadata:
        return schema
    document = json.loads(metadata[b"pandas"])
    for column in document["columns"]:
        if column.get("field_name") in document["index_columns"]:
            column["name"] = column["field_name"]
    document["index_columns"] = []
    return schema.with_metadata({**metadata, b"pandas": json.dumps(document).encode()})


class _Task(NamedTuple):
    """Task `number` of the `total` that read a dataset."""

    total: int
    number: int


class _Source(ray.data.Datasource):
    def __init__(
        self,
        read: Callable[[_Task], Iterator[pa.Table]],
        schema: pa.Schema,
        segments: Sequence[Json],
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._read, self._schema, self._segment_count = read, schema, len(segments)
        self._total: int | None = None
        self._bytes: int = sum(segment["decoded_bytes"] for segment in segments)

    def get_name(self) -> str:
        return "Lazyjoin"

    def estimate_inmemory_data_size(self) -> int:
        return self._bytes

    def get_read_tasks(
        self, parallelism: int, per_task_row_limit: int | None = None, data_context: object = None
    ) -> list[ray.data.ReadTask]:
        # Ray asks for more tasks when its cluster has grown, which would move rows between them.
        total = self._total = self._total or min(parallelism, self._segment_count)
        metadata = BlockMetadata(
            num_rows=None, size_bytes=self._bytes // total, input_files=None, exec_stats=None
        )
        reads = (functools.partial(self._read, _Task(total, n)) for n in range(total))
        return [ray.data.ReadTask(it, metadata, self._schema, per_task_row_limit) for it in reads]


def _read(table: str, command: Sequence[str], assigner: Actor, task: _Task) -> Iterator[pa.Table]:
    """Runs in a Ray task. When Ray runs it again, it keeps the blocks that the first attempt had
    yielded. So a task always gets the same segments, and `--segments` keeps their rows in order.
    """
    node_id = ray.get_runtime_context().get_node_id()
    segments, address, keys = ray.get(assigner.assign.remote(task, node_id))
    indexes = [str(segment["index"]) for segment in segments]
    with keys.folder() as folder:
        flags = _flags({"keys": folder, "prefer": address, "segments": indexes})
        for batch in stream_batches([*command, *flags], table, sum(it["rows"] for it in segments)):
            yield pa.Table.from_batches([batch], _without_index(batch.schema))


class _Assigner:
    """The actor. It lives on the driver's node for as long as the dataset does."""

    def __init__(self, segments: Sequence[Json], access: Access) -> None:
        self._assignment, self._access = _Assignment(segments), access

    def assign(self, task: _Task, node_id: str) -> tuple[list[Json], str | None, PortableKeys]:
        """Returns the task's segments, the address of any worker on its node, and the keys."""
        address = self._access.workers.get(node_id)
        return self._assignment.segments_of(task, address), address, self._access.keys


class _Assignment:
    """Gives every segment to exactly one task, and the same number to each."""

    def __init__(self, segments: Sequence[Json]) -> None:
        self._count = len(segments)
        self._unassigned = {segment["index"]: segment for segment in segments}
        self._by_task: dict[int, list[Json]] = {}
        # For each worker's address, the unassigned segments that it holds.
        self._held: dict[str | None, set[int]] = defaultdict(set)
        for segment in segments:
            for holder in segment["holders"]:
                self._held[holder["address"]].add(segment["index"])

    def segments_of(self, task: _Task, address: str | None) -> list[Json]:
        if task.number not in self._by_task:
            share = range(task.number, self._count, task.total)
            self._by_task[task.number] = [self._take(address) for _ in share]
        return self._by_task[task.number]

    def _take(self, address: str | None) -> Json:
        """One segment from this worker, or else from the worker that has the most left."""
        choices = self._held[address] or max(self._held.values(), key=len) or self._unassigned
        segment = self._unassigned.pop(next(iter(choices)))
        for holder in segment["holders"]:
            self._held[holder["address"]].discard(segment["index"])
        return segment
