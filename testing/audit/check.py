"""Holds a record against the promises of `testing/audit/promises.md`.

Each check yields violations, and counts in `judged` how often it had something to decide, so that a run which tested nothing shows it.
"""

import json
import re
from collections import Counter, defaultdict
from pathlib import Path

from answers import exit_codes, listings
from data import HELD, LAKE_TABLES, STORE_TABLES, Joined, Oracle
from deaths import censuses
from excuses import awaits_its_command, had_no_witness, may_be_unasked, may_be_unchecked, may_lack_witnesses, seconds_unheld
from failures import blame, enough, lateness
from history import OPERATIONS, READS, SUBMITS, UNKNOWN, UNWITNESSED, Event, History, Violation, is_outdated, is_recalled_failure, left_its_id_open, stall_timeout
from kept import kept_results
from order import ABSENT, misfits
from reasons import hardship, has_a_reason, lost_to_an_append
from rival_checks import bouts
from tallies import count, save

ROWS_PROMISE = {"join": "P1", "attach": "P11", "load": "P13"}
HOLD_WRITES = ("store: late writes", "store: silent")
LANDING_SECONDS = 5  # How long after a fault a write that it held up may land.
CONFIRMATION_SECONDS = 1  # Copies are confirmed a moment before their commit, and may be lost in between.
STARVING_SECONDS = 60
SHOWN_AT_MOST = 4
INSTANT = 1e-5  # Less than any two times in a record differ by.


def replies(history, judged):
    for request in history.requests:
        judged["replies"] += 1
        if request.killed:
            continue
        if request.code is None:
            yield Violation("P39", "A command hung.", [request])
        elif request.code not in (0, 1, 2, 3):
            yield Violation("P24", "A command ended with an exit code that has no meaning.", [request])
        elif not request.reply:
            yield Violation("P25", "A command's last line was not a JSON object.", [request])
        elif request.code and not request.reply.get("error"):
            yield Violation("P39", "A command failed without saying why.", [request])
        elif request.command == "status" and request.code == 0 and not (request.reply.get("leader") and "workers" in request.reply):
            yield Violation("P25", "The status lacks the leader or the workers.", [request])


def outcomes(history, judged):
    for request in history.requests:
        if request.job and left_its_id_open(request) and not may_be_unasked(history.jobs[request.job], request):
            yield Violation("P21", "A job's id is open again, though its table had answered or it has none to ask.", [request])
        if request.job and UNWITNESSED in request.reply.get("error", "") and not may_lack_witnesses(history, request):
            yield Violation("P21", "A failure is not final, though it was before or the workers could record it.", [request])
        if request.command == "job" and request.code == 2 and (outcome := history.jobs[request.job].outcome) and outcome.end < request.begin:
            is_final = outcome.request.reply.get("state") in ("failed", "cancelled") and not history.jobs[request.job].reopened
            judged["failures that a recovery had to remember"] += is_final
            if is_final and request.error_kind == "no_such_job":
                yield Violation("P21", "The id of a job that had failed is free again.", [outcome.request, request])
            elif outcome.state == "committed" and is_recalled_failure(request):
                yield Violation("P21", "A job was committed, and then on record as failed.", [outcome.request, request])
        if request.command == "job" and is_recalled_failure(request) and request.reply.get("state") == "failed":
            if (commit := history.jobs[request.job].commit) and commit.end >= request.begin:
                yield Violation("P21", "A job was on record as failed, and then committed.", [request, commit.request])
    for job in history.jobs.values():
        judged["jobs"] += 1
        for later in job.sightings:
            outcome = job.outcome if not job.doubt else job.commit if later.state == "committed" or later.begin > job.commit.end else job.doubt
            if job.known and later.state == "absent" and later.begin > job.known.end:
                yield Violation("P32", f"A job that had been {(job.commit or job.known).state} was forgotten.", [(job.commit or job.known).request, later.request])
            elif outcome and later.state != outcome.state and (later.begin > outcome.end or later.state not in ("absent", "running")):
                yield Violation("P21", f"A job was {outcome.state}, and then {later.state}.", [outcome.request, later.request])
            elif later.request.reply.get("state") == "unknown" != later.state and not may_be_unasked(job, later.request) and not may_be_unchecked(history, later.request):
                yield Violation("P21", "A job is unknown, though its table had answered or it has none to ask.", [later.request])
            elif later.request.reply.get("state") == later.state in ("failed", "cancelled") and had_no_witness(history, job, later):
                yield Violation("P21", f"A job is {later.state}, though no worker can have recorded that.", [later.request])
            elif later.state == "running" and (later.request.last or (later.request.overdue and not awaits_its_command(history, job, later))):
                yield Violation("P39", "A job never ended.", [job.submissions[0], later.request])
            else:
                continue
            break
        # A killed `sql` leaves the job that listed its input, whose table a recovery may bring back for a while.
        if job.commit and not job.commit.request.job.startswith("listing-"):
            yield from submissions(history, job, judged)


def arguments(request):
    """The words that bind a job's id. A priority changes no row, so a repeat may have another."""
    return re.sub(r" --priority \w+", "", " ".join(request.words))


