"""Two small tables that change every night, and a result that is refreshed from them."""

import itertools
import random
import re
from dataclasses import dataclass, replace

import duckdb
import pyarrow as pa
from lake.engine import assert_same, succeeded

from . import inputs, results
from .inputs import File, arrow_table

BIG = pa.schema(
    {"k": pa.int64(), "tag": pa.string(), "v": pa.int64(), "note": pa.string(), "day": pa.int64()}
)
SMALL = pa.schema({"key": pa.int32(), "label": pa.string(), "w": pa.int64(), "memo": pa.string()})
JOINS = ["inner", "left", "right", "full", "semi", "anti"]
KEYS, HOT_KEY, DAYS = 400, 7, 10
TINY_ROWS = 20
# The big table's part, the comparison, and the small table's part.
CONDITIONS = [
    [("k", "=", "key")],
    [("k", "<=>", "key")],
    [("k", "=", "key"), ("tag", "=", "label")],
    [("k", "=", "key"), ("tag", "<=>", "label")],
    [("(k // 2)", "=", "key")],
]


@dataclass
class Query:
    how: str = "inner"
    is_big_left: bool = True
    condition: tuple = tuple(CONDITIONS[0])
    big_filter: str = "true"
    small_filter: str = "true"
    left_out: tuple = ()

    def sides(self, big, small):
        return (big, small) if self.is_big_left else (small, big)

    def columns(self):
        """DuckDB's expression for each of the result's columns. The left table's number is called `id`, as `Engine.read` needs."""
        left, right = self.sides(BIG.names, SMALL.names)
        has_right = self.how not in ("semi", "anti")
        columns = {name: name for name in left + right * has_right}
        for big, _, small in self.condition:
            if has_right and big in BIG.names:
                kept, merged = self.sides(big, small)
                columns[kept] = f"coalesce({kept}, {columns.pop(merged)})"
        return {
            f"{name} AS id" if name == left[2] else name: value
            for name, value in columns.items()
            if name not in self.left_out
        }

    def flags(self):
        on = ",".join(
            comparison.join(self.sides(big, small)) for big, comparison, small in self.condition
        )
        filters = [
            f"--{side}-where={it}"
            for side, it in zip(
                ["left", "right"], self.sides(self.big_filter, self.small_filter), strict=True
            )
            if it != "true"
        ]
        return [f"--how={self.how}", f"--on={on}", f"--select={','.join(self.columns())}", *filters]

    def sql(self):
        on = " AND ".join(
            f"{big} {comparison.replace('<=>', 'IS NOT DISTINCT FROM')} {small}"
            for big, comparison, small in self.condition
        )
        left, right = self.sides(
            f"(FROM big WHERE {self.big_filter})", f"(FROM small WHERE {self.small_filter})"
        )
        columns = ", ".join(
            f'{value} AS "{name.split()[-1]}"' for name, value in self.columns().items()
        )
        return f"SELECT {columns} FROM {left} {self.how} JOIN {right} ON {on}"


