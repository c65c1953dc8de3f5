"""A record, read back: its requests, faults and jobs, and the versions that each table can have had."""

import itertools
import re
from collections import defaultdict
from functools import cache
from math import inf
from types import SimpleNamespace
from typing import NamedTuple

from data import LAKE_TABLES, Files, Joined

SUBMITS, READS = ("load", "attach", "join"), ("export", "cat")
OPERATIONS = ("retire", "replace-coordinator", "init", "recover")
RECOVERY_SECONDS = 5  # A node counts as troubled for this long after its fault has ended.
UNASKED = "this run has added nothing"  # In the error of a job that ended before its Delta or Iceberg table had answered.
UNWITNESSED = "too few workers have recorded"  # In the error of a job whose failure is not yet final.
UNCHECKED = "its table has not said"  # In the error of a failed job whose table gave no answer to this request's look.
UNCONFIRMED = "cannot be confirmed"  # In the error of a cancel that lacks its witnesses.
CANCELLED, FORESTALLED = "the job was cancelled", "another writer"  # A failure that is not final gives its kind only in such words.
LEAP_SECONDS = 4  # A node whose wall clock leaps forward so far counts as restarted.
UNKNOWN = "unknown rows"  # What a version holds once it has been reported as wrong. It matches anything, so one bug is one violation.


class Event(SimpleNamespace):
    """A field that an event lacks is None."""

    __hash__, __eq__ = object.__hash__, object.__eq__

    def __getattr__(self, name):
        return None


class Violation(NamedTuple):
    promise: str
    sentence: str
    events: list


def is_outdated(request):
    """Whether a repeat was refused because its job had committed, and the table on the cluster is no longer that job's."""
    return request.command in SUBMITS and request.code == 2 and request.error_kind == "job_outdated" and request.table not in LAKE_TABLES


def is_recalled_failure(request: Event) -> bool:
    """After a recovery, all that is known of a job that failed is that it never runs again."""
    return request.error_kind == "job_forgotten" and request.reply.get("state") != "committed"


def left_its_id_open(request):
    """Whether a run has stalled before its table answered, so that the next command with its id starts another."""
    error = request.reply.get("error") or ""
    return request.error_kind == "table_unasked" or (request.code == 3 and "no progress" in error and UNASKED in error)


def stall_timeout(request, default):
    found = re.search(r"--stall-timeout[ =](\d+)s", " ".join(request.words))
    return int(found[1]) if found else default


def leaps(jump):
    """A clock that is put forward leaps as its fault begins, and one that is put back as its fault ends."""
    for time, sign in (jump.begin, 1), (jump.end, -1):
        if nodes := [node for node, seconds in jump.jumps.items() if sign * seconds >= LEAP_SECONDS]:
            yield Event(event="fault", kind="clock leap", line=jump.line, time=time, begin=time, end=time, nodes=nodes, destroys=[])