def submissions(history, job, judged):
    """Every submission of a job that committed must agree with that."""
    table = job.submissions[0].table
    versions = [change for change in history.changes(table) if change.job is job]
    if not versions:
        yield Violation("P24", "A job committed, though every submission said that nothing was published.", [*job.submissions, job.commit.request])
    counts = [sighting.request for sighting in job.sightings if "rows" in sighting.request.reply]
    for request in [other for other in counts if other.reply["rows"] != counts[0].reply["rows"] and not (other.command in SUBMITS and counts[0].command in SUBMITS)][:1]:
        yield Violation("P1", "Two answers about one job have different counts of rows.", [counts[0], request])
    for request in job.submissions if len(versions) == 1 else []:
        version, same = versions[0], request.words == versions[0].request.words
        judged["repeated job ids"] += request is not job.submissions[0]
        superseded = any(change is not version and change.begin < request.end and change.end > version.begin for change in history.changes(table))
        if request.code == 0 and arguments(request) != arguments(version.request) and not any(content in history.contents(request, version.submitted) for content in version.contents):
            yield Violation("P23", "A job id was given other arguments, and reported them as committed.", [version.request, request])
        elif arguments(request) == arguments(version.request) and request.code == 0 and request.reply.get("rows") != version.rows:
            yield Violation("P22", "Two submissions of one job reported different results.", [job.commit.request, request])
        elif same and request.code in (1, 2) and request.begin > job.known.end and not (superseded and (request.end > job.commit.end or request is job.commit.request)):
            yield Violation("P22" if request.code == 2 else "P24", "A job committed, but a repeat of it reported a failure.", [job.known.request, request, job.commit.request])


def agrees(history, content, found):
    return content is UNKNOWN or history.oracle.digest(content) == found


def rows(history, judged):
    """Each summary and each read, against DuckDB."""
    for table in list(filter(None, history.on_table)):
        for version in history.changes(table):
            judged["summaries against DuckDB"] += version.rows is not None and any(content is not UNKNOWN for content in version.possible)
            if version.wrong:
                true_rows = [history.oracle.digest(content)["rows"] for content in version.possible]
                promise = "P2" if version.request.command == "join" and used_other_inputs(history, version) else ROWS_PROMISE[version.request.command]
                yield Violation(promise, f"A job committed {version.rows} rows, where the truth is one of {true_rows}.", [version.request])
        reported = set()
        for read in [request for request in history.on_table[table] if request.command in READS and request.answered]:
            promise = "P17" if read.command == "export" else "P18"
            if read.code == 0 and not read.found:
                yield Violation(promise, "A read succeeded, and left nothing that can be opened.", [read])
            elif read.code != 0 and (read.folder or read.found) and not (read.killed and read.found):
                yield Violation(promise, "A read failed, and left a folder or a stream that looks whole.", [read])
            elif read.found:
                current = history.current(table, read.begin, read.end)
                judged["reads against DuckDB"] += not any(UNKNOWN in version.contents for version in current)
                if not any(agrees(history, content, read.found) for version in current for content in version.contents) and read.found["sum"] not in reported:
                    reported.add(read.found["sum"])
                    yield explain(history, read, current, promise)


def used_other_inputs(history, version):
    request = version.request
    lefts, rights = ([content for other in history.current(table, request.begin - 60, version.end)[-8:] for content in other.contents if content is not UNKNOWN] for table in (request.left, request.right))
    return any(history.oracle.digest(Joined(left, right, request.how, request.left_where))["rows"] == version.rows for left in lefts for right in rights)


def explain(history, read, current, promise):
    """Names the promise that a read broke, by finding out whose rows it got."""
    for version in reversed(history.current(read.table, 0, read.end)):
        if UNKNOWN not in version.contents and any(agrees(history, content, read.found) for content in version.contents):
            return Violation("P19", "A read returned a version that had been replaced or dropped.", [version.request, *(other.request for other in current), read])
    for request in history.on_table[read.table]:
        if request.command in SUBMITS and request.begin < read.end and not history.jobs[request.job].commit:
            if any(content is not UNKNOWN and agrees(history, content, read.found) for content in history.contents(request, request.end)):
                return Violation("P16", "A read returned the rows of a job that did not commit.", [request, read])
    expected = [history.oracle.digest(content) for version in current for content in version.contents]
    promise = "P1" if any(version.request.command == "join" for version in current) else promise
    return Violation(promise, f"A read returned rows that are no version's. DuckDB has {expected}.", [*(version.request for version in current), read])


