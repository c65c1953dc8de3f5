"""Doctored records for the checks of bouts, of copies on the disks, and of excuses. `selftest.py` says how they are read."""

from collections.abc import Callable
from typing import Any

from history import UNASKED, UNCHECKED, UNWITNESSED

OLD, NEW, BOTH = [10, 1], [20, 2], [30, 3]
Tell = Callable[[Any], Any]


class Bout:
    """Each event takes a second after the last, unless it starts `ago` seconds early."""

    def __init__(self, story: Any) -> None:
        self.story, self.lines = story, story.lines
        self.truths: list[dict[str, Any]] = []
        self.edition(OLD)

    def add(self, event: str, ago: float = 0, **facts: Any) -> "Bout":
        now = self.story.wait(1).time
        self.story.add(event, place="t", began=now - 0.9 - ago, ended=now, **facts)
        return self

    def edition(self, rows: list[int], passes: bool = True) -> "Bout":
        self.truths += [{"of": [len(self.lines) + 1], "rows": rows, "passes": passes}]
        return self.add("edition", input="scans")

    def bid(self, job: str, mode: str, rows: list[int] = OLD, **facts: Any) -> "Bout":
        facts = {"code": 2 if "error_kind" in facts else 0, "rows": rows[0]} | facts
        return self.add("bid", job=job, mode=mode, typed=mode, truths=self.truths, **facts)

    def ends(self, job: str, state: str = "committed") -> "Bout":
        return self.add("verdict", job=job, state=state)

    def job(self, job: str, mode: str, rows: list[int] = OLD, **facts: Any) -> "Bout":
        state = "failed" if "error_kind" in facts else "committed"
        return self.bid(job, mode, rows, **facts).ends(job, state)

    def look(self, rows: list[int] | None) -> "Bout":
        return self.add("look", rows=rows)


def made(story: Any, mode: str = "create") -> Bout:
    return Bout(story).job("a", mode)


def census(story: Any, seconds: float, deaths: dict[str, float], *files: dict[str, float]) -> Any:
    facts = {"kind": "load", "began": 0, "ended": seconds}
    return story.add("census", **facts, deaths=deaths, files=dict(enumerate(files)))


TAKEN, EXISTS, CHECK = (
    dict[str, Any](error_kind=kind) for kind in ("job_name_taken", "table_exists", "check_failed")
)
CONTEST_STORIES: dict[str, Tell] = {
    "a job reads either edition that it overlaps": lambda s: (
        Bout(s).edition(NEW).job("a", "create", ago=1).look(OLD)
    ),
    "P2 a job reads an edition that had gone": lambda s: Bout(s).edition(NEW).job("a", "create"),
    "a retry gets the job of its killed command": lambda s: (
        Bout(s).bid("a", "create", code=-9).edition(NEW).job("a", "create")
    ),
    "P2 another command reads what a killed one listed": lambda s: (
        Bout(s).bid("a", "create", code=-9).edition(NEW).job("a", "replace")
    ),
    "P16 a contested table cannot be read": lambda s: made(s).add("look", unreadable="no file"),
    "P20 a value differs, with the right count": lambda s: made(s).look([10, 7]),
    "P20 a failed rival's rows are seen": lambda s: (
        Bout(s).edition(NEW, False).job("a", "create", **CHECK).look(NEW)
    ),
    "P20 two rivals create one table": lambda s: made(s).job("b", "create", ago=2),
    "P20 a refresh erases a plain join's table": lambda s: (
        made(s).edition(NEW).job("b", "refresh", NEW, ago=3).look(NEW)
    ),
    "a refresh replaces another's table": lambda s: (
        made(s, "refresh").edition(NEW).job("b", "refresh", NEW).look(NEW)
    ),
    "another program's append stays": lambda s: made(s).add("meddling", rows=NEW).look(BOTH),
    "P20 another program's append is lost": lambda s: made(s).add("meddling", rows=NEW).look(OLD),
    "a rival finds that the table exists": lambda s: made(s).job("b", "refresh", **EXISTS),
    "P20 a missing table is said to exist": lambda s: Bout(s).job("a", "create", **EXISTS),
    "P21 a rival's committed job fails": lambda s: Bout(s).bid("a", "create").ends("a", "failed"),
    "P22 a rival's repeat counts other rows": lambda s: (
        made(s).edition(NEW).bid("a", "create", NEW)
    ),
    "P22 an unused id is taken": lambda s: Bout(s).job("a", "create", **TAKEN),
    "a used id is taken": lambda s: made(s).bid("a", "replace", **TAKEN),
    "P23 two rivals with one id succeed": lambda s: made(s).bid("a", "replace"),
    "P24 a refused rival commits": lambda s: made(s).bid("b", "create", **EXISTS).ends("b"),
    "P37 a rival is stuck": lambda s: made(s).job("b", "replace", error_kind="stuck"),
    "P186 a job commits though its check fails": lambda s: (
        Bout(s).edition(NEW, False).job("a", "create", NEW)
    ),
    "P186 a check fails on sound inputs": lambda s: Bout(s).job("a", "create", **CHECK),
    "a check fails, and nothing is published": lambda s: (
        Bout(s).edition(NEW, False).job("a", "create", **CHECK).look(None)
    ),
    "a holder dies just before the reply": lambda s: census(s, 20, {"w0": 15}, {"w0": 1, "w1": 1}),
    "P27 a holder dies long before the reply": lambda s: census(
        s, 20, {"w0": 5}, {"w0": 1, "w1": 1}
    ),
    "P27 a holder dies before another file is stored": lambda s: census(
        s, 7, {"w0": 3}, {"w0": 1, "w1": 1}, {"w1": 1, "w2": 6}
    ),
    "P27 a holder dies before the job begins": lambda s: census(
        s, 1, {"w0": -3}, {"w0": -9, "w1": -9}
    ),
    "a dead holder's copy is made again": lambda s: census(
        s, 20, {"w0": 5}, {"w0": 1, "w1": 1, "w2": 19}
    ),
    "P27 a dead holder's copy is made again in the other's rack": lambda s: census(
        s, 20, {"w0": 5}, {"w0": 1, "w1": 1, "w5": 19}
    ),
}


