"""Checks that exit codes and listings agree with what is seen before and after them."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from history import History, Violation


def exit_codes(history: History, judged: Counter[str]) -> Iterator[Violation]:
    cancels = [ask for ask in history.events["ask"] if ask.command == "cancel"]
    for cancel in cancels:
        if cancel.code == 0 and cancel.reply.get("state") == "running":
            yield Violation("P21", "A job is still running after a cancel.", [cancel])
    for name, job in history.jobs.items():
        for seen in [it for it in job.sightings if it.state == "cancelled"][:1]:
            if not any(it.job == name and it.begin < seen.end for it in cancels):
                yield Violation("P21", "A job was cancelled unasked.", [seen.request])
        if all(it.words == job.submissions[0].words for it in job.submissions):
            yield from refusals(history, job, judged)


def refusals(history: History, job: Any, judged: Counter[str]) -> Iterator[Violation]:
    """After exit code 1, a job neither runs nor commits. After 2, only a later command can start it."""
    for request in job.submissions:
        if request.code not in (1, 2) or request.error_kind == "job_outdated":
            continue
        judged["failures that had to be final"] += 1
        for seen in job.sightings:
            if seen.begin < request.end or seen.state not in ("running", "committed"):
                continue
            others = [it for it in job.submissions if it is not request and it.begin < seen.end]
            is_new = request.code == 2 and any(it.end > request.begin for it in others)
            # `outcomes` and `submissions` judge a job that had committed by then.
            if not is_new and not (job.commit and job.commit.end < request.begin):
                sentence = f"A job is {seen.state}, though a command said that it had failed."
                yield Violation("P24", sentence, [request, seen.request])
                return


def listings(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """`tables` shows only what some command has named. A version stays until its table changes, and never returns."""
    named: dict[str, float] = {}
    for ask in history.events["ask"]:
        for word in [ask.table, *(ask.words or [])]:
            named.setdefault(word, ask.begin)
    seen = defaultdict(list)
    for request in history.requests:
        for table in request.reply.get("tables", []) if request.command == "tables" else []:
            name = table["name"]
            # A name with other characters is an alias of `recover`, or the engine's own. The Python package makes those of errands.
            is_known = named.get(name, request.end) < request.end or name.startswith("errand")
            if not is_known and name.isidentifier():
                named[name] = 0
                yield Violation("P16", f"`{name}` is listed, and nobody made it.", [request])
            if name in history.on_table and "version" in table:
                seen[name].append((table["version"], request))
    for name, sightings in seen.items():
        ended: dict[str, Any] = {}
        for (old, first), (new, second) in itertools.pairwise(sightings):
            judged["versions in listings"] += 1
            changed = history.changed_during(name, first.begin, max(first.end, second.end))
            if old != new and not changed:
                sentence = f"`{name}` has another version, though nothing changed it."
                yield Violation("P19", sentence, [first, second])
            elif new in ended and ended[new].end < second.begin:
                sentence = f"`{name}` is back at a version that had been replaced."
                yield Violation("P19", sentence, [ended.pop(new), second])
            if old != new and first.end < second.begin:
                ended.setdefault(old, second)