def one_order(history, judged):
    """A state is ABSENT, or a version with what it holds."""
    listings = [(request, {table["name"]: table["rows"] for table in request.reply["tables"]}) for request in history.requests if request.command in ("tables", "recover") and request.code == 0]
    for table in [table for table in history.on_table if table and table not in LAKE_TABLES]:
        steps = []

        def saw(request, test, begin=None, end=None):
            """The table was absent if there is no test, and otherwise in a state that passes it."""
            begin, end = begin or request.begin, end or request.end
            states = [(version, content) for version in history.current(table, begin, end) for content in version.contents if test(version, content)] if test else [ABSENT]
            if states or not request.found:
                fits = (lambda state: state is not ABSENT and test(*state)) if test else (lambda state: state is ABSENT)
                older = [(version, content) for version in history.current(table, 0, end) for content in version.contents if test(version, content)] if not states else []
                steps.append(Event(request=request, begin=begin, end=end, fits=fits, implies=states or older))

        for change in history.changes(table):
            fits = (lambda state: state is not ABSENT) if not change.contents else (lambda state: True) if change.request.replace else (lambda state: state is ABSENT)
            steps.append(Event(request=change.request, begin=change.begin, end=change.end, optional=not change.certain, fits=fits, results=[(change, content) for content in change.contents] or [ABSENT]))
        for request, listed in listings:
            saw(request, (lambda version, _, rows=listed[table]: version.rows in (rows, None)) if table in listed else None)
        for request in history.requests:
            if request.table == table and request.found:
                saw(request, lambda _, content, found=request.found: agrees(history, content, found))
            elif request.table == table and request.error_kind == "table_exists":
                saw(request, lambda *_: True, history.failed_since(request))
            elif request.error_kind == "no_such_table" and table in (request.table, request.left, request.right) and table in request.reply["error"]:
                saw(request, None, history.failed_since(request), history.found_its_inputs(request))
            elif request.table == table and is_outdated(request):
                # The job has committed by the end of this refusal, so just after it some later change must have taken effect too.
                own = [change for change in history.changes(table) if change.job is history.jobs[request.job] and change.request.words == request.words]
                steps.append(Event(request=request, begin=request.end + INSTANT, end=request.end + 2 * INSTANT, fits=lambda state, own=own: state is ABSENT or state[0] not in own, implies=[]))
        for version in [version for other in list(filter(None, history.on_table)) for version in history.changes(other)]:
            if version.certain and table in (version.request.left, version.request.right) and UNKNOWN not in version.contents:
                used = {content.left if table == version.request.left else content.right for content in version.contents}
                saw(version.request, lambda _, content, used=used: content in used, end=version.submitted)
        judged["steps put in one order"] += len(steps)
        for states, step in {frozenset(states): step for step, states in reversed(list(misfits(steps)))}.items():
            promise = "P20" if step.results and step.request.command in SUBMITS else "P22" if is_outdated(step.request) else "P19"
            possible = sorted({"absent" if state is ABSENT else f"{state[0].request.job} with {state[0].rows} rows" for state in states})
            earlier = sorted((other for other in steps if other.end < step.begin), key=lambda other: other.end)
            evidence = [other.request for other in earlier if other.results][-1:] + [other.request for other in earlier[-1:]]
            yield Violation(promise, f"An answer about `{table}` fits no order of events. The table could only be: {', '.join(possible)}.", [*dict.fromkeys(evidence), step.request])


def exposed(version, fault):
    """From when this fault can have left the version short. A join makes good the disks that are lost until just before its commit."""
    is_noticed = version.request.command == "join" and fault.kind in ("wipe", "old disk")
    return max(version.request.begin, version.begin - CONFIRMATION_SECONDS) if is_noticed else version.request.begin


def copies(history, judged):
    """A stored table that is read while no lost copy awaits repair must have each file on two machines, and in two racks."""
    reported, in_one_rack = set(), {}
    # Reading may make the cluster notice a missing copy and repair it, so the disks are also searched first.
    before = [Event(**vars(read) | {"begin": read.searched, "copies": read.copies_before}) for read in history.requests if read.copies_before]
    for read in history.requests + before:
        if read.code != 0 or not read.copies or history.changed_during(read.table, read.begin, read.counted):
            continue
        current = history.current(read.table, read.begin, read.counted)
        losses = [fault for fault in history.faults if set(fault.destroys) & set(history.settings["racks"]) and fault.begin < read.counted and any(fault.end > exposed(version, fault) for version in current)]
        if not current or any(version.request.command == "attach" for version in current) or any(fault.mended > read.begin for fault in losses):
            continue
        judged["counts of copies"] += 1
        judged["counts of the copies of joins' results"] += current[-1].request.command == "join"
        if any(len(history.places("machines", holders)) < 2 for holders in read.copies) and current[-1] not in reported:
            reported.add(current[-1])
            losses = losses or [fault for fault in history.faults_during(current[-1].request.begin, read.counted) if fault.kind == "retirement"]
            promise = "P27" if not losses else {"unnoticed damage": "P31", "rewritten files": "P96", "retirement": "P53"}.get(losses[-1].kind, "P30")
            yield Violation(promise, f"A table that should be whole has a file on fewer than two machines: {read.copies}.", [current[-1].request, *losses[-1:], read])
        elif any(len(history.places("racks", holders)) < 2 for holders in read.copies) and current[-1] not in reported and all(version.request.across != "machines" for version in current):
            if all(len(history.places("racks", nodes)) < 3 for nodes in history.troubles(current[-1].request.begin, read.counted)):
                in_one_rack.setdefault(current[-1], read)
            else:
                reported.add(current[-1])
                yield Violation("P89", f"A job settled for one rack while the others were troubled: {read.copies}.", [current[-1].request, read])
    for version, read in list(in_one_rack.items())[:1]:
        yield Violation("P29", f"{len(in_one_rack)} tables had a file in one rack only, though two racks were healthy. The first: {read.copies}.", [version.request, read])


def completion(history, judged):
    """A request may fail only if the cluster lacked too much at some moment of its last patience."""
    unreadable = set()
    for request in sorted(history.requests, key=lambda request: request.command not in READS):
        if request.killed or request.code is None or request.command in OPERATIONS or request.expected or (request.code and has_a_reason(history, request)):
            continue
        tables = [request.table] if request.command in READS else [request.left, request.right] if request.left else []
        versions = [version for table in tables for version in history.current(table, request.begin, request.end)]
        lacked = hardship(history, request, max(request.begin, request.end - history.settings["patience"]), versions)
        if request.command == "attach" and request.table not in STORE_TABLES and (lacked != "nothing" or min(map(len, request.holders)) < 2):
            lacked = "too much"
        judged[f"{'reads' if request.command in READS else 'jobs' if request.command in SUBMITS else 'questions'} that had to succeed"] += lacked != "too much"
        judged["requests that had to succeed despite a fault"] += lacked in ("a machine", "a rack")
        judged["failures that were excused, and explicit"] += lacked == "too much" and request.code != 0
        if request.code == 0 or lacked == "too much" or unreadable & set(versions):
            continue
        if request.command in READS and versions and not history.troubled(request.end) & history.coordinators:
            unreadable.update(versions)
            rack_lost = any(len(history.places("machines", fault.destroys)) > 1 for fault in history.faults_during(versions[0].request.begin, request.end))
            yield Violation("P29" if lacked == "a rack" or rack_lost else "P28", f"A confirmed table could not be read, while the cluster lacked {lacked}.", [*(version.request for version in versions), request])
        else:
            yield Violation("P29" if lacked == "a rack" else "P37", f"A request failed, while the cluster lacked {lacked}.", [request])


