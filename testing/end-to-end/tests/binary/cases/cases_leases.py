"""Versions that readers keep with leases."""

import random
from pathlib import Path

from rig import arrow, awaited, case, cluster, known_issue, unless, until, write


@case
@known_issue("B955", "it has read")
def a_restarted_worker_reads_a_file_once_however_many_versions_name_it() -> str | None:
    size = 8 << 20
    write("t/0.parquet", k=range(8192), pad=[random.randbytes(size // 8192) for _ in range(8192)])
    with cluster(2) as nodes:
        nodes.must("load", "t", "t")
        for _ in range(8):
            arrow("cat", "t", "--where=k = 1", "--lease=1h", *nodes.flags)
            nodes.must("sql", "INSERT INTO t (k) VALUES (-1)")
        nodes.take_down("w0")
        nodes.add("w0")
        awaited(lambda: nodes.json("status").get("short") == [])
        counts = Path(f"/proc/{nodes.processes['w0'].pid}/io")
        read = until(lambda: int(counts.read_text().split()[1]) > 4 * size, 60)
        return unless(not read, "it has read its store over four times")
