"""Bouts: several commands want one table at once, while its inputs change. `rival_checks.py` judges them.

Commands may share a job id, stutter, or be killed and typed again. Another program may write the table, and a reader keeps looking.
"""

import itertools
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
from deltalake import write_deltalake
from deltalake.exceptions import DeltaError
from errands import Errand
from places import Place
from store import FOR_DELTA

BOUTS = 8
DB = duckdb.connect(config={"threads": 1})
WEIGHTS = ["kg::INTEGER", "kg", *(f"(kg / 7)::DECIMAL(12, {scale})" for scale in range(1, 5))]
FILTERS = ["day < 2", "day >= 2", "day % 2 = 1", "day >= 0"]
MODES = {"create": [], "replace": ["--replace"], "refresh": ["--refresh"], "append": ["--append"]}


def tally(rows: Any) -> list[int]:
    """The count and checksum of some rows of numbers. An existing table keeps its columns, so types and nulls do not count."""
    value = "coalesce(hash('{0}=' || {0}::DOUBLE) * ({0} IS NOT NULL)::HUGEINT, 0)"
    row = " + ".join(map(value.format, rows.column_names))
    with DB.cursor() as db:
        ((count, total),) = db.from_arrow(rows).aggregate(f"count(*), sum(hash({row}))").fetchall()
    return [count, (total or 0) % 2**64]


class Input:
    """A Delta table or one on the cluster. Each of its editions has other rows, and may have other columns."""

    def __init__(self, it: Errand, kind: str, is_delta: bool) -> None:
        self.it, self.kind, self.is_delta = it, kind, is_delta
        self.name: str = it.load.lake.url(f"{it.name}/{kind}s") if is_delta else it.table(kind)
        self.editions: dict[int, Any] = {}  # By their lines in the record.
        self.change()

    def change(self) -> None:
        it, kind = self.it, self.kind
        columns = ["id % 900 AS id", f"{it.rng.choice(WEIGHTS)} AS {kind}_kg"]
        columns += ["day"] * (kind == "scan") + [f"kg AS {kind}_more"] * (it.rng.random() < 0.3)
        once = "DISTINCT ON (id % 900)" * (kind == "parcel" and it.rng.random() < 0.6)
        query = f"SELECT {once} {', '.join(columns)} FROM (SELECT *, {kind} % 9999 AS kg FROM t)"
        with DB.cursor() as db:
            db.register("t", it.rows(kind, it.rng.randint(500, 2000)))
            rows = db.sql(query).to_arrow_table()
        began = it.load.record.now()
        if self.is_delta:
            write_deltalake(
                self.name,
                rows,
                mode="overwrite",
                schema_mode="overwrite",
                partition_by=["day"] if kind == "scan" else None,
                storage_options=FOR_DELTA if it.cluster.store else None,
            )
        else:
            it.ask("P13", "load", self.name, it.save(f"{kind}.parquet", rows), "--replace")
        self.editions[it.load.record.add("edition", input=self.name, began=began)] = rows

    def churn(self) -> None:
        for _ in range(1 if self.is_delta else 3):
            time.sleep(self.it.rng.uniform(0, 1))
            self.change()

    def forget_all_but_the_latest(self) -> None:
        self.editions = dict([self.editions.popitem()])


class Command(NamedTuple):
    job: str
    mode: str
    words: list[str]
    query: str
    passes: str  # Whether its check before publishing does, in SQL. The result is `r`.