def patience(history, judged):
    """A job or a read that gives up has waited all of its patience. A job that is forgotten when most disks go back cannot be waited for."""
    for request in history.requests:
        if (request.command in ("join", "load", *READS) or request.command == "attach" and request.error_kind == "stuck") and request.code in (1, 3) and not has_a_reason(history, request):
            judged["waits"] += 1
            forgotten = request.code == 3 and any(fault.kind == "old coordinators" for fault in history.faults_during(request.begin, request.end))
            if request.end - request.begin < stall_timeout(request, history.settings["patience"]) - (request.command in READS) and not forgotten:
                yield Violation("P43", "A command gave up before its patience had run out.", [request])


def orphans(history, judged):
    """A join goes on without its client, and may fail only where it could have with one."""
    for name, job in history.jobs.items():
        first = job.submissions[0] if job.submissions else Event()
        if first.command != "join" or not (first.killed or first.code == 3) or first.bad_filter or not job.outcome or any(other.words != first.words for other in job.submissions):
            continue
        versions = [version for table in (first.left, first.right) for version in history.current(table, first.begin, job.outcome.end)]
        lacked = hardship(history, Event(**vars(first) | {"client": None, "end": job.outcome.end}), first.begin, versions)
        if lacked == "too much" or job.outcome.request.error_kind == "table_exists" or any(other.command == "cancel" and other.job == name for other in history.events["ask"]):
            continue
        if job.outcome.request.error_kind == "forestalled" and first.table in LAKE_TABLES and lost_to_an_append(history, first, first.begin, job.outcome.end):
            continue
        judged["joins that had to go on without their client"] += 1
        if not job.commit:
            yield Violation("P26" if first.killed else "P37", f"A join that had lost its client did not commit, while the cluster lacked {lacked}.", [first, job.outcome.request])


def carrying_on(history, judged):
    """If the cluster has enough all through a long fault, some job that began in it must end in it. So must each, if calm joins are short.
    A held join is excused only the time for which a more urgent one ran."""
    calm = [request.end - request.begin for request in history.requests if request.command == "join" and not history.faults_during(request.begin, request.end)]
    too_long = max(history.settings["patience"], 3 * max(calm, default=0))
    for fault in [fault for fault in history.faults if fault.nodes and fault.end - fault.begin > history.settings["patience"] + 10]:
        jobs = [request for request in history.requests if request.command in ("join", "load") and fault.begin < request.begin < fault.begin + 10 and request is history.jobs[request.job].submissions[0]]
        inputs = lambda request: [version for table in (request.left, request.right) if table for version in history.current(table, request.begin, request.end)]
        jobs = [request for request in jobs if request.code == 0 and seconds_unheld(history, request, fault.end) > history.settings["patience"] and hardship(history, request, fault.begin, inputs(request)) == "a machine"]
        judged["long faults that had to be worked round"] += bool(jobs)
        if jobs and all(request.end > fault.end for request in jobs):
            yield Violation("P38", "Every job waited for a fault to end, though the cluster had enough without that node.", [fault, *jobs])
        elif waiting := [request for request in jobs if seconds_unheld(history, request, fault.end) > too_long and fault.end < request.end]:
            yield Violation("P38", "A job waited for a fault to end, though the cluster had enough without that node.", [fault, *waiting])


def in_vain(history, judged):
    for request in history.requests:
        judged["dry runs and bad filters"] += bool(request.after_dry_run or request.bad_filter)
        if request.after_dry_run and request.code == 0:
            yield Violation("P15", "A dry run left a job behind.", [request])
        elif request.bad_filter and history.jobs[request.job].commit:
            yield Violation("P8", "A join committed, though its filter fails on every row.", [request, history.jobs[request.job].commit.request])


def expectations(history, judged):
    """The requests for which a round has arranged that only some exit codes are right. A failure that may lack its witnesses counts as exit code 1."""
    for request in history.requests:
        if request.expected and not request.killed:
            judged["requests with a known answer"] += 1
            is_unwitnessed = request.code == 3 and UNWITNESSED in request.reply.get("error", "") and may_lack_witnesses(history, request)
            if request.code not in request.expected[1] and not (is_unwitnessed and 1 in request.expected[1]):
                yield Violation(request.expected[0], f"A command should have exited with one of {request.expected[1]}.", [request])


def errands(history, judged):
    """An errand knows which requests are to be refused, and what it should find. `completion` judges its other failures."""
    for request in history.requests:
        if request.promise and request.code in (0, 2):
            judged["requests with a known answer"] += 1
            if request.code != (2 if request.refused else 0):
                yield Violation(request.promise, "A command should have been refused." if request.refused else "A sound command was refused.", [request])
    for claim in history.events["claim"]:
        judged["claims of errands"] += 1
        if claim.found != claim.truth:
            yield Violation(claim.promise, f"This is not as it should be: {claim.what}.", [claim])


