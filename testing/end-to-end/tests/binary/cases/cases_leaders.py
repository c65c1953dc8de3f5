"""Jobs whose leaders keep changing, or are cut off from workers that the other coordinators reach."""

import itertools
import os
import random
import select
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cases_lake import bucket
from rig import (
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    outcome,
    preloading,
    unless,
    until,
    write,
)


def cut_off_the_leader(nodes: Nodes) -> str:
    """From the workers that have `CUT`."""
    leader: str = nodes.leader()
    Path("cut").write_text(nodes.address(leader).partition(":")[0])
    return leader


@case
def a_refresh_that_cannot_be_planned_fails_though_its_leaders_keep_changing() -> str | None:
    """A standstill is carried from leader to leader, for two stall timeouts in all."""
    refresh = ["join", "t", "t", "--on=k", "--into=s3://lake/out/", "--refresh"]
    write("rows/0.parquet", k=range(10))
    with bucket() as lake, cluster(2, env=lake.env) as nodes:
        os.environ |= lake.env
        nodes.must("load", "t", "rows")
        nodes.must(*refresh)
        lake.fault = lambda request: time.sleep(3600)
        client = nodes.begin(*refresh, "--stall-timeout=8s", "--job-id=night", "--json")

        def state() -> str | None:
            """The refusal of a job that does not exist yet is `failed` too, but names no kind."""
            job = nodes.json("job", "night")
            return job["state"] if "kind" in job else None

        awaited(state)
        for _ in range(7):
            nodes.leader()
            if until(lambda: state() in ("failed", "unknown"), 5):
                ended = end(client)
                return unless(ended.code in (1, 3), f"the refresh {ended}")
            nodes.kill("c0")
            nodes.start("c0")
        return "after 35 s under leaders, a job with a stall timeout of 8 s has not ended"


@case
def an_append_gets_another_leader_if_its_own_is_cut_off_from_the_tables_holders() -> str | None:
    write("rows/0.parquet", k=range(100))
    with cluster(0, 3) as nodes:
        nodes.add("w0", "w1", env=preloading("faults.c", CUT="cut"))
        nodes.must("load", "t", "rows")
        nodes.add("w2", "w3", "w4")
        nodes.must("load", "later", "rows")
        cut_off_the_leader(nodes)
        words = ["sql", "SELECT 7::BIGINT AS k", "--into=t", "--append", "--stall-timeout=30s"]
        append = nodes.outcome(*words)
        return unless(append.code == 0, f"the append {append}")


@case
def a_join_that_advances_gets_another_leader_after_each_of_four_cuts() -> str | None:
    for number in range(12):
        keys = range(number * 1000, number * 1000 + 1000)
        write(f"rows/{number}.parquet", k=keys, pad=[random.randbytes(1000) for _ in keys])
    with cluster(0, 3) as nodes:
        workers = ["w0", "w1", "w2"]
        nodes.add(*workers)
        nodes.must("load", "t", "rows")
        nodes.kill(*workers)
        nodes.add(*workers, flags=("--bandwidth=2Mbit",), env=preloading("faults.c", CUT="cut"))
        words = ["join", "t", "t", "--on=k", "--suffixes=_l,_r", "--into=out", "--json"]
        join = nodes.begin(*words, "--stall-timeout=30s")
        for _ in range(4):
            Path("cut").unlink(missing_ok=True)
            if until(lambda: join.poll() is not None, 4):
                end(join).must()
                raise Missed("the join ended before the fourth cut")
            cut = cut_off_the_leader(nodes)
            until(lambda old=cut: nodes.leader() != old, 25)
        ended = end(join)
        return unless(ended.code == 0, f"the join {ended}")


@contextmanager
def losing_a_reply(address: str, number: int) -> Iterator[str]:
    """Leads to the address, and hangs up in place of the piece of this number that comes back."""
    host, port = address.split(":")
    replies = itertools.count()

    class Passage(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((host, int(port))) as node:
                while True:
                    source = select.select([node, self.request], [], [])[0][0]
                    piece = source.recv(1 << 16)
                    if not piece or source is node and next(replies) == number:
                        return
                    (self.request if source is node else node).sendall(piece)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Passage) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@case
def a_cancel_of_no_job_is_refused_for_good_whichever_reply_is_lost() -> str | None:
    with cluster(2) as nodes:
        for number, flags in itertools.product(range(6), [(), ("--force",)]):
            with losing_a_reply(nodes.address("c0"), number) as address:
                words = ["cancel", "nobody", *flags, "--coordinators", address, "--keys=keys"]
                if (cancel := outcome(*words)).code != 2:
                    return f"without reply {number}, the cancel {cancel}"
    return None
