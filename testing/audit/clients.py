"""The clients. Each request is one run of the command, and is recorded before it starts and after it ends."""

import itertools
import json
import random
import shutil
import subprocess
import threading
import time
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import fingerprint
from data import FILES_OF_A_KIND, HELD, LAKE_TABLES, ROWS_AT_MOST, STORE, STORE_TABLES, digest, make_file
from lake import Lake

HOWS = ["inner", "left", "right", "full", "semi", "anti"]
TABLES_OF_A_KIND = {"scans": 3, "parcels": 3, "depots": 2, "joined": 4, "rejoined": 3}
TABLES = [f"{kind}{number}" for kind, count in TABLES_OF_A_KIND.items() for number in range(count)]
NAMES = ["{}.parquet", "{}.parquet", "{}_0", "more/{}.parq", "more/{}.snappy.parquet"]
STRAYS = ["_temporary/0/{}.parquet", ".{}.parquet", "{}.parquet.tmp", "{}._COPYING_", "more/{}.inprogress"]  # Each has real rows, which an attach must not take.
REFRESHED = "joined3"  # Its joins are refreshes, all of one kind.


def command_of(words):
    """The clients' statements are joins in other words, and are judged as joins."""
    return "join" if words[0] == "sql" else words[0]


def last_object(text):
    with suppress(ValueError, IndexError):
        if isinstance(value := json.loads(text.splitlines()[-1]), dict):
            return value


class Workload:
    """What the clients share: the input files, the jobs so far, and the commands that are running."""

    def __init__(self, cluster):
        self.cluster, self.settings, self.record = cluster, cluster.settings, cluster.record
        self.numbers, self.jobs, self.job_ids, self.running, self.placed = itertools.count(), [], [], {}, {}
        self.attached = defaultdict(lambda: deque(maxlen=5))  # The latest folders of each table.
        self.kept = []  # The results that errands have left for the end of the round.
        self.orphans = set()  # Joins into the cluster whose clients have not seen them end.
        self.turns = {name: threading.Lock() for name in cluster.clients}
        self.confirmed, self.ending = threading.Event(), threading.Event()
        self.db, self.lake = duckdb.connect(config={"threads": 1}), Lake(self)
        Path("pool").mkdir()
        for kind, number in itertools.product(ROWS_AT_MOST, range(FILES_OF_A_KIND)):
            rows = make_file(self.settings, kind, number)
            for turn in range(TABLES_OF_A_KIND[kind]):
                # Each table has the rows in another order, so that one table's stored file does not pass for a copy of another's.
                turned = pa.concat_tables([rows[turn:], rows[:turn]])
                pq.write_table(turned, f"pool/{kind}{turn}-{number}.parquet", row_group_size=5000, compression="zstd")
        self.originals = {path: fingerprint(path) for path in Path("pool").iterdir()}
        self.placed |= {Path(worker, "files", "README"): None for worker in cluster.workers}

    def changed_inputs(self):
        found = {path for worker in self.cluster.workers for path in Path(worker, "files").rglob("*") if not path.is_dir()}
        changed = [path for path, original in self.originals.items() if not path.exists() or fingerprint(path) != original]
        return sorted(map(str, [*(found ^ set(self.placed)), *changed]))


