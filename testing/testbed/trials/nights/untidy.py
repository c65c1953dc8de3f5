"""Histories in which files are rewritten though few rows change, and lookups change, while workers are killed."""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from subprocess import Popen
from types import SimpleNamespace
from typing import Any

import pyarrow as pa
from cluster import Cluster
from lake.engine import Engine

from . import inputs, results
from .history import CONDITIONS, HOT_KEY, JOINS, KEYS, ORDINARY_NIGHT, History, Query
from .inputs import File

DEPOTS = pa.schema({"depot": pa.int32(), "region": pa.string()})
BY_BIG = "LEFT JOIN depots ON v = depot"
# The depots fit, and the small table does not.
LOOKUP_SIZE = "--lookup-size=12KiB"
WORKERS = 3
Row = tuple[Any, ...]


class Unpartitioned(inputs.Attached):
    """Its files lie in one folder, and have the day as a column."""

    def parquet(self, rows: list[Row], left_out: str | None = None) -> bytes:
        return super().parquet(rows, None)

    def put(self, path: str, data: bytes) -> None:
        super().put(path.rsplit("/", 1)[-1], data)

    def delete(self, path: str) -> None:
        super().delete(path.rsplit("/", 1)[-1])


class Rewriting(History):
    def rewrite(self, files: list[File], rows: Callable[[list[Row]], list[Row]]) -> None:
        """Replaces each of these files by a new one, with its rows in another order."""
        for file in files:
            new = rows(file.live_rows())
            self.random.shuffle(new)
            self.big[self.big.index(file)] = File(next(self.numbers), file.day, tuple(new))

    def some_days(self, count: int) -> list[int]:
        return self.random.sample(sorted({it.day for it in self.big}), count)

    def regroup(self, day: int, count: int) -> None:
        rows = [row for it in self.big if it.day == day for row in it.live_rows()]
        self.random.shuffle(rows)
        self.big = [it for it in self.big if it.day != day]
        self.big += [File(next(self.numbers), day, tuple(rows[it::count])) for it in range(count)]

    def recompress(self) -> None:
        self.rewrite(list(self.big), list)

    def compact(self) -> None:
        for day in self.some_days(2):
            self.regroup(day, 1)

    def split(self) -> None:
        self.regroup(*self.some_days(1), 3)

    def split_every_day(self) -> None:
        for day in sorted({it.day for it in self.big}):
            self.regroup(day, 5)

    def erase(self) -> None:
        keys = self.random.sample(range(10, KEYS), 3)
        self.rewrite(list(self.big), lambda rows: [it for it in rows if it[0] not in keys])

    def update_rows(self) -> None:
        def update(rows: list[Row]) -> list[Row]:
            return [(*it[:2], self.random.randrange(1000), *it[3:]) for it in rows[:2]] + rows[2:]

        self.rewrite(self.random.sample(self.big, 6), update)

    def drop_a_null_key_and_repeat_a_row(self) -> None:
        def change(rows: list[Row]) -> list[Row]:
            rows.sort(key=lambda it: it[0] is not None)
            return rows[1:] + rows[-1:]

        self.rewrite(self.random.sample(self.big, 6), change)

    def swap_rows_between_days(self) -> None:
        """If the join does not use the day, all files together have the same rows as before."""
        files = self.random.sample([it for it in self.big if it.live_rows()], 2)
        rows = [it.live_rows()[0] for it in files]
        for file, row in zip(files, reversed(rows), strict=True):
            self.rewrite([file], lambda own, new=(*row[:-1], file.day): [new, *own[1:]])

    def repeat_rows_as_often_as_their_partners(self) -> None:
        """One key's rows then occur in a day's files exactly as they did in the result."""
        partners = Counter(row[0] for it in self.small for row in it.live_rows())
        day = self.some_days(1)
        files = [it for it in self.big if it.day in day]
        counts = Counter(row[0] for it in files for row in it.live_rows())
        keys = [it for it in counts if it is not None and partners[it] == 2 and counts[it] < 3][:1]
        self.rewrite(files, lambda rows: rows + [it for it in rows if it[0] in keys])

    def repeat_few_keys(self) -> None:
        """With half of them repeated, as at first, a comparison would cost more than a full join."""
        self.drop_repeated_keys()
        self.edit(self.small, lambda rows: rows + [it for it in rows if it[0] != HOT_KEY][:30])

    def backfill(self) -> None:
        for day in self.some_days(2):
            self.big.append(self.big_file(day, count=3))
            self.regroup(day, 2)


