"""Shows that each check can fail, and that it keeps quiet when it should.

Each story goes on from the same sound record: `scans0` is loaded, `parcels0` is attached, and job `j` joins them into `joined0`.
It must give violations of exactly the promises in its name, or none if its name has none.
"""

import re

from check import check
from contest_stories import CONTEST_STORIES, excuse_stories
from data import Files, Joined, Oracle
from history import CANCELLED, UNCHECKED, UNCONFIRMED, UNWITNESSED, History

SETTINGS = {"seed": 1, "coordinators": ["c0", "c1", "c2"], "spare": "c9", "hang_seconds": 240, "racks": {f"w{n}": f"rack{n % 4}" for n in range(9)}, "keys": ["parcel"], "scale": 0.5, "memory_mib": 16, "patience": 20, "settle_seconds": 60}
SETTINGS["machines"] = {f"w{n}": f"machine{n % 8}" for n in range(9)}
ORACLE = Oracle(SETTINGS)
SCANS, NEW_SCANS, PARCELS = Files("scans", (1, 2)), Files("scans", (3, 5)), Files("parcels", (1, 3))
RESULT, NEW_RESULT = (Joined(scans, PARCELS, "left", None) for scans in (SCANS, NEW_SCANS))


class Story:
    """Each request takes a second after the last, unless it is given `seconds`, or starts `ago` seconds early."""

    def __init__(self):
        self.lines, self.time = [], 0
        self.add("begin", settings=SETTINGS)
        self.load("l", SCANS).attach("a").join("j", RESULT).read(RESULT).read(RESULT, "cat").job("j", "committed")

    def add(self, event, **fields):
        self.lines.append({"line": len(self.lines) + 1, "time": self.time, "event": event, **fields})
        return self

    def ask(self, command, reply, code=0, error=None, seconds=1, ago=0, seen=None, words=None, cause="10.0.0.1", **meaning):
        self.add("ask", time=self.time + 0.1 - ago, client="client0", command=command, words=words or [command, str(meaning)], **meaning)
        self.time += seconds
        reply = {"error": f"{error} {meaning.get('table')} {cause}", "error_kind": error, "state": "failed"} if error else reply
        return self.add("reply", ask=len(self.lines), end=self.time, code=code, json=reply, stderr="", **(seen or {}))

    def submit(self, command, job, content, rows=None, replace=True, told=None, **options):
        summary = {"state": "committed", "rows": rows or ORACLE.digest(content)["rows"], "redundancy": f"two_{options.get('across', 'racks')}"}
        return self.ask(command, summary | ({"matches": ORACLE.matches(content)} if command == "join" else {}) | (told or {}), job=job, replace=replace, **options)

    def load(self, job, files, **options):
        return self.submit("load", job, files, table="scans0", kind="scans", numbers=files.numbers, **options)

    def attach(self, job, **options):
        return self.submit("attach", job, PARCELS, table="parcels0", kind="parcels", numbers=PARCELS.numbers, holders=[["w0", "w1"], ["w2", "w3"]], **options)

    def join(self, job, result, table="joined0", right="parcels0", **options):
        return self.submit("join", job, result, table=table, left="scans0", right=right, how="left", **options)

    def in_s3(self):
        """The Delta and Iceberg results lie in S3, and so does `parcels7`."""
        self.lines[0]["settings"] = SETTINGS | {"s3": True}
        return self.submit("attach", "s", PARCELS, table="parcels7", kind="parcels", numbers=PARCELS.numbers, holders=[["store"]] * 2)

    def hint(self, *jobs):
        return self.wait(1).add("hint", table="iceberg0", began=self.time, number=len(jobs), jobs=jobs)

    def leftover(self):
        """Worker `w0` writes a file now, which is still there in the end."""
        written = self.wait(1).time
        return self.wait(200).add("end", leftovers={"delta0/lazyjoin-1/0.parquet": [written, "w0"]})

    def read(self, content, command="export", table="joined0", copies=(("w0", "w1"),), changed=None, before=None, **options):
        seen = content and {"found": ORACLE.digest(content) | (changed or {})} | ({"folder": True, "fingerprints": [table], "copies": copies, "counted": self.time + 1, "searched": self.time + 0.05, "copies_before": before} if command == "export" else {})
        return self.ask(command, {"state": "read"}, table=table, seen=seen, **options)

    def job(self, job, state, **options):
        return self.ask("job", {"state": state}, job=job, **options)

    def drop(self, **options):
        return self.ask("drop", {"state": "dropped"}, table="joined0", **options)

    def tables(self, version=None, **contents):
        contents = {"scans0": SCANS, "parcels0": PARCELS, "joined0": RESULT} | contents
        return self.ask("tables", {"tables": [{"name": name, "rows": ORACLE.digest(content)["rows"], **({"version": version} if version and name == "joined0" else {})} for name, content in contents.items() if content]})

    def retire(self, worker, left_with=("w1", "w2"), **options):
        self.fault(worker, kind="retirement", seconds=2, force=options.get("force"))
        return self.ask("retire", {"state": "retired"}, worker=worker, seen={"left_with": {"joined0": left_with}}, **options)

    def replace(self, old, new, **options):
        return self.ask("replace-coordinator", {"state": "replaced"}, old=old, new=new, words=["replace-coordinator", old, new], **options)

    def status(self, leader, *voters):
        return self.ask("status", {"leader": leader, "workers": [], "coordinators": [{"address": name, "voting": True} for name in (leader, *voters)]})

    def look(self, *versions, table="delta0", last=False):
        """Each version is a job, and the results that the table then holds."""
        def total(results):
            digests = list(map(ORACLE.digest, results))
            return digests[0] | {"rows": sum(it["rows"] for it in digests), "sum": f"{sum(int(it['sum'], 16) for it in digests) % 2**64:x}"}

        entries = [{"number": number, "job": job, **({"found": total(results)} if results else {"unreadable": "no file"})} for number, (job, *results) in enumerate(versions)]
        return self.wait(1).add("lake", table=table, began=self.time, last=last, versions=entries)

    def recover(self, renamed=None, **contents):
        """`renamed` is the job of an older version of `scans0` that comes back too."""
        contents = {"scans0": SCANS, "parcels0": PARCELS, "joined0": RESULT} | contents
        tables = [{"name": name, "rows": ORACLE.digest(content)["rows"], "renamed_from": None} for name, content in contents.items() if content]
        tables += [{"name": "scans0.1", "rows": 1, "renamed_from": "scans0", "job": renamed}] * bool(renamed)
        return self.wait(1).fault("c0", "c1", "c2", kind="old coordinators", seconds=2, lost=True).ask("recover", {"tables": tables}).wait(8)

    def lose_track(self, **options):
        """Job `k` was last seen running, and no client knows how it ended."""
        return self.fault("c0", "c1", seconds=22).join("k", RESULT, **UNKNOWN, **options).job("k", "running").wait(10)

    def during_a_join(self, result, meanwhile, **options):
        """Job `k` is submitted before all that `meanwhile` tells, and answered after it."""
        reply = self.join("k", result, seconds=0.2, **options).lines.pop()
        meanwhile(self).wait(1)
        return self.add(**reply | {"line": len(self.lines) + 1, "time": self.time, "end": self.time})

    def join_of_nothing(self):
        return self.ask("drop", {"state": "dropped"}, table="scans0").fault("c0", "c1", seconds=22).join("k", RESULT, **UNKNOWN)

    def night(self, rows, code=0):
        return self.wait(2).add("night", errand="e", began=self.time - 1, code=code, truth={"rows": rows})

    def glance(self, rows, ago=0):
        return self.wait(1).add("glance", errand="e", began=self.time - ago, found=rows and {"rows": rows})

    def held(self, priority, *fractions):
        """A join says every 40 s that it is held."""
        self.add("ask", command="join in an errand", words=["join", "--priority", priority, "--job-id", "h"], was_held=True)
        for fraction in fractions:
            self.wait(40).ask("job in an errand", {"state": "running", "fraction": fraction, "warnings": ["the join is held back"]}, words=["job", "h"])
        return self

    def kill_the_client(self):
        return self.add("fault", kind="kill a client", nodes=[], destroys=[], ask=len(self.lines) - 1)

    def wait(self, seconds):
        self.time += seconds
        return self

    def fault(self, *nodes, kind="kill", seconds=40, **details):
        self.add("fault", kind=kind, nodes=list(nodes), destroys=nodes if kind in ("wipe", "unnoticed damage", "rewritten files") else [], **details)
        return self.add("healed", fault=len(self.lines), time=self.time + seconds)

    def settled(self, away=(), short=(), strangers=()):
        self.time += 50
        return self.add("settled", away=away, short=short, strangers=strangers)


