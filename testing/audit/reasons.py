"""Why a request may fail: for a reason of its own, or because the cluster lacked too much."""

import itertools
from typing import Any

from data import LAKE_TABLES, STORE, STORE_TABLES
from excuses import may_be_unchecked, stopped_unasked, stopped_unwitnessed
from history import (
    CANCELLED,
    FORESTALLED,
    READS,
    RECOVERY_SECONDS,
    SUBMITS,
    UNCONFIRMED,
    History,
    is_recalled_failure,
)

HARDSHIPS = ["nothing", "a machine", "a rack", "too much"]


def needs_the_store(history: History, request: Any, begin: float) -> bool:
    """Whether the faults of the store since `begin` concern this request. One that holds up a commit concerns only the joins that commit there."""
    faults = history.faults_during(begin - RECOVERY_SECONDS, request.end)
    if all(fault.kind.endswith("commit") for fault in faults if STORE in fault.nodes):
        return request.command == "join" and request.table in LAKE_TABLES
    tables = {request.table, request.left, request.right}
    is_a_job = request.command in (*SUBMITS, "dry run")
    return bool(history.settings.get("s3") and is_a_job and tables & {*LAKE_TABLES, *STORE_TABLES})


def is_a_majority(history: History, nodes: set[str]) -> bool:
    return 2 * len(nodes & history.coordinators) > len(history.settings["coordinators"])


def hardships(
    history: History, request: Any, begin: float, versions: list[Any], troubles: list[set[str]]
) -> list[str]:
    """How much a request that reads these versions lacks, for each set of troubled nodes."""
    settings = history.settings
    unlisted = {
        version: history.unlisted(version, request.end)
        for version in versions
        if version.request.command == "attach" and version.request.table not in STORE_TABLES
    }
    spared = set() if needs_the_store(history, request, begin) else {STORE}

    def lacks(nodes: set[str]) -> str:
        workers = nodes & set(settings["racks"])
        if (
            nodes & {STORE, request.client}
            or is_a_majority(history, nodes)
            or len(history.places("racks", workers)) > 1
            or any(
                set(holders) <= workers | others
                for version, others in unlisted.items()
                for holders in version.request.holders
            )
        ):
            return "too much"
        return HARDSHIPS[2 if len(history.places("machines", workers)) > 1 else bool(nodes)]

    return [lacks(nodes - spared) for nodes in troubles]


def stalls(history: History, begin: float, end: float) -> list[float]:
    """The seconds of each time in this span at which the audit's own machine stood still."""
    return [it.seconds for it in history.events["stall"] if begin < it.time < end + it.seconds]


def harmless(history: History, request: Any, versions: list[Any]) -> list[Any]:
    """The emptied disks that held nothing of these versions, which are attached or were made later.

    A refresh keeps older files, and a quorum that has been struck needs its witnesses' disks."""
    stored = [it.request for it in versions if it.request.command != "attach"]
    if not versions or any("--refresh" in it.words for it in [request, *stored]):
        return []
    return [
        fault
        for fault in history.faults
        if fault.kind == "wipe"
        and all(fault.end < it.begin for it in stored)
        and not struck_a_coordinator(history, fault.begin - RECOVERY_SECONDS, request.end)
    ]


def hardship(history: History, request: Any, begin: float, versions: list[Any]) -> str:
    """How much the cluster lacked at its worst, from `begin` until the request ended."""
    troubles = history.troubles(begin, request.end, harmless(history, request, versions))
    found = hardships(history, request, begin, versions, troubles)
    return "too much" if stalls(history, begin, request.end) else max(found, key=HARDSHIPS.index)


def seconds_lacking(history: History, request: Any, begin: float, versions: list[Any]) -> float:
    """For how long the cluster lacked too much, with no time added for a node to recover."""
    changes = [time for it in history.faults for time in (it.begin, it.end, it.mended)]
    edges = sorted({begin, request.end, *(it for it in changes if begin < it < request.end)})
    spans = list(itertools.pairwise(edges))
    spared = harmless(history, request, versions)
    troubles = [history.troubled(sum(span) / 2, recovery=0, harmless=spared) for span in spans]
    found = zip(spans, hardships(history, request, begin, versions, troubles), strict=True)
    lacking = sum(last - first for (first, last), lacked in found if lacked == "too much")
    return float(lacking + sum(stalls(history, begin, request.end)))