class Client:
    def __init__(self, name, workload):
        self.name, self.load, self.cluster, self.record = name, workload, workload.cluster, workload.record
        self.rng, self.patience = random.Random(f"{workload.settings['seed']} {name}"), ["--stall-timeout", f"{workload.settings['patience']}s"]

    def ask(self, words, look=None, meanwhile=None, **meaning):
        """Returns the exit code and the JSON. `look` adds what a reader received to the record. `meanwhile` gets the line and the process, in a thread.

        `through` names the coordinators to ask, and `keys` the folder to ask with. `expected` is a promise and the exit codes that keep it.
        The request of an `errand` gets a command of another name, since the history does not follow those tables.
        """
        command, is_stream = "dry run" if "--dry-run" in words else f"{words[0]} in an errand" if "errand" in meaning else command_of(words), words[0] == "cat"
        coordinators = list(meaning.get("through") or self.cluster.coordinators)
        line = self.record.add("ask", client=self.name, command=command, words=words, **meaning)
        if command in ("load", "attach", "join"):
            self.load.job_ids.append(meaning["job"])
        flags = [*self.cluster.flags(self.rng.sample(coordinators, len(coordinators)), meaning.get("keys")), "--events" if is_stream else "--json"]
        process = subprocess.Popen([*self.cluster.inside(self.name), self.cluster.binary, *words, *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
        self.load.running[line] = self.name, process
        if meanwhile:
            threading.Thread(target=meanwhile, args=[line, process]).start()
        try:
            (out, err), code = process.communicate(timeout=self.load.settings["hang_seconds"]), process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        end = self.record.now()
        del self.load.running[line]
        if code not in (0, 1, 2) and command == "join" and meaning["table"] not in LAKE_TABLES:
            self.load.orphans.add(meaning["job"])
        if code == 0 and command in ("load", "join"):
            self.load.confirmed.set()
        if code == 0 and command == "attach":
            self.load.attached[words[1]].append(words[2])
        reply = last_object(err if is_stream else out)
        if is_stream and reply:
            reply = reply.get("done") or reply.get("error")
        self.record.add("reply", ask=line, end=end, code=code, json=reply, was_held=HELD.encode() in err, stderr=err[-500:].decode(errors="replace") if code != 0 else "", **(look(out) if look else {}))
        return code, reply or {}

    def table(self, *kinds, to_change=False):
        """The first table of each kind seldom changes, so that it lives through many faults."""
        kind = self.rng.choice(kinds or list(TABLES_OF_A_KIND))
        return f"{kind}{self.rng.randrange(to_change and self.rng.random() > 0.02, TABLES_OF_A_KIND[kind])}"

    def source(self, kind):
        """An input of a join. With S3, every other one lies there."""
        in_store = [table for table in STORE_TABLES if table[:-1] == kind and self.cluster.store]
        return self.rng.choice(in_store) if in_store and self.rng.random() < 0.5 else self.table(kind)

    def phrase(self, left, right, how, where=None, placement="lazy"):
        """A join's words. One in four is a statement, which may take a stage to keep one row for each id, and so every row."""
        keys, priority = ",".join(self.load.settings["keys"]), ["--priority", self.rng.choice(["low", "normal", "normal", "high"])]
        if self.rng.random() < 0.75:
            return ["join", left, right, "--on", keys, "--how", how, "--placement", placement, *["--left-where", where] * bool(where), *priority]
        once = lambda table: f"QUALIFY row_number() OVER (PARTITION BY {table[:-1]}_id ORDER BY {keys}) = 1" * (table[:-1] in ROWS_AT_MOST and self.rng.random() < 0.5)
        statement = f"FROM (FROM {left} WHERE {where or 'true'} {once(left)}) l {how} JOIN (FROM {right} {once(right)}) r USING ({keys})"
        return ["sql", statement, *self.rng.choice([[], ["--lookup-size", "0"]]), *priority]

    def plan(self, command, table, holders=None, inputs=None, files=None):
        """A job's own words, and what they mean. Unless `holders` says otherwise, an attached file lies in two racks."""
        kind, rng = table.rstrip("0123456789"), self.rng
        if table in LAKE_TABLES:
            left, right, how = self.source("scans"), self.source("parcels"), rng.choice(HOWS[:4])  # These kinds give the same columns.
            words = [*self.phrase(left, right, how), "--into", self.load.lake.url(table), "--format", kind]
            words += ["--sole-writer"] * (kind == "iceberg" and not self.load.settings.get("s3"))
            return words, {"table": table, "left": left, "right": right, "how": how}
        if table == REFRESHED and not inputs:
            left, right, how = "scans1", "parcels0", HOWS[self.load.settings["seed"] % len(HOWS)]
            return ["join", left, right, "--on", ",".join(self.load.settings["keys"]), "--how", how, "--into", table, "--refresh"], {"table": table, "left": left, "right": right, "how": how}
        if command == "join":
            left, right = inputs or rng.sample([self.source(side) for side in (("scans", "parcels") if kind == "joined" else ("joined", "depots"))], 2)
            how, placement = rng.choice(HOWS), rng.choice(["lazy"] * 4 + ["weighted", "even"])
            where = f"{left[:-1]}_id % 3 <> 0" if left[:-1] in ROWS_AT_MOST and rng.random() < 0.2 else None
            return [*self.phrase(left, right, how, where, placement), "--into", table], {"table": table, "left": left, "right": right, "how": how, "left_where": where}
        if table in STORE_TABLES:
            url, numbers = self.cluster.store.source(table, rng.randrange(3))
            return ["attach", table, url], {"table": table, "kind": kind, "numbers": numbers, "holders": [[STORE]] * len(numbers)}
        numbers = sorted(rng.sample(range(FILES_OF_A_KIND), len(holders) if holders else files or rng.choice([1, 3, 6, 10] if command == "load" else [6, 12])))
        turn = int(table[len(kind) :]) % TABLES_OF_A_KIND[kind]
        paths, meaning = [f"pool/{kind}{turn}-{number}.parquet" for number in numbers], {"table": table, "kind": kind, "numbers": numbers}
        if command == "load":
            return ["load", table, *paths], meaning
        folder, racks = f"night{next(self.load.numbers)}", self.load.settings["racks"]
        meaning["holders"] = holders or rng.choices([pair for pair in itertools.combinations(racks, 2) if racks[pair[0]] != racks[pair[1]]], k=len(paths))
        for path, workers in zip(paths, meaning["holders"]):
            for worker, name in itertools.product(workers, [rng.choice(NAMES), rng.choice(STRAYS)]):
                copy = Path(worker, "files", folder, name.format(Path(path).stem))
                copy.parent.mkdir(parents=True, exist_ok=True)
                copy.hardlink_to(path)
                self.load.placed[copy] = path
        note = Path(meaning["holders"][0][0], "files", folder, "README")
        note.write_text("This is not Parquet, and so is left out.")
        self.load.placed[note] = None
        return ["attach", table, folder], meaning

    def prepare(self, command, table, replace=True, job=None, across=None, flags=(), **options):
        """All the words of a job, and what they mean."""
        words, meaning = self.plan(command, table, **options)
        replace = replace or "--refresh" in words  # It would replace an earlier refresh either way.
        if table in LAKE_TABLES:
            flags = ["--append"] * (not replace)
        elif command != "attach" and (across := across or self.rng.choice([None, None, "machines" if self.load.settings["no_racks"] else "racks"])):
            flags, meaning = ["--copies-across", across], meaning | {"across": across}
        job = job or f"job{next(self.load.numbers)}"
        return [*words, *flags, "--job-id", job, *self.patience, *(["--replace"] if replace else [])], meaning | {"job": job, "replace": replace}

    def write(self, command, table, replace=True, job=None, read=0.7, expected=None, **options):
        words, meaning = self.prepare(command, table, replace, job, **options)
        if not expected:
            self.load.jobs.append((words, meaning))
        code, _ = self.ask(words, **meaning, expected=expected)
        if code not in (0, 1, 2) and self.rng.random() < 0.7:
            code, _ = self.ask(words, **meaning)
        if code not in (0, 1, 2):
            self.ask(["job", meaning["job"]], job=meaning["job"])
        if code == 0 and self.rng.random() < read and table not in (*LAKE_TABLES, *STORE_TABLES):
            self.read(table)
        return code

    def make(self, tables):
        for table in tables:
            self.write("join" if "joined" in table or table in LAKE_TABLES else "attach" if table.endswith("1") or table in STORE_TABLES else "load", table)

    def repeat_if_unknown(self, job, overdue=False):
        """Only a repeat looks for the commit of a job that has ended as unknown, or claims an `overdue` one that awaits its command."""
        if self.ask(["job", job], job=job, overdue=overdue)[1].get("state") in ["unknown", *["running"] * overdue]:
            for words, meaning in [entry for entry in self.load.jobs if entry[1]["job"] == job]:
                self.ask(words, **meaning)

    def join_in_vain(self):
        """A dry run, or a join whose filter fails on every row. Neither may publish anything."""
        left, right, table, job = self.table("scans"), self.table("parcels"), self.table("joined"), f"job{next(self.load.numbers)}"
        words = ["join", left, right, "--on", ",".join(self.load.settings["keys"]), "--into", table, "--replace", "--job-id", job, *self.patience]
        if self.rng.random() < 0.5:
            self.ask([*words, "--dry-run"], left=left, right=right)
            self.ask(["job", job], job=job, after_dry_run=True)
        else:
            words += ["--left-where", "scans_id // (scans_id - scans_id) = 1"]
            self.ask(words, table=table, left=left, right=right, how="inner", job=job, replace=True, bad_filter=True)

    def read(self, table):
        return self.cat(table) if self.rng.random() < 0.3 else self.export(table)

    def cat(self, table, **meaning):
        return self.ask(["cat", table, *self.patience], self.look_at_stream, table=table, keys="reader", **meaning)

    def export(self, table, before=None, **meaning):
        """`before` is a time, and what the workers stored just after it."""
        folder = Path(f"export{next(self.load.numbers)}")
        return self.ask(["export", table, str(folder), *self.patience], lambda _: self.look_at_folder(folder, table, before), table=table, **meaning)

    def look_at_stream(self, out):
        try:
            return {"found": digest(self.load.db.cursor().from_arrow(pa.ipc.open_stream(out).read_all()))}
        except (pa.ArrowException, OSError) as error:
            return {"unreadable": str(error)[:200]}

    def look_at_folder(self, folder, table, before):
        if not folder.exists():
            return {}
        files = sorted(folder.glob("*.parquet"))
        copies = list(self.cluster.holders(list(map(fingerprint, files))).items()) if table[:-1] in ROWS_AT_MOST else []
        if not any(workers for _, workers in copies):  # An export writes most files of a join's result anew.
            listed = self.ask(["segments", table])[1]
            copies = self.cluster.copies(listed.get("version"), [segment["bytes"] for segment in listed.get("segments", [])])
        holders = dict(copies)
        seen = {"fingerprints": list(holders), "copies": [workers for _, workers in copies], "counted": self.record.now()}
        if before:
            seen |= {"searched": before[0], "copies_before": list(self.cluster.holders(holders, held=before[1]).values())}
        try:
            seen["found"] = digest(self.load.db.cursor().read_parquet(list(map(str, files))))
        except duckdb.Error as error:
            seen["unreadable"] = str(error)[:200]
        shutil.rmtree(folder)
        return seen | {"folder": True}

    def recent_job(self):
        return self.rng.choice(self.load.jobs[-self.rng.choice([1, 3, 8, 100]) :])

    def work(self):
        """One step of a client that makes and reads tables."""
        replace, (words, meaning) = self.rng.random() < 0.88, self.recent_job()
        steps = [
            (3, lambda: self.write("load", self.table(*ROWS_AT_MOST, to_change=True), replace)),
            (2, lambda: self.write("attach", self.table(*ROWS_AT_MOST, to_change=True), replace)),
            (9, lambda: self.write("join", self.table("joined", "joined", "rejoined", to_change=True), replace)),
            (1.5, lambda: self.write("join", self.rng.choice(LAKE_TABLES), self.rng.random() < 0.35)),
            (2, lambda: self.ask(words, **meaning)),
            (0.5, lambda: self.write(command_of(words), meaning["table"], meaning["replace"], meaning["job"])),
            (3, lambda: self.read(self.table())),
            (0.7, self.join_in_vain),
        ]
        if self.cluster.store:
            steps += [
                (4, lambda: self.write("join", self.rng.choice(LAKE_TABLES), self.rng.random() < 0.5)),
                (1.5, lambda: self.write("attach", self.rng.choice(list(STORE_TABLES)))),
                (0.5, lambda: self.load.lake.look(self.rng.choice(LAKE_TABLES))),
                (1, lambda: self.load.lake.hinted("iceberg0")),
            ]
        self.rng.choices([step for _, step in steps], [weight for weight, _ in steps])[0]()

    def watch(self):
        """One step of a client whose requests are short, so that the order of changes is closely observed."""
        job, table = self.recent_job()[1]["job"], self.table(to_change=True)
        requests = [(["tables"], {}), (["job", job], {"job": job}), (["status"], {}), (["cancel", job], {"job": job}), (["drop", table], {"table": table})]
        words, meaning = self.rng.choices(requests, [40, 40, 4, 4, 3])[0]
        self.ask(words, **meaning)

    def run(self, step):
        while not self.load.ending.is_set():
            with self.load.turns[self.name]:
                step(self)
            time.sleep(self.rng.uniform(0, 0.5))
