"""The rounds in which clients are rivals, and in which the holders of a job's files die."""

from contextlib import ExitStack
from functools import partial
from typing import Any

from deaths import dying_holders
from errands import Errand
from rivals import bouts


def rival_clients(nemesis: Any) -> None:
    """No node is struck, but a store is slow, which gives races time."""
    with nemesis.in_store("slow answers", share=0.15) if nemesis.cluster.store else ExitStack():
        nemesis.run_errands([bouts] * 6)


def deaths_at_a_commit(nemesis: Any) -> None:
    """The other clients rest, so that every new file is the one job's."""
    with ExitStack() as resting:
        for turn in nemesis.load.turns.values():
            resting.enter_context(turn)
        for kind in nemesis.rng.sample(["load", "load", "refresh", "join"], 4):
            Errand(nemesis.load, nemesis.workers).run(partial(dying_holders, nemesis, kind))


CONTESTS = {play.__name__: (play, 2) for play in (rival_clients, deaths_at_a_commit)}