class History:
    def __init__(
        self,
        trial,
        name,
        result,
        query=None,
        engine=None,
        kinds=(inputs.Folder, inputs.Folder),
        flags=(),
    ):
        self.engine, self.query, self.flags = engine or trial.engine, query or Query(), flags
        self.random, self.numbers, self.told = random.Random(name), itertools.count(), []
        self.inputs = [
            kind(trial, self.engine, f"{name}_{side}", schema)
            for kind, side, schema in zip(kinds, ["big", "small"], [BIG, SMALL], strict=True)
        ]
        self.result = result(trial, f"{name}_result")
        self.big = [self.big_file(day) for day in range(DAYS) for _ in range(2)]
        self.small = [
            File(next(self.numbers), None, tuple(self.small_row() for _ in range(100)))
            for _ in range(3)
        ]

    def start(self, *flags):
        tables = self.query.sides(
            *(
                table.offer(files)
                for table, files in zip(self.inputs, [self.big, self.small], strict=True)
            )
        )
        return self.engine.start(
            "join",
            *tables,
            *self.query.flags(),
            *self.result.flags,
            *self.engine.resources(),
            *self.flags,
            *flags,
        )

    def night(self, *changes, expect=("incremental",), because="", flags=("--refresh",)):
        """Makes the changes, joins, and checks the result. Returns the summary."""
        for change in changes:
            change(self)
        self.told.append("+".join(it.__name__ for it in changes))
        what = f"{self.query} {self.flags} of {[type(it).__name__ for it in [*self.inputs, self.result]]} after {self.told}"
        try:
            summary = succeeded(self.start(*flags))
            rows = self.check()
        except AssertionError as error:
            raise AssertionError(f"{what}: {error}") from None
        self.told[-1] += f": {summary.get('refresh')}"
        assert summary.get("refresh") in expect and because in (
            summary.get("refresh_reason") or ""
        ), f"{what}: {summary.get('refresh_reason')}"
        assert summary["rows"] == rows, f"{what}: {rows} rows, but it reports {summary['rows']}"
        return summary

    def check(self):
        with duckdb.connect(config={"threads": 1}) as db:
            for name, files, schema in [("big", self.big, BIG), ("small", self.small, SMALL)]:
                db.register(
                    name, arrow_table([row for file in files for row in file.live_rows()], schema)
                )
            for name, table in self.others().items():
                db.register(name, table)
            wanted = pa.table(db.sql(self.query.sql()))
        for reader, found in self.result.readings():
            assert_same(found, wanted, reader)
        return wanted.num_rows

    def others(self) -> dict[str, pa.Table]:
        """The tables that the query reads besides the two."""
        return {}

    def key(self, hot_share):
        draw = self.random.random()
        number = (
            None
            if draw < 0.03
            else HOT_KEY
            if draw < 0.03 + hot_share
            else self.random.randrange(KEYS)
        )
        return number, self.random.choice(["a", "a", "a", "b", "", None])

    def big_file(self, day, count=150):
        rows = [
            (*self.key(0.08), self.random.randrange(1000), self.random.randbytes(40).hex(), day)
            for _ in range(count)
        ]
        return File(next(self.numbers), day, tuple(rows + rows[:3]))

    def small_row(self):
        return *self.key(0.005), self.random.randrange(1000), self.random.choice(["x", "y", None])

    def edit(self, files, rows):
        """Gives a random file the rows that the function makes of its own."""
        at = self.random.randrange(len(files))
        files[at] = replace(files[at], rows=tuple(rows(files[at].live_rows())), deleted=frozenset())

    def delete_rows(self, files):
        """It may also bring rows back, as a restore does, and leave their number as it was."""
        at = max(
            range(len(files)),
            key=lambda it: len(files[it].deleted) * self.random.randrange(2) + self.random.random(),
        )
        count = len(files[at].rows)
        files[at] = replace(
            files[at], deleted=frozenset(self.random.sample(range(count), min(count, 3)))
        )

    def new_day(self):
        self.big.append(self.big_file(max(it.day for it in self.big) + 1))

    def late_scans(self):
        self.big.append(self.big_file(self.random.choice(self.big).day, count=10))

    def copy_big_file(self):
        self.big.append(replace(self.random.choice(self.big), number=next(self.numbers)))

    def expire_day(self):
        self.new_day()
        self.big = [it for it in self.big if it.day > min(it.day for it in self.big)]

    def overwrite_big_file(self):
        self.edit(self.big, lambda rows: [(*self.key(0), *row[2:]) for row in rows[:2]] + rows[2:])

    def delete_big_rows(self):
        self.delete_rows(self.big)

    def move_big_file(self):
        file, day = (
            self.big.pop(self.random.randrange(len(self.big))),
            self.random.choice(self.big).day,
        )
        self.big.append(replace(file, day=day, rows=tuple((*row[:-1], day) for row in file.rows)))

    def compact_day(self):
        day = self.random.choice(self.big).day
        rows = tuple(row for it in self.big if it.day == day for row in it.live_rows())
        self.big = [it for it in self.big if it.day != day] + [File(next(self.numbers), day, rows)]

    def dump_big(self):
        self.big = [
            File(next(self.numbers), it.day, tuple(reversed(it.live_rows()))) for it in self.big
        ]

    def update_small_rows(self):
        self.edit(
            self.small,
            lambda rows: rows[8:] + [(*row[:2], *self.small_row()[2:]) for row in rows[:8]],
        )

    def swap_small_values(self):
        self.edit(
            self.small,
            lambda rows: (
                rows[2:]
                + [
                    (*row[:2], *other[2:])
                    for row, other in zip(rows[:2], reversed(rows[:2]), strict=True)
                ]
            ),
        )

    def add_small_rows(self):
        """Two more copies of a row would leave an XOR of hashes as it was."""
        self.edit(
            self.small, lambda rows: rows + rows[-1:] * 2 + [self.small_row() for _ in range(4)]
        )

    def add_null_and_hot_keys(self):
        self.edit(
            self.small,
            lambda rows: rows + [(key, "a", *self.small_row()[2:]) for key in [None, HOT_KEY]],
        )

    def delete_small_rows(self):
        self.delete_rows(self.small)

    def delete_hot_key(self):
        self.small = [
            File(it.number, None, tuple(row for row in it.live_rows() if row[0] != HOT_KEY))
            for it in self.small
        ]

    def drop_repeated_keys(self) -> None:
        seen = set()
        for at, file in enumerate(self.small):
            rows = [it for it in file.live_rows() if not (it[0] in seen or seen.add(it[0]))]
            if len(rows) < len(file.live_rows()):
                self.small[at] = File(next(self.numbers), None, tuple(rows))

    def dump_small(self):
        rows, count = (
            [row for it in self.small for row in it.live_rows()],
            self.random.randint(1, 4),
        )
        self.random.shuffle(rows)
        self.small = [
            File(next(self.numbers), None, tuple(rows[first::count])) for first in range(count)
        ]

    def filter_small(self):
        self.query.small_filter = f"w > {self.random.randrange(20, 80)}"

    def filter_big(self):
        self.query.big_filter = f"v % 9 <> {self.random.randrange(9)} AND day <> 3"

    def replace_small(self):
        self.small = [
            File(
                next(self.numbers),
                None,
                tuple(self.small_row() for _ in range(self.random.choice([0, 300, 300]))),
            )
        ]