def was_publishing(history: History, job: Any, cancel: Any) -> bool:
    """A job cannot be cancelled while it writes to a table's log, and then only that log ends it: it commits, or another writer wins.
    Nor can it while a quorum that was formed again looks for its commit there."""
    if not any(submission.table in LAKE_TABLES for submission in job.submissions):
        return False
    if struck_a_coordinator(history, job.submissions[0].begin, cancel.end):
        return True
    return (
        not job.outcome
        or job.outcome.state == "committed"
        or job.outcome.request.error_kind in ("forestalled", "table_exists")
    )


def struck_a_coordinator(history: History, begin: float, end: float) -> bool:
    return any(set(it.nodes) & history.coordinators for it in history.faults_during(begin, end))


def was_given_up(history: History, request: Any) -> bool:
    """Whether a forced cancel had ended a job that writes to a table's log, and no other outcome had been seen before the request."""
    job = history.jobs[request.job]
    forced = any(
        other.force and other.job == request.job and other.code == 3 and other.begin < request.end
        for other in history.events["ask"]
    )
    is_known = any(
        sighting.state in ("committed", "failed", "cancelled") and sighting.end < request.begin
        for sighting in job.sightings
    )
    return forced and any(it.table in LAKE_TABLES for it in job.submissions) and not is_known


def lost_to_an_append(history: History, request: Any, begin: float, end: float) -> bool:
    return bool(request.replace) and any(
        not change.request.replace and change.begin < end and change.end > begin
        for change in history.changes(request.table)
    )


def own_reason(history: History, request: Any) -> bool | None:
    """Whether a request failed for a reason other than faults, or None if it gives no such reason.

    `one_order`, `outcomes` and `errands` check that those reasons are true."""
    kind, state = request.error_kind, request.reply.get("state")
    # A doubt explains why a job's exit code is 3 and not 1. It does not explain why the job failed.
    if request.code == 3 and request.command in SUBMITS:
        state = "cancelled" if CANCELLED in request.reply.get("error", "") else state
        kind = "forestalled" if FORESTALLED in request.reply.get("error", "") else kind
    if kind in ("table_exists", "no_such_table", "no_such_job") or state == "committed":
        return True
    if request.command == "job" and is_recalled_failure(request):
        return bool(history.loss_before(request))
    if (request.bad_filter or request.promise) and request.code == 2:
        return True
    if kind == "forestalled" and request.replace and request.table in LAKE_TABLES:
        return lost_to_an_append(history, request, history.failed_since(request), request.end)
    if request.code == 3 and request.command in (*SUBMITS, "cancel"):
        may_be_given_up = request.command in ("join", "cancel") and (
            was_given_up(history, request) or stopped_unasked(history, request)
        )
        is_in_doubt = stopped_unwitnessed(history, request) or may_be_unchecked(history, request)
        if may_be_given_up or (request.command == "cancel" and is_in_doubt):
            return True
    if kind == "too_late":
        return was_publishing(history, history.jobs[request.job], request)
    if request.watches and kind == "withdrawn":
        return any(
            it.errand == request.errand and it.began < request.end and it.time > request.begin
            for it in history.events["night"]
        )
    if request.command in READS:
        changed = history.changed_during(request.table, request.begin, request.end)
        return bool(changed and kind == "withdrawn")
    if request.command in SUBMITS:
        asks, rivals = history.events["ask"], history.jobs[request.job].submissions
        was_asked = any(it.command == "cancel" and it.job == request.job for it in asks)
        is_shared = any(it.words != request.words and it.begin < request.end for it in rivals)
        return (state == "cancelled" and was_asked) or is_shared or None
    if request.command == "cancel" and UNCONFIRMED in request.reply.get("error", ""):
        return False
    return None


def has_a_reason(history: History, request: Any) -> bool:
    """A repeat may give the error of its job, and a fault of a coordinator may leave an outcome unknown. `failures.enough` judges those."""
    if (reason := own_reason(history, request)) is not None:
        return reason
    if request.command in SUBMITS:
        return request is not history.jobs[request.job].submissions[0]
    return request.code == 3 and struck_a_coordinator(history, request.begin, request.end)
