"""Rounds on either side of "enough": jobs must end despite a fault, or must fail because of it."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from clients import Client
from nemesis import Fault, Nemesis, a_round


def impatient(it: Nemesis) -> Client:
    """Its requests are doomed, so they need not wait long."""
    client = Client("operator", it.load)
    client.rng, client.patience = it.rng, ["--stall-timeout", "10s"]
    return client


@a_round(2)
def lasting_faults(it: Nemesis) -> None:
    """A rack and a minority stay out until jobs have ended without them."""
    switch_fails = partial(it.cut, kind="in two")
    outages: list[Fault] = [it.killed, it.paused, it.wiped, it.without_power, switch_fails]
    with it.rng.choice(outages)(it.sharing("racks")), it.any_fault(it.minority()):
        it.work_through()


@a_round(1)
def too_little(it: Nemesis) -> None:
    """A join can commit neither without a quorum nor with one worker."""
    no_quorum = it.rng.sample(it.coordinators, len(it.coordinators) // 2 + 1)
    inputs = ["scans10", "parcels10"]
    it.operator.make(inputs)
    for nodes, code in (no_quorum, 3), (it.rng.sample(it.workers, len(it.workers) - 1), 1):
        with it.killed(nodes):
            impatient(it).write("join", "joined10", inputs=inputs, expected=("P39", [code, 3]))
        it.settle()
    for table in *inputs, "joined10":
        it.operator.ask(["drop", table], table=table)


@a_round(1)
def sleeping_holders(it: Nemesis) -> None:
    """Both holders of one file are paused, so no reader may take the rest for the whole table."""
    first, second, third = it.rng.sample(it.workers, 3)
    holders, client = [[first, third], [first, second], [second, third]], impatient(it)
    if it.operator.write("attach", "depots10", holders=holders) == 0:
        with it.paused([first, second]), ThreadPoolExecutor() as pool:
            stream = pool.submit(client.cat, "depots10", expected=("P18", [1, 3]))
            client.export("depots10", expected=("P17", [1, 3]))
            stream.result()
    it.operator.ask(["drop", "depots10"], table="depots10")


@a_round(1)
def unmounted_holders(it: Nemesis) -> None:
    """Both holders of one file lack their input, and the other files have two copies in sight."""
    pair, others = it.workers[:2], it.workers[2:4]
    with it.unmounted(pair), ThreadPoolExecutor() as pool:

        def attach(flags: list[str]) -> None:
            impatient(it).write("attach", "depots10", holders=[pair, others], flags=flags)

        list(pool.map(attach, [[], ["--min-copies", "2"]]))
    it.operator.ask(["drop", "depots10"], table="depots10")
