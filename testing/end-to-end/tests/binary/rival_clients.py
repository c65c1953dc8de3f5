"""Rival clients on one cluster, and a check of all that they were told. Arguments are seeds.

Clients share job ids, retry, cancel and are killed, while the inputs are replaced and dropped.
Each row of a result names its job, its command and the versions that it came from. A seed fixes
what each client does, and the check accepts every order in which that can happen.
"""

import json
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from itertools import product
from pathlib import Path
from random import Random
from typing import Any

import boto3
import lazyjoin
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

BINARY = os.environ["LAZYJOIN_BINARY"]
ROUNDS, CLIENTS, TRIES = 12, 3, 2
SPREAD_SECONDS = 0.25
ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
S3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT)
CLIENT = lazyjoin.Client()
CODES = {lazyjoin.FailedError: 1, lazyjoin.BadInputError: 2, lazyjoin.OutcomeUnknownError: 3}

Row = tuple[int, int, Decimal, int]


def left_rows(version: int) -> pa.Table:
    """Its column changes type, so a plan for another version rounds it."""
    keys = range(20 + version)
    value, kind = (
        (version + Decimal("0.25"), pa.decimal128(9, 2)) if version % 2 else (version, pa.int32())
    )
    return pa.table({"k": keys, "x": pa.array([value] * len(keys), kind)})


def right_rows(version: int) -> pa.Table:
    """Version `n` of the folder has these files up to `n`, and list `n` has only this one."""
    return pa.table({"k": range(5 + version), "y": [version] * (5 + version)})


@dataclass
class Version:
    """What an input may have been between two moments. `number` is None if it was dropped."""

    number: int | None
    start: float
    end: float = math.inf


@dataclass(frozen=True)
class Command:
    """The commands of one job differ only in `variant`."""

    job: str
    is_sql: bool
    right: str
    is_delta: bool
    variant: int


@dataclass
class Call:
    command: Command
    via: str
    start: float = field(default_factory=time.monotonic)
    end: float = math.inf
    code: int | None = None
    kind: str | None = None
    rows: int | None = None
    error: str | None = None


