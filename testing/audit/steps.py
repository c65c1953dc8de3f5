"""Refreshes, appends and merges meet a death in each of their steps, as those show on the disks.

The other clients rest, so that every new file is the story's. The story's own checks judge the rows.
"""

import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from edits import FLAGS, LARGE, MERGE, one_editor
from errands import Errand
from nemesis import Nemesis, a_round
from nights import nights

STORIES: dict[str, Callable[[Errand], None]] = {
    "a refresh": partial(nights, into="cluster"),
    "an append": partial(one_editor, into="cluster", choices=FLAGS),
    "a MERGE": partial(one_editor, into="cluster", choices=[MERGE], sizes=[LARGE]),
}
STAGES = ["its first stage", "its second stage", "its third stage"]
STEPS = ["its start", *STAGES, "its links", "its manifest", "its witnessing", "its end"]
STORIES_AT_MOST = 3


class Signs:
    """What a job that begins now has left on the workers' disks."""

    def __init__(self, it: Nemesis) -> None:
        self.folders = {worker: it.cluster.data(worker) for worker in it.workers}
        self.older = {name for data in self.folders.values() for name in os.listdir(data / "store")}
        self.marks = {worker: self.marks_of(worker) for worker in it.workers}
        self.stages: list[str] = []

    def marks_of(self, worker: str) -> set[Path]:
        return set(self.folders[worker].glob("mark-*"))

    def look(self) -> dict[str, str]:
        """For each step that shows, a worker that takes part in it."""
        steps = {"its start": next(iter(self.folders))}
        for worker, data in self.folders.items():
            with suppress(OSError):
                for version in set(os.listdir(data / "store")) - self.older:
                    steps |= dict.fromkeys(self.steps_in(data / "store" / version), worker)
        for worker in self.folders:
            if (marks := self.marks_of(worker)) != self.marks[worker] and "its manifest" in steps:
                steps["its witnessing"] = worker
            self.marks[worker] = marks
        return steps

    def steps_in(self, folder: Path) -> list[str]:
        self.stages += [folder.name] * (folder.name not in self.stages)
        paths, stage = list(folder.iterdir()), self.stages.index(folder.name)
        steps = STAGES[stage : stage + 1]
        steps += ["its links"] * any(path.stat().st_nlink > 1 for path in paths)
        return steps + ["its manifest"] * (folder / "manifest.json").exists()


def strike_each_job(nemesis: Nemesis, kind: str, deck: list[tuple[str, str]], it: Errand) -> None:
    """A card names a step and who dies in it. It goes back under the deck if the job ends first."""
    ask, struck = it.client.ask, set[str]()

    def ask_and_strike(words: list[str], *more: Any, **meaning: Any) -> Any:
        is_aimed_at = {"--refresh", *FLAGS} & set(words) or words[1].startswith("MERGE")
        if not deck or not is_aimed_at or " ".join(words) in struck:
            return ask(words, *more, **meaning)
        struck.add(" ".join(words))
        (step, role), leader, signs = deck.pop(), nemesis.find_leader(), Signs(nemesis)
        with ThreadPoolExecutor() as pool:
            job = pool.submit(ask, words, *more, **meaning)
            time.sleep(it.rng.uniform(0.01, 0.05) * (step == "its start"))
            while not (worker := signs.look().get(step)) and not job.done():
                time.sleep(0.001)
            if step == "its end":
                worker = it.rng.choice(nemesis.workers)
            elif job.done() or not worker:
                deck.insert(0, (step, role))
                return job.result()
            it.load.record.add("reached", mechanisms=[f"a death in {kind}, at {step}"])
            victim = leader if leader and role == "leader" else worker
            with it.rng.choice([nemesis.killed, nemesis.without_power])([victim]):
                time.sleep(it.rng.uniform(0.2, 2))
            return job.result()

    it.client.ask = ask_and_strike  # type: ignore[method-assign]
    STORIES[kind](it)


@a_round(1)
def deaths_in_each_step(it: Nemesis) -> None:
    for kind in it.rng.sample(list(STORIES), len(STORIES)):
        deck = list(itertools.product(STEPS, ["leader", "worker"]))
        it.rng.shuffle(deck)
        with it.resting():
            for _ in range(STORIES_AT_MOST):
                if deck:
                    Errand(it.load, it.workers).run(partial(strike_each_job, it, kind, deck))
        it.settle()
