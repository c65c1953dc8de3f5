"""Judges the bouts of `rivals.py`. A *bid* is one run of one command, with DuckDB's answer for each pair of editions of its inputs."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from typing import Any, NamedTuple

from history import Event, History, Violation
from order import ABSENT, misfits

NEED_A_TABLE = ("table_exists", "job_outdated", "forestalled")
Spans = dict[int, tuple[float, float]]


class Table(NamedTuple):
    rows: tuple[int, ...]
    is_refreshable: bool


def grouped(events: list[Any], field: str) -> dict[str, list[Any]]:
    groups = defaultdict(list)
    for event in events:
        groups[getattr(event, field)].append(event)
    return groups


def spans_of_editions(history: History) -> Spans:
    """When each may have been current."""
    return {
        edition.line: (edition.began, later.time if later else inf)
        for editions in grouped(history.events["edition"], "input").values()
        for edition, later in zip(editions, [*editions[1:], None], strict=True)
    }


def truths(bids: list[Any], spans: Spans, end: float) -> list[dict[str, Any]]:
    """The answers for the inputs that were current at some time from the first of these bids until `end`."""
    begin = min(bid.began for bid in bids)
    return [
        truth
        for truth in bids[0].truths
        if all(spans[line][0] < end and spans[line][1] > begin for line in truth["of"])
    ]


def after(state: Any, mode: str, rows: list[int]) -> list[Table]:
    """What a write leaves of a table, or nothing if it has no right to it."""
    if mode == "append" and state is not ABSENT:
        return [state._replace(rows=(state.rows[0] + rows[0], (state.rows[1] + rows[1]) % 2**64))]
    has_right = state is ABSENT or mode == "replace" or (mode == "refresh" and state.is_refreshable)
    return [Table(tuple(rows), mode == "refresh")] * has_right


def write(event: Any, end: float, ways: list[tuple[str, list[int]]], is_sure: bool = True) -> Any:
    def leaves(state: Any) -> list[Table]:
        return [table for way in ways for table in after(state, *way)]

    step = {"begin": event.began, "end": end, "optional": not is_sure}
    return Event(request=event, fits=leaves, leaves=leaves, results=leaves(ABSENT), **step)


def reading(look: Any) -> Any:
    states = [Table(tuple(look.rows), mark) for mark in (False, True)] if look.rows else [ABSENT]
    step = {"begin": look.began, "end": look.time}
    return Event(request=look, fits=states.__contains__, implies=states, **step)


def commit(verdict: Any, bids: list[Any], spans: Spans, steps: list[Any]) -> Iterator[Violation]:
    """Holds the bids for one job id against its outcome, and adds its write to `steps`."""
    winners = [bid for bid in bids if bid.code == 0]
    hopeful = winners or [bid for bid in bids if bid.code not in (1, 2)]
    is_sure = bool(winners) or verdict.state == "committed"
    if len({bid.typed for bid in winners}) > 1:
        yield Violation("P23", "One job id was reported committed for two commands.", winners)
    elif len({bid.rows for bid in winners}) > 1:
        yield Violation("P22", "Two runs of one command reported different results.", winners)
    if winners and verdict.state != "committed":
        yield Violation("P21", f"A committed job is {verdict.state}.", [*winners, verdict])
    if is_sure and not hopeful:
        yield Violation("P24", "A job committed, though each of its commands failed.", bids)
    if not hopeful or not (is_sure or verdict.state in ("unknown", "running")):
        return
    end = min([verdict.time, *(bid.ended for bid in winners)]) if is_sure else inf
    same = grouped(bids, "typed")
    fitting = [
        (mode, truth)
        for bid in hopeful
        for mode in {run.mode for run in same[bid.typed]}
        for truth in truths(same[bid.typed], spans, end)
        if bid.code != 0 or bid.rows == truth["rows"][0]
    ]
    first = min((run for bid in hopeful for run in same[bid.typed]), key=lambda run: run.began)
    if ways := [(mode, truth["rows"]) for mode, truth in fitting if truth["passes"]]:
        steps.append(write(first, end, ways, is_sure))
    elif is_sure and fitting:
        yield Violation("P186", "A job committed, though its check fails.", hopeful)
    elif is_sure:
        yield Violation("P2", "A job's count of rows fits no editions of its inputs.", bids)


def failure(bid: Any, own: list[Any], spans: Spans, steps: list[Any]) -> Iterator[Violation]:
    """Holds a failed bid against the others for its job id, and adds what it says of the table to `steps`."""
    same, kind = grouped(own, "typed")[bid.typed], bid.error_kind

    def fits(state: Any) -> bool:
        is_barred = any(not after(state, run.mode, [0, 0]) for run in same)
        return is_barred if kind == "table_exists" else state is not ABSENT

    if kind == "check_failed":
        if all(truth["passes"] for truth in truths(same, spans, bid.ended)):
            yield Violation("P186", "A check failed, though its inputs pass it.", [bid])
    elif kind == "job_name_taken":
        if not any(other.typed != bid.typed and other.began < bid.ended for other in own):
            yield Violation("P22", "An id is taken, though no other command has had it.", [bid])
    elif kind in NEED_A_TABLE or (kind == "bad_join" and "the table" in bid.error):
        begin = min(other.began for other in same)
        steps.append(Event(request=bid, begin=begin, end=bid.ended, fits=fits, implies=[]))
    else:
        yield Violation("P37", "A command failed, and no rival explains it.", [bid])


def bouts(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """All that is seen of a table fits one order of the jobs that committed, each of which had a right to the table as it then was."""
    spans, verdicts = spans_of_editions(history), grouped(history.events["verdict"], "job")
    looks, meddlings = (grouped(history.events[kind], "place") for kind in ("look", "meddling"))
    for place, bids in grouped(history.events["bid"], "place").items():
        judged["rival commands"] += len(bids)
        judged["checks that failed"] += sum(bid.error_kind == "check_failed" for bid in bids)
        judged["looks at contested tables"] += len(looks[place])
        judged["appends by another program"] += len(meddlings[place])
        steps = [write(it, it.time, [("append", it.rows)]) for it in meddlings[place]]
        steps += [reading(look) for look in looks[place] if not look.unreadable]
        wrong: list[Violation] = []
        for job, own in grouped(bids, "job").items():
            wrong += commit(verdicts[job][0], own, spans, steps)
            for bid in [bid for bid in own if bid.code in (1, 2, 3)]:
                wrong += failure(bid, own, spans, steps)
        yield from wrong
        for look in looks[place]:
            if look.unreadable:
                yield Violation("P16", "A table that rivals write could not be read.", [look])
        for step, _ in [] if wrong else list(misfits(steps))[:1]:
            writes = [it.request for it in steps if it.results and it.begin < step.end]
            sentence = f"No order of rightful writes, with DuckDB's rows, explains `{place}`."
            yield Violation("P20", sentence, list(dict.fromkeys([*writes, step.request])))