class History:
    def __init__(self, lines, oracle):
        self.oracle, self.settings, self.events = oracle, lines[0]["settings"], defaultdict(list)
        self.coordinators = {*self.settings["coordinators"], self.settings.get("spare")}
        by_line = {}
        for line in lines:
            event = by_line[line["line"]] = Event(**line, begin=line["time"], **({} if "end" in line else {"end": inf}))
            self.events[event.event].append(event)
            if event.event == "healed":
                by_line[event.fault].end = event.time
            elif event.event == "reply":
                reply = event.json or {}
                vars(by_line[event.ask]).update(line | {"line": event.ask, "reply": reply, "error_kind": reply.get("error_kind"), "answered": True})
            elif event.event == "fault" and event.ask:
                by_line[event.ask].killed = True
        self.events["fault"] += [leap for fault in self.events["fault"] if fault.jumps for leap in leaps(fault)]
        self.faults, self.requests = self.events["fault"], [ask for ask in self.events["ask"] if ask.answered]
        self.retirements = [request for request in self.requests if request.command == "retire" and not request.cancel]
        self.on_table, self.jobs = defaultdict(list), defaultdict(lambda: Event(submissions=[], sightings=[]))
        for request in self.events["ask"]:
            request.reply = request.reply or {}
            if request.killed and request.code and request.command == "cat":
                request.found = None  # A stream that is killed cannot break itself, so only its exit code tells.
            self.on_table[request.table].append(request)
            if request.command in SUBMITS:
                self.jobs[request.job].submissions.append(request)
            if left_its_id_open(request):
                self.jobs[request.job].reopened = self.jobs[request.job].reopened or request.end
            elif (state := self.state_shown(request)) == "absent" and (loss := self.loss_before(request)):
                self.jobs[request.job].forgotten = loss.end
            elif state:
                self.jobs[request.job].sightings.append(Event(request=request, state=state, begin=request.begin, end=request.end))
        for job in self.jobs.values():
            job.sightings.sort(key=lambda sighting: sighting.end)
            job.outcome = next((sighting for sighting in job.sightings if sighting.state not in ("absent", "running")), None)
            # Only an outcome is confirmed as saved. A job that was merely running may be forgotten when most disks go back.
            rollback = max((fault.begin for fault in self.faults_during(0, job.outcome.end if job.outcome else inf) if fault.kind == "old coordinators"), default=0)
            job.known = next((sighting for sighting in job.sightings if sighting is job.outcome or (sighting.state == "running" and sighting.begin > max(rollback, job.reopened or 0))), None)
            job.commit = next((sighting for sighting in job.sightings if sighting.state == "committed"), None)
            job.doubt = self.doubt(job)
        for fault in self.faults:
            fault.mended = next((event.time for event in self.events["settled"] if event.time > fault.end and not event.away and not event.short), inf)

    @staticmethod
    def state_shown(request):
        """A submission that fails shows nothing, since it may have been refused before there was a job, unless it says that the job committed earlier.
        A job that was cancelled or refused before its table answered is `unknown`. No other cluster runs the audit's ids, so that counts as its outcome.
        A failure that lacks its witnesses does not."""
        if request.command in SUBMITS:
            return "committed" if request.code == 0 or is_outdated(request) else None
        if request.command in ("job", "cancel") and UNWITNESSED not in request.reply.get("error", ""):
            state = request.reply.get("state")
            if state == "unknown" and request.code == 0 and request.error_kind not in (None, "outcome_unknown"):
                return "cancelled" if request.error_kind == "cancelled" else "failed"
            return "absent" if request.error_kind == "no_such_job" or is_recalled_failure(request) else state if request.code == 0 or state == "committed" else None

    @staticmethod
    def doubt(job):
        """The first sighting as `unknown` of a job in a table with a log, if a repeat can have found its commit afterwards."""
        if not job.commit or not any(submission.table in LAKE_TABLES for submission in job.submissions):
            return None
        first = next((sighting for sighting in job.sightings if sighting.state == "unknown" and sighting.begin < job.commit.end), None)
        repeats = [later for place, later in enumerate(job.submissions) if later.error_kind != "job_name_taken" and any(earlier.words == later.words for earlier in job.submissions[:place])]
        return first if first and any(repeat.end > first.begin and repeat.begin < job.commit.end for repeat in repeats) else None

    def loss_before(self, request):
        """The loss of every coordinator's disk that lets a job be unknown, as any may be that did not make a recovered table."""
        submitted = min((submission.begin for submission in self.jobs[request.job].submissions), default=inf)
        return None if request.recovered else next((fault for fault in self.faults_during(submitted, request.end) if fault.lost), None)

    def failed_since(self, request):
        """A repeat of a job that has failed gets that job's error, which may be as old as the first submission."""
        job = self.jobs.get(request.job)
        is_spent = job and all(sighting.state == "failed" for sighting in job.sightings if sighting.begin > request.end)
        return job.submissions[0].begin if is_spent else request.begin

    def found_its_inputs(self, request):
        """By then this request had looked for its tables. A job that is seen running has found them, and keeps them."""
        job = self.jobs.get(request.job)
        is_running = job and job.known and job.known.state == "running" and not job.forgotten and all(other.words == request.words for other in job.submissions)
        return job.known.end if is_running and self.failed_since(request) < job.known.end < request.end else request.end

    def calm_after(self, time):
        """By then, no request that was sent before `time` can still be on its way."""
        return next((event.time for event in self.events["settled"] if event.time > time + 30 and not event.away), inf)

    @cache
    def changes(self, table):
        """The drops and versions of a table. Each happened between its `begin` and `end` if it is `certain`, and else may have."""
        changes = []
        for request in self.on_table[table]:
            if request.command == "drop" and request.code not in (1, 2):
                certain = request.code == 0
                changes.append(Event(request=request, begin=request.begin, end=request.end if certain else self.calm_after(request.end), certain=certain, contents=[]))
        for name in dict.fromkeys(request.job for request in self.on_table[table] if request.command in SUBMITS):
            changes += self.versions(self.jobs[name])
        return changes

    def versions(self, job):
        """What a job published. If its id was given different arguments, its summary says which of those it ran with."""
        if not job.commit and (job.outcome or any(sighting.request.last and sighting.state == "absent" for sighting in job.sightings)):
            return []
        end, rivals = job.commit.end if job.commit else job.forgotten or inf, defaultdict(list)
        for request in job.submissions:
            if request.begin < end and request.code not in (1, 2):
                rivals[tuple(request.words)].append(request)
        rows = next((sighting.request.reply["rows"] for sighting in job.sightings if "rows" in sighting.request.reply), None)
        # Nothing shows while its job still runs, but for a commit in a table's log, which the cluster learns of afterwards.
        running = [sighting.begin for sighting in job.sightings if sighting.state == "running" and sighting.end < min(end, job.forgotten or inf)]
        versions = []
        for requests in sorted(rivals.values(), key=lambda requests: min(request.end if request.code == 0 else inf for request in requests)):
            first, submitted = requests[0], min(job.known.end if job.known else inf, self.calm_after(max(request.end for request in requests)))
            possible = self.contents(first, submitted)
            fitting = [content for content in possible if rows is None or content is UNKNOWN or self.oracle.digest(content)["rows"] == rows]
            begin = first.begin if first.table in LAKE_TABLES else max([first.begin, *running])
            versions.append(Event(request=first, job=job, begin=begin, end=end, submitted=submitted, rows=rows, possible=possible, contents=fitting, heard=any(request.code == 0 for request in requests)))
        if all(sighting.state == "absent" for sighting in job.sightings) and rows is None and not any(version.possible for version in versions):
            return []  # It lacked an input, and the cluster never knew of it.
        fitting = [version for version in versions if version.contents]
        if versions and not fitting:
            versions[0].wrong, versions[0].contents = True, [UNKNOWN]
        versions = versions[:1] if not fitting else fitting[:1] if fitting[0].heard else fitting
        for version in versions:
            version.certain = job.commit and len(versions) == 1
        return versions

    def contents(self, request, submitted):
        """All that a job may rightly hold, if it was submitted by then."""
        if request.command == "load":
            return [Files(request.kind, tuple(request.numbers))]
        if request.command == "attach":
            # The cluster knows nothing of a retired worker's files, so one may be left out if its other holder is away too.
            end = self.jobs[request.job].commit.end if self.jobs[request.job].commit else submitted
            asked = [ask for ask in self.retirements if ask.code != 2 and ask.end < end + RECOVERY_SECONDS]
            retired = {ask.worker for ask in asked for fault in self.faults_during(request.begin, end) if fault.kind == "retirement" and fault.nodes == [ask.worker] and fault.begin < ask.end}
            away = set().union(*self.troubles(request.begin, end)) if retired else set()
            choices = [[(number,), ()] if retired & set(holders) and set(holders) <= away else [(number,)] for number, holders in zip(request.numbers, request.holders)]
            return [Files(request.kind, numbers) for choice in itertools.product(*choices) if (numbers := sum(choice, ()))]
        sides = [[content for version in self.current(table, request.begin, submitted) for content in version.contents] for table in (request.left, request.right)]
        return list(dict.fromkeys(UNKNOWN if UNKNOWN in pair else Joined(*pair, request.how, request.left_where) for pair in itertools.product(*sides)))

    def current(self, table, begin, end):
        """The versions that may have been the table's at some time in this span."""
        newest = max((change.begin for change in self.changes(table) if change.certain and change.end < begin), default=-inf)
        return [change for change in self.changes(table) if change.contents and change.begin < end and change.end >= newest]

    def changed_during(self, table, begin, end):
        return any(change.begin < end and change.end > begin for change in self.changes(table))

    def troubled(self, time, recovery=RECOVERY_SECONDS, harmless=()):
        """The nodes that are under a fault, or whose lost data has not yet been made good."""
        nodes = {node for fault in self.faults if fault.begin <= time <= fault.end + recovery for node in fault.nodes}
        return nodes | {node for fault in self.faults if fault.begin <= time <= fault.mended and fault not in harmless for node in fault.destroys}

    def troubles(self, begin, end, harmless=()):
        """The troubled nodes at each of the worst moments of this span."""
        return [self.troubled(time, harmless=harmless) for time in [begin, *(fault.begin for fault in self.faults if begin < fault.begin < end)]]

    def unlisted(self, version, time):
        """The workers that the cluster may not count as holders of an attached table: those that have retired since, and those that
        were troubled during its attach. An attach warns of each worker that it did without, so if it gave no warning it asked all."""
        retired = {fault.nodes[0] for fault in self.faults_during(version.request.begin, time) if fault.kind == "retirement"}
        if version.request.code == 0 and version.request.reply.get("warnings") == []:
            return retired.union(*(fault.nodes for fault in self.faults_during(version.request.begin - RECOVERY_SECONDS, version.end) if fault.kind == "unmounted input"))
        return retired.union(*self.troubles(version.request.begin, version.end))

    def attached(self, begin, end):
        return [version for table in list(filter(None, self.on_table)) for version in self.current(table, begin, end) if version.request.command == "attach"]

    def round_of(self, event):
        """In which round a request was answered, or another event took place."""
        names = [round.name for round in self.events["round"] if round.time < event.time]
        return "at the end" if event.event == "end" or event.last and event.command == "job" else f"in {names[-1]}" if names else "at the start"

    def places(self, kind, nodes):
        """The racks or the machines of the workers among these nodes."""
        return {place for worker, place in self.settings[kind].items() if worker in nodes}

    def faults_during(self, begin, end):
        return [fault for fault in self.faults if fault.begin < end and fault.end > begin]
