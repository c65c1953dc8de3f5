"""Tables that change in part: by one client, whose model DuckDB keeps, and by several that race."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from batches import Step, has_serial_order
from data import digest
from errands import CutShort, Errand
from nemesis import Nemesis, a_round
from nights import glance
from places import Place, an_input

APPEND, STATEMENT, NO_LOST_UPDATE = "P191", "P192", "P193"
STEPS = 8
# Only the files of a large table have rows enough to get deletion vectors.
SMALL, LARGE = 30_000, 200_000
# `scan` is unique, so it changes no row twice.
MERGE = (
    "MERGE INTO {t} AS x USING s ON x.scan = s.scan WHEN MATCHED AND s.id % 4 = 0 THEN DELETE"
    " WHEN MATCHED THEN UPDATE SET scan_note = 'merged {n}' WHEN NOT MATCHED THEN INSERT *"
)
STATEMENTS = [
    "INSERT INTO {t} BY NAME SELECT id, scan + {n} AS scan, day FROM s WHERE id % 3 = 0",
    "DELETE FROM {t} WHERE id % 7 = {n} % 7",
    "DELETE FROM {t} WHERE id IN (SELECT id FROM s WHERE day = {n} % 5)",
    "UPDATE {t} SET scan_note = 'step {n}', day = (day + 1) % 5 WHERE id % 11 = {n} % 11",
    MERGE,
]
TWICE = "UPDATE t SET scan_note = s.scan_note FROM s WHERE t.id = s.id"
FLAGS = ["--append", "--replace-partitions"]


def submit(it: Errand, promise: str, words: list[str], may_fail: bool = False) -> int:
    """Runs a job until its outcome is known. One that has committed is repeated at times."""
    words = [*words, "--job-id", f"{it.name}-{next(it.load.numbers)}", *it.client.patience]
    expected = (promise, [0, 1, 3]) if may_fail else None
    for _ in range(3):
        code: int = it.client.ask(words, errand=it.name, promise=promise, expected=expected)[0]
        if code != 3:
            break
    if code == 0 and it.rng.random() < 0.4:
        it.client.ask(words, errand=it.name, promise=promise)
    return code


def statement(it: Errand, place: Place, text: str, *flags: str) -> list[str]:
    """The command for a statement that changes the table `t`."""
    _, table, *writing = place.words
    return ["sql", text, f"--table=t={table}", *flags, *writing]


def watched(look: Callable[[], None], work: Callable[[], None]) -> None:
    over = threading.Event()

    def watch() -> None:
        while not over.wait(0.7):
            look()

    with ThreadPoolExecutor() as pool:
        watching = pool.submit(watch)
        try:
            work()
        finally:
            over.set()
    watching.result()


def one_editor(
    it: Errand,
    into: str | None = None,
    choices: Sequence[str] = (*FLAGS, *STATEMENTS),
    sizes: Sequence[int] = (SMALL, LARGE),
) -> None:
    """`check.refreshes` judges the readers, for which each step is a night."""
    place = Place(it, into or it.rng.choice(["cluster", None]))
    it.scans = it.rows("scan", it.rng.choice(sizes))
    source = it.sql("FROM scans WHERE scan % 4 = 0 UNION ALL FROM n", n=it.rows("scan", 4_000))
    names = {"s": source, "first": it.scans}
    tables = [f"--table={name}={an_input(it, name, rows)}" for name, rows in names.items()]
    it.db.register("s", source)
    it.db.execute("CREATE TABLE model AS FROM scans")

    def step(promise: str, words: list[str]) -> None:
        began, truth = it.load.record.now(), it.db.sql("FROM model").to_arrow_table()
        code = submit(it, promise, words)
        facts = {"code": code, "truth": digest(it.db.from_arrow(truth)), "refresh": "edits"}
        it.load.record.add("night", errand=it.name, began=began, **facts)
        if code != 0:
            raise CutShort
        it.claim(promise, f"the table after {words[1]}", place.read(promise), truth)

    def steps() -> None:
        for n in range(1, STEPS + 1):
            choice = it.rng.choice(choices)
            if choice in FLAGS:
                rows = f"SELECT * REPLACE (scan - {n} AS scan) FROM s WHERE day % 3 = {n % 3}"
                if choice == "--replace-partitions":
                    it.db.execute(f"DELETE FROM model WHERE day % 3 = {n % 3}")
                it.db.execute(f"INSERT INTO model {rows}")
                step(APPEND, ["sql", rows, tables[0], *place.words, choice])
            else:
                it.db.execute(choice.format(t="model", n=n))
                step(STATEMENT, statement(it, place, choice.format(t="t", n=n), tables[0]))

    step(APPEND, ["sql", "FROM first", tables[1], *place.words, "--partition-by=day"])
    watched(partial(glance, it, place), steps)
    code = submit(it, STATEMENT, statement(it, place, TWICE, tables[0]), may_fail=True)
    it.claim(STATEMENT, "whether a statement that changes a row twice committed", code == 0, False)
    truth = it.sql("FROM model")
    it.claim(STATEMENT, "the table after a statement has failed", place.read(STATEMENT), truth)
    if place.kind == "cluster":
        where = f"day = {it.rng.randrange(5)} AND id % 3 <> 1"
        found, truth = (
            it.cat("P205", place.name, "--where", where),
            it.sql(f"FROM model WHERE {where}"),
        )
        it.claim("P205", "a filtered stream of a table that has changed", found, truth)


def rival_editors(it: Errand) -> None:
    """Two clients add one to every counter, and two append batches of rows."""
    place, outcomes = Place(it, it.rng.choice(["cluster", None])), dict[int, int]()
    table = f"--table=s={an_input(it, 's', it.scans)}"
    rows = "SELECT scan, {} AS batch, 0::BIGINT AS n FROM s"
    it.ask(APPEND, "sql", rows.format(0), table, *place.words)
    update = statement(it, place, "UPDATE t SET n = n + 1 WHERE batch = 0")

    def client(first: int) -> None:
        """Updates have negative numbers."""
        for number in range(first, first + 4):
            append = ["sql", rows.format(number), table, *place.words, "--append"]
            promise, words = (NO_LOST_UPDATE, update) if number < 0 else (APPEND, append)
            outcomes[number] = submit(it, promise, words, may_fail=number < 0)

    with ThreadPoolExecutor() as pool:
        list(pool.map(client, [-8, -4, 1, 5]))
    if set(outcomes.values()) - {0, 1}:
        raise CutShort
    committed = [number for number, code in outcomes.items() if code == 0]
    batches: list[Any] = [(0, sum(number < 0 for number in committed))]
    batches += [(number, 0) for number in committed if number > 0]
    values = ", ".join(map(str, batches))
    truth = it.sql(f"SELECT scan, batch, n::BIGINT AS n FROM scans, (VALUES {values}) v(batch, n)")
    it.claim(NO_LOST_UPDATE, f"the table after {outcomes}", place.read(NO_LOST_UPDATE), truth)


def rival_inserters(it: Errand) -> None:
    """Four clients add the same batches of rows, each only if the table lacks it."""
    place, outcomes = Place(it, it.rng.choice(["cluster", None])), dict[tuple[int, int], int]()
    table = f"--table=s={an_input(it, 's', it.scans)}"
    rows = "SELECT scan, {} AS batch FROM s"
    it.ask(APPEND, "sql", rows.format(0), table, *place.words)

    def client(number: int) -> None:
        for batch in 1, 2, 3:
            missing = f"{rows.format(batch)} WHERE NOT EXISTS (FROM t WHERE batch = {batch})"
            words = statement(it, place, f"INSERT INTO t {missing}", table)
            outcomes[number, batch] = submit(it, NO_LOST_UPDATE, words, may_fail=True)

    with ThreadPoolExecutor() as pool:
        list(pool.map(client, range(4)))
    if set(outcomes.values()) - {0, 1}:
        raise CutShort
    batches = {0} | {batch for (_, batch), code in outcomes.items() if code == 0}
    values = ", ".join(f"({batch})" for batch in batches)
    truth = it.sql(f"SELECT scan, batch FROM scans, (VALUES {values}) v(batch)")
    it.claim(NO_LOST_UPDATE, f"the table after {outcomes}", place.read(NO_LOST_UPDATE), truth)


def rival_droppers(it: Errand) -> None:
    """Clients append to one table, insert into it, replace it and drop it, and repeat their appends."""
    name, steps = it.table("contested"), list[Step]()
    source = f"--table=s={an_input(it, 's', it.scans[:2000])}"

    def words_of(kind: str, batch: int) -> list[str]:
        rows = f"SELECT scan, {batch} AS batch FROM s"
        job = [source, "--job-id", f"{it.name}-batch{batch}", *it.client.patience]
        return {
            "insert": ["sql", f"INSERT INTO t {rows}", f"--table=t={name}", *job],
            "replace": ["sql", rows, "--into", name, "--replace", *job],
            "drop": ["drop", name],
        }.get(kind, ["sql", rows, "--into", name, "--append", *job])

    def take(kind: str, batch: int) -> int:
        began, expected = it.load.record.now(), (APPEND, [0, 1, 2, 3])
        code: int = it.client.ask(words_of(kind, batch), errand=it.name, expected=expected)[0]
        steps.append(Step(kind, batch, code, began, it.load.record.now()))
        return code

    def client(number: int, kinds: list[str]) -> None:
        appended = []
        for batch, kind in enumerate(kinds, 10 * number):
            if take(kind, batch) == 0 and kind == "append":
                appended.append(batch)
            if appended:
                take("repeat", it.rng.choice(appended))

    plans = [["append"] * 4, ["insert"] * 4, it.rng.choices(["append", "insert"], k=4)]
    plans.append(it.rng.choices(["drop", "drop", "replace", "append"], k=8))
    take("append", -1)
    with ThreadPoolExecutor() as pool:
        list(pool.map(client, range(len(plans)), plans))
    if take("append", -2) != 0 or any(step.code not in (0, 1, 2) for step in steps):
        raise CutShort
    found = it.cat(APPEND, name)
    batches = frozenset(found["batch"].to_pylist())
    it.claim(APPEND, "the number of rows of those batches", len(found), 2000 * len(batches))
    is_serial = has_serial_order(steps, batches)
    it.claim(APPEND, f"whether {steps} can leave {sorted(batches)}", is_serial, True)


@a_round(2)
def edits(it: Nemesis) -> None:
    it.under_any_faults([one_editor, one_editor, rival_editors, rival_inserters, rival_droppers])
