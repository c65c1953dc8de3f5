"""What one client does in a round of `mixtures.py`: joins into a new table, in a race with something."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from clients import Client
from nemesis import Nemesis

LOADED, ATTACHED = ["scans20", "parcels20"], ["scans21", "parcels21"]
Job = tuple[list[str], dict[str, Any]]


def race(first: Callable[[], object], delay: float, second: Callable[[], object]) -> None:
    with ThreadPoolExecutor() as pool:
        running = pool.submit(first)
        time.sleep(delay)
        second()
    running.result()


class Script:
    def __init__(self, it: Nemesis, number: int) -> None:
        self.it, self.number, self.table = it, number, f"joined{number}"
        self.client = Client("operator", it.load)
        self.client.rng.seed(it.rng.random())
        rng = self.client.rng
        self.first, self.second = self.join(False), self.join(rng.random() < 0.7)
        self.soon, self.later = rng.uniform(0, 0.15), rng.uniform(0, 5)
        self.coin = rng.random() < 0.5
        self.run = partial(rng.choice(STORIES), self)
        it.results.append(self.table)

    def join(self, replace: bool, inputs: list[str] | None = None) -> Job:
        inputs = inputs or self.client.rng.sample(self.client.rng.choice([LOADED, ATTACHED]), 2)
        words, meaning = self.client.prepare("join", self.table, replace, inputs=inputs)
        return words, meaning

    def submit(self, job: Job, **options: Any) -> None:
        self.it.load.jobs.append(job)
        self.client.ask(job[0], **job[1], **options)

    def submit_first(self) -> None:
        self.submit(self.first)

    def read(self) -> None:
        self.client.read(self.table)

    def drop(self, table: str) -> None:
        self.client.ask(["drop", table], table=table)

    def join_and_read(self) -> None:
        self.submit_first()
        self.client.export(self.table, (self.it.record.now(), self.it.cluster.held()))

    def submit_twice(self) -> None:
        race(self.submit_first, self.soon if self.coin else self.later, self.submit_first)
        self.submit_first()

    def race_for_a_table(self) -> None:
        race(self.submit_first, self.soon, partial(self.submit, self.second))
        self.read()

    def replace_while_read(self) -> None:
        self.join_and_read()
        replace = partial(self.submit, self.join(True))
        race(replace, self.later / 4, lambda: [self.client.read(self.table) for _ in range(3)])

    def cancel(self) -> None:
        job = self.first[1]["job"]
        race(self.submit_first, self.later, partial(self.client.ask, ["cancel", job], job=job))
        self.read()
        self.submit(self.first if self.coin else self.second)

    def kill_the_client(self) -> None:
        self.submit(
            self.first, meanwhile=self.it.killer(self.soon if self.coin else self.later / 2)
        )
        self.submit(self.second if self.coin else self.first)

    def drop_while_read(self) -> None:
        self.join_and_read()
        self.client.export(self.table, meanwhile=self.it.killer(self.soon * 3))
        race(self.read, self.soon, partial(self.drop, self.table))

    def change_an_input(self) -> None:
        right = f"parcels{self.number}"
        self.it.results.append(right)
        load = partial(self.client.write, "load", right, read=0)
        load()
        join = partial(self.submit, self.join(False, [ATTACHED[0], right]))
        race(join, self.later / 3, load if self.coin else partial(self.drop, right))


STORIES = [
    Script.join_and_read,
    Script.submit_twice,
    Script.race_for_a_table,
    Script.replace_while_read,
    Script.cancel,
    Script.kill_the_client,
    Script.drop_while_read,
    Script.change_an_input,
]


def four_scripts(it: Nemesis, begin: Callable[[], None]) -> None:
    """Calls `begin` once the inputs are there. A reader streams one of those all the while."""

    def make(table: str) -> None:
        command = "attach" if table in ATTACHED else "load"
        flags = ["--min-copies", "2"] * (table in ATTACHED)
        it.operator.write(command, table, read=0, flags=flags, files=12)

    with ThreadPoolExecutor(4) as pool:
        it.results += LOADED + ATTACHED
        list(pool.map(make, LOADED + ATTACHED))
        scripts = [Script(it, number) for number in range(30, 34)]
        begin()
        runs = [pool.submit(script.run) for script in scripts]
        while not all(run.done() for run in runs):
            it.operator.cat(it.rng.choice(LOADED + ATTACHED))
    for run in runs:
        run.result()
