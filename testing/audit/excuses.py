"""What `docs/reference/guarantees.md` allows a job that is held, that has not asked its table, that lacks witnesses, or that has outlived a majority of the coordinators."""

from typing import Any

from data import LAKE_TABLES
from history import RECOVERY_SECONDS, UNASKED, UNCHECKED, UNCONFIRMED, UNWITNESSED, History

PRIORITIES = ["low", "normal", "high"]
HOLDING_SECONDS = 6  # How long an urgent join may hold others after its work.
RUNS_ON = ("pause", "no descriptors")  # Any other fault of a coordinator may restart it.


def urgency(request: Any) -> int:
    words = [*request.words, "--priority", "normal"]
    return PRIORITIES.index(words[words.index("--priority") + 1])


def seconds_unheld(history: History, join: Any, until: float) -> float:
    """For how long no more urgent join can have held this one."""
    free, time = 0.0, join.begin
    for other in history.requests if join.was_held else []:
        if other.words[0] in ("join", "sql") and urgency(other) > urgency(join):
            job = history.jobs.get(other.job)
            end = job.outcome.end if job and job.outcome and other.code in (3, -9) else other.end
            free += max(0, min(other.begin, until) - time)
            time = max(time, end + HOLDING_SECONDS)
    return float(free + max(0, until - time))


def writes_a_log(job: Any) -> bool:
    return any(submission.table in LAKE_TABLES for submission in job.submissions)


def may_be_unasked(job: Any, request: Any) -> bool:
    """Whether nothing before this request has shown that the job's Delta or Iceberg table had answered."""
    earlier = [it.request.reply for it in job.sightings if it.end < request.begin]
    ended = ("committed", "failed", "cancelled")
    return writes_a_log(job) and not any(
        reply.get("fraction")
        or (reply.get("state") in ended and reply.get("error_kind") != "no_such_job")
        for reply in earlier
    )


def stopped_unasked(history: History, request: Any) -> bool:
    """Whether a cancel, or the join that it stopped, may exit with 3. The job must not commit then, unless it had stalled first."""
    job, asks = history.jobs[request.job], history.events["ask"]
    return (
        UNASKED in request.reply.get("error", "")
        and may_be_unasked(job, request)
        and bool(job.reopened or not job.commit)
        and any(
            it.command == "cancel" and it.job == request.job and it.begin < request.end
            for it in asks
        )
    )


def may_be_unchecked(history: History, request: Any) -> bool:
    """Whether a fault can have kept this request from looking in the table of a failed job."""
    faults = history.faults_during(request.begin - RECOVERY_SECONDS, request.end)
    return (
        UNCHECKED in request.reply.get("error", "")
        and writes_a_log(history.jobs[request.job])
        and (any(not it.ask for it in faults) or has_stalled(history, request))
    )


def has_stalled(history: History, request: Any) -> bool:
    begin = request.begin - RECOVERY_SECONDS
    return any(begin < it.time < request.end + it.seconds for it in history.events["stall"])


def may_have_new_leader(history: History, time: float) -> bool:
    """Whether the coordinator that led as this round began can have stopped leading by then."""
    rounds = history.events["round"]
    this = next((it for it in reversed(rounds) if it.time < time), None)
    if not this or not this.leader:
        return True
    return next((it for it in rounds if it.time >= time), this).leader != this.leader or any(
        this.leader in nodes
        or 2 * len(nodes & history.coordinators) >= len(history.settings["coordinators"])
        for nodes in history.troubles(this.time - RECOVERY_SECONDS, time)
    )


def may_lack_witnesses(history: History, request: Any) -> bool:
    """Whether a job's failure may not be final yet: nobody has been told that it is, and workers in two racks are in trouble or
    may still be looking for a new leader. A repeated cancel asks the witnesses again."""
    job, begin = history.jobs[request.job], request.begin - RECOVERY_SECONDS
    if job.outcome and job.outcome.end < request.begin and request.command != "cancel":
        return False
    return has_stalled(history, request) or any(
        len(history.places("racks", nodes)) > 1
        or (nodes & history.coordinators and may_have_new_leader(history, request.end))
        for nodes in history.troubles(begin, request.end)
    )


def stopped_unwitnessed(history: History, request: Any) -> bool:
    """Whether a cancel, or a command that waited for the job, may exit with 3 for lack of witnesses."""
    words = UNCONFIRMED if request.command == "cancel" else UNWITNESSED
    return words in request.reply.get("error", "") and may_lack_witnesses(history, request)


def had_no_witness(history: History, job: Any, sighting: Any) -> bool:
    """Whether every worker was dead or paused from a time when the job still ran until this sighting of it."""
    running = [it.begin for it in job.sightings if it.state == "running" and it.end < sighting.end]
    since = max(running, default=0) - RECOVERY_SECONDS
    faults = [it for it in history.faults if it.begin < since and it.end > sighting.end]
    stopped = {node for it in faults if it.kind in ("kill", "pause") for node in it.nodes}
    return stopped >= set(history.settings["racks"])


def awaits_its_command(history: History, job: Any, sighting: Any) -> bool:
    """Whether a job with a log to write may still be running: a majority has restarted, and no command has waited for it since."""
    asked = [it for it in job.submissions if it.begin < sighting.begin and it.code != 2]
    if not asked or not writes_a_log(job):
        return False
    left = max(it.end for it in asked if it is asked[0] or not it.killed) - RECOVERY_SECONDS
    restarts = [it for it in history.faults_during(left, sighting.end) if it.kind not in RUNS_ON]

    def restarted(time: float) -> set[str]:
        faults = [it for it in restarts if it.begin <= time <= it.end + RECOVERY_SECONDS]
        return {node for it in faults for node in it.nodes if node in history.coordinators}

    return any(
        2 * len(restarted(it.begin)) > len(history.settings["coordinators"]) for it in restarts
    )
