"""Joins that need the engine's special mechanisms, and faults that are aimed at those.

No other module knows the wording of the logs. They only aim faults and count, and never judge.
"""

import re
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from threading import Event, get_ident
from typing import Any

from clients import HOWS
from data import digest
from errands import Errand
from kept import Kept
from mixtures import mixture
from nemesis import Fault, Nemesis, a_round

# The keys of row `i` of `n` scans, and of `m` parcels, and how many scans there are to a parcel.
SHAPES = {
    "uniform": ("hash(i) % m", "i", 4),
    "zipf": ("pow(m, hash(i) % 10000 / 10000)", "i", 4),
    "hot": ("if(i % 3 = 0, 7, hash(i) % m)", "i", 4),
    "hot on both sides": ("if(i % 500 = 0, 7, hash(i) % m)", "if(i % 2000 = 0, 7, i)", 4),
    "nulls": ("if(i % 3 = 0, NULL, hash(i) % m)", "if(i % 5 = 0, NULL, i)", 4),
    "few matches": ("hash(i) % (50 * m)", "i", 10),
    "tiny right": ("if(i % 3 = 0, 7, hash(i) % (2 * m))", "i", 500),
}
PREDICATES = {
    "scans": ["scan % 4 <> 1", "weight > 2 OR scan_note < 'a'", "hour(scanned) < 6"],
    "parcels": ["service <> 'ground'", "NOT (price > 50)", "parcel % 16 = 0"],
}
COLUMNS = {"scans": ["scan_note", "scan"], "parcels": ["parcel_note", "price"]}
LOADED = ["zipf", "nulls", "hot on both sides"]  # The others are attached.
Story = Callable[[Errand], None]


