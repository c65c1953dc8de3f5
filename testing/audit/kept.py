"""The results of errands that stay until their round ends, to be read with a rack down."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from history import History, Violation


class Kept(NamedTuple):
    errand: str
    table: str
    truth: Any


def read_kept(client: Any, kept: Kept) -> None:
    folder = Path(f"export{next(client.load.numbers)}")
    seen: dict[str, Any] = {}

    def look(_: bytes) -> dict[str, Any]:
        seen.update(client.look_at_folder(folder, kept.table, None))
        return {}

    words = ["export", kept.table, str(folder), *client.patience]
    if client.ask(words, look, errand=kept.errand, promise="P28")[0] == 0:
        client.record.add("kept", **kept._asdict(), found=seen.get("found"))


def kept_results(history: History, judged: Counter[str]) -> Iterator[Violation]:
    """Each is read with a rack down, once the cluster has called itself whole. `completion` judges a read that fails."""
    for kept in history.events["kept"]:
        judged["kept results of errands"] += 1
        if kept.found != kept.truth:
            yield Violation("P5", "A result has other rows while a rack is down.", [kept])