class Bout:
    def __init__(self, it: Errand, scans: Input, parcels: Input, place: Place) -> None:
        self.it, self.scans, self.parcels, self.place = it, scans, parcels, place
        self.record, self.rng = it.load.record, it.rng
        self.bids: list[tuple[Command, dict[str, Any]]] = []

    def play(self) -> None:
        ids = [f"{self.it.name}-{next(self.it.load.numbers)}" for _ in range(3)]
        ids = self.rng.choice([ids, ids, [ids[0], *ids], ids[:1] * 3])
        steps: list[Callable[[], None]] = [partial(self.rival, job) for job in ids]
        steps += [side.churn for side in (self.scans, self.parcels) if self.rng.random() < 0.8]
        steps += [self.meddle] * (self.place.kind == "delta" and self.rng.random() < 0.5)

        spread = self.rng.choice([0.1, 0.5, 2])

        def soon(step: Callable[[], None]) -> None:
            time.sleep(self.rng.uniform(0, spread))
            step()

        with ThreadPoolExecutor(len(steps)) as pool:
            runs = [pool.submit(soon, step) for step in steps]
            while wait(runs, 1.5).not_done:
                self.look()
        for run in runs:
            run.result()
        for job in set(ids):
            self.await_end(job)
        self.look()
        for command, facts in self.bids:
            self.note(
                "bid", **facts, job=command.job, mode=command.mode, truths=self.truths(command)
            )

    def note(self, event: str, **facts: Any) -> None:
        self.record.add(event, place=self.place.name, **facts)

    def draw(self, job: str) -> Command:
        rng, left, right = self.rng, self.scans.name, self.parcels.name
        where, how = rng.choice(FILTERS), rng.choice(["inner", "left", "full", "semi"])
        some, least = f"(FROM scans WHERE {where}) s", rng.randrange(1500)
        checks: list[tuple[list[str], str]] = [([], "true")] * 5
        checks += [(["--min-rows", str(least)], f"count(*) >= {least} FROM r")]
        query = f"FROM {some} {how} JOIN parcels USING (id)"
        if rng.random() < 0.5:
            union = f"SELECT id, scan_kg, day FROM {some} UNION ALL SELECT id, parcel_kg, id FROM parcels"
            query = rng.choice([query, union, union])
            words = ["sql", query, "--table", f"scans={left}", "--table", f"parcels={right}"]
        else:
            words = ["join", left, right, "--on", "id", "--how", how, "--left-where", where]
            percent = rng.randrange(10, 60)
            alone = f"(SELECT count(*) FROM {some} ANTI JOIN parcels USING (id))"
            few_alone = f"100 * {alone} <= {percent} * count(*) FROM {some}"
            checks += [(["--max-unmatched", f"{percent}%"], few_alone)]
            checks += [(["--validate", "m:1"], "count(id) = count(DISTINCT id) FROM parcels")]
        modes = ["create", "replace", *["append"] * (self.place.kind != "cluster")]
        mode = rng.choice(modes + ["refresh"] * 3 * (words[0] == "join"))
        flags, passes = rng.choice(checks)
        words += [*self.place.words, *MODES[mode], *flags, "--job-id", job]
        return Command(job, mode, [*words, *self.it.client.patience], query, passes)

    def rival(self, job: str) -> None:
        command = self.draw(job)
        if self.bid(command, self.rng.choice([None, self.stutter, self.stutter, self.kill])) == -9:
            self.bid(self.rng.choice([command, self.draw(job)]), self.stutter)

    def stutter(self, _: int, process: subprocess.Popen[bytes]) -> None:
        """The command runs in short slices, so that others get between any two of its requests."""
        longest = self.rng.choice([0.004, 0.02])
        for _ in range(self.rng.randint(1, 30)):
            time.sleep(self.rng.uniform(0, longest))
            if process.poll() is not None:
                return
            process.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0, 0.5))
            process.send_signal(signal.SIGCONT)

    def kill(self, line: int, process: subprocess.Popen[bytes]) -> None:
        self.stutter(line, process)
        fault = self.record.add("fault", kind="kill a client", nodes=[], destroys=[], ask=line)
        process.kill()
        self.record.add("healed", fault=fault)

    def ask(self, words: list[str], **options: Any) -> Any:
        """The checks of bouts judge the exit code, in place of those of other requests."""
        meaning = {"errand": self.it.name, "expected": ("P24", [0, 1, 2, 3])}
        return self.it.client.ask(words, **options, **meaning)

    def bid(self, command: Command, meanwhile: Callable[..., None] | None = None) -> Any:
        began = self.record.now()
        code, told = self.ask(command.words, meanwhile=meanwhile)
        facts = {name: told.get(name) for name in ("rows", "error", "error_kind")}
        facts |= {"began": began, "ended": self.record.now(), "code": code}
        self.bids.append((command, facts | {"typed": " ".join(command.words)}))
        return code

    def await_end(self, job: str) -> None:
        """Each command that does not know its outcome is repeated, as the documents advise."""
        for command, facts in list(self.bids):
            if command.job == job and facts["code"] not in (0, 1, 2):
                self.bid(command)
        told = self.ask(["job", job])[1]
        self.note("verdict", job=job, state=told.get("state"))

    def truths(self, command: Command) -> list[dict[str, Any]]:
        truths = []
        pairs = itertools.product(self.scans.editions.items(), self.parcels.editions.items())
        for (left, scans), (right, parcels) in pairs:
            rows = self.it.sql(command.query, scans=scans, parcels=parcels)
            passes = self.it.sql(f"SELECT {command.passes}", scans=scans, parcels=parcels, r=rows)
            truths += [{"of": [left, right], "rows": tally(rows), "passes": passes[0][0].as_py()}]
        return truths

    def meddle(self) -> None:
        """Another program appends some of the table's own rows, so that their columns fit."""
        lake, began = self.it.load.lake, self.record.now()
        if not lake.delta_log(self.place.name):
            return
        rows = self.place.read("P125")[:10]
        try:
            write_deltalake(lake.delta(self.place.name), rows, mode="append")
        except DeltaError:  # It has lost a race.
            return
        self.note("meddling", began=began, rows=tally(rows))

    def look(self) -> None:
        lake, name, began = self.it.load.lake, self.place.name, self.record.now()
        if self.place.kind == "cluster":
            streams: list[bytes] = []

            def keep(out: bytes) -> dict[str, Any]:
                streams.append(out)
                return {}

            code, told = self.ask(["cat", name, *self.it.client.patience], look=keep)
            if code == 0:
                self.note(
                    "look", began=began, rows=tally(pa.ipc.open_stream(streams[0]).read_all())
                )
            elif told.get("error_kind") == "no_such_table":
                self.note("look", began=began)
            elif told.get("error_kind") != "withdrawn":
                self.note("look", began=began, unreadable=str(told))
            return
        try:
            exists = lake.delta_log(name) or lake.iceberg(name)
            self.note("look", began=began, rows=tally(self.place.read("P16")) if exists else None)
        except Exception as error:  # Each reader has errors of its own.
            self.note("look", began=began, unreadable=str(error)[:300])


def bouts(it: Errand) -> None:
    sides = Input(it, "scan", it.rng.random() < 0.6), Input(it, "parcel", it.rng.random() < 0.3)
    place = Place(it)
    for _ in range(BOUTS):
        Bout(it, *sides, place).play()
        place = place if it.rng.random() < 0.3 else Place(it)
        for side in sides:
            side.forget_all_but_the_latest()