def excuse_stories(scans: Any, result: Any) -> dict[str, Tell]:
    stuck = {"code": 1, "error": "stuck", "seconds": 21}

    def orphan(story: Any, table: str = "delta0") -> Any:
        return story.join("k", result, table, code=-9).kill_the_client()

    def shown(story: Any, state: str, **reply: Any) -> Any:
        return story.ask("job", {"state": state, **reply}, job="k")

    def cancel(story: Any) -> Any:
        return story.ask("cancel", {"error": UNASKED}, code=3, job="k")

    def forced(story: Any, error: str) -> Any:
        files = {"delta0/lazyjoin-1/0.parquet": [orphan(story.in_s3()).time, "w0"]}
        story.ask("cancel", {"error": error}, code=3, job="k", force=True)
        return story.wait(200).add("end", leftovers=files)

    def jump(story: Any, seconds: int, *nodes: str) -> Any:
        """The clocks jump as a join begins, and go back after it has failed."""
        jumps = dict.fromkeys(nodes, seconds)
        return story.fault(kind="clock jump", jumps=jumps).join("k", result, **stuck)

    def deserted(story: Any) -> Any:
        """Job `k` runs on, and every worker is paused."""
        orphan(story, "joined0").fault(*(f"w{n}" for n in range(9)), kind="pause")
        return shown(story.wait(10), "running")

    def not_final(story: Any) -> Any:
        story.ask("cancel", {"error": "it cannot be confirmed"}, code=3, job="k")
        return shown(story, "unknown", error_kind="cancelled", error=UNWITNESSED)

    def cancel_without(story: Any, *nodes: str) -> Any:
        orphan(story.add("round", name="r", leader="c0"), "joined0").fault(*nodes, kind="pause")
        return shown(not_final(story).wait(40), "cancelled")

    def unchecked(story: Any, *nodes: str) -> Any:
        shown(orphan(story), "running", fraction=0.5).ask("cancel", {"state": "cancelled"}, job="k")
        story = story.fault(*nodes) if nodes else story
        return shown(story, "unknown", error_kind="cancelled", error=UNCHECKED)

    def overdue(story: Any) -> Any:
        return story.wait(200).job("k", "running", overdue=True)

    def held(story: Any, urgent_seconds: int) -> Any:
        story.fault("w7").load("m", scans)
        story.join("u", result, seconds=urgent_seconds, words=["join", "--priority", "high"])
        return story.join("k", result, seconds=45, ago=urgent_seconds, was_held=True)

    return {
        "a join that is held for long outlasts a fault": lambda s: held(s, 25),
        "P38 a join that is held for a second waits for a dead worker": lambda s: held(s, 1),
        "a join fails as most coordinators' clocks leap": lambda s: jump(s, 30, "c0", "c1"),
        "P37 a join fails as one coordinator's clock leaps": lambda s: jump(s, 30, "c0"),
        "P37 a join fails as clocks go forward by 3 s": lambda s: jump(s, 3, "c0", "c1"),
        "P37 a join fails as clocks go back": lambda s: jump(s, -30, "c0", "c1"),
        "P41 a node stays away after a leap": lambda s: jump(s, 30, "c0", "c1").settled(
            away=["c0"]
        ),
        "a cancel without witnesses exits with 3": lambda s: shown(
            not_final(deserted(s)).wait(40), "cancelled"
        ),
        "P21 P37 such a cancel comes among sound workers": lambda s: shown(
            not_final(orphan(s, "joined0")), "cancelled"
        ),
        "such a cancel comes without the leader": lambda s: cancel_without(s, "c0"),
        "such a cancel comes without both followers": lambda s: cancel_without(s, "c1", "c2"),
        "P21 P37 such a cancel comes without one follower": lambda s: cancel_without(s, "c1"),
        "a look fails during a fault": lambda s: unchecked(s, "w0"),
        "P21 a look fails with no fault": unchecked,
        "P21 a cancel without witnesses exits with 0": lambda s: deserted(s).ask(
            "cancel", {"state": "cancelled"}, job="k"
        ),
        "P21 a failure without witnesses is shown as final": lambda s: shown(deserted(s), "failed"),
        "a job is cancelled before its table answers": lambda s: shown(
            cancel(orphan(s)), "unknown", error_kind="cancelled"
        ).job("k", "cancelled"),
        "P37 such a cancel comes for a job that had advanced": lambda s: cancel(
            shown(orphan(s), "running", fraction=0.5)
        ),
        "P37 such a cancel comes for a table on the cluster": lambda s: cancel(
            orphan(s, "joined0")
        ),
        "P37 a job commits after such a cancel": lambda s: cancel(orphan(s)).job("k", "committed"),
        "P21 a cancelled job is unknown again": lambda s: shown(
            cancel(orphan(s)).job("k", "cancelled"), "unknown", error_kind="cancelled"
        ),
        "a job that stalled before its table answered runs again": lambda s: shown(
            orphan(s), "unknown", error_kind="table_unasked"
        ).join("k", result, "delta0"),
        "P21 a job that had advanced leaves its id open": lambda s: shown(
            shown(orphan(s), "running", fraction=0.5), "unknown", error_kind="table_unasked"
        ),
        "the file of a job that is cancelled by force stays": lambda s: forced(
            s, "cancelled by force"
        ),
        "P87 so does that of one which had not begun to publish": lambda s: forced(s, UNASKED),
        "a join with no client fails after a majority restarts": lambda s: (
            orphan(s).fault("c0", "c1", seconds=1).wait(30).job("k", "failed")
        ),
        "P26 a join with no client fails after a minority restarts": lambda s: (
            orphan(s).fault("c0", seconds=1).wait(30).job("k", "failed")
        ),
        "a job with a log to write awaits its command": lambda s: overdue(
            orphan(s).fault("c0", "c1")
        ),
        "P39 it does so after a minority's restart": lambda s: overdue(orphan(s).fault("c0")),
        "P39 it does so after a pause": lambda s: overdue(
            orphan(s).fault("c0", "c1", kind="pause")
        ),
        "P39 it does so with no log to write": lambda s: overdue(
            orphan(s, "joined0").fault("c0", "c1")
        ),
        "P37 P39 it does so though it was repeated": lambda s: overdue(
            orphan(s)
            .fault("c0", "c1")
            .wait(60)
            .join("k", result, "delta0", code=3, error="outcome_unknown")
        ),
    }