URGENT = {"words": ["join", "--priority", "high"]}
STUCK = {"code": 1, "error": "stuck", "seconds": 21}
EXISTS = {"code": 2, "error": "table_exists", "replace": False}
UNKNOWN = {"code": 3, "error": "outcome_unknown", "seconds": 21}
DELTA, FORGOTTEN = {"table": "delta0"}, {"code": 2, "error": "no_such_job"}
RECALLED = {"code": 2, "error": "job_forgotten"}
CONFLICT, OUTDATED = {"code": 1, "error": "forestalled"}, {"code": 2, "error": "job_outdated"}
NO_SCANS = {"code": 2, "error": "no_such_table", "cause": "scans0", "table": "joined1"}
STORIES = CONTEST_STORIES | excuse_stories(SCANS, RESULT) | {
    "nothing else happens": lambda s: s.tables().add("end", garbage=[], changed_inputs=[]),
    "P1 a join has one row too many": lambda s: s.join("k", RESULT, rows=ORACLE.digest(RESULT)["rows"] + 1),
    "P1 `job` gives another count than the join": lambda s: s.ask("job", {"state": "committed", "rows": 5}, job="j"),
    "P22 a repeat with another priority gives another count": lambda s: s.join("k", RESULT, words=["join", "--priority", "low"]).join("k", RESULT, rows=5, **URGENT),
    "P1 a value differs, with the right count": lambda s: s.read(RESULT, changed={"sum": "1"}),
    "P1 a column has another type": lambda s: s.read(RESULT, changed={"columns": ORACLE.digest(RESULT)["columns"].replace("BIGINT", "DOUBLE")}),
    "P2 a join reads a replaced input": lambda s: s.load("m", NEW_SCANS).join("k", RESULT),
    "a join reads either input, when a load overlaps it": lambda s: s.load("m", NEW_SCANS).join("k", RESULT, ago=0.5).read(RESULT),
    "P8 a join commits with a filter that fails": lambda s: s.join("k", RESULT, bad_filter=True),
    "a join is refused for its filter": lambda s: s.join("k", RESULT, bad_filter=True, code=2, error="bad_join"),
    "P11 an attach lacks a file": lambda s: s.attach("b", rows=5).join("k", RESULT, rows=7).read(RESULT, changed={"sum": "1"}),
    "an attach lacks the file of a retired and a dead worker": lambda s: s.retire("w0").fault("w1").attach("b", rows=ORACLE.digest(Files("parcels", (3,)))["rows"]),
    "P11 an attach lacks the file of a retiring and a dead worker": lambda s: s.fault("w0", kind="retirement").fault("w1").attach("b", rows=ORACLE.digest(Files("parcels", (3,)))["rows"]),
    "P11 an attach lacks the file of two dead workers": lambda s: s.fault("w0", "w1").attach("b", rows=ORACLE.digest(Files("parcels", (3,)))["rows"]),
    "P13 a load lacks a file": lambda s: s.load("m", NEW_SCANS, rows=5),
    "P15 a dry run leaves a job": lambda s: s.job("d", "running", after_dry_run=True),
    "P16 a failed job is read": lambda s: s.load("m", NEW_SCANS).fault("w0", "w1").join("k", NEW_RESULT, **STUCK).read(NEW_RESULT),
    "P17 a failed export leaves a folder": lambda s: s.fault("w0", "w1").read(RESULT, **STUCK),
    "P17 an export of a load is damaged": lambda s: s.read(SCANS, table="scans0", changed={"sum": "1"}),
    "P18 a failed stream looks whole": lambda s: s.fault("w0", "w1").read(RESULT, "cat", **STUCK),
    "a stream that is killed looks whole": lambda s: s.read(SCANS, "cat", code=-9).kill_the_client(),
    "P18 a stream that succeeded is broken": lambda s: s.read(None, "cat"),
    "P19 a replaced version is read": lambda s: s.load("m", NEW_SCANS).read(SCANS, table="scans0"),
    "P19 a replaced version is listed": lambda s: s.load("m", NEW_SCANS).tables(),
    "P19 a table vanishes": lambda s: s.tables(joined0=None),
    "P19 an export is told that there is no such table": lambda s: s.read(None, code=2, error="no_such_table"),
    "P19 a running join misses an input that is dropped": lambda s: s.during_a_join(RESULT, lambda s: s.job("k", "running").ask("drop", {"state": "dropped"}, table="scans0"), **NO_SCANS).job("k", "failed"),
    "a join misses an input that is dropped as it is submitted": lambda s: s.during_a_join(RESULT, lambda s: s.ask("drop", {"state": "dropped"}, table="scans0"), **NO_SCANS),
    "P19 a dropped table is listed": lambda s: s.drop().tables(),
    "P19 a drop that failed took effect": lambda s: s.fault("c0", "c1").drop(**STUCK).tables(joined0=None),
    "a drop whose outcome was unknown took effect": lambda s: s.fault("c0", "c1").drop(**UNKNOWN).tables().tables(joined0=None),
    "P19 two drops of one table succeed": lambda s: s.drop().drop(),
    "P19 during one load, the new version is seen and then the old": lambda s: s.tables(scans0=NEW_SCANS).tables().load("m", NEW_SCANS, ago=2.05),
    "during one load, the old version is seen and then the new": lambda s: s.tables().tables(scans0=NEW_SCANS).load("m", NEW_SCANS, ago=2.05),
    "P19 a result is listed while its job still runs": lambda s: s.load("m", NEW_SCANS).during_a_join(NEW_RESULT, lambda s: s.tables(scans0=NEW_SCANS, joined0=NEW_RESULT).job("k", "running")),
    "P1 a result is read while its job still runs": lambda s: s.load("m", NEW_SCANS).during_a_join(NEW_RESULT, lambda s: s.read(NEW_RESULT).job("k", "running")),
    "a result is read before its job's command ends": lambda s: s.load("m", NEW_SCANS).during_a_join(NEW_RESULT, lambda s: s.job("k", "running").read(NEW_RESULT)),
    "P19 a repeated job runs again": lambda s: s.load("m", NEW_SCANS).load("l", SCANS).tables(),
    "a repeat of a failed job is told that a dropped table exists": lambda s: s.join("k", RESULT, **EXISTS).drop().join("k", RESULT, **EXISTS).job("k", "failed"),
    "P19 a new job is told that a dropped table exists": lambda s: s.drop().join("k", RESULT, **EXISTS).job("k", "failed"),
    "P19 a repeat of a refused job is told that a dropped table exists": lambda s: s.join("k", RESULT, **EXISTS).drop().join("k", RESULT, **EXISTS).job("k", None, code=2, error="no_such_job"),
    "P20 a table is replaced unasked": lambda s: s.load("m", NEW_SCANS, replace=False),
    "P21 a committed job fails": lambda s: s.job("j", "failed"),
    "P21 a committed job runs": lambda s: s.job("j", "running"),
    "a repeat finds the commit of a job that was unknown": lambda s: s.lose_track(**DELTA).job("k", "unknown").join("k", RESULT, **DELTA).job("k", "committed").look(("k", RESULT)),
    "P21 an unknown job commits with no repeat": lambda s: s.lose_track(**DELTA).job("k", "unknown").job("k", "committed"),
    "P21 an unknown job commits after another job was refused its id": lambda s: s.lose_track(**DELTA).job("k", "unknown").join("k", RESULT, code=2, error="job_name_taken").job("k", "committed"),
    "P21 an unknown job commits after other arguments were refused": lambda s: s.lose_track(**DELTA).job("k", "unknown").join("k", RESULT, code=2, error="usage").job("k", "committed"),
    "P21 an unknown job fails before its commit is found": lambda s: s.lose_track(**DELTA).job("k", "unknown").job("k", "failed").join("k", RESULT, **DELTA),
    "P21 an unknown job runs before its commit is found": lambda s: s.lose_track(**DELTA).job("k", "unknown").job("k", "running").join("k", RESULT, **DELTA),
    "P21 a job is unknown again after its commit was found": lambda s: s.lose_track(**DELTA).job("k", "unknown").join("k", RESULT, **DELTA).job("k", "unknown"),
    "P21 a job with no log to write is unknown, and then committed": lambda s: s.lose_track().job("k", "unknown").join("k", RESULT),
    "P22 a repeat gives another result": lambda s: s.join("j", RESULT, rows=5),
    "P22 a repeat is refused": lambda s: s.join("j", RESULT, code=2, error="job_name_taken"),
    "a repeat is refused once its table is gone": lambda s: s.drop().join("j", RESULT, **OUTDATED),
    "a refusal is the first word of a commit whose table is gone": lambda s: s.lose_track().drop().join("k", RESULT, **OUTDATED).job("k", "committed"),
    "P22 such a refusal comes though the table was never changed": lambda s: s.lose_track().join("k", RESULT, **OUTDATED).job("k", "committed"),
    "P22 such a refusal comes though the drop was before the commit": lambda s: s.lose_track().drop().tables(joined0=None).tables().join("k", RESULT, **OUTDATED).job("k", "committed"),
    "P19 such a refusal comes before the commit": lambda s: s.lose_track().drop().join("k", RESULT, **OUTDATED).job("k", "committed").tables(),
    "P21 such a refusal comes for a job that runs on": lambda s: s.lose_track().drop().join("k", RESULT, **OUTDATED).job("k", "running").job("k", "committed"),
    "P21 such a refusal comes for a job that fails": lambda s: s.lose_track().drop().join("k", RESULT, **OUTDATED).job("k", "failed"),
    "P22 such a refusal comes for a Delta table": lambda s: s.lose_track(**DELTA).join("d", RESULT, **DELTA).join("k", RESULT, **DELTA, **OUTDATED).job("k", "committed"),
    "P22 the repeat of a running job is refused for another reason": lambda s: s.lose_track().drop().join("k", RESULT, code=2, error="job_name_taken").job("k", "committed"),
    "P23 other arguments are called committed": lambda s: s.load("l", NEW_SCANS, rows=ORACLE.digest(SCANS)["rows"]).tables(),
    "other arguments are refused": lambda s: s.load("l", NEW_SCANS, code=2, error="job_name_taken"),
    "P24 a job that exited with 1 commits": lambda s: s.fault("c0", "c1").join("k", RESULT, **STUCK).job("k", "committed"),
    "a job that exited with 3 commits": lambda s: s.fault("c0", "c1").load("m", NEW_SCANS, **UNKNOWN).tables(scans0=NEW_SCANS).job("m", "committed"),
    "P24 a client panics": lambda s: s.fault("c0", "c1").ask("status", None, code=101),
    "P25 there is no JSON": lambda s: s.ask("status", None),
    "P25 the status has no leader": lambda s: s.ask("status", {"workers": []}),
    "P26 a join ends with its client": lambda s: s.join("k", RESULT, code=-9).kill_the_client().job("k", "cancelled"),
    "P27 a file is on one machine": lambda s: s.read(RESULT, copies=[["w0", "w1"], ["w2"]]),
    "P27 no worker has the file of a result that was read": lambda s: s.read(RESULT, copies=[[]]),
    "P27 a file is on two workers of one machine": lambda s: s.read(RESULT, copies=[["w0", "w8"]]),
    "a file is on one machine before its repair": lambda s: s.fault("w0", kind="wipe").read(RESULT, copies=[["w1"]]),
    "P27 a join commits a copy that was lost while it ran": lambda s: s.during_a_join(RESULT, lambda s: s.fault("w0", kind="wipe", seconds=0.5).wait(3).job("k", "running")).read(RESULT, copies=[["w1"]]),
    "a copy is lost as its join commits": lambda s: s.during_a_join(RESULT, lambda s: s.job("k", "running").fault("w0", kind="wipe", seconds=0.5)).read(RESULT, copies=[["w1"]]),
    "P28 a table is unreadable without one machine": lambda s: s.fault("w0").read(None, **STUCK),
    "P29 a table is unreadable without one rack": lambda s: s.fault("w0", "w4").read(None, **STUCK),
    "P28 a table is unreadable for a disk that was lost before it was made": lambda s: s.fault("w0", kind="wipe", seconds=0.5).wait(9).join("k", RESULT).fault("w1").read(None, **STUCK),
    "a table is unreadable for a disk that was lost after it was made": lambda s: s.fault("w0", kind="wipe", seconds=0.5).wait(9).fault("w1").read(None, **STUCK),
    "P29 an attached table is unreadable for two lost disks": lambda s: s.fault("w0", "w1", kind="wipe", seconds=0.5).wait(9).read(None, table="parcels0", **STUCK),
    "P29 a file is in one rack": lambda s: s.read(RESULT, copies=[["w0", "w4"]]),
    "a table is unreadable without two racks": lambda s: s.fault("w0", "w1").read(None, **STUCK),
    "P30 a table is called whole with a copy lost": lambda s: s.fault("w0", kind="wipe").settled().read(RESULT, copies=[["w1"]]),
    "P30 a table stays short": lambda s: s.fault("w0", kind="wipe").settled(short=["joined0"]),
    "P31 the scrub misses a damaged copy": lambda s: s.fault("w0", kind="unnoticed damage").settled().read(RESULT, copies=[["w1"]]),
    "P32 a commit is forgotten": lambda s: s.job("j", None, code=2, error="no_such_job"),
    "P32 a running job is forgotten": lambda s: s.fault("c0", "c1").join("k", RESULT, **UNKNOWN).job("k", "running").job("k", None, code=2, error="no_such_job"),
    "a running job is forgotten when most disks go back": lambda s: s.fault("c0", "c1").join("k", RESULT, **UNKNOWN).job("k", "running").fault("c0", "c1", kind="old coordinators").job("k", None, code=2, error="no_such_job"),
    "P33 an input file is gone": lambda s: s.add("end", changed_inputs=["w0/files/README"]),
    "P39 a join takes minutes with no fault": lambda s: s.join("k", RESULT, seconds=91),
    "P39 a join that was held for a moment takes minutes": lambda s: s.join("u", RESULT, **URGENT).join("k", RESULT, ago=1, seconds=200, was_held=True),
    "a join is held for half of two minutes": lambda s: s.join("u", RESULT, seconds=60, **URGENT).join("k", RESULT, ago=60, seconds=60, was_held=True),
    "P39 a doomed join fails late": lambda s: s.fault("w0", "w1", seconds=99).join("k", RESULT, words=["join", "--stall-timeout", "20s"], **STUCK | {"seconds": 51}),
    "a client waits for an outcome to be confirmed": lambda s: s.fault("w0", "w1", seconds=99).join("k", RESULT, cause=f"10.0.0.1 {UNCONFIRMED}", **UNKNOWN | {"seconds": 61}),
    "P39 a client waits twice for a quorum": lambda s: s.fault("c0", "c1", seconds=99).join("k", RESULT, **UNKNOWN | {"seconds": 61}),
    "P40 a doomed join names nothing": lambda s: s.fault("w0", "w1").join("k", RESULT, cause="", **STUCK),
    "P36 garbage stays": lambda s: s.add("end", garbage=["0.parquet"]),
    "P37 a join fails without one worker and one coordinator": lambda s: s.fault("w0", "c0").join("k", RESULT, **STUCK),
    "P37 an attach is refused by a healthy cluster": lambda s: s.attach("b", **STUCK),
    "an attach is refused while a worker is away": lambda s: s.fault("w7").attach("b", **STUCK),
    "P38 joins wait for a dead worker": lambda s: s.fault("w7").join("k", RESULT, seconds=45),
    "P38 one join of two waits for a dead worker": lambda s: s.fault("w7").load("m", SCANS).join("k", RESULT, seconds=45),
    "P37 a join fails for a brief lack": lambda s: s.wait(1).fault("w0", "w1", seconds=4).join("k", RESULT, **STUCK),
    "a join fails for a lack of over a quarter of its stall timeout": lambda s: s.wait(1).fault("w0", "w1", seconds=6).join("k", RESULT, **STUCK),
    "P37 a join exits with 2 while too much is out": lambda s: s.fault("w0", "w1").join("k", RESULT, **STUCK | {"code": 2}),
    "P37 a join exits with 3 beside a quorum": lambda s: s.fault("w0", "w1").join("k", RESULT, **UNKNOWN),
    "P37 a repeat fails for no reason": lambda s: s.join("k", RESULT, code=-9).kill_the_client().join("k", RESULT, **STUCK),
    "P37 a read fails for a brief lack": lambda s: s.wait(1).fault("w0", "w1", seconds=4).read(None, **STUCK),
    "P37 a drop is left unknown by one coordinator": lambda s: s.fault("c0").drop(**UNKNOWN),
    "P37 a drop is left unknown by two workers": lambda s: s.fault("w0", "w1").drop(**UNKNOWN),
    "a drop is left unknown by six workers of nine": lambda s: s.fault(*(f"w{n}" for n in range(6))).drop(**UNKNOWN),
    "P37 a status fails for lack of workers": lambda s: s.fault("w0", "w1").ask("status", None, **STUCK),
    "a status fails for lack of workers after the quorum has restarted": lambda s: s.fault("w0", "w1").fault("c0", "c1", seconds=1).wait(9).ask("status", None, **STUCK),
    "P40 a failure of another kind names nothing": lambda s: s.fault("w0", "w1").join("k", RESULT, cause="", **STUCK | {"error": "io"}),
    "P39 a status takes over a minute": lambda s: s.ask("status", {"leader": "c0", "workers": []}, seconds=61),
    "P39 a read waits twice on full disks": lambda s: s.fault(*SETTINGS["racks"], kind="full disk", seconds=199).read(None, **STUCK | {"seconds": 65}),
    "P43 an attach gives up early": lambda s: s.fault("w0", "w1").attach("b", **STUCK | {"seconds": 19.5}),
    "P21 a job is cancelled unasked": lambda s: s.lose_track().job("k", "cancelled"),
    "P21 a job runs on after its cancel": lambda s: s.lose_track().ask("cancel", {"state": "running"}, job="k"),
    "P24 a job runs after exit code 1": lambda s: s.fault("w0", "w1").join("k", RESULT, **STUCK).job("k", "running"),
    "P24 a repeat commits after exit code 1": lambda s: s.fault("w0", "w1").join("k", RESULT, **STUCK).wait(30).join("k", RESULT),
    "P16 a table that nobody made is listed": lambda s: s.tables(nobodys=SCANS),
    "P19 a table has another version for no reason": lambda s: s.tables("a").tables("b"),
    "a replacement has another version": lambda s: s.tables("a").join("k", RESULT).tables("b"),
    "P19 a replaced version with as many rows returns": lambda s: s.tables("a").tables("b").tables("a").join("k", RESULT, ago=2.05),
    "P27 a read has repaired a file that had one copy": lambda s: s.read(RESULT, before=[["w0"]]),
    "P41 a worker that does not run is up": lambda s: s.settled(strangers=["10.0.0.9"]),
    "P42 a node ends as its disk fills up": lambda s: s.fault("w0", kind="full disk").wait(5).add("exit", node="w0", code=1, peak_kib=0, age=60),
    "P42 a node panics and runs on": lambda s: s.add("end", panics=["w0.log: panicked at"]),
    "P46 a young node that was up dies of SIGTERM": lambda s: s.settled().wait(1).add("exit", node="w0", code=-15, peak_kib=0, sent="SIGTERM", age=3, seconds=0),
    "P54 a new coordinator is not listed": lambda s: s.replace("c2", "c9").status("c0", "c1"),
    "a join that must fail lacks witnesses": lambda s: s.fault("w0", "w1").join("k", RESULT, expected=["P39", [1]], cause=f"no progress 10.0.0.1 {UNWITNESSED}", **UNKNOWN),
    "P21 P39 it says so though they are there": lambda s: s.fault("w0").join("k", RESULT, expected=["P39", [1]], cause=f"no progress 10.0.0.1 {UNWITNESSED}", **UNKNOWN),
    "P43 a join that lacks witnesses gives up early": lambda s: s.fault("w0", "w1").join("k", RESULT, cause=f"no progress 10.0.0.1 {UNWITNESSED}", **UNKNOWN | {"seconds": 5}),
    "P40 a join that lacks witnesses names nothing": lambda s: s.fault("w0", "w1").join("k", RESULT, cause=f"a bug; {UNWITNESSED}", **UNKNOWN),
    "P37 a join that lacks witnesses fails for a brief lack": lambda s: s.fault("w0", "w1", seconds=0.5).join("k", RESULT, cause=f"10.0.0.1 {UNWITNESSED}", **UNKNOWN),
    "P40 P43 a join that lacks witnesses is cancelled unasked": lambda s: s.fault("w0", "w1").join("k", RESULT, cause=f"{CANCELLED}; {UNWITNESSED}", **UNKNOWN | {"seconds": 2}),
    "P39 a join hangs": lambda s: s.join("k", RESULT, code=None, seconds=240),
    "P39 a failure has no error": lambda s: s.fault("c0", "c1").ask("status", {"state": "failed"}, code=1),
    "P39 a job never ends": lambda s: s.fault("c0", "c1").join("k", RESULT, **UNKNOWN).job("k", "running", last=True),
    "P41 a node does not return": lambda s: s.settled(away=["c1"]),
    "P41 a node cannot start on a damaged disk": lambda s: s.fault("c0", kind="mangled disk").tables().add("exit", node="c0", code=1, peak_kib=1),
    "a node stops when its disk is pulled": lambda s: s.fault("c0", kind="pulled disk").tables().add("exit", node="c0", code=1, peak_kib=1),
    "P42 a node stops when another's disk is pulled": lambda s: s.fault("c0", kind="pulled disk").tables().add("exit", node="c1", code=1, peak_kib=1),
    "P42 a worker stops when its files rot": lambda s: s.fault("w0", kind="pulled disk", how="flip bits").tables().add("exit", node="w0", code=1, peak_kib=1),
    "P42 a worker crashes": lambda s: s.add("exit", node="w0", code=-6, peak_kib=1),
    "a worker whose own disk is full exits with an error": lambda s: s.fault("w0", kind="full disk").tables().add("exit", node="w0", code=1, peak_kib=1),
    "P43 a join gives up early": lambda s: s.fault("w0", "w1").join("k", RESULT, code=1, error="stuck", seconds=5),
    "P44 a worker takes too much memory": lambda s: s.add("exit", node="w0", code=-9, sent="SIGKILL", peak_kib=81 * 1024),
    "P46 SIGTERM is ignored": lambda s: s.add("exit", node="w0", code=-9, sent="SIGTERM", seconds=60, age=100, peak_kib=1),
    "a worker retires": lambda s: s.retire("w0").add("exit", node="w0", code=0, sent="retire", peak_kib=1).read(RESULT, copies=[["w1", "w2"]]),
    "P53 a retirement leaves one copy": lambda s: s.retire("w0", left_with=["w1"]),
    "P53 a copy is missing after a retirement": lambda s: s.retire("w0").read(RESULT, copies=[["w1"]]),
    "P53 the last holder of an attached file retires": lambda s: s.fault("w1").wait(16).retire("w0", left_with=["w2", "w3"]),
    "the last holder of an attached file is forced to retire": lambda s: s.fault("w1").wait(16).retire("w0", left_with=["w2", "w3"], force=True),
    "an attached table is unreadable without the holder that a retirement left": lambda s: s.retire("w0").wait(10).fault("w1").read(None, table="parcels0", **STUCK),
    "an attached table is lost by a forced retirement": lambda s: s.retire("w0").retire("w1", ["w2", "w3"], force=True).settled(short=["parcels0"]),
    "P30 an attached table is lost by two retirements": lambda s: s.retire("w0").retire("w1", ["w2", "w3"]).settled(short=["parcels0"]),
    "P54 a replaced coordinator votes": lambda s: s.replace("c2", "c9").status("c0", "c2"),
    "a replaced coordinator takes a seat again": lambda s: s.replace("c2", "c9").status("c0", "c9").replace("c1", "c2").status("c0", "c2", "c9"),
    "P54 a replaced majority confirms a drop": lambda s: s.replace("c2", "c9").fault("c1", "client0").drop(haunted=True),
    "P69 a retirement is refused for no reason": lambda s: s.retire("w0", code=2, error="cannot_retire"),
    "a retirement is refused for the last listed holder": lambda s: s.retire("w0").wait(10).retire("w1", code=2, error="cannot_retire"),
    "P70 a retired worker runs on": lambda s: s.retire("w0").add("exit", node="w0", code=-9, sent="retire", peak_kib=1),
    "P71 a replacement never ends": lambda s: s.replace("c2", "c9", last=True, **STUCK),
    "a Delta table is replaced and appended to": lambda s: s.join("d", RESULT, **DELTA).join("e", RESULT, replace=False, **DELTA).tables().look(("d", RESULT), ("e", RESULT, RESULT)),
    "P65 a committed job is not in the Delta log": lambda s: s.join("d", RESULT, **DELTA).look(),
    "P65 a failed job is in the Delta log": lambda s: s.fault("w0", "w1").join("d", RESULT, **DELTA, **STUCK).look(("d", RESULT)),
    "P164 a job warns of a loss that never was": lambda s: s.join("d", RESULT, told={"warnings": ["its rows are lost"]}, **DELTA).look(("d", RESULT)),
    "P65 a summary names another version": lambda s: s.join("d", RESULT, told={"delta_version": 1}, **DELTA).look(("d", RESULT)),
    "P68 an append loses the earlier rows": lambda s: s.join("d", RESULT, **DELTA).join("e", RESULT, replace=False, **DELTA).look(("d", RESULT), ("e", RESULT)),
    "P68 a Delta version cannot be read": lambda s: s.join("d", RESULT, **DELTA).look(("d",)),
    "P89 a file is in one rack, while the others were down": lambda s: s.fault("w1", "w2", "w3").join("k", RESULT).wait(1).read(RESULT, copies=[["w0", "w4"]]),
    "a file is in one rack, as was asked": lambda s: s.join("k", RESULT, across="machines").wait(1).read(RESULT, copies=[["w0", "w4"]]),
    "P27 a file that should be on two machines is on one": lambda s: s.join("k", RESULT, across="machines").wait(1).read(RESULT, copies=[["w0", "w8"]]),
    "P90 a summary has a weaker rule": lambda s: s.join("k", RESULT, told={"redundancy": "two_machines"}),
    "P96 the scrub misses a rewritten copy": lambda s: s.fault("w0", kind="rewritten files").settled().read(RESULT, copies=[["w1"]]),
    "a recovery forgets a job whose table was replaced": lambda s: s.load("m", NEW_SCANS).recover(scans0=NEW_SCANS).job("l", None, **FORGOTTEN),
    "a recovery recalls a failure": lambda s: s.join_of_nothing().job("k", "failed").recover(scans0=None).job("k", "failed", **RECALLED),
    "P21 a recovery forgets a failure": lambda s: s.join_of_nothing().job("k", "failed").recover(scans0=None).job("k", None, **FORGOTTEN),
    "P21 a recovery recalls a commit as a failure": lambda s: s.load("m", NEW_SCANS).recover(scans0=NEW_SCANS).job("l", "failed", **RECALLED),
    "P21 a job commits after a recovery has recalled its failure": lambda s: s.join_of_nothing().recover(scans0=None).job("k", "failed", **RECALLED).load("m", SCANS).join("k", RESULT),
    "a recovery forgets a join that had no input": lambda s: s.join_of_nothing().recover(scans0=None).job("k", None, **FORGOTTEN),
    "P1 a join that had no input runs, and is forgotten": lambda s: s.join_of_nothing().job("k", "running").recover(scans0=None).job("k", None, **FORGOTTEN),
    "P1 a join that had no input commits": lambda s: s.join_of_nothing().job("k", "committed"),
    "P1 a join that had no input is forgotten, and other rows are read": lambda s: s.join_of_nothing().recover(scans0=None).job("k", None, **FORGOTTEN).read(NEW_RESULT),
    "P32 a recovery forgets the job of a table": lambda s: s.recover().job("j", None, recovered=True, **FORGOTTEN),
    "P32 a commit after a recovery is forgotten": lambda s: s.recover().load("m", NEW_SCANS).job("m", None, **FORGOTTEN),
    "P19 a recovery loses a table": lambda s: s.recover(joined0=None),
    "P19 a recovery brings a dropped table back": lambda s: s.drop().recover(),
    "P100 a recovery brings a replaced version back": lambda s: s.load("m", NEW_SCANS).recover("l", scans0=NEW_SCANS),
    "P121 a count of matches is wrong": lambda s: s.join("k", RESULT, told={"matches": {"left": {"matched": 1, "unmatched": 1}}}),
    "P121 the left side of a left join is not counted": lambda s: s.join("k", RESULT, told={"matches": {"left": None}}),
    "P125 an earlier version loses its files": lambda s: s.join("d", RESULT, **DELTA).look(("d", RESULT)).look(("d",), last=True),
    "a replacement conflicts with an append": lambda s: s.join("d", RESULT, replace=False, **DELTA).join("e", RESULT, ago=0.5, **DELTA, **CONFLICT),
    "a replacement whose client died conflicts with an append": lambda s: s.join("d", RESULT, replace=False, **DELTA).join("e", RESULT, ago=0.5, code=-9, **DELTA).kill_the_client().job("e", None, error="forestalled"),
    "P26 a replacement whose client died conflicts with an earlier append": lambda s: s.join("d", RESULT, replace=False, **DELTA).join("e", RESULT, code=-9, **DELTA).kill_the_client().job("e", None, error="forestalled"),
    "P26 a join whose client died conflicts with a drop": lambda s: s.drop().join("e", RESULT, ago=0.5, code=-9).kill_the_client().job("e", None, error="forestalled"),
    "P37 P43 a join into the cluster conflicts with a drop": lambda s: s.drop().join("e", RESULT, ago=0.5, **CONFLICT),
    "a cancel is too late for a job that writes a log": lambda s: s.join("d", RESULT, **DELTA).ask("cancel", {}, code=1, error="too_late", ago=0.5, job="d"),
    "P37 a cancel is too late for a job that is cancelled afterwards": lambda s: s.join("d", RESULT, code=-9, **DELTA).kill_the_client().ask("cancel", {}, code=1, error="too_late", job="d").ask("cancel", {"state": "cancelled"}, job="d"),
    "P37 a cancel is too late for a job that has no log to write": lambda s: s.join("k", RESULT).ask("cancel", {}, code=1, error="too_late", ago=0.5, job="k"),
    "P37 P43 a replacement conflicts with nothing": lambda s: s.join("e", RESULT, **DELTA, **CONFLICT),
    "P128 a job commits twice": lambda s: s.join("d", RESULT, **DELTA).look(("d", RESULT), ("d", RESULT)),
    "P133 a snapshot has other rows": lambda s: s.join("d", RESULT, table="iceberg0").look(("d", NEW_RESULT), table="iceberg0"),
    "a join into S3 fails while the store is down": lambda s: s.in_s3().fault("store", kind="store: down").join("d", RESULT, **DELTA, **STUCK),
    "a join from S3 fails while the store is down": lambda s: s.in_s3().fault("store", kind="store: down").join("k", RESULT, right="parcels7", **STUCK),
    "a join into S3 fails while a commit is held": lambda s: s.in_s3().fault("store", kind="store: held commit").join("d", RESULT, **DELTA, **STUCK),
    "P37 a join from S3 fails while a commit is held": lambda s: s.in_s3().fault("store", kind="store: held commit").join("k", RESULT, right="parcels7", **STUCK),
    "P37 a join that needs no store fails while it is down": lambda s: s.in_s3().fault("store", kind="store: down").join("k", RESULT, **STUCK),
    "P37 a join into S3 fails because some replies are lost": lambda s: s.in_s3().fault(kind="store: lost replies").join("d", RESULT, **DELTA, **STUCK),
    "P37 a join from S3 fails because one worker cannot reach it": lambda s: s.in_s3().fault("w0", kind="store: down").join("k", RESULT, right="parcels7", **STUCK),
    "P37 an attach from S3 fails while one worker is away": lambda s: s.in_s3().fault("w0").ask("attach", None, table="parcels7", kind="parcels", numbers=(1,), holders=[["store"]], job="t", **STUCK).job("t", "failed"),
    "P37 P43 a join fails at once for one follower, and its table has not answered": lambda s: s.fault("c2").join("d", RESULT, **DELTA, cause=f"10.0.0.1 {UNCHECKED}", **UNKNOWN | {"seconds": 2}),
    "a join fails while the store is down, and its table has not answered": lambda s: s.in_s3().fault("store", kind="store: down").join("d", RESULT, **DELTA, cause=f"10.0.0.1 {UNCHECKED}", **UNKNOWN),
    "a join is cancelled, and its table has not answered": lambda s: s.fault("w0").ask("cancel", None, job="d", cause=UNCHECKED, **UNKNOWN).join("d", RESULT, **DELTA, ago=22, cause=f"{CANCELLED}; {UNCHECKED}", **UNKNOWN | {"seconds": 0}),
    "P43 a join into S3 gives up early": lambda s: s.in_s3().fault("store", kind="store: down").join("d", RESULT, code=1, error="stuck", seconds=5, **DELTA),
    "a forced cancel leaves an outcome unknown": lambda s: s.lose_track(**DELTA).ask("cancel", None, job="k", force=True, **UNKNOWN),
    "P37 a plain cancel leaves an outcome unknown": lambda s: s.lose_track(**DELTA).ask("cancel", None, job="k", **UNKNOWN),
    "P37 a forced cancel leaves the outcome of a job with no log unknown": lambda s: s.lose_track().ask("cancel", None, job="k", force=True, **UNKNOWN),
    "P37 a forced cancel calls a committed job unknown": lambda s: s.join("d", RESULT, **DELTA).ask("cancel", None, job="d", force=True, **UNKNOWN),
    "P37 a forced cancel calls a failed job unknown": lambda s: s.fault("c0", "c1", seconds=22).join("d", RESULT, **DELTA, **STUCK).job("d", "failed").wait(30).ask("cancel", None, job="d", force=True, **UNKNOWN),
    "P64 a secret is in a log": lambda s: s.in_s3().add("end", leaks=["w0.log"]),
    "P87 an unpublished file stays": lambda s: s.in_s3().leftover(),
    "P87 an unpublished file stays, and another worker was paused": lambda s: s.in_s3().fault("w1", kind="pause").leftover(),
    "the file of a paused worker stays": lambda s: s.in_s3().fault("w0", kind="pause").leftover(),
    "the version hint has a job": lambda s: s.in_s3().join("d", RESULT, table="iceberg0").hint("d"),
    "P133 the version hint lacks a job": lambda s: s.in_s3().join("d", RESULT, table="iceberg0").hint(),
    "P111 an errand finds other rows": lambda s: s.add("claim", promise="P111", what="a stream", found={"rows": 1}, truth={"rows": 2}),
    "a kept result is whole": lambda s: s.add("kept", found={"rows": 2}, truth={"rows": 2}),
    "P5 a kept result lacks rows": lambda s: s.add("kept", found={"rows": 1}, truth={"rows": 2}),
    "an errand finds the true rows": lambda s: s.add("claim", promise="P111", what="a stream", found={"rows": 2}, truth={"rows": 2}),
    "P9 an errand's bad request is accepted": lambda s: s.ask("join in an errand", {"state": "committed"}, promise="P9", refused=True),
    "an errand's bad request is refused": lambda s: s.ask("join in an errand", None, code=2, error="usage", promise="P9", refused=True),
    "P80 an errand's table is gone": lambda s: s.ask("cat in an errand", None, code=2, error="no_such_table", promise="P80"),
    "P37 an errand's request fails": lambda s: s.ask("join in an errand", None, code=1, error="stuck", promise="P80"),
    "P176 a statement gives other rows": lambda s: s.add("claim", promise="P176", what="a result", found={"rows": 1}, truth={"rows": 2}),
    "P177 a statement commits though a stage failed": lambda s: s.ask("sql in an errand", {"state": "committed"}, promise="P177", refused=True),
    "P1 a client's statement counts other rows": lambda s: s.join("k", RESULT, rows=1, words=["sql"]),
    "a reader gets either night during a refresh": lambda s: s.night(1).night(2).glance(1, ago=2).glance(2, ago=3),
    "P178 a refresh leaves other rows": lambda s: s.night(1).night(2).glance(3),
    "P178 a refresh leaves the last night's rows": lambda s: s.night(1).night(2).glance(1),
    "P178 a refresh that failed is seen": lambda s: s.night(1).night(2, code=1).glance(2),
    "P179 a reader gets a mix of two nights": lambda s: s.night(1).night(2).glance(3, ago=2),
    "P179 a refreshed table cannot be read": lambda s: s.night(1).glance(None),
    "P178 a reader goes back a night": lambda s: s.night(1).night(2, code=3).glance(2).glance(1),
    "a refresh ends a stream": lambda s: s.night(1).ask("cat in an errand", None, code=1, error="withdrawn", ago=1, errand="e", watches=True),
    "P37 a stream ends with no refresh": lambda s: s.night(1).ask("cat in an errand", None, code=1, error="withdrawn", errand="e", watches=True),
    "P180 a quiet night joins in full": lambda s: s.add("claim", promise="P180", what="a night", found=False, truth=True),
    "P181 a join fails for a lost ephemeral worker": lambda s: s.fault("e0").ask("join in an errand", None, expected=["P181", [0]], **STUCK),
    "P37 a client's join fails for lost ephemeral workers": lambda s: s.fault("e0", "e1", "e2").join("k", RESULT, **STUCK),
    "P182 an ephemeral worker stays listed": lambda s: s.add("claim", promise="P182", what="the workers", found=["e0"], truth=[]),
    "a held join advances": lambda s: s.held("low", 0.1, 0.1, 0.2),
    "P183 an urgent join is held": lambda s: s.held("high", 0.1),
    "P184 a held join starves": lambda s: s.held("low", 0.1, 0.1, 0.1),
    "P37 a join fails under the store's rate limit": lambda s: s.in_s3().fault(kind="store: rate limit").join("d", RESULT, **DELTA, **STUCK),
    "P142 a revoked key is accepted": lambda s: s.ask("jobs", {"jobs": []}, expected=["P142", [2]]),
    "a revoked key is refused": lambda s: s.ask("jobs", None, code=2, error="revoked", expected=["P142", [2]]),
}


def self_test():
    wrong = 0
    for name, tell in STORIES.items():
        violations, _ = check(History(tell(Story()).lines, ORACLE))
        if {violation.promise for violation in violations} != set(re.findall(r"P\d+", name)):
            wrong += 1
            print(f"MISJUDGED: {name}: {[violation[:2] for violation in violations]}")
    print(f"{len(STORIES) - wrong} of {len(STORIES)} records were judged rightly.")
    return 1 if wrong else 0