def shaped_joins(
    it: Errand,
    shape: str,
    megabytes: int,
    files: int = 16,
    is_loaded: bool = False,
    begin: Callable[[], object] = lambda: None,
) -> None:
    """Two joins, which call `begin` first. One has predicates, and chooses its columns. The last result is kept."""
    scan_key, parcel_key, ratio = SHAPES[shape]
    n = megabytes * 18_000
    rows = f"FROM (SELECT range AS i, {n // ratio} AS m FROM range({{}}))".format
    scans = f"SELECT ({scan_key})::BIGINT AS id, i AS scan, md5(i::TEXT) AS scan_note, nullif(i % 7, 0) AS weight, make_timestamp(i * 60000000) AS scanned {rows(n)}"
    parcels = f"SELECT ({parcel_key})::BIGINT AS id, i AS parcel, md5((-i)::TEXT) AS parcel_note, nullif(i % 97, 0) AS price, ['air', 'ground'][1 + i % 3] AS service {rows(n // ratio)}"
    tables = {"scans": it.sql(scans), "parcels": it.sql(parcels)}
    for name, table in tables.items():
        for part in range(files):
            share = table[part * len(table) // files : (part + 1) * len(table) // files]
            it.save(f"{name}/{part}.parquet", share)
        if is_loaded:
            it.ask("P13", "load", it.table(name), it.folder / name)
        else:
            it.spread(list((it.folder / name).iterdir()))
            it.ask("P106", "attach", it.table(name), f"{it.name}/{name}", "--min-copies", 2)
    for is_narrowed in it.rng.sample([False, True], 2):
        sides, how = it.rng.sample(list(tables), 2), it.rng.choice(HOWS)
        words, wheres, columns = [*map(it.table, sides), "--on=id", "--how", how], ["true"] * 2, "*"
        if is_narrowed:
            wheres = [it.rng.choice(PREDICATES[side]) for side in sides]
            shown = reversed(sides[: 1 if how in ("semi", "anti") else 2])
            columns = ",".join([*(name for side in shown for name in COLUMNS[side]), "id"])
            words += ["--left-where", wheres[0], "--right-where", wheres[1], "--select", columns]
        left, right = (f"(FROM {side} WHERE {wheres[at]})" for at, side in enumerate(sides))
        truth = it.sql(f"SELECT {columns} FROM {left} l {how} JOIN {right} r USING (id)", **tables)
        words = ["join", *words, "--into", it.table("joined"), "--replace"]
        words += ["--placement", it.rng.choice(["lazy"] * 6 + ["weighted", "even"] * (files < 100))]
        begin()
        told = it.ask("P5", *words)
        found = it.export("P5", it.table("joined"))
        it.claim("P7" if is_narrowed else "P5", f"a join of keys that are {shape}", found, truth)
        it.claim("P1", "the rows in its summary", told["rows"], len(truth))
        scanned = sum(worker["scanned_bytes"] for worker in told.get("workers", []))
        signs = {
            "passes": "--scratch is short" in str(told["warnings"]),
            "a task joined twice": told.get("recomputed_bytes"),
            "a small shuffle": not is_narrowed and told.get("shuffled_bytes", 0) < scanned / 4,
        }
        it.load.record.add("reached", mechanisms=[name for name, sign in signs.items() if sign])
    it.tables.remove(last := it.table("joined"))
    it.load.kept.append(Kept(it.name, last, digest(it.db.from_arrow(truth))))


class Logs:
    """Follows the coordinators' logs."""

    def __init__(self, it: Nemesis) -> None:
        self.cluster, self.offsets = it.cluster, Counter[str]()
        self.names = {it.cluster.address(worker): worker for worker in it.workers}
        self.workers: dict[str, str | None] = {}

    def news(self) -> Iterator[dict[str, str | None]]:
        """For each new temporary replica or piece of a hot key, the nodes by their roles in it."""
        for leader in self.cluster.coordinators:
            with open(self.cluster.logs / f"{leader}.log", "rb") as log:
                log.seek(self.offsets[leader])
                text = log.read().rpartition(b"\n")[0]
            self.offsets[leader] += len(text)
            for line in text.decode(errors="replace").splitlines():
                if found := re.search(r"a worker has started worker=w(\d+) address=(\S+)", line):
                    self.workers[found[1]] = self.names.get(found[2])
                elif found := re.search(r"is replicated.*?WorkerId\((\d+).*holder=w(\d+)", line):
                    source, holder = map(self.workers.get, found.groups())
                    yield {"source": source, "holder": holder, "leader": leader}
                elif (found := re.search(PIECE, line)) and is_hot(*map(int, found.groups()[1:])):
                    yield {"receiver": self.workers.get(found[1])}


PIECE = r"WorkerId\((\d+)\).*Task\(.*cover: p(\d+)\.\.(\d+) l(\d+)\S+ r(\d+).*?bytes: (\d+)"


def is_hot(first: int, end: int, left_split: int, right_split: int, size: int) -> bool:
    """A large task over some splits of one partition. Null keys are cut too, but are far fewer."""
    return end == first + 1 and left_split + right_split > 0 and size >= 100_000


def aim(it: Nemesis, stories: list[Story], role: str, fault: Fault, is_brief: bool) -> None:
    """Strikes a node as it gets this role: at once and until the joins end, or soon and briefly.

    A brief fault that keeps the disk strikes up to three times."""
    logs, left = Logs(it), 3 if is_brief and fault != it.wiped else 1
    list(logs.news())
    with ThreadPoolExecutor() as pool:
        errands = pool.submit(it.run_errands, stories)
        while left and not wait([errands], 0.005).done:
            if victim := next((roles[role] for roles in list(logs.news()) if role in roles), None):
                it.record.add("reached", mechanisms=[f"a struck {role}"])
                may_wait = is_brief and role != "receiver"  # So that some replicas have arrived.
                time.sleep(it.rng.choice([0, it.rng.uniform(0, 3.5)]) * may_wait)
                with fault([victim]):
                    wait(
                        [errands], it.rng.choice([0, it.rng.uniform(0.5, 6)]) if is_brief else None
                    )
                left -= 1
                list(logs.news())
        errands.result()


def joins(it: Nemesis, shapes: list[str], megabytes: int = 0, **options: Any) -> list[Story]:
    """By default they have over 4 MiB for each worker, since only then does the leader treat popular keys apart."""
    size = megabytes or 6 * len(it.workers)
    return [
        partial(shaped_joins, shape=shape, megabytes=size, is_loaded=shape in LOADED, **options)
        for shape in shapes
    ]


def under_a_mixture(it: Nemesis, count: int, megabytes: int = 0) -> None:
    """The faults begin once the inputs of every join are there."""

    def work(it: Nemesis, begin: Callable[[], None]) -> None:
        ready, all_ready = set(), Event()

        def arrive() -> None:
            ready.add(get_ident())
            if len(ready) == count:
                begin()
                all_ready.set()
            all_ready.wait(120)

        it.run_errands(joins(it, it.rng.sample(list(SHAPES), count), megabytes, begin=arrive))

    mixture(it, work=work)


@a_round(3)
def skewed_keys(it: Nemesis) -> None:
    with it.reconfigured(worker_mbit=48):
        under_a_mixture(it, 3)


@a_round(2)
def predicates(it: Nemesis) -> None:
    under_a_mixture(it, 3, megabytes=3)


@a_round(1)
def hot_receiver(it: Nemesis) -> None:
    with it.reconfigured(worker_mbit=48, log="info,lazyjoin_leader::join=trace"):
        faults: list[Fault] = [it.killed, it.wiped]
        aim(
            it,
            joins(it, ["hot", "hot"]),
            "receiver",
            it.rng.choice(faults),
            it.rng.random() < 0.5,
        )


@a_round(1)
def short_scratch(it: Nemesis) -> None:
    with it.reconfigured(worker_mbit=48, scratch_mib=2), ThreadPoolExecutor() as pool:
        errands, peak = pool.submit(under_a_mixture, it, 3), 0
        while not errands.done():
            peak = max(peak, *(it.cluster.disk(worker).scratch_bytes() for worker in it.workers))
            time.sleep(0.05)
        errands.result()
    it.claim("P45", f"whether a peak of {peak} bytes is within --scratch", peak <= 2 << 20, True)


@a_round(1)
def scarce_uplinks(it: Nemesis) -> None:
    """Tasks are then joined twice, in two racks, and one rack fails meanwhile."""
    first = it.rng.choice(["empty_disk", "kill", "cut_from_nodes", "power_loss", "pause"]), "rack"

    def work(it: Nemesis, begin: Callable[[], None]) -> None:
        it.run_errands(joins(it, ["uniform"] * 2, len(it.workers) * 2, begin=begin))

    with it.reconfigured(worker_mbit=32), it.cluster.uplinks(0.6):
        mixture(it, first, work)


def joins_of_coordinates(it: Errand, begin: Callable[[], None]) -> None:
    """The last result is kept, so that its second copies are read too."""
    columns = "(scan % 22000000 + 36000000) / 1e6 AS north, nullif(scan % 9000, 7) / 1e2 AS price"
    scans = it.sql(f"SELECT id, {columns} FROM t", t=it.rows("scan", 150_000 * len(it.spared)))
    tables = [it.upload("scans", scans), it.upload("parcels", it.parcels.select(["id"]))]
    begin()
    for how in it.rng.sample(["left", "semi", "full"], 2):
        truth = it.sql(f"FROM t {how} JOIN (SELECT id FROM parcels) USING (id)", t=scans)
        last = it.join("P1", "a join of decimal doubles", truth, *tables, "--on=id", "--how", how)
    it.tables.remove(last)
    it.load.kept.append(Kept(it.name, last, digest(it.db.from_arrow(truth))))


@a_round(1)
def packed_copies(it: Nemesis) -> None:
    """Over slow links, second copies of doubles that are decimals cross in another form."""

    def count() -> int:
        logs = [(it.cluster.logs / f"{worker}.log").read_bytes() for worker in it.workers]
        return sum(len(re.findall(rb"saved_bytes=[1-9]", log)) for log in logs)

    def work(it: Nemesis, begin: Callable[[], None]) -> None:
        it.run_errands([partial(joins_of_coordinates, begin=begin)])

    before = count()
    with it.reconfigured(log="info,lazyjoin_worker::transfer::copy=debug"):
        mixture(it, work=work)
    it.record.add("reached", mechanisms=["a packed copy"] * (count() - before))


@a_round(0)
def temporary_replicas(it: Nemesis) -> None:
    """A fifth of the workers crawl, so the files that only they hold are replicated for the join."""
    shape = it.rng.choice(["uniform", "zipf", "nulls"])
    stories = joins(it, [shape] * 2, 12, files=160)
    faults: list[Fault] = [
        it.killed,
        it.paused,
        partial(it.cut, kind="in two"),
        it.without_power,
        it.wiped,
    ]
    roles = it.rng.sample(["holder", "source", "leader"], 2)
    drawn = [(role, it.rng.choice(faults), it.rng.random() < 0.6) for role in roles]
    for strike in ("holder", it.killed, False), *drawn:
        slow, inbound = it.rng.sample(it.workers, len(it.workers) // 5), it.rng.choice([1, 0.04])
        with it.resting(), it.slowed(slow, (inbound, 0.04)):
            aim(it, stories, *strike)
        it.settle()