SAME_ROWS = [Rewriting.recompress, Rewriting.compact, Rewriting.split]
OTHER_ROWS = [
    Rewriting.erase,
    Rewriting.update_rows,
    Rewriting.drop_a_null_key_and_repeat_a_row,
    Rewriting.swap_rows_between_days,
    Rewriting.repeat_rows_as_often_as_their_partners,
    Rewriting.backfill,
    History.delete_big_rows,
]


@dataclass
class Lookup(Query):
    """Its rows look up a depot."""

    lookup: str = BY_BIG
    # Whether the statement names the depots before the small table.
    is_first: bool = False

    def columns(self) -> dict[str, str]:
        names = ["k", "tag", "v", "note", "day", "key", "w", "memo"]
        names += ["region"] * ("SEMI" not in self.lookup and "ANTI" not in self.lookup)
        kept = [it for it in names if it not in self.left_out]
        return {"w AS id" if it == "w" else it: it for it in kept}

    def sql(self) -> str:
        left, right = self.sides("big", "small")
        joins = [f"{self.how} JOIN {right} ON k = key", self.lookup]
        return f"SELECT {', '.join(self.columns())} FROM {left} {' '.join(joins[:: -1 if self.is_first else 1])}"


class LookingUp(Rewriting):
    def __init__(self, trial: SimpleNamespace, name: str, *others: Any) -> None:
        super().__init__(trial, name, *others)
        self.depots = [self.depot_row(it) for it in [None, *range(0, 1000, 25)]]
        self.inputs_of_lookup = inputs.Loaded(trial, self.engine, f"{name}_depots", DEPOTS)

    def depot_row(self, depot: int | None) -> Row:
        return depot, self.random.choice(["north", "south", "east", None])

    def others(self) -> dict[str, pa.Table]:
        return {"depots": inputs.arrow_table(self.depots, DEPOTS)}

    def start(self, *flags: str) -> Popen[str]:
        offers = [*zip(self.inputs, [self.big, self.small], strict=True)]
        offers.append((self.inputs_of_lookup, [File(0, None, tuple(self.depots))]))
        tables = [
            f"--table={name}={table.offer(files)}"
            for name, (table, files) in zip(["big", "small", "depots"], offers, strict=True)
        ]
        return self.engine.start(
            "sql", self.query.sql(), *tables, LOOKUP_SIZE, *self.result.flags, *flags
        )

    def shuffle_depots(self) -> None:
        self.depots.reverse()

    def change_depots(self) -> None:
        """One moves, one closes, one opens, one gains a second row, and that of the null key changes."""
        moved, closed, doubled = self.random.sample([it for it in self.depots if it[0]], 3)
        self.depots = [it for it in self.depots if it not in (moved, closed) and it[0] is not None]
        self.depots += [(moved[0], f"{moved[1]}'"), (doubled[0], "west")]
        self.depots += [self.depot_row(self.random.randrange(KEYS)), self.depot_row(None)]


# With each, whether a change of its table can be followed, and what the result leaves out.
LOOKUPS = [
    (BY_BIG, True, ()),
    ("LEFT JOIN depots ON w = depot", True, ()),
    ("JOIN depots ON v = depot AND (region <> tag OR w > 500)", True, ("note",)),
    ("LEFT JOIN depots ON k IS NOT DISTINCT FROM depot", True, ()),
    ("ANTI JOIN depots ON v = depot", True, ("k", "key")),
    ("SEMI JOIN depots ON w = depot", True, ("v",)),
    ("LEFT JOIN depots ON v // 2 = depot", False, ()),
    (BY_BIG, False, ("v",)),
    ("LEFT JOIN depots ON w IS NOT DISTINCT FROM depot", False, ()),
]


@contextmanager
def own_cluster(trial: SimpleNamespace, name: str) -> Iterator[SimpleNamespace]:
    """Yields a trial whose workers may be killed."""
    home, env = trial.home / name, trial.engine.env
    for folder in ["input", "shared"]:
        (home / folder).mkdir(parents=True)
    limits = [f"--changed-keys-max={trial.changed_keys_max}"] * bool(trial.changed_keys_max)
    with Cluster(
        trial.engine.binary,
        home,
        WORKERS,
        256,
        f"--shared={home}/shared",
        env=env,
        coordinator_args=limits,
    ) as cluster:
        nodes = {name: it for name, it in cluster.env.items() if name.startswith("LAZYJOIN_")}
        engine = Engine(trial.engine.binary, home, env)
        own = {"home": home, "engine": engine, "on_cluster": engine.using(env | nodes)}
        yield SimpleNamespace(**vars(trial) | own, cluster=cluster)


