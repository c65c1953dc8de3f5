"""Counts a record's requests, faults and checks, by kind and by promise, and adds up those of several records."""

import json
from collections import Counter, defaultdict
from pathlib import Path

from history import History, Violation

Tallies = defaultdict[str, Counter[str]]
FILE = "tallies.json"
# The promises that are at stake in what the checks call by these names. Claims and errands' requests name their own.
AT_STAKE = {
    "replies": "P24 P25 P39",
    "jobs": "P21 P32",
    "failures that a recovery had to remember": "P199",
    "failures that had to be final": "P24",
    "repeated job ids": "P22 P23 P108",
    "summaries against DuckDB": "P1 P2 P11 P13",
    "reads against DuckDB": "P1 P3 P4 P16 P17 P18",
    "steps put in one order": "P19 P20 P35",
    "versions in listings": "P19",
    "counts of copies": "P27 P29 P30 P89",
    "commits whose copies were counted on the disks": "P27",
    "kept results of errands": "P5 P28",
    "reads that had to succeed": "P28",
    "jobs that had to succeed": "P37",
    "questions that had to succeed": "P37",
    "errors that had to name their cause": "P40",
    "long commands": "P39",
    "waits": "P43",
    "joins that had to go on without their client": "P26",
    "long faults that had to be worked round": "P38",
    "dry runs and bad filters": "P8 P15",
    "rival commands": "P20 P22 P23 P127",
    "checks that failed": "P186",
    "reads of refreshed tables against DuckDB": "P178 P179",
    "reads of refreshed tables against DuckDB by DuckDB": "P190",
    "reads of refreshed tables against DuckDB by Polars": "P190",
    "reads of refreshed tables against DuckDB by deltalake": "P190",
    "reads of refreshed tables against DuckDB by cat --lease": "P190",
    "joins that were held": "P183",
    "sightings of held joins": "P184",
    "counts of matches against DuckDB": "P90 P121",
    "recoveries of the catalog": "P99 P100",
    "Delta and Iceberg versions against DuckDB": "P65 P68 P125 P128 P133",
    "joins that could have reported a lost commit": "P164",
    "version hints": "P133",
    "requests that the store failed or delayed": "P86",
    "retirements": "P69 P70",
    "files that a retired worker had held": "P53",
    "replacements": "P54 P71",
    "lives of nodes": "P42 P44 P46",
    "recoveries": "P30 P41",
}
STATEMENTS = ("INSERT", "DELETE", "UPDATE", "MERGE")
MODES = ("--refresh", "--append", "--replace-partitions", "--replicate", "--lease=10m")


def kind_of(words: list[str]) -> str:
    verbs = [verb for verb in STATEMENTS if words[0] == "sql" and words[1].startswith(verb)]
    return " ".join([words[0], *verbs, *(mode for mode in MODES if mode in words)])


def count(history: History, judged: Counter[str], violations: list[Violation]) -> Tallies:
    events, tallies = history.events, Tallies(Counter)
    tallies["Minutes"][f"seed {history.settings['seed']}"] = round(history.requests[-1].end / 60)
    tallies["Rounds"].update(it.name for it in events["round"])
    tallies["Requests"].update(kind_of(it.words) for it in history.requests)
    tallies["Exit codes"].update(f"with {it.code}" for it in history.requests)
    tallies["Faults"].update(it.kind for it in history.faults)
    tallies["Reached"].update(name for it in events["reached"] for name in it.mechanisms)
    tallies["Checks"].update(judged)
    promises = tallies["Checks by promise"]
    for name, numbers in AT_STAKE.items():
        promises.update(dict.fromkeys(numbers.split(), judged[name]))
    promises.update(it.promise for it in [*events["claim"], *history.requests] if it.promise)
    promises.update(it.expected[0] for it in history.requests if it.expected and not it.promise)
    promises.update(["P33", "P36", *["P64", "P87"] * history.settings["s3"]] * len(events["end"]))
    tallies["Violations"].update(it.promise for it in violations)
    return tallies


def save(tallies: Tallies, folder: Path) -> None:
    (folder / FILE).write_text(json.dumps(tallies))


def total(folders: list[Path]) -> Tallies:
    tallies = Tallies(Counter)
    for path in [folder / FILE for folder in folders if (folder / FILE).exists()]:
        for title, counts in json.loads(path.read_text()).items():
            tallies[title].update(counts)
    return tallies


def show(tallies: Tallies) -> None:
    for title, counts in tallies.items():
        found = (+counts).most_common()
        if title in ("Checks by promise", "Violations"):
            found.sort(key=lambda it: int(it[0][1:]))
        listed = "; ".join(f"{name}: {number:,}" for name, number in found) or "none"
        # One check can bear on several promises.
        whole = f", {counts.total():,} in all" * (title != "Checks by promise")
        print(f"\n{title}{whole}. {listed}.")