ADDITIONS = [History.new_day, History.late_scans, History.copy_big_file]
LOSSES = [
    History.expire_day,
    History.overwrite_big_file,
    History.delete_big_rows,
    History.move_big_file,
    History.compact_day,
]
UPDATES = [
    History.update_small_rows,
    History.swap_small_values,
    History.add_small_rows,
    History.add_null_and_hot_keys,
]
UPDATES += [
    History.delete_small_rows,
    History.delete_hot_key,
    History.dump_small,
    History.filter_small,
]
UPHEAVALS = [History.dump_big, History.filter_big, History.replace_small]
ORDINARY_NIGHT = [History.expire_day, History.late_scans, History.update_small_rows]


def random_history(seed, nights, trial):
    draw = random.Random(seed)
    result = [
        results.OnCluster,
        results.Delta,
        results.Iceberg,
        results.DeltaInS3,
        results.IcebergInCatalog,
    ][seed % 5]
    has_cluster = result is results.OnCluster or trial.needs_cluster or draw.random() < 0.5
    kinds = [
        inputs.InS3,
        inputs.Delta,
        inputs.Iceberg,
        *([inputs.Attached, inputs.Loaded] if has_cluster else [inputs.Folder] * 2),
    ]
    left_out = draw.choice([(), (), ("memo",), ("k", "key", "memo"), ("tag", "label")])
    query = Query(JOINS[seed % 6], seed % 12 < 6, draw.choice(CONDITIONS), left_out=left_out)
    unique = [History.drop_repeated_keys] * trial.unique_keys
    if trial.unique_keys:
        query.how = "full" if seed % 3 == 0 else "left" if query.is_big_left else "right"
    partitions = [
        it
        for it in ["day", "memo"]
        if it in query.columns() and result is not results.OnCluster and draw.random() < 0.3
    ]
    engine = trial.on_cluster if has_cluster else trial.engine
    history = History(
        trial,
        f"seed{seed}",
        result,
        query,
        engine,
        draw.choices(kinds, k=2),
        [f"--partition-by={it}" for it in partitions[:1]],
    )

    history.night(
        *draw.sample([History.filter_small, History.filter_big], draw.randrange(3)),
        *unique,
        expect=["full"],
    )
    for night in range(nights):
        changes = (
            draw.sample(ADDITIONS, draw.randrange(3))
            + draw.sample(LOSSES, draw.randrange(2))
            + draw.sample(UPDATES, draw.randrange(4))
        )
        changes += [History.new_day] if night == 0 else draw.sample(UPHEAVALS, draw.random() < 0.1)
        # Such a result does not have the keys of the big table's rows.
        has_lost_keys = (
            query.how in ("semi", "anti") and not query.is_big_left and set(changes) & set(LOSSES)
        )
        expect = (
            ["incremental"] * bool(changes)
            + ["unchanged"] * (night > 0)
            + ["full"] * bool(has_lost_keys or set(changes) & set(UPHEAVALS))
        )
        if unique and night != 3:
            changes, expect = changes + unique, [*expect, "incremental"]
        # Once `replace_small` has emptied that table, the few keys that change are most of it.
        is_tiny = sum(len(it.live_rows()) for it in history.small) < TINY_ROWS
        summary = history.night(*changes, expect=expect + ["full"] * is_tiny)
        reason = summary["refresh_reason"]
        assert summary["refresh"] in expect or "too many keys have changed" in reason, reason
        trial.reasons.append(reason)
        if trial.changed_keys_max and (keys := re.search(r"changed keys in .*: (\d+)", reason)):
            assert int(keys[1]) <= trial.changed_keys_max or "maps" in reason, reason
        assert "do not add up" not in reason and "damaged" not in reason, reason
        if draw.random() < 0.3:
            history.result.maintain()
