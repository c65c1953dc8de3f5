"""Checks that a failure had cause enough and names it, and that no command takes too long.

`check.completion` asks whether the cluster lacked too much near a request's end. These ask for how long.
"""

import itertools
import re
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import Any

from data import STORE, STORE_TABLES
from excuses import may_be_unchecked, seconds_unheld
from history import (
    OPERATIONS,
    READS,
    RECOVERY_SECONDS,
    SUBMITS,
    UNCHECKED,
    UNCONFIRMED,
    UNWITNESSED,
    History,
    Violation,
    stall_timeout,
)
from reasons import is_a_majority, own_reason, seconds_lacking, stalls

# Beyond its stall timeout, a command may need this long to do what it still can, and to say that it failed.
GRACE_SECONDS = 30
# The documents give no time for a command that has no `--stall-timeout`.
QUESTION_SECONDS = 30
JOBS = (*SUBMITS, "sql")


def lacks_witnesses(request: Any) -> bool:
    error = request.reply.get("error", "")
    return request.code == 3 and (UNWITNESSED in error or UNCONFIRMED in error)


def is_not_final(request: Any) -> bool:
    """Whether a job has failed, and exits with 3 since too few workers know that or its table has not answered."""
    is_unchecked = request.code == 3 and UNCHECKED in request.reply.get("error", "")
    return lacks_witnesses(request) or is_unchecked


def attempts(history: History, request: Any) -> list[Any]:
    """The commands that have asked for this same job, until this one."""
    if "--job-id" not in request.words:
        return [request]
    asks = history.events["ask"]
    return [it for it in asks if it.words == request.words and it.begin <= request.begin]


def for_faults(history: History) -> Iterator[Any]:
    """The requests that failed, and that only faults can excuse."""
    for request in history.requests:
        if request.killed or request.code not in (1, 2, 3) or request.command in OPERATIONS:
            continue
        # An errand that expects a failure has its own cause for it, which is not on record.
        if request.expected and request.command not in SUBMITS:
            continue
        # A failure that is not final must have had its cause all the same.
        is_stuck = is_not_final(request) and "no progress" in request.reply.get("error", "")
        if (own_reason(history, request) and not is_stuck) or request.error_kind == "job_outdated":
            continue
        earlier = attempts(history, request)[:-1]
        # A load ends with its client. `check.orphans` judges a join that was left to itself.
        if earlier and (request.words[0] in ("load", "attach") or was_left(earlier, request)):
            continue
        yield request


def was_left(earlier: list[Any], repeat: Any) -> bool:
    return repeat.code == 1 and any(
        (left.killed or left.code == 3) and left.end + RECOVERY_SECONDS < following.begin
        for left, following in itertools.pairwise([*earlier, repeat])
    )


def may_be_unanswered(history: History, request: Any, begin: float) -> bool:
    """Whether more than workers was struck. A quorum that has been struck may wait for workers that were already out."""
    since = min([begin, *(it.begin for it in history.faults_during(begin, request.end))])
    faults = history.faults_during(since - RECOVERY_SECONDS, request.end)
    others = {*history.coordinators, request.client, STORE}
    is_struck = any(others & set(it.nodes) for it in faults)
    return is_struck or any(since < it.time < request.end for it in history.events["stall"])


def had_no_quorum(history: History, request: Any) -> bool:
    faults = history.faults_during(request.begin - RECOVERY_SECONDS, request.end)
    faults = [it for it in faults if it.kind != "clock leap"]
    outs = [
        {node for it in faults if it.begin <= one.begin <= it.end for node in it.nodes}
        for one in faults
    ]
    return any(is_a_majority(history, out) or request.client in out for out in outs)


def has_too_few_witnesses(history: History, begin: float, end: float) -> bool:
    """A commit needs two fifths of the workers, and may wait for a second one."""
    workers = set(history.settings["racks"])
    fewest = min(len(workers - nodes) for nodes in history.troubles(begin, end))
    return fewest < max(2, 2 * len(workers) / 5) or bool(stalls(history, begin, end))


