#!/usr/bin/env python3
"""Prints the table of where the time went, with a column for each of the given runs.

A run is the folder that the client of `fleet.py scenario` leaves in its `--logs`.
docs/development/fleet.md says how each figure is counted.
"""

import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any

import duckdb
from digest import quote

# A resource that is used this much in a second is taken to be full.
FULL = 0.85
# A receiver with fewer pulls in flight has nothing more that it could ask for.
PULLS_IN_FLIGHT = 8
# A machine is slower if the median one is so many times as fast.
MARGIN = 1.2
PHASES = {
    "scan": "Scan",
    "pull": "Shuffle",
    "join": "Join",
    "copy": "Second copy",
    "read back": "Read-back",
}
SHARES = {
    "computing": "Computing",
    "sending": "Sending or receiving",
    "disk": "On disk",
    "sender's core": "Waiting for a sender whose cores are full",
    "sender's link": "Waiting for a sender whose link is full",
    "sender's fault": "Waiting for a sender that has a fault",
    "sender's answer": "Waiting for a sender with time to spare",
    "scans": "Waiting for others' scans, with too little to pull",
    "tasks": "Waiting with too little to pull, after the scan",
    "end": "Waiting for others to finish",
}

# One row for each worker and second, with the part of each resource that it used.
USE = f"""
CREATE TABLE used AS
WITH parts AS (
    SELECT worker, second, has_fault,
        least(1, (machine_cpu_seconds + stolen_seconds) / cores / seconds) AS cpu,
        least(1, in_bytes / in_rate / seconds) AS inbound,
        least(1, out_bytes / out_rate / seconds) AS outbound,
        least(1, device_busy_seconds / seconds) AS disk
    FROM steps
)
SELECT *, greatest(cpu, inbound, outbound, disk) AS busy,
    CASE busy WHEN cpu THEN 'computing' WHEN disk THEN 'disk' ELSE 'sending' END AS fullest,
    CASE WHEN has_fault THEN 'sender''s fault'
         WHEN greatest(inbound, outbound) >= {FULL} THEN 'sender''s link'
         WHEN cpu >= {FULL} THEN 'sender''s core'
         ELSE 'sender''s answer' END AS as_sender
FROM parts"""

# Each second is divided among the keys of SHARES. The fullest resource gets the part that it was
# used for. The rest is waiting, which the pulls in flight share by the state of their senders.
DIVISION = f"""
CREATE TABLE division AS
WITH spans AS (
    SELECT worker, peer, ended - took AS began, ended,
        unnest(generate_series(greatest(0, ended - took) // 1000, ended // 1000)) AS second
    FROM events WHERE kind = 'pull' AND peer IS NOT NULL
), flights AS (
    SELECT s.worker, s.second, as_sender,
        sum(least(ended, 1000 * s.second + 1000) - greatest(began, 1000 * s.second)) / 1000 AS pulls
    FROM spans s JOIN used u ON u.worker = s.peer AND u.second = s.second GROUP BY ALL
), totals AS (
    SELECT worker, second, sum(pulls) AS all_pulls FROM flights GROUP BY ALL
)
SELECT worker, second, fullest AS share, busy AS part FROM used
UNION ALL
SELECT worker, second, as_sender, (1 - busy) * pulls / greatest(all_pulls, {PULLS_IN_FLIGHT})
FROM flights JOIN totals USING (worker, second)
    JOIN (SELECT worker, second, busy FROM used) USING (worker, second)
UNION ALL
SELECT worker, second,
    CASE WHEN second < (SELECT max(finished) FROM phases WHERE kind = 'scan') THEN 'scans'
         WHEN second < finished THEN 'tasks' ELSE 'end' END,
    (1 - busy) * greatest(0, 1 - coalesce(all_pulls, 0) / {PULLS_IN_FLIGHT})
FROM used LEFT JOIN totals USING (worker, second)
    LEFT JOIN (FROM phases WHERE kind = 'pull') USING (worker)"""

COUNTERS = (
    "machine_cpu_seconds",
    "node_cpu_seconds",
    "stolen_seconds",
    "in_bytes",
    "out_bytes",
    "device_busy_seconds",
    "device_read_bytes",
    "retransmitted_segments",
)


