"""Two joins race into one table in S3, and faults strike while the store holds one of their requests.

The table is a Delta table, or an Iceberg table in a REST catalog. Another program may write it too.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from clients import HOWS
from deltalake import write_deltalake
from deltalake.exceptions import DeltaError
from errands import Errand
from nemesis import Nemesis, a_round, wait_until
from places import an_input
from pyiceberg.exceptions import CommitFailedException, ValidationException
from store import FOR_DELTA, url

MISHAPS = ["kill the leader", "cancel", "another writer", "pause the leader", "wipe the leader"]
MISHAPS += ["kill workers", "pause workers", "down", "throttling"]
COMMIT = r"^(PUT \S+/{0}/_delta_log/\d+\.json|POST /catalog/\S+/{0})\?"
# How the store treats the first request that fits the pattern.
GATES = {
    "answer": ("unanswered commit", COMMIT),
    "commit": ("held commit", COMMIT),
    "inspection": ("held commit", r"^GET \S+\?\S*{0}/lazyjoin-"),
    "upload": ("held commit", r"^(PUT|POST) \S+/{0}/\S*lazyjoin-\S+(parquet|pack)"),
}


@dataclass
class Join:
    name: str
    appends: bool
    truth: Any
    code: int | None = None
    outcome: dict[str, Any] = field(default_factory=dict)
    cancel_code: int | None = None
    first_unseen: int | None = None  # This version and the later ones came after the job began.


class Race:
    def __init__(self, nemesis: Nemesis, it: Errand, kind: str) -> None:
        self.nemesis, self.it, self.lake = nemesis, it, it.load.lake
        self.table, self.is_delta = f"{kind}_{it.name}", kind == "delta"
        self.partition_by = it.rng.choice([[], ["day"]])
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
        join.code = self.ask([0, 1, 3], *self.words, *flags)[0]

        def has_ended() -> bool:
            code, join.outcome = self.ask([0, 1, 3], "job", name)
            return bool(code == 0 and join.outcome["state"] != "running")

        wait_until(has_ended, 240)

    def cancel(self, name: str) -> None:
        self.joins[name].cancel_code = self.ask([0, 1, 2, 3], "cancel", name)[0]

    def write_as_another(self) -> None:
        mode = self.it.rng.choice(["append", "overwrite"])
        with suppress(DeltaError, CommitFailedException, ValidationException):  # It lost the race.
            if self.is_delta:
                options = {"partition_by": self.partition_by or None, "storage_options": FOR_DELTA}
                write_deltalake(url(self.table), self.theirs, mode=mode, **options)
            elif table := self.lake.iceberg(self.table):
                getattr(table, mode)(self.theirs)
            else:
                return
            self.other_writes += 1

    def play(self, gate: str, mishaps: list[str]) -> None:
        it, nemesis, before = self.it, self.nemesis, self.history()
        leader = [nemesis.find_leader() or nemesis.coordinators[0]]
        hows = {f"{it.name}-{next(it.load.numbers)}": it.rng.choice(HOWS[:4]) for _ in range(2)}
        for name, how in hows.items():
            truth = it.sql(f"FROM scans {how} JOIN parcels USING (id)")
            self.joins[name] = Join(name, it.rng.random() < 0.5, truth)
        workers = nemesis.some(nemesis.workers, len(nemesis.workers))
        faults = {
            "kill the leader": nemesis.killed(leader),
            "pause the leader": nemesis.paused(leader),
            "wipe the leader": nemesis.wiped(leader),
            "kill workers": nemesis.killed(workers),
            "pause workers": nemesis.paused(workers),
        }
        with ThreadPoolExecutor() as pool, ExitStack() as struck:
            mode, pattern = GATES[gate]
            with nemesis.in_store(mode, pattern=pattern.format(self.table)) as line:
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
        before = self.theirs[:0]
        for number, job, read in self.lake.versions(self.table):
            found = read()
            if join := self.joins.get(job()):
                kept = before if join.appends else before[:0]
                truth = self.it.sql("FROM new UNION ALL FROM kept", new=join.truth, kept=kept)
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
            may_lose = history[:1] == [None] if join.appends else may_lose
            lost_fairly = may_lose and outcome.get("error_kind") == "forestalled"
            rules = {
                "it is in the log once, exactly if it committed": len(own) == committed,
                "it names its version": told == [numbers[at] for at in own],
                "its client was told the same": join.code in (3, 0 if committed else 1),
                "it spares rows that came meanwhile": join.appends or set(unseen) <= replacements,
                "it knows its own write": "an earlier run" not in str(outcome.get("warnings")),
                "a cancel that was accepted holds": not (committed and join.cancel_code == 0),
                "it is cancelled only if asked": not cancelled or join.cancel_code is not None,
                "it fails only for a reason": committed or cancelled or lost_fairly,
            }
            broken = [rule for rule, holds in rules.items() if not holds]
            self.it.claim(
                "P65" if self.is_delta else "P133", f"the rules that {name} broke", broken, []
            )


def races(nemesis: Nemesis, kind: str, it: Errand) -> None:
    race, rng = Race(nemesis, it, kind), it.rng
    plays = [("answer", ["kill the leader"]), ("commit", ["cancel"])]
    plays += [(gate, rng.sample(MISHAPS, rng.randint(1, 3))) for gate in GATES]
    for gate, mishaps in rng.sample(plays, len(plays)):
        race.play(gate, mishaps)
    race.judge_jobs()
    race.judge_rows()
    it.cluster.store.delete(f"{race.table}/")


@a_round(2)
def races_into_delta(nemesis: Nemesis) -> None:
    nemesis.run_errands([partial(races, nemesis, "delta")])


@a_round(2)
def races_into_a_catalog(nemesis: Nemesis) -> None:
    nemesis.run_errands([partial(races, nemesis, "catalog")])
