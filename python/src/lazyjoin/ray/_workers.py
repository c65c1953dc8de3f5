"""The actors that run a cluster's workers, one on each Ray node."""

import logging
import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import ray
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from lazyjoin._command import Json
from lazyjoin._errors import BadInputError, FailedError
from lazyjoin._hosted import HostedNode

NODES_INTERVAL_SECONDS = 1.0
# An actor that takes longer than this to answer is on a node that has died unnoticed, or is still
# waiting for memory.
ANSWER_SECONDS = 30.0

# Ray's actor handles have no useful static type.
Actor = Any


@dataclass(frozen=True)
class WorkerPlan:
    flags: list[str]
    reserved_bytes: int
    env: dict[str, str]


class _WorkerActor:
    """Runs in a process of Ray's, whose death closes the worker's stdin."""

    def __init__(self, flags: Sequence[str], secret: str, env: Mapping[str, str]) -> None:
        self._node = HostedNode(["worker", *flags], secret, env)

    def address(self) -> str:
        return self._node.address

    def stop(self) -> None:
        self._node.stop()


class Workers:
    """Keeps one actor on each suitable node, as the autoscaler adds nodes and as nodes die."""

    def __init__(
        self, coordinator: str, secret: str, plan: Callable[[Json], WorkerPlan | None]
    ) -> None:
        self._coordinator, self._secret, self._plan = coordinator, secret, plan
        # By node id. It is replaced and never changed, so other threads may read it.
        self._actors: dict[str, Actor] = {}
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._follow_nodes, name="lazyjoin", daemon=True)

    def start(self, timeout: float) -> None:
        """Waits for the present nodes. One that is full or dies is no error, unless all do."""
        self._update()
        if not self._actors:
            raise BadInputError("no Ray node has CPUs and the given labels", "usage")
        self._thread.start()
        answers, errors = self._ask_all("address", timeout)
        if not answers:
            cause = errors[0] if errors else None
            reason = cause or f"no node had the memory free within {timeout} s"
            raise FailedError(f"no worker has started: {reason}", "stuck") from cause

    def ready(self) -> dict[str, str]:
        """The addresses of the workers that are running now, by node id."""
        return self._ask_all("address", ANSWER_SECONDS)[0]

    def stop(self) -> None:
        self._stopping.set()
        if self._thread.is_alive():
            self._thread.join()
        # After `ray.shutdown()` the actors are gone already, and a call would start Ray again.
        if ray.is_initialized():
            self._ask_all("stop", ANSWER_SECONDS)
            for actor in self._actors.values():
                ray.kill(actor)
        self._actors = {}

    def _ask_all(self, method: str, timeout: float) -> tuple[dict[str, Any], list[RayError]]:
        """Returns the answers that came in time, by node id, and the errors of actors that died."""
        calls = {getattr(it, method).remote(): node for node, it in self._actors.items()}
        done = ray.wait(list(calls), num_returns=len(calls), timeout=timeout)[0] if calls else []
        answers, errors = {}, []
        for call in done:
            try:
                answers[calls[call]] = ray.get(call)
            except RayError as error:
                errors.append(error)
        return answers, errors

    def _follow_nodes(self) -> None:
        while not self._stopping.wait(NODES_INTERVAL_SECONDS) and ray.is_initialized():
            try:
                self._update()
            except Exception:
                logging.getLogger(__name__).exception("cannot start workers on Ray's new nodes")

    def _update(self) -> None:
        actors = {}
        for node in ray.nodes():
            if node["Alive"] and (plan := self._plan(node)):
                node_id = node["NodeID"]
                actors[node_id] = self._actors.get(node_id) or self._start_on(node_id, plan)
        self._actors = actors

    def _start_on(self, node_id: str, plan: WorkerPlan) -> Actor:
        options = ray.remote(_WorkerActor).options(
            num_cpus=0,
            memory=plan.reserved_bytes,
            max_restarts=-1,
            max_task_retries=-1,
            scheduling_strategy=NodeAffinitySchedulingStrategy(node_id, soft=False),
        )
        flags = [f"--coordinators={self._coordinator}", *plan.flags]
        return options.remote(flags, self._secret, plan.env)