def refreshes(history, judged):
    """A reader gets the rows of one night that did not fail, and of none before the last that was confirmed, or seen, when it began."""
    nights, seen = defaultdict(list), defaultdict(list)
    for night in history.events["night"]:
        judged[f"nights that were {night.refresh or 'not committed'}"] += 1
        nights[night.errand] += [night] * (night.code not in (1, 2))
    for glance in history.events["glance"]:
        judged[f"reads of refreshed tables against DuckDB{f' by {glance.tool}' if glance.tool else ''}"] += 1
        own = [night for night in nights[glance.errand] if night.began < glance.time]
        oldest = max([night.began for night in own if night.code == 0 and night.time <= glance.began] + [began for time, began in seen[glance.errand] if time <= glance.began], default=0)
        current = [night for night in own if night.began >= oldest]
        if fitting := [night for night in current if night.truth == glance.found]:
            seen[glance.errand].append((glance.time, fitting[0].began))
        elif len(current) == 1 and glance.found:
            yield Violation("P178", "A refreshed table does not have the rows of a full join.", [*current, glance])
        else:
            yield Violation("P190" if glance.tool else "P179", "A reader of a refreshed table got no night's rows.", [*current, glance])


def priorities(history, judged):
    """No join has a deadline, so nothing may hold one of high priority. A held join advances within two of its turns."""
    job_of = lambda request: request.words[request.words.index("--job-id") + 1]
    submissions = [request for request in history.events["ask"] if "--job-id" in request.words]
    held, may_be_held = {}, {job_of(request) for request in submissions if "high" not in request.words}
    for request in submissions:
        judged["joins that were held"] += bool(request.was_held)
        if request.was_held and job_of(request) not in may_be_held:
            yield Violation("P183", "A join of high priority was held.", [request])
    for request in [request for request in history.requests if request.words[0] == "job" and request.reply.get("state") == "running"]:
        name, progress = request.job or request.words[1], request.reply
        if not any(HELD in warning for warning in progress.get("warnings", [])):
            held.pop(name, None)
            continue
        judged["sightings of held joins"] += 1
        if name not in held or held[name].reply["fraction"] != progress["fraction"]:
            held[name] = request
        elif request.begin - held[name].end > STARVING_SECONDS:
            yield Violation("P184", "A held join got no turn.", [held.pop(name), request])


def summaries(history, judged):
    """What the summary of a stored result says of its copies, and that of a join of its matched rows."""
    for table in list(filter(None, history.on_table)):
        for version in [change for change in history.changes(table) if change.heard and change.certain and change.request.command != "attach"]:
            request = next(request for request in version.job.submissions if request.code == 0 and request.words == version.request.words)
            if table not in LAKE_TABLES and request.reply.get("redundancy") != f"two_{request.across or ('machines' if history.settings.get('no_racks') else 'racks')}":
                yield Violation("P90", f"A summary gives the rule for copies as {request.reply.get('redundancy')}.", [request])
            if request.words[0] == "join" and request.reply.get("refresh", "full") == "full" and UNKNOWN not in version.contents:
                judged["counts of matches against DuckDB"] += 1
                told, truths = request.reply.get("matches") or {}, list(map(history.oracle.matches, version.contents))
                owed = {"inner": [], "right": ["right"], "full": ["left", "right"]}.get(request.how, ["left"])
                if not any(all(told.get(side) == counts for side, counts in truth.items() if told.get(side) or side in owed) for truth in truths):
                    yield Violation("P121", f"A summary has the matches {told}, where DuckDB has one of {truths}.", [request])


def recoveries(history, judged):
    """`one_order` checks the tables that `recover` lists. An older version may come back under another name, unless its end was confirmed."""
    for request in [request for request in history.requests if request.command == "recover" and request.code == 0]:
        judged["recoveries of the catalog"] += 1
        lost_at = max((fault.begin for fault in history.faults_during(0, request.end) if fault.lost), default=request.begin)
        for table in request.reply["tables"]:
            if (name := table["renamed_from"]) and not any(version.request.job == table["job"] for version in history.current(name, lost_at, request.end)):
                yield Violation("P100", f"A version of `{name}` that had been replaced or dropped came back as `{table['name']}`.", [request])
    # A `recover` that was struck reports nothing, so what it restored shows only in a listing.
    aliases = {table["name"]: (table["rows"], request) for request in reversed(history.requests) if request.command == "tables" for table in request.reply.get("tables", []) if re.fullmatch(r"\w+\.[^/]+", table["name"]) and not table.get("kept_until")}
    for alias, (rows, request) in aliases.items():
        lost_at = max((fault.begin for fault in history.faults_during(0, request.end) if fault.lost), default=None)
        if not lost_at or not any(version.rows in (rows, None) for version in history.current(alias.partition(".")[0], lost_at, request.end)):
            yield Violation("P100", f"`{alias}` is no version that a recovery could rightly restore.", [request])


def added(found, before):
    """The digest of the rows that a version has, and the one before it lacks."""
    return found | {"rows": found["rows"] - before["rows"], "sum": f"{(int(found['sum'], 16) - int(before['sum'], 16)) % 2**64:x}"}


