"""Two joins race into one table in S3, and faults strike while the store holds one of their requests.

The table is a Delta table, or an Iceberg table in a REST catalog. Another program may write it too.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from deltalake import write_deltalake
from deltalake.exceptions import DeltaError, SchemaMismatchError
from errands import Errand
from history import UNCHECKED, UNWITNESSED
from nemesis import Nemesis, a_round, wait_until
from places import an_input
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException, ValidationException
from store import CATALOG, FOR_DELTA, FOR_ICEBERG, url

MISHAPS = ["kill the leader", "cancel", "another writer", "pause the leader", "wipe the leader"]
MISHAPS += ["kill workers", "pause workers", "down", "throttling", "some throttling"]
# The other writer may lose the race, or find other columns. It has then written nothing.
LOST_RACES = DeltaError, SchemaMismatchError, CommitFailedException, ValidationException, ValueError
MISFITS = ["--overwrite-schema", "not in the table", "no column"]
COMMIT = r"^(PUT \S+/{0}/_delta_log/\d+\.json|POST /catalog/\S+/{0})\?"
UPLOAD = r"^(PUT|POST) \S+/{0}/\S*lazyjoin-\S+(parquet|pack)"
# How the store holds the requests that fit the pattern.
GATES = {
    "answer": ("unanswered commit", COMMIT),
    "commit": ("held commit", COMMIT),
    "inspection": ("held commit", r"^GET \S+\?\S*{0}/\S*lazyjoin-"),
    "upload": ("held commit", UPLOAD),
}
Play = tuple[str, list[str]]


@dataclass
class Join:
    name: str
    appends: bool
    truth: Any
    code: int | None = None
    outcome: dict[str, Any] = field(default_factory=dict)
    cancel_code: int | None = None
    was_stopped: bool = False  # By a cancel, before it had asked its table.
    first_unseen: int | None = None  # This version and the later ones came after the job began.


class Race:
    def __init__(self, nemesis: Nemesis, it: Errand, kind: str, is_partitioned: bool) -> None:
        self.nemesis, self.it, self.lake = nemesis, it, it.load.lake
        self.table, self.is_delta = f"{kind}_{it.name}", kind == "delta"
        self.partition_by = ["day"] * is_partitioned
        # An anti join has other columns, which only the replacement of a Delta table can give it.
        self.changes_columns = self.is_delta and not is_partitioned
        inputs = [an_input(it, "scans", it.scans), an_input(it, "parcels", it.parcels)]
        into = url(self.table) if self.is_delta else f"iceberg:lake.db.{self.table}"
        self.words = ["join", *inputs, "--on=id", "--into", into, "--stall-timeout=90s"]
        self.words += [f"--partition-by={name}" for name in self.partition_by]
        self.theirs = it.sql("FROM scans JOIN parcels USING (id) LIMIT 10")
        self.joins: dict[str, Join] = {}
        self.other_writes = 0

    def history(self) -> list[str | None]:
        """The job of each version, or None for the other writer."""
        return [job() for _, job, _ in self.lake.versions(self.table)]

    def ask(self, codes: list[int], *words: str) -> Any:
        return self.it.client.ask(list(words), errand=self.it.name, expected=("P65", codes))

    def join(self, name: str, how: str) -> None:
        join = self.joins[name]
        flags = ["--how", how, "--job-id", name, "--append" if join.appends else "--replace"]
        join.code = self.ask([0, 1, 2, 3], *self.words, *flags)[0]

        def has_ended() -> bool:
            code, join.outcome = self.ask([0, 1, 2, 3], "job", name)
            is_open = any(it in join.outcome.get("error", "") for it in (UNWITNESSED, UNCHECKED))
            return bool(code == 0 and join.outcome["state"] != "running" and not is_open)

        wait_until(has_ended, 240)
        ending = join.outcome.get("state"), join.outcome.get("error_kind")
        if ending == ("unknown", "cancelled"):
            join.was_stopped = True
            self.ask([0, 1, 2, 3], *self.words, *flags)
            wait_until(has_ended, 240)

    def cancel(self, name: str) -> None:
        self.joins[name].cancel_code = self.ask([0, 1, 2, 3], "cancel", name)[0]

    def write_as_another(self) -> None:
        """A table that it creates has other columns than any join's result."""
        mode = self.it.rng.choice(["append", "overwrite"])
        rows = self.it.parcels[:10] if self.history()[:1] in ([], [None]) else self.theirs
        with suppress(*LOST_RACES):
            if self.is_delta:
                columns = self.partition_by if rows is self.theirs else None
                options = {"partition_by": columns or None, "storage_options": FOR_DELTA}
                write_deltalake(url(self.table), rows, mode=mode, **options)
            elif table := self.lake.iceberg(self.table):
                getattr(table, mode)(rows)
            else:
                catalog = RestCatalog("lake", uri=CATALOG, **FOR_ICEBERG)
                with catalog.create_table_transaction(f"db.{self.table}", rows.schema) as created:
                    created.append(rows)
            self.other_writes += 1

    def gate(self, name: str) -> Any:
        """An inspection lists the uploads before the commit. Only one is held, since a clean-up looks the same."""
        mode, pattern = GATES[name]
        after = UPLOAD.format(self.table) if name == "inspection" else None
        pattern = pattern.format(self.table)
        return self.nemesis.in_store(mode, pattern=pattern, once=bool(after), after=after)

    def play(self, gate: str, mishaps: list[str]) -> None:
        it, nemesis, before = self.it, self.nemesis, self.history()
        leader = [nemesis.find_leader() or nemesis.coordinators[0]]
        kinds = ["inner", "left", "full", "anti" if self.changes_columns else "right"]
        hows = {f"{it.name}-{next(it.load.numbers)}": it.rng.choice(kinds) for _ in range(2)}
        for name, how in hows.items():
            truth = it.sql(f"FROM scans {how} JOIN parcels USING (id)")
            self.joins[name] = Join(name, it.rng.random() < 0.5 and not self.changes_columns, truth)
        workers = nemesis.some(nemesis.workers, len(nemesis.workers))
        faults = {
            "kill the leader": nemesis.killed(leader),
            "pause the leader": nemesis.paused(leader),
            "wipe the leader": nemesis.wiped(leader),
            "kill workers": nemesis.killed(workers),
            "pause workers": nemesis.paused(workers),
            "some throttling": nemesis.in_store("throttling", share=0.3),
        }
        with ThreadPoolExecutor() as pool, ExitStack() as struck:
            with ExitStack() as held:
                line = held.enter_context(self.gate(gate))
                runs = [pool.submit(self.join, *each) for each in hows.items()]
                caller = partial(it.cluster.store.order, "caller", label=line)
                while not caller() and not all(run.done() for run in runs):
                    time.sleep(0.01)
                it.load.record.add("reached", mechanisms=[f"a held {gate}"] * bool(caller()))
                phases = {
                    name: self.ask([0, 1, 2, 3], "job", name)[1].get("phase") for name in hows
                }
                for name in [name for name in hows if phases[name] not in (None, "waiting")]:
                    self.joins[name].first_unseen = len(self.history())
                # What follows an inspection takes milliseconds, so a fault may as well come just after it.
                if gate == "inspection" and it.rng.random() < 0.5:
                    held.close()
                    time.sleep(it.rng.uniform(0, 0.03))
                # Two mishaps with one last word would strike the same nodes.
                for mishap in {name.split()[-1]: name for name in reversed(mishaps)}.values():
                    if mishap == "cancel":
                        runs += [pool.submit(self.cancel, name) for name in hows]
                    elif mishap == "another writer":
                        runs.append(pool.submit(self.write_as_another))
                    else:
                        struck.enter_context(faults.get(mishap) or nemesis.in_store(mishap))
                time.sleep(it.rng.uniform(0.5, 2.5))
            time.sleep(it.rng.uniform(0, 2.5))
        for run in runs:
            run.result()
        it.claim("P125", "a table's earlier versions", self.history()[: len(before)], before)
        nemesis.settle()

    def judge_rows(self) -> None:
        before = None
        for number, job, read in self.lake.versions(self.table):
            found = read()
            if join := self.joins.get(job()):
                truth = join.truth
                if join.appends and before is not None:
                    truth = self.it.sql("FROM new UNION ALL FROM kept", new=truth, kept=before)
                self.it.claim("P68", f"version {number} of {self.table}", found, truth)
            before = found

    def judge_jobs(self) -> None:
        history, numbers = self.history(), [entry[0] for entry in self.lake.versions(self.table)]
        lost = max(0, self.other_writes - history.count(None))
        self.it.claim("P85", "how many of another writer's versions are gone", lost, 0)
        replacements = {name for name, join in self.joins.items() if not join.appends}
        for place, (name, join) in enumerate(self.joins.items()):
            outcome, rival = join.outcome, list(self.joins.values())[place ^ 1]
            own = [at for at, job in enumerate(history) if job == name]
            told = [
                outcome[key] for key in ("delta_version", "iceberg_snapshot_id") if key in outcome
            ]
            committed, cancelled = (outcome.get("state") == it for it in ("committed", "cancelled"))
            unseen = (
                history[join.first_unseen : own[0]] if own and join.first_unseen is not None else []
            )
            may_lose = self.other_writes or (rival.appends and rival.name in history)
            is_foreign = history[:1] == [None]
            may_lose = is_foreign if join.appends else may_lose
            is_refused = is_foreign and any(it in outcome.get("error", "") for it in MISFITS)
            lost_fairly = may_lose and outcome.get("error_kind") == "forestalled"
            rules = {
                "it is in the log once, exactly if it committed": len(own) == committed,
                "it names its version": told == [numbers[at] for at in own],
                "its client was told the same": join.code in (3, 0 if committed else 1)
                or (join.code == 2 and is_refused),
                "it spares rows that came meanwhile": join.appends or set(unseen) <= replacements,
                "it knows its own write": "an earlier run" not in str(outcome.get("warnings")),
                "a cancel that was accepted holds": not (committed and join.cancel_code == 0),
                "it is cancelled only if asked": not cancelled or join.cancel_code is not None,
                "it fails only for a reason": committed or cancelled or lost_fairly or is_refused,
                "a repeat does not undo its cancel": cancelled or not join.was_stopped,
            }
            broken = [rule for rule, holds in rules.items() if not holds]
            self.it.claim(
                "P65" if self.is_delta else "P133", f"the rules that {name} broke", broken, []
            )


def race_into_one_table(
    nemesis: Nemesis, kind: str, is_partitioned: bool, plays: list[Play], it: Errand
) -> None:
    race = Race(nemesis, it, kind, is_partitioned)
    for gate, mishaps in plays:
        race.play(gate, mishaps)
    race.judge_jobs()
    race.judge_rows()
    it.cluster.store.delete(f"{race.table}/")


def races(nemesis: Nemesis, kind: str) -> None:
    """Two tables meet four races each, and each gate is met twice."""
    rng = nemesis.rng
    plays: list[Play] = [("answer", ["kill the leader"]), ("commit", ["cancel"])]
    plays += [
        (gate, rng.sample(MISHAPS, rng.randint(1, 3))) for gate in [*GATES, "inspection", "upload"]
    ]
    rng.shuffle(plays)
    for is_partitioned, own in (False, plays[:4]), (True, plays[4:]):
        nemesis.run_errands([partial(race_into_one_table, nemesis, kind, is_partitioned, own)])


@a_round(2)
def races_into_delta(nemesis: Nemesis) -> None:
    races(nemesis, "delta")


@a_round(2)
def races_into_a_catalog(nemesis: Nemesis) -> None:
    races(nemesis, "catalog")