def kill_a_worker_in_each_refresh(history: History, cluster: Cluster, draw: random.Random) -> None:
    start = history.start

    def start_and_kill(*flags: str) -> Popen[str]:
        process, worker = start(*flags), draw.randrange(WORKERS)
        time.sleep(draw.random() * 0.3)
        cluster.exchange({"kill": worker})
        cluster.exchange({"start": worker})
        return process

    history.start = start_and_kill


def rewritten_files(seed: int, nights: int, trial: SimpleNamespace) -> None:
    draw, name = random.Random(seed), f"rewritten{seed}"
    left_out = draw.choice([(), (), ("day",), ("k", "key")])
    condition = CONDITIONS[0] if seed % 4 < 3 else draw.choice(CONDITIONS)
    query = Query(JOINS[seed // 2 % 6], seed % 24 < 12, condition, left_out=left_out)
    # Only then can the result show which rows it was made from.
    is_comparable = seed % 4 < 3 and query.how not in ("semi", "anti") and "k" not in left_out
    unique = [History.drop_repeated_keys] * (seed % 2 == 0)
    result = [results.OnCluster, results.Delta, results.Iceberg][seed % 3]
    kinds = draw.choice([inputs.Attached, Unpartitioned, inputs.Delta]), inputs.Loaded
    has_big_rows = query.is_big_left or query.how not in ("semi", "anti")
    with own_cluster(trial, name) as trial:
        history = Rewriting(trial, name, result, query, trial.on_cluster, kinds)
        lighter = [Rewriting.repeat_few_keys] * (seed % 4 == 1)
        history.night(*unique, *lighter, expect=["full"])
        history.night(draw.choice(SAME_ROWS), expect=["unchanged"])
        if kinds[0] is not Unpartitioned:
            history.night(Rewriting.split_every_day, expect=["unchanged"])
        history.night(Rewriting.recompress, History.new_day, because="1 of the")
        if is_comparable:
            history.night(Rewriting.erase, because="old rows")
            history.night(
                Rewriting.repeat_rows_as_often_as_their_partners,
                expect=["incremental", "unchanged"],
            )
        elif seed % 4 == 3 and has_big_rows:
            summary = history.night(Rewriting.erase, expect=["incremental", "full"])
            is_dearer = "rows have changed (`" in summary["refresh_reason"]
            assert summary["refresh"] == "incremental" or is_dearer, summary["refresh_reason"]
        kill_a_worker_in_each_refresh(history, trial.cluster, draw)
        for _ in range(nights):
            changes = draw.sample(SAME_ROWS + OTHER_ROWS, draw.randint(1, 2))
            changes += draw.sample(ORDINARY_NIGHT, draw.randrange(3)) + unique
            # A killed worker may take a file of a stage with it.
            reason = history.night(*changes, expect=["incremental", "unchanged", "full"])[
                "refresh_reason"
            ]
            assert "do not add up" not in reason and (
                "lost rows" not in reason or not has_big_rows
            ), reason
            trial.reasons.append(reason)


def changed_lookup(seed: int, nights: int, trial: SimpleNamespace) -> None:
    draw, name = random.Random(seed), f"lookup{seed}"
    lookup, is_followed, left_out = LOOKUPS[seed % len(LOOKUPS)]
    query = Lookup(draw.choice(JOINS[:4]), draw.random() < 0.7, left_out=left_out, lookup=lookup)
    if seed % (2 * len(LOOKUPS)) == 0:
        query = Lookup(draw.choice(JOINS[:2]), is_first=True)
    elif seed == 3:
        # Only there does the result have the big table's key with nulls for the lone rows.
        query.how = "full"
    result = draw.choice([results.OnCluster, results.Delta, results.Iceberg])
    with own_cluster(trial, name) as trial:
        history = LookingUp(
            trial, name, result, query, trial.on_cluster, (inputs.Attached, inputs.Loaded)
        )
        history.night(expect=["full"], because="does not exist")
        history.night(LookingUp.shuffle_depots, expect=["unchanged"])
        if is_followed and not trial.changed_keys_max:
            history.night(LookingUp.change_depots, because="rows of a lookup")
        elif not is_followed:
            history.night(LookingUp.change_depots, expect=["full"], because="depots`)")
        kill_a_worker_in_each_refresh(history, trial.cluster, draw)
        for _ in range(nights):
            changes = [LookingUp.change_depots] * (draw.random() < 0.7)
            changes += draw.sample(ORDINARY_NIGHT + SAME_ROWS + OTHER_ROWS, draw.randrange(4))
            reason = history.night(*changes, expect=["incremental", "unchanged", "full"])[
                "refresh_reason"
            ]
            assert "do not add up" not in reason, reason
            trial.reasons.append(reason)