def is_excused(history: History, request: Any) -> bool:
    word, begin = request.words[0], attempts(history, request)[0].begin
    tables = [request.table] if request.command in READS else [request.left, request.right]
    versions = [it for name in tables if name for it in history.current(name, begin, request.end)]
    lacking = seconds_lacking(history, request, begin, versions)
    if word not in (*JOBS, *READS):
        awaits_witnesses = word == "cancel" or UNCONFIRMED in request.reply.get("error", "")
        if word == "drop":
            awaits_witnesses = has_too_few_witnesses(history, begin, request.end)
        needs_workers = awaits_witnesses or may_be_unanswered(history, request, begin)
        return had_no_quorum(history, request) or (needs_workers and lacking > QUESTION_SECONDS / 4)
    if request.code == 2:
        return False
    # A leap counts as a restart, but takes no time.
    faults = history.faults_during(begin - RECOVERY_SECONDS, request.end)
    leaps = [it for it in faults if it.kind == "clock leap"]
    if any(is_a_majority(history, set(it.nodes)) for it in leaps):
        return True
    is_unchecked = request.command in SUBMITS and may_be_unchecked(history, request)
    is_explained = lacks_witnesses(request) or is_unchecked or own_reason(history, request)
    if word in JOBS and request.code == 3 and not is_explained:
        if not may_be_unanswered(history, request, begin):
            return False
        # A job that is forgotten when most disks go back cannot be waited for.
        if any(it.kind == "old coordinators" for it in history.faults_during(begin, request.end)):
            return True
    return bool(lacking > min(stall_timeout(request, QUESTION_SECONDS), request.end - begin) / 4)


def enough(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """Only a lack that lasts for over a quarter of the stall timeout excuses a failure, and none excuses exit code 2."""
    for request in for_faults(history):
        needs_every_worker = request.words[0] == "attach" and "--min-copies" not in request.words
        if needs_every_worker and request.table not in STORE_TABLES and request.code != 2:
            continue
        judged["failures that needed a lasting lack"] += 1
        if not is_excused(history, request):
            sentence = "A request failed, though the cluster had enough for nearly all of its time."
            yield Violation("P37", sentence, [request])


def blame(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """A job whose client was cut off lacked that client."""
    expected = [it for it in history.requests if it.expected and it.error_kind == "stuck"]
    for request in dict.fromkeys([*for_faults(history), *expected]):
        if request.words[0] in JOBS and (request.code == 1 or is_not_final(request)):
            troubled = set().union(*history.troubles(request.begin, request.end))
            judged["errors that had to name their cause"] += 1
            names = r"\.parq|`segment |`night\d+/[^`]|\d+\.\d+\.\d+\.\d+|(s3|file)://"
            if (
                not re.search(names, request.reply.get("error", ""))
                and request.client not in troubled
            ):
                sentence = "A job that lacked something named no file and no machine."
                yield Violation("P40", sentence, [request])


def seconds_allowed(history: History, request: Any, begin: float, end: float) -> float:
    """For a span of a command's time in which no fault begins or ends."""
    waits = stall_timeout(request, QUESTION_SECONDS)
    if request.code == 0:
        # Work that advances may outlast a short stall timeout.
        return float(max(waits, 60 * (request.words[0] in (*JOBS, *READS))) + GRACE_SECONDS)
    all_full = any(
        it.kind == "full disk" and set(history.settings["racks"]) <= set(it.nodes)
        for it in history.faults_during(begin, end)
    )
    # While no worker can record a failure, the job's own wait is followed by its client's for that.
    waits_twice = request.words[0] in JOBS and (all_full or lacks_witnesses(request))
    return float(max(waits + GRACE_SECONDS, (2 * waits + 10) * waits_twice))


def lateness(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """A command's time starts again whenever a fault begins or ends, and stands still while a more urgent join may hold it.

    It has any time if it must share what is scarce."""
    everyone = len(history.settings["racks"])
    for request in history.requests:
        if request.code is None or request.end < request.begin + GRACE_SECONDS:
            continue
        faults = history.faults_during(request.begin, request.end)
        if any(
            it.kind == "store: rate limit"
            or len(it.slow or []) == everyone
            or (it.kind == "pause a client" and request.client in it.nodes)
            for it in faults
        ):
            continue
        judged["long commands"] += 1
        changes = [time for it in faults for time in (it.begin, it.end)]
        inside = [time for time in changes if request.begin < time < request.end]
        spans = itertools.pairwise(sorted([request.begin, request.end, *inside]))
        unheld = partial(seconds_unheld, history, request)
        if any(
            unheld(end) - unheld(begin) > seconds_allowed(history, request, begin, end)
            for begin, end in spans
        ):
            yield Violation("P39", "A command outlasted its stall timeout.", [request])
