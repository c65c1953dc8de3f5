"""Rounds named `action:target`, in which that fault and up to three others strike racing clients.

A fault is brief, or lasts until the clients are done, who must then succeed in spite of it. Brief faults together may take
too much, but for far less than the stall timeout. Of the faults that last or destroy data, a round has at most one among
the workers and one among the coordinators.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from functools import partial
from threading import Event
from typing import Any

from disk_rounds import flipped_bits
from nemesis import NEED_MANY_WORKERS, NEED_RACKS, ROUNDS, Nemesis, wait_until
from scripts import four_scripts
from strangers import bad_traffic, wrong_keys

Work = Callable[[Nemesis, Callable[[], None]], None]
CLOCK_JUMPS = [45, 3600, 86_400, 400 * 86_400]


@contextmanager
def retired(it: Nemesis, nodes: list[str], dead: bool) -> Iterator[None]:
    """It asks again, since a retirement is rightly refused while another holder is down."""
    has_ended = wait_until(lambda: it.retire(nodes[0], dead=dead), 120)
    it.claim("P69", "whether a retirement ended within two minutes", bool(has_ended), True)
    yield


@contextmanager
def replaced(it: Nemesis, nodes: list[str], outage: Any = None) -> Iterator[None]:
    fault = outage and partial(outage, it)
    it.replace(nodes[0], fault, is_interrupted=it.rng.random() < 0.5)
    yield


def cut_one_way(it: Nemesis, nodes: list[str]) -> Any:
    return it.cut(nodes, it.rng.choice(["inbound", "outbound"]))


def cut_from_some(it: Nemesis, nodes: list[str]) -> Any:
    others = [node for node in it.cluster.nodes if node not in nodes]
    return it.cut(nodes, "in two", only_from=it.some(others, 3))


def cut_from_nodes(it: Nemesis, nodes: list[str]) -> Any:
    """They still reach each other and the clients."""
    return it.cut(nodes, "in two", only_from=[at for at in it.cluster.nodes if at not in nodes])


@dataclass(frozen=True)
class Action:
    fault: Callable[[Nemesis, list[str]], AbstractContextManager[None]]
    targets: str
    may_last: bool = True
    destroys: bool = False
    harms: bool = True  # Whether its victims are out while it is in force.


ANY = "worker leader"
ACTIONS = {
    "kill": Action(Nemesis.killed, f"{ANY} follower rack"),
    "restart": Action(Nemesis.killed, f"{ANY} everyone", may_last=False),
    "pause": Action(Nemesis.paused, f"{ANY} follower rack"),
    "power_loss": Action(Nemesis.without_power, f"{ANY} rack everyone", may_last=False),
    "empty_disk": Action(Nemesis.wiped, f"{ANY} follower rack", False, destroys=True),
    "old_disk": Action(Nemesis.aged, f"{ANY} follower two_coordinators", False, destroys=True),
    "lose": Action(Nemesis.wiped, ANY, destroys=True),
    "flip_bits": Action(flipped_bits, f"{ANY} follower", may_last=False, destroys=True),
    "clock_jump": Action(lambda it, nodes: it.shifted(nodes, CLOCK_JUMPS), ANY, harms=False),
    "slow_link": Action(Nemesis.slowed, "worker", harms=False),
    "full_disk": Action(Nemesis.filled, ANY),
    "failing_disk": Action(lambda it, nodes: it.sick(nodes, "failing"), ANY),
    "hung_disk": Action(lambda it, nodes: it.sick(nodes, "hung"), ANY),
    "cut_off": Action(lambda it, nodes: it.cut(nodes, "in two"), ANY),
    "cut_one_way": Action(cut_one_way, f"{ANY} follower"),
    "cut_from_some": Action(cut_from_some, ANY),
    "cut_port": Action(lambda it, nodes: it.cut(nodes, "calls in"), ANY),
    "cut_from_nodes": Action(cut_from_nodes, "leader_and_worker rack"),
    "cut_from_workers": Action(lambda it, nodes: it.cut(nodes, "in two", it.workers), "leader"),
    "cut_from_clients": Action(
        lambda it, nodes: it.cut(nodes, "in two", [*it.cluster.clients, "operator"]), "leader"
    ),
    "random_bytes": Action(partial(bad_traffic, "random bytes"), "everyone", False, harms=False),
    "huge_lengths": Action(partial(bad_traffic, "huge lengths"), "everyone", False, harms=False),
    "idle_flood": Action(partial(bad_traffic, "idle"), "everyone", False, harms=False),
    "wrong_keys": Action(wrong_keys, "everyone", False, harms=False),
}
# An operator does these, so they are only ever the first fault of a round.
DEPARTURES = {
    "drain": Action(Nemesis.drained, f"{ANY} two_workers everyone"),
    "retire": Action(partial(retired, dead=False), "worker", destroys=True),
    "retire_dead": Action(partial(retired, dead=True), "worker", destroys=True),
    "replace": Action(replaced, "leader follower", False, destroys=True),
    "replace_dead": Action(
        partial(replaced, outage=Nemesis.killed), "leader follower", False, True
    ),
    "replace_paused": Action(
        partial(replaced, outage=Nemesis.paused), "leader follower", False, True
    ),
}
EVERY_ACTION = ACTIONS | DEPARTURES
MANY = ("two_workers", "two_coordinators", "everyone")


def kinds(actions: dict[str, Action]) -> list[tuple[str, str]]:
    return [(name, target) for name, it in actions.items() for target in it.targets.split()]


def comes_alone(name: str, target: str) -> bool:
    return target in MANY and EVERY_ACTION[name].harms


def victims(it: Nemesis, target: str) -> list[str]:
    leader, workers = it.leader or it.coordinators[0], it.rng.sample(it.workers, 2)
    racks = it.settings["racks"]
    largest = max(racks.values(), key=list(racks.values()).count)
    return {
        "worker": workers[:1],
        "leader": [leader],
        "follower": [it.rng.choice([name for name in it.coordinators if name != leader])],
        "rack": [worker for worker in it.workers if racks[worker] == largest],
        "leader_and_worker": [leader, workers[0]],
        "two_workers": workers,
        "two_coordinators": it.rng.sample(it.coordinators, 2),
        "everyone": list(it.cluster.nodes),
    }[target]


class Strike:
    """One fault of a round. With no `seconds`, it lasts until the clients are done."""

    def __init__(self, it: Nemesis, name: str, target: str) -> None:
        self.it, self.name, self.action = it, name, EVERY_ACTION[name]
        self.nodes, self.delay = victims(it, target), it.rng.uniform(0.02, 3.5)
        may_last = self.action.may_last and target not in MANY
        lasts = may_last and (self.action.destroys or it.rng.random() < 0.5)
        self.seconds = None if lasts else 0 if name == "restart" else it.rng.uniform(0.5, 6)
        self.is_severe = lasts or self.action.destroys

    def clashes_with(self, other: "Strike") -> bool:
        if not (self.action.harms and other.action.harms) and self.name != other.name:
            return False
        roles = [{node in self.it.workers for node in it.nodes} for it in (self, other)]
        are_severe = self.is_severe and other.is_severe
        return bool(set(self.nodes) & set(other.nodes) or (are_severe and roles[0] & roles[1]))

    def run(self, done: Event) -> None:
        time.sleep(self.delay)
        with self.action.fault(self.it, self.nodes):
            done.wait() if self.seconds is None else time.sleep(self.seconds)


def plan(it: Nemesis, first: tuple[str, str]) -> list[Strike]:
    """A fault that clashes with an earlier one is left out."""
    drawn = [first]
    if not comes_alone(*first):
        others = [kind for kind in kinds(ACTIONS) if not comes_alone(*kind) and kind[1] != "rack"]
        drawn += it.rng.sample([kind for kind in others if kind != first], it.rng.randint(0, 2))
        drawn += [("slow_link", "worker")] * (it.rng.random() < 0.3)
    strikes: list[Strike] = []
    for strike in [Strike(it, *kind) for kind in drawn]:
        if not any(map(strike.clashes_with, strikes)):
            strikes.append(strike)
    return strikes


def mixture(it: Nemesis, first: tuple[str, str] | None = None, work: Work = four_scripts) -> None:
    """The faults' time starts when the work calls the function that it is given."""
    it.find_leader()
    strikes = plan(it, first or it.rng.choice(kinds(ACTIONS)))
    it.record.add("plan", strikes=[(each.name, each.nodes, each.seconds) for each in strikes])
    for node in [node for each in strikes if each.name == "old_disk" for node in each.nodes]:
        it.cluster.back_up(node, "backup")
    begun, done = Event(), Event()

    def work_until_done() -> None:
        try:
            work(it, begun.set)
        finally:
            begun.set()
            done.set()

    with ThreadPoolExecutor(1 + len(strikes)) as pool:
        runs = [pool.submit(work_until_done)]
        begun.wait()
        runs += [pool.submit(strike.run, done) for strike in strikes]
    for run in runs:
        run.result()


for kind in kinds(EVERY_ACTION):
    ROUNDS[":".join(kind)] = partial(mixture, first=kind), 1
NEED_RACKS.extend(name for name in ROUNDS if name.endswith(":rack"))
NEED_MANY_WORKERS.extend(["retire:worker", "retire_dead:worker"])