def run(*words: str, stop: tuple[float, int] | None = None) -> tuple[int, dict[str, Any]]:
    process = subprocess.Popen(
        [BINARY, *words, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    if stop:
        time.sleep(stop[0])
        process.send_signal(stop[1])
    lines = process.communicate()[0].splitlines()
    return process.returncode, json.loads(lines[-1]) if process.returncode >= 0 else {}


class History:
    """Runs the clients of one seed, and records what happened."""

    def __init__(self, seed: int) -> None:
        self.name, self.random = f"s{seed}", Random(seed)
        self.versions: dict[str, list[Version]] = {"left": [], "table": [], "folder": []}
        self.calls: list[Call] = []
        self.cancels: dict[str, int] = {}
        for source in self.versions:
            self.change(source, drops=False)
        for variant in (0, 1):
            self.write_list(variant)

    def upload(self, key: str, version: int) -> int:
        pq.write_table(right_rows(version), "upload.parquet")
        body = Path("upload.parquet").read_bytes()
        S3.put_object(Bucket="lake", Key=f"{self.name}/{key}", Body=body)
        return len(body)

    def write_list(self, variant: int) -> None:
        size, folder = (
            self.upload(f"list/{variant}.parquet", variant),
            f"s3://lake/{self.name}/list",
        )
        physical = "delta.columnMapping.physicalName"
        fields = [
            {"name": it, "type": "long", "nullable": True, "metadata": {physical: it}}
            for it in "ky"
        ]
        listed = {
            "location": folder,
            "schema": {"type": "struct", "fields": fields},
            "files": [{"url": f"{folder}/{variant}.parquet", "bytes": size}],
        }
        Path(f"{variant}.json").write_text(json.dumps(listed))

    def change(self, source: str, drops: bool) -> None:
        versions, table = self.versions[source], f"{self.name}_{source}"
        number, start = len(versions), time.monotonic()
        if drops:
            CLIENT.drop(table)
        elif source == "folder":
            self.upload(f"folder/{number}.parquet", number)
        else:
            rows = left_rows(number) if source == "left" else right_rows(number)
            pq.write_table(rows, f"{table}.parquet")
            CLIENT.load(table, f"{table}.parquet", replace=True, progress=False)
        if versions:
            versions[-1].end = time.monotonic()
        versions.append(Version(None if drops else number, start))

    def keep_changing(self, source: str, random: Random) -> None:
        for _ in range(2):
            time.sleep(random.uniform(0, SPREAD_SECONDS))
            if source != "folder" and random.random() < 0.2:
                self.change(source, drops=True)
            self.change(source, drops=False)

    def into(self, command: Command) -> str:
        return f"s3://lake/{self.name}/out" if command.is_delta else command.job

    def submit(self, call: Call, delay: float) -> None:
        command, left = call.command, f"{self.name}_left"
        right = {
            "table": f"{self.name}_table",
            "folder": f"s3://lake/{self.name}/folder",
            "list": f"list:{command.variant}.json",
        }[command.right]
        # Two commands with lists differ in nothing else, and `y` is then the variant.
        variant = "y" if command.right == "list" else command.variant
        select = [f"'{command.job}' AS job", f"k * 0 + {variant} AS variant", "k", "y"]
        select.append("CAST(x AS DECIMAL(18, 2)) AS x")
        union = f"SELECT k, x FROM {left} UNION ALL SELECT -1 - k, y FROM r"
        statement = f"SELECT {', '.join(select)} FROM ({union}) AS l JOIN r USING (k)"
        into, mode = self.into(command), "append" if command.is_delta else "replace"
        if call.via == "python":
            options: Any = {"into": into, "job_id": command.job, "progress": False, mode: True}
            try:
                if command.is_sql:
                    summary = CLIENT.sql(statement, tables={"r": right}, **options)
                else:
                    summary = CLIENT.join(left, right, on="k", select=select, **options)
                call.code, call.rows = 0, summary.rows
            except lazyjoin.LazyjoinError as error:
                call.code, call.kind, call.error = CODES[type(error)], error.kind, str(error)
            return
        if command.is_sql:
            words = ["sql", statement, f"--table=r={right}"]
        else:
            words = ["join", left, right, "--on=k", *(f"--select={it}" for it in select)]
        words += [f"--into={into}", f"--job-id={command.job}", f"--{mode}"]
        stop = None if call.via == "shell" else (delay, signal.Signals[call.via])
        call.code, told = run(*words, stop=stop)
        call.kind, call.rows, call.error = map(told.get, ["error_kind", "rows", "error"])

    def keep_trying(self, command: Command, random: Random) -> None:
        time.sleep(random.uniform(0, SPREAD_SECONDS) * random.randrange(2))
        for _ in range(TRIES):
            call = Call(command, random.choice(["shell", "python"] * 2 + ["SIGKILL", "SIGINT"]))
            self.submit(call, random.uniform(0, SPREAD_SECONDS))
            call.end = time.monotonic()
            self.calls.append(call)

    def cancel(self, job: str, random: Random) -> None:
        time.sleep(random.uniform(0, SPREAD_SECONDS))
        self.cancels[job] = run("cancel", job)[0]

    def play(self) -> None:
        random = self.random
        shapes = list(product([False, True], ["table", "folder", "list"], [False, True]))
        for number, shape in enumerate(random.sample(shapes, ROUNDS)):
            job = f"{self.name}_job{number}"
            variants = [0] * (CLIENTS - 1) + [random.randrange(2)]
            actors: list[Any] = [(self.keep_trying, Command(job, *shape, it)) for it in variants]
            actors += [(self.keep_changing, source) for source in self.versions]
            actors += [(self.cancel, job)] * (random.random() < 0.3)
            with ThreadPoolExecutor(len(actors)) as pool:
                for actor in [pool.submit(*it, Random(random.random())) for it in actors]:
                    actor.result()

    def seen(self, source: str, call: Call) -> list[int | None]:
        """The versions that a call may have read. A dead client's request may still arrive."""
        if source == "list":
            return [call.command.variant]
        end = call.end if call.code in (0, 1, 2) or source == "folder" else math.inf
        return [
            it.number for it in self.versions[source] if it.start <= end and call.start <= it.end
        ]

    def outcome(self, command: Command) -> tuple[str, list[Row]]:
        """The state of a job that is not running, and the rows that it had published by then."""
        while True:
            state = run("job", command.job)[1]["state"]
            rows = self.published(command)
            if state != "running" and state == run("job", command.job)[1]["state"]:
                return state, rows

    def published(self, command: Command) -> list[Row]:
        into, options = (
            self.into(command),
            {"endpoint_url": ENDPOINT, "allow_http": "true", "region": "us-east-1"},
        )
        rows = []
        if not command.is_delta and run("describe", into)[0] != 2:
            rows = pa.table(CLIENT.read(into)).to_pylist()
        elif command.is_delta and DeltaTable.is_deltatable(into, options):
            rows = DeltaTable(into, storage_options=options).to_pyarrow_table().to_pylist()
        own = [it for it in rows if it["job"] == command.job]
        return sorted((it["variant"], it["k"], it["x"], it["y"]) for it in own)


def true_result(command: Command, left: int, right: int) -> list[Row]:
    values = {it["k"]: Decimal(it["x"]) for it in left_rows(left).to_pylist()}
    files = range(right + 1) if command.right == "folder" else [right]
    rows = [it for file in files for it in right_rows(file).to_pylist() if it["k"] in values]
    return sorted((command.variant, it["k"], values[it["k"]], it["y"]) for it in rows)


def may_have_published(history: History, call: Call, rows: list[Row]) -> bool:
    pairs = product(history.seen("left", call), history.seen(call.command.right, call))
    return call.code not in (1, 2) and any(
        left is not None and right is not None and rows == true_result(call.command, left, right)
        for left, right in pairs
    )


def is_true(history: History, call: Call, rivals: list[Call], rows: list[Row]) -> bool:
    command = call.command
    is_published = bool(rows) and rows[0][0] == command.variant
    match call.code, call.kind:
        case 0, _:
            return is_published and call.rows == len(rows)
        case 1, "cancelled":
            return not rows and history.cancels.get(command.job) in (0, 3)
        case 2, "job_name_taken":
            return not is_published and any(it.command != command for it in rivals)
        case 2, "no_such_table":
            return None in history.seen("left", call) + history.seen(command.right, call)
        case 3, _:
            return call.via == "SIGINT" or history.cancels.get(command.job) == 3
        case _:
            return call.via.startswith("SIG") and call.code == -signal.Signals[call.via]


def violations(history: History) -> list[str]:
    found = []
    for job in sorted({it.command.job for it in history.calls}):
        calls = [it for it in history.calls if it.command.job == job]
        state, rows = history.outcome(calls[0].command)
        if rows and not any(may_have_published(history, it, rows) for it in calls):
            found.append(
                f"wrong result: {calls[0].command} matches no version of its inputs: {rows}"
            )
        if (state == "committed") != bool(rows) or (rows and history.cancels.get(job) == 0):
            found.append(f"false state: {job} is {state} or was cancelled, with {len(rows)} rows")
        false = [it for it in calls if not is_true(history, it, calls, rows)]
        found += [f"false outcome: {it}, and it is {state} with {len(rows)} rows" for it in false]
    return found


def main() -> None:
    found, answers = [], Counter[tuple[int | None, str | None]]()
    for seed in map(int, sys.argv[1:]):
        history = History(seed)
        history.play()
        found += [f"LAZYJOIN_SEED={seed}: {it}" for it in violations(history)]
        answers.update((it.code, it.kind) for it in history.calls)
    print(*found, answers, sep="\n", flush=True)
    # Arrow's threads can abort the interpreter while it shuts down.
    os._exit(bool(found) or not answers[0, None])


main()