def lake(history, judged):
    """A job is in its Delta or Iceberg table once, with DuckDB's rows, exactly if it committed. No version changes afterwards."""
    for table, (exactly, right, field) in zip(LAKE_TABLES, [("P65", "P68", "delta_version"), ("P133", "P133", "iceberg_snapshot_id")]):
        seen, numbers, before = {}, {}, {"rows": 0, "sum": "0"}
        missing = {name: job for name, job in history.jobs.items() if job.commit and job.submissions and job.submissions[0].table == table}
        for look in [look for look in history.events["lake"] if look.table == table]:
            where, now = Event(line=look.line, time=look.time, begin=look.began, end=look.time, event="lake", table=table), {entry["number"]: entry for entry in look.versions}
            if changed := [now.get(number, number) for number, entry in seen.items() if look.last and now.get(number) != entry]:
                yield Violation("P125", f"{len(changed)} earlier versions of `{table}` changed or vanished. The first is now {changed[0]}.", [where])
            for entry in [entry for number, entry in now.items() if number not in seen]:
                judged["Delta and Iceberg versions against DuckDB"] += 1
                name, found, job = entry["job"], entry.get("found"), history.jobs.get(entry["job"]) or Event(submissions=[], sightings=[])
                versions, about = [version for version in history.changes(table) if version.job is job], f"Version {entry['number']} of `{table}`"
                if name in numbers:
                    yield Violation("P128", f"{about} is a second commit of `{name}`.", [*job.submissions, where])
                elif not versions or any(sighting.request.reply.get(field, entry["number"]) != entry["number"] for sighting in job.sightings):
                    yield Violation(exactly, f"{about} is by `{name}`, which was not reported as committed there.", [*job.submissions, *(sighting.request for sighting in job.sightings[-1:]), where])
                elif not found:
                    yield Violation(right, f"{about} cannot be read: {entry['unreadable']}", [*job.submissions, where])
                elif before and not any(agrees(history, content, found if version.request.replace else added(found, before)) for version in versions for content in version.contents):
                    yield Violation(right, f"{about} does not have DuckDB's rows.", [*job.submissions, where])
                seen[entry["number"]], numbers[name], before = entry, entry["number"], found
                missing.pop(name, None)
            for name in [name for name, job in missing.items() if job.commit.end < look.began]:
                yield Violation(exactly, f"A job was reported committed, and is not in `{table}`.", [missing.pop(name).commit.request, where])


def losses(history, judged):
    """No other program writes the audit's own Delta and Iceberg tables, so none of their commits may be called lost."""
    for request in history.requests:
        if request.command == "join" and request.table in LAKE_TABLES:
            judged["joins that could have reported a lost commit"] += 1
            if any("rows are lost" in warning for warning in request.reply.get("warnings") or []):
                yield Violation("P164", "A commit was reported as lost, though nothing had erased it.", [request])


def hints(history, judged):
    """A reader that trusts an Iceberg table's version hint finds each job that was reported committed before it looked."""
    commits = {name: job.commit for name, job in history.jobs.items() if job.commit and job.submissions and job.submissions[0].table == "iceberg0"}
    for hint in history.events["hint"]:
        judged["version hints"] += 1
        for name in [name for name, commit in commits.items() if commit.end < hint.began and name not in hint.jobs]:
            yield Violation("P133", f"The version hint is {hint.number}, which lacks a job that was reported committed.", [commits.pop(name).request, Event(**vars(hint) | {"jobs": None})])


def store(history, judged):
    """A data file that no version has may stay only if it landed late, or if its job may have ended as unknown or been forgotten."""
    judged["requests that the store failed or delayed"] += sum(event.requests for event in history.events["struck"])
    lasting = [(job.submissions[0].begin, sighting.end) for job in history.jobs.values() for sighting in job.sightings if sighting.state == "unknown"]
    lasting += [(history.jobs[it.job].submissions[0].begin, it.end) for it in history.requests if it.command == "cancel" and "cancelled by force" in it.reply.get("error", "")]
    for end in history.events["end"]:
        if end.leaks:
            yield Violation("P64", "The workers' secrets for S3 are in a log, a reply or a node's files.", [Event(**vars(end) | {"leftovers": None})])
        folders = defaultdict(dict)
        for key, (time, machine) in (end.leftovers or {}).items():
            faults = history.faults_during(time - LANDING_SECONDS, time)
            is_late = any(fault.kind in HOLD_WRITES or machine == "standby" or machine in fault.nodes for fault in faults)
            if not is_late and not any(fault.lost for fault in history.faults_during(time, time + 60)) and not any(begin < time < until for begin, until in lasting):
                folders[key[: key.index("/", key.index("/lazyjoin-") + 1)]][key] = time
        for folder, files in folders.items():
            faults = history.faults_during(min(files.values()) - LANDING_SECONDS, max(files.values()) + history.settings["patience"])
            restarted = 2 * len({node for fault in faults for node in fault.nodes} & history.coordinators) > len(history.settings["coordinators"])
            where = Event(line=end.line, time=max(files.values()), begin=min(files.values()), end=max(files.values()), event="written", folder=folder)
            yield Violation("P87", f"{len(files)} data files that no version has are still in S3." + " A majority of the coordinators was struck, as in known issue F8." * restarted, [where])


def retirements(history, judged):
    exports = [read for read in history.requests if read.fingerprints and read.code == 0]
    for request in history.retirements:
        judged["retirements"] += 1
        others = set().union(*history.troubles(request.begin, request.end)) - {request.worker}
        if request.code == 0:
            yield from what_it_left(history, request, exports, judged)
        elif not others:
            # A running join holds on to the version that it began with, so older ones count too.
            attached = history.attached(request.begin - history.settings["hang_seconds"], request.end)
            if request.force or not any(request.worker in holders and set(holders) <= history.unlisted(version, request.end) for version in attached for holders in version.request.holders):
                yield Violation("P69", "A retirement failed, though every other node was healthy and every file had another holder.", [request])
    for exit in history.events["exit"]:
        if exit.sent in ("retire", "retired before") and exit.code != (0 if exit.sent == "retire" else 2):
            yield Violation("P70", "A retired worker did not exit with 0, or did not exit with 2 when it was started again.", [exit])