class Run:
    """The record of one run, in the tables `events`, `steps`, `phases`, `used` and `division`."""

    def __init__(self, folder: Path) -> None:
        self.figures = json.loads((folder / "figures.json").read_text())
        self.db = duckdb.connect()
        self.db.execute("SET enable_progress_bar = false")
        growth = ", ".join(f"lead({name}) OVER later - {name} AS {name}" for name in COUNTERS)
        self.db.execute(f"""
            CREATE TABLE machines AS FROM {quote(folder / "machines.parquet")};
            CREATE TABLE events AS SELECT * EXCLUDE filename
                FROM read_parquet({quote(folder / "events/*.parquet")}, filename = true) e
                JOIN (SELECT host, worker FROM machines)
                ON host = parse_filename(e.filename, true)
                -- Rebalancing follows the commit.
                WHERE ended <= {round(1000 * self.figures["seconds"])};
            UPDATE events SET kind = 'scan again' FROM (
                SELECT detail AS split, min(ended) AS first FROM events WHERE kind = 'scan' GROUP BY ALL
            ) WHERE kind = 'scan' AND detail = split AND ended > first;
            CREATE TABLE steps AS
                SELECT worker, cores, second, has_fault, in_rate, out_rate, {growth},
                    lead(seconds) OVER later - seconds AS seconds
                FROM {quote(folder / "samples.parquet")} JOIN machines USING (host)
                WHERE worker IS NOT NULL WINDOW later AS (PARTITION BY host ORDER BY second)
                QUALIFY lead(seconds) OVER later > seconds;
            CREATE TABLE phases AS
                SELECT worker, kind, max(ended) / 1000 AS finished, sum(kilobytes) AS kilobytes
                FROM events WHERE worker IS NOT NULL AND kind IN {tuple(PHASES)} GROUP BY ALL;
        """)
        if not self.rows("FROM phases WHERE kind = 'read back'"):
            # The read-back bypasses the page cache, so the devices' counters show it too.
            self.db.execute("""
                INSERT INTO phases
                SELECT worker, 'read back', max(second + 1), sum(device_read_bytes) / 1000 FROM steps
                WHERE device_read_bytes > 1e6
                    AND second + 1 > (SELECT max(finished) FROM phases WHERE kind = 'copy')
                GROUP BY worker""")
        self.db.execute(USE)
        self.db.execute(DIVISION)

    def rows(self, query: str) -> list[Any]:
        return list(self.db.execute(query).fetchall())

    def row(self, query: str) -> Any:
        return self.rows(query)[0]

    def column(self) -> dict[str, str]:
        return self.totals() | self.ends() | self.requests() | self.shares() | self.laggards()

    def totals(self) -> dict[str, str]:
        figures, summary = self.figures, self.figures["summary"]
        seconds, input_bytes = figures["seconds"], figures["input_bytes"]
        workers, cores = self.row("SELECT count(*), sum(cores) FROM machines WHERE worker NOT NULL")
        needed_bytes = summary["shuffled_bytes"] + summary["copied_bytes"] - summary["resent_bytes"]
        link_seconds = needed_bytes / (figures["links"] * figures["mbit"] * 1e6 / 8)
        cpu_seconds = figures["node_cpu_seconds"] / cores
        disk_seconds = self.row("SELECT sum(device_busy_seconds) FROM steps")[0] / workers
        limit = max(link_seconds, cpu_seconds, disk_seconds)
        called_slow = self.row("""
            SELECT count(DISTINCT peer) FROM events
            WHERE kind = 'a resource is slow' AND detail LIKE 'Link%' AND percent < 65
                AND peer NOT IN (SELECT worker FROM steps WHERE has_fault)""")[0]
        scans, rescans = (
            self.row(f"SELECT count(*) FROM events WHERE kind = '{it}'")[0]
            for it in ("scan", "scan again")
        )
        return {
            "Workers, and input": f"{workers}, {input_bytes / 1e9:.1f} GB",
            "Result": "; ".join(figures["problems"]) or f"{summary['rows']:,} rows, exact",
            "**Time**": f"**{seconds:.1f} s**",
            "**The limit**, and the time over it": f"**{limit:.1f} s, {seconds / limit:.2f}**",
            "Limit of the links": f"{link_seconds:.1f} s for {needed_bytes / 1e9:.1f} GB",
            "Limit of the cores": f"{cpu_seconds:.1f} s",
            "Limit of the disks": f"{disk_seconds:.1f} s",
            "Sent again, over the input": f"{summary['resent_bytes'] / input_bytes:.1%}",
            "Splits scanned again": f"{rescans / scans:.1%}",
            "Moves; sound links ever called slow": f"{summary['moves']:,}; {called_slow}",
        }

    def finished(self, kind: str) -> list[float]:
        """When half, nine tenths and all of the workers that took part in a phase had finished it."""
        quantiles = "quantile_disc(finished, [0.5, 0.9, 1])"
        return list(self.row(f"SELECT {quantiles} FROM phases WHERE kind = '{kind}'")[0] or [])

    def ends(self) -> dict[str, str]:
        return {
            f"{name} ended: 50%, 90%, last": ", ".join(f"{it:.1f}" for it in ends) + " s"
            for kind, name in PHASES.items()
            if (ends := self.finished(kind))
        }

    def requests(self) -> dict[str, str]:
        count, took, waited, size = self.row("""
            SELECT count(*), quantile_disc(took, [0.5, 0.99]), quantile_disc(waited, [0.5, 0.99]),
                quantile_disc(kilobytes, 0.5)
            FROM events WHERE kind = 'pull' AND peer IS NOT NULL""")
        copied = self.row("""
            SELECT quantile_disc(took + sync, [0.5, 0.99]) FROM events WHERE kind = 'copy'""")[0]
        pair = "{:,} ms, {:,} ms".format
        return {
            "Pulls, and their median size": f"{count:,}, {size:,} KB",
            "A pull: median, slowest 1%": pair(*took),
            "Its first byte: median, slowest 1%": pair(*waited),
            "A copy: median, slowest 1%": pair(*copied),
        }

    def shares(self) -> dict[str, str]:
        scanned, copied = ((self.finished(kind) or [0, 0])[1] for kind in ("scan", "copy"))

        def both(value: str, table: str, condition: str = "true") -> str:
            parts = (
                self.row(f"""
                    SELECT coalesce(sum({value}), 0) / (SELECT count(*) FROM used WHERE second < {end})
                    FROM {table} WHERE second < {end} AND {condition}""")[0]
                for end in (copied, scanned)
            )
            return "{:.1%} ({:.0%})".format(*parts)

        engine = "node_cpu_seconds / cores"
        return {
            "**Up to the 90%** of the copies (and of the scan)": f"{copied:.0f} s ({scanned:.0f} s)",
            **{
                name: both("part", "division", f"share = {quote(it)}")
                for it, name in SHARES.items()
            },
            "Use of the inbound links": both("inbound", "used"),
            "Use of the cores: the engine": both(engine, "steps"),
            "Use of the cores: all else": both(f"machine_cpu_seconds / cores - {engine}", "steps"),
            "Use of the cores: stolen": both("stolen_seconds / cores", "steps"),
            "Use of the disks": both("disk", "used"),
        }

    def laggards(self) -> dict[str, str]:
        return {
            f"{name}: why the last tenth were last": self.causes(kind)
            for kind, name in PHASES.items()
            if self.finished(kind)
        }

    def causes(self, kind: str) -> str:
        """Says what each of a phase's last workers did after the median one had finished."""
        workers = self.rows(f"""
            WITH ends AS (
                SELECT *, floor(median(finished) OVER ()) AS usual FROM phases WHERE kind = '{kind}'
            ), speeds AS (
                SELECT worker, any_value(speed) * (1 - sum(stolen_seconds) / sum(seconds * s.cores)) AS speed
                FROM ends JOIN machines USING (worker) JOIN steps s USING (worker)
                WHERE second <= finished GROUP BY worker
            )
            SELECT kilobytes / (SELECT median(kilobytes) FROM ends) AS work,
                speed / (SELECT median(speed) FROM speeds) AS pace,
                CASE WHEN bool_or(has_fault) THEN 'a fault'
                     WHEN avg(busy) < {FULL} THEN 'waiting for others'
                     WHEN mode(fullest) = 'sending' THEN 'more work for its link'
                     WHEN mode(fullest) = 'disk' THEN 'more work for its disk'
                     WHEN speed * {MARGIN} < (SELECT median(speed) FROM speeds) THEN 'a slower machine'
                     ELSE 'more work for its cores' END
            FROM ends JOIN speeds USING (worker) JOIN used USING (worker)
            WHERE second BETWEEN least(usual, finished) - 1 AND finished
            GROUP BY worker, finished, kilobytes, speed ORDER BY finished DESC, worker""")
        counts = Counter(cause for _, _, cause in workers[: max(1, len(workers) // 10)])
        listed = ", ".join(f"{cause} {count}" for cause, count in counts.most_common())
        work, pace, cause = workers[0]
        return (
            f"{listed}. The very last: {cause} (bytes {work:.2f}, speed {pace:.2f} of the median's)"
        )


def table(folders: list[Path]) -> str:
    columns = [Run(folder).column() for folder in folders]
    lines = [["", *(folder.name for folder in folders)], ["---"] * (len(folders) + 1)]
    for name in dict.fromkeys(name for column in columns for name in column):
        lines.append([name, *(column.get(name, "") for column in columns)])
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


if __name__ == "__main__":
    print(table([Path(folder) for folder in sys.argv[1:]]), end="")
