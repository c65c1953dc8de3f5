"""Turns every machine's report of a scenario into a verdict, a line of `runs.jsonl`, and a few lines for people."""

import json
from statistics import mean

import dataset
import digest
import duckdb
from board import in_parallel

COLUMNS = 20
# The counters whose growth is summed over the workers.
TOTALS = ("in_bytes", "node_cpu_seconds", "machine_cpu_seconds", "stolen_seconds")
TOTALS += ("device_reads", "device_read_bytes", "device_writes", "device_written_bytes", "node_read_bytes")


def last_seconds(machine, scenario):
    """The time of the last run of a scenario on this input and at this link rate, or None."""
    path, name = machine.logs / "runs.jsonl", dataset.description(machine)["name"]
    runs = map(json.loads, path.read_text().splitlines()) if path.exists() else []
    # Older records call a scenario a night.
    key = lambda run: (run.get("scenario") or run["night"], run["stock"], run["mbit"])
    times = [run["seconds"] for run in runs if key(run) == (scenario, name, machine.options.mbit)]
    return times[-1] if times else None


def record(machine, outcome, summary, reports):
    """Checks the result, prints the figures, and appends them to `runs.jsonl`. Returns whether the result was right."""
    description, workers = dataset.description(machine), [reports[host] for host in machine.workers]
    problems = [summary["error"]] if "error" in summary else [w["problem"] for w in workers if "problem" in w]
    problems = problems or digest.find_problems([w["segments"] for w in workers], description["expected"])
    problems = problems or digest.find_lapses([w["spans"] for w in workers], {name for w in workers for name in w["segments"]})
    samples = [(w["reference_bytes_per_row"], digest.total(w["segments"].values())[0]) for w in workers if w["segments"]]
    bytes_per_row = sum(size * rows for size, rows in samples) / max(1, sum(rows for _, rows in samples))
    reference_bytes = round(bytes_per_row * description["expected"][0])
    coordinators = [reports[host] for host in machine.coordinators]
    figures = {
        **outcome,
        "stock": description["name"],
        "mbit": machine.options.mbit,
        "cold": machine.options.cold,
        "problems": problems[:5],
        "input_bytes": description["input_bytes"],
        "reference_bytes": reference_bytes,
        "limit_seconds": (description["input_bytes"] + reference_bytes) / (outcome["links"] * machine.options.mbit * 1e6 / 8),
        **{name: sum(growth(w, name) for w in workers) for name in TOTALS},
        "coordinator_cpu_seconds": max(growth(c, "node_cpu_seconds") for c in coordinators),
        "peak_memory_bytes": max(w["peak_memory_bytes"] for w in workers),
        "summary": {name: value for name, value in summary.items() if name != "workers"},
    }
    with open(machine.logs / "runs.jsonl", "a") as runs:
        print(json.dumps(figures), file=runs)
    keep_record(machine, figures | {"summary": summary}, reports)
    describe(figures)
    victims = [reports[host] for host in outcome["victims"]]
    healthy = [reports[host] for host in machine.workers if host not in outcome["victims"]]
    # In a small fleet, every worker can be a victim at some time.
    draw(healthy or victims, victims, machine.options.mbit * 1e6 / 8, outcome["seconds"])
    return not problems


def keep_record(machine, figures, reports):
    """Writes the folder from which `breakdown.py` makes its table."""
    run = figures["run"]
    folder, draft = machine.logs / run, machine.work / "rows.json"
    (folder / "events").mkdir(parents=True)
    (folder / "figures.json").write_text(json.dumps(figures))
    in_parallel(lambda host: (folder / f"events/{host}.parquet").write_bytes(machine.board.fetch(host, f"{run}/events")), reports)
    machines = [{"host": host, **{name: r[name] for name in ("worker", "cores", "speed")}} for host, r in reports.items()]
    samples = [{"host": host, **sample} for host, r in reports.items() for sample in r["samples"]]
    for name, rows in (("machines", machines), ("samples", samples)):
        draft.write_text("\n".join(map(json.dumps, rows)))
        duckdb.execute(f"COPY (FROM read_json({digest.quote(draft)}, sample_size = -1)) TO {digest.quote(folder / (name + '.parquet'))} (COMPRESSION zstd)")


def describe(f):
    over_calm = f", {f['seconds'] / f['calm_seconds']:.2f} x calm" if f["calm_seconds"] else ""
    print(f"{f['run']}: {f['seconds']:.1f} s, {f['seconds'] / f['limit_seconds']:.2f} x the limit of {f['limit_seconds']:.1f} s{over_calm}")
    print("  WRONG: " + "; ".join(f["problems"]) if f["problems"] else "  exact, and on two machines")
    if f["victims"]:
        print(f"  victims from {f['at_seconds']:.1f} s: {' '.join(f['victims'])}")
    sizes = {"input": f["input_bytes"], "reference": f["reference_bytes"], "links": f["in_bytes"]}
    sizes |= {name.removesuffix("_bytes"): value for name, value in f["summary"].items() if name.endswith("bytes")}
    print("  GB:", ", ".join(f"{name.replace('bytes', 'result')} {value / 1e9:.2f}" for name, value in sizes.items()))
    print(f"  CPU s: workers {f['node_cpu_seconds']:.0f}, their machines {f['machine_cpu_seconds']:.0f}, stolen {f['stolen_seconds']:.0f}, "
          f"leader {f['coordinator_cpu_seconds']:.1f}; peak memory {f['peak_memory_bytes'] >> 20} MiB")
    print(f"  links {f['in_bytes'] / (f['links'] * f['mbit'] * 1e6 / 8 * f['seconds']):.1%} full")
    megabytes = f["input_bytes"] / 1e6
    print(f"  devices, for each input MB: {f['device_reads'] / megabytes:.1f} reads of {f['device_read_bytes'] / f['input_bytes']:.2f} MB in all, "
          f"{f['device_writes'] / megabytes:.1f} writes of {f['device_written_bytes'] / f['input_bytes']:.2f} MB; "
          f"the workers read {f['node_read_bytes'] / f['input_bytes']:.2f} MB, from the page cache or not")
    print(" ", {name: f["summary"].get(name) for name in ("phase_end_seconds", "files", "moves", "warnings")}, flush=True)


def draw(healthy, victims, bytes_per_second, seconds):
    """Prints rows of percentages that show how busy the links and the cores were over time. There is one sample a second."""
    step = max(1, -(-int(seconds) // COLUMNS))

    def row(label, reports, name, capacity, combine=mean):
        spans = [(first, min(first + step, int(seconds))) for first in range(0, int(seconds), step)]
        shares = [combine(growth(r, name, a, b) / (b - a) / capacity(r) for r in reports) for a, b in spans]
        print(f"  {label:<12}", *(f"{100 * share:3.0f}" for share in shares), flush=True)

    link, cores = lambda _: bytes_per_second, lambda report: report["cores"]
    row("in", healthy, "in_bytes", link)
    row("idlest in", healthy, "in_bytes", link, min)
    row("busiest out", healthy, "out_bytes", link, max)
    if victims:
        row("victims in", victims, "in_bytes", link)
        row("victims out", victims, "out_bytes", link)
    row("engine CPU", healthy, "node_cpu_seconds", cores)
    row("all CPU", healthy, "machine_cpu_seconds", cores)
    row("disk wait", healthy, "disk_wait_seconds", cores)


def growth(report, name, first=0, last=None):
    """How much a counter grew between two samples. A dead node's samples lack its process's counters."""
    values = [sample[name] for sample in report["samples"][first : None if last is None else last + 1] if name in sample]
    return values[-1] - values[0] if values else 0