def what_it_left(history, request, exports, judged):
    """`left_with` says who else stored each of the worker's files as `retire` ended. An export says which of those files a table needs."""
    for table in list(filter(None, history.on_table)):
        reads = [read for read in exports if read.table == table and not history.changed_during(table, min(read.begin, request.begin), max(read.end, request.time))]
        if reads and not any(version.request.command == "attach" for version in history.current(table, request.begin, request.end)):
            left = [request.left_with[file] for file in reads[0].fingerprints if file in request.left_with]
            judged["files that a retired worker had held"] += len(left)
            if any(len(history.places("machines", holders)) < 2 for holders in left):
                yield Violation("P53", f"A worker was retired, and left a file of `{table}` on fewer than two machines: {left}.", [reads[0], request])
                break
    lasting = [fault for fault in history.faults if fault.begin < request.begin - 15 and fault.end > request.end]
    gone = {node for fault in lasting if fault.kind == "kill" or (fault.kind == "unmounted input" and fault.how != "while running") for node in fault.nodes}
    for version in [] if request.force else history.attached(request.begin, request.end):
        if version.certain and not history.changed_during(version.request.table, request.begin, request.end) and request.worker not in history.unlisted(version, request.begin - 15):
            if any(request.worker in holders and set(holders) <= gone | {request.worker} for holders in version.request.holders):
                yield Violation("P53", "A worker was retired with the last copy of an attached file.", [version.request, *lasting, request])
                break


def replacements(history, judged):
    replaced, reported = {}, set()
    for request in sorted(history.requests, key=lambda request: request.end):
        if request.command == "replace-coordinator":
            judged["replacements"] += 1
            if request.code == 0:
                replaced[request.words[1]] = request
            elif request.last:
                yield Violation("P71", "A replacement did not end, though every node was healthy.", [request])
        judged["requests to a replaced majority"] += bool(request.haunted)
        if request.haunted and (request.code == 0 or request.error_kind == "no_such_table"):
            yield Violation("P54", "A replaced coordinator made a majority with a minority of the others.", [request])
        for address in [request.reply.get("leader"), *(node["address"] for node in request.reply.get("coordinators", []))] if request.command == "status" else []:
            if (last := replaced.get(address)) and last.end < request.begin and last not in reported:
                if not any(other.new == last.old and last.end < other.begin < request.end for other in history.events["ask"]):
                    reported.add(last)
                    yield Violation("P54", "A replaced coordinator still leads or is listed.", [last, request])
        for last in replaced.values() if request.command == "status" and request.code == 0 else []:
            is_due = last.end < request.begin and not any(other.old == last.new and last.end < other.begin < request.end for other in history.events["ask"])
            if is_due and last not in reported and last.words[2] not in [node["address"] for node in request.reply["coordinators"]]:
                reported.add(last)
                yield Violation("P54", "A coordinator that has taken another's seat is not listed.", [last, request])


def given_up(history, time):
    """The attached tables whose last holder of some file may have been retired by force."""
    forced = lambda version: {fault.nodes[0] for fault in history.faults_during(version.request.begin, time) if fault.force}
    return {version.request.table for version in history.attached(time, time) for holders in version.request.holders if set(holders) & forced(version) and set(holders) <= history.unlisted(version, time)}


def may_stop_a_node(fault, exit):
    """The round `rot` is on record as a pulled disk with a `how`. A worker must outlive damage to single files, and a disk that fills up after it has started."""
    return (fault.kind == "pulled disk" and not fault.how) or (fault.kind == "full disk" and exit.time - (exit.age or 0) > fault.begin - 0.1)


def nodes(history, judged):
    settings, reported = history.settings, set()
    for exit in history.events["exit"]:
        judged["lives of nodes"] += 1
        own_disk = any(exit.node in fault.nodes and may_stop_a_node(fault, exit) for fault in history.faults_during(exit.time - 2, exit.time))
        if exit.node in [*settings["racks"], *settings.get("ephemeral", [])] and exit.peak_kib > (settings["memory_mib"] + 64) * 1024:
            yield Violation("P44", f"A worker with --memory {settings['memory_mib']}MiB reached {exit.peak_kib // 1024} MiB.", [exit])
        was_seen_up = exit.sent == "SIGTERM" and any(0 < exit.time - exit.seconds - settled.time < exit.age for settled in history.events["settled"])
        if exit.sent == "SIGTERM" and (exit.age > 5 or was_seen_up) and (exit.code != 0 or exit.seconds > 35):
            yield Violation("P46", "A node did not exit with 0 in time after SIGTERM.", [exit])
        if not exit.sent and not (own_disk and exit.code in (1, 2)) and (key := (exit.node, history.calm_after(exit.time))) not in reported:
            reported.add(key)
            mangled = any(exit.node in fault.nodes and fault.kind == "mangled disk" for fault in history.faults_during(exit.time, exit.time))
            yield Violation("P41", "A node could not run on a damaged disk.", [exit]) if mangled else Violation("P42", "A node ended by itself.", [exit])
    for settled in history.events["settled"]:
        judged["recoveries"] += 1
        faults = history.faults_during(settled.time - settings["settle_seconds"] - 20, settled.time)
        if settled.away:
            yield Violation("P41", "Nodes did not come back after every fault had ended.", [*faults, settled])
        elif settled.strangers:
            yield Violation("P41", "Workers that do not run are shown as up.", [*faults, settled])
        elif set(settled.short) - given_up(history, settled.time):
            rack_lost = any(len(history.places("machines", fault.destroys)) > 1 for fault in faults)
            yield Violation("P29" if rack_lost else "P30", "Tables stayed short of copies after every fault had ended.", [*faults, settled])
    for end in history.events["end"]:
        if end.changed_inputs:
            yield Violation("P33", "Input files were written or removed.", [end])
        if end.panics:
            yield Violation("P42", f"A node panicked: {end.panics[0]}", [end])
        if end.garbage:
            yield Violation("P36", f"{len(end.garbage)} stored files outlived every table and job by two minutes.", [end])


CHECKS = [replies, outcomes, rows, one_order, listings, copies, kept_results, completion, blame, lateness, patience, orphans, carrying_on, in_vain, expectations, errands, bouts, censuses, refreshes, priorities, summaries, recoveries, lake, losses, hints, store, retirements, replacements, nodes]


def check(history):
    """One bug is one violation, so the two widest checks report only requests that no other has."""
    judged = Counter()
    violations = [violation for one in CHECKS for violation in one(history, judged)]
    reported = {event for violation in violations for event in violation.events}
    return violations + [violation for one in (exit_codes, enough) for violation in one(history, judged) if violation.events[0] not in reported], judged


def describe(event):
    span = f"line {event.line}, {event.begin:.2f}" + (f" to {event.end:.2f} s" if event.end < 1e9 else " s")
    if event.words:
        listed = " ".join(f"{table['name']}={table['rows']}" for table in event.reply.get("tables", []))
        answer = event.reply.get("error") or event.found or event.unreadable or {key: event.reply[key] for key in ("state", "rows") if key in event.reply} or listed or event.stderr
        return f"{span}: {event.client}: {' '.join(word for word in event.words if not word.startswith('pool/'))} {event.numbers or ''}-> exit {event.code}, {answer}"[:700]
    return f"{span}: { {key: value for key, value in vars(event).items() if value and key not in ('line', 'time', 'begin', 'end', 'mended')} }"[:900]


def tally(counter):
    return ", ".join(f"{count} {name}" for name, count in counter.items() if count) or "none"


def report(path, show_all=False):
    with open(path) as file:
        lines = [json.loads(line) for line in file]
    if lines[-1]["event"] == "unsuited":
        print(f"NO VERDICT: this binary does not give {', nor '.join(lines[-1]['missing'])}. See README.md.")
        return 2
    history = History(lines, Oracle(lines[0]["settings"]))
    violations, judged = check(history)
    save(count(history, judged, violations), Path(path).parent)
    by_promise = defaultdict(Counter)
    for violation in sorted(violations, key=lambda violation: (int(violation.promise[1:]), violation.events[-1].begin)):
        last, rounds = max(violation.events, key=lambda event: event.time), by_promise[violation.promise]
        rounds[history.round_of(last)] += 1
        if not show_all and (rounds[history.round_of(last)] > 2 or rounds.total() > 2 * SHOWN_AT_MOST):
            continue
        print(f"{violation.promise}, {history.round_of(last)}: {violation.sentence}")
        faults = [fault for fault in history.faults_during(last.begin - 10, last.end if last.words else last.begin) if fault not in violation.events]
        for event in violation.events[-2 * SHOWN_AT_MOST :] + faults[-SHOWN_AT_MOST:]:
            print(f"    {describe(event)}")
    jobs = [request for request in history.requests if request.command in SUBMITS]
    working = jobs + [request for request in history.requests if request.command in READS]
    landed = [fault for fault in history.faults if any(request.begin < fault.begin < request.end for request in working)]
    commits = [job.commit.end for job in history.jobs.values() if job.commit]
    print(f"\nSeed {history.settings['seed']}: {lines[-1]['time'] / 60:.1f} minutes, {len(history.events['round'])} rounds, {len(history.requests)} requests.")
    print(f"Rounds: {tally(Counter(round.name for round in history.events['round']))}.")
    for command in dict.fromkeys(request.command for request in history.requests):
        print(f"  {command}: {tally(Counter(f'with exit {request.code}' for request in history.requests if request.command == command))}")
    print(f"{len(history.faults)} faults, of which {len(landed)} began during a job or a read: {tally(Counter(fault.kind for fault in landed))}.")
    print(f"{sum(any(abs(fault.begin - commit) < 0.05 for commit in commits) for fault in history.faults)} faults began within 50 ms of a commit.")
    print(f"{len(commits)} jobs committed, and {sum(any(request.begin < fault.begin < request.end for fault in landed) for request in jobs if request.code == 0)} successful submissions were struck by a fault.")
    print(f"Reached: {tally(Counter(name for event in history.events['reached'] for name in event.mechanisms))}. Losses of power undid {sum(event.writes for event in history.events['undone'])} writes.")
    print(f"Judged: {tally(judged)}.")
    print(f"Violations: {len(violations) or 'none'}." + " Only the first of each kind are shown above, unless with --all." * (not show_all and len(violations) > 2))
    for promise, rounds in by_promise.items():
        print(f"  {promise}: {tally(rounds)}")
    if not history.events["end"] or not all(judged[name] for name in ("reads against DuckDB", "counts of copies", "counts of the copies of joins' results", "jobs that had to succeed", "Delta and Iceberg versions against DuckDB")):
        print("NO VERDICT: the run was cut short, or some check had nothing to judge.")
        return 1 if violations else 2
    return 1 if violations else 0
