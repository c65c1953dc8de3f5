"""Generates the fleet's input, and computes the digest of its right answer. No machine ever holds more than its own input files."""

import json
import shutil
import subprocess

import digest
from board import in_parallel

TABLES, KEY = ("scans", "parcels"), "parcel_id"


def prepare(machine, recipe):
    """Every machine calls this with the same recipe, and ends up with the same description of the dataset in `stock.json`."""
    board, name = machine.board, f"stock-{len(machine.workers)}-{recipe.input_per_worker}-{recipe.keys}-{recipe.seed}"
    if machine.is_worker:
        board.post(f"{name}/share", prepare_share(machine, recipe, name))
    if machine.is_client:
        shares = board.gather(machine.workers, f"{name}/share")
        description = {
            "name": name,
            "sides": shares[0]["sides"],
            "input_bytes": sum(share["bytes"] for share in shares),
            "expected": digest.total(share["expected"] for share in shares),
        }
        board.post(f"{name}/description", description)
        print(f"{name}: {description['input_bytes']} bytes, whose join has {description['expected'][0]} rows")
    (machine.work / "stock.json").write_bytes(board.fetch(machine.client, f"{name}/description"))


def prepare_share(machine, recipe, name):
    """Generates this worker's files, exchanges per-key sums with the other workers, and digests one bucket of the keys."""
    board, workers, inbox = machine.board, machine.workers, machine.work / "inbox"
    index = workers.index(machine.host)
    for folder in (machine.input, inbox):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
    generate = [machine.options.bin / "testbed", "generate-copies", machine.input, f"--worker={index}", f"--workers={len(workers)}"]
    generate += [f"--input-per-worker={recipe.input_per_worker}", f"--keys={recipe.keys}", f"--seed={recipe.seed}"]
    if domains := machine.options.racks or machine.options.groups:
        generate += [f"--racks={domains}"]
    first_copies = [machine.input / path for path in subprocess.check_output(generate, text=True).split()]
    tables = [[path for path in first_copies if path.parent.name == table] for table in TABLES]

    # A worker may hold no file of a table, so the columns are taken from the first worker that has one.
    digester = digest.Digester(KEY, machine.work / "spill")
    board.post(f"{name}/columns", [digester.columns(paths[0]) if paths else None for paths in tables])
    describe = lambda side: next(filter(None, (board.read(host, f"{name}/columns")[side] for host in workers)))
    digester.sides = [describe(0), describe(1)]

    for bucket, path in enumerate(digester.sum_by_key(tables, len(workers), inbox)):
        board.post_file(f"{name}/sums-{bucket}", path)
    in_parallel(lambda host: (inbox / host).write_bytes(board.fetch(host, f"{name}/sums-{index}")), workers[index:] + workers[:index])
    expected = digester.expect([inbox / host for host in workers])
    shutil.rmtree(inbox)
    return {"sides": digester.sides, "bytes": sum(path.stat().st_size for path in first_copies), "expected": expected}


def description(machine):
    """The dataset's name, its tables' columns (`sides`), its bytes, and the digest that its join must have (`expected`)."""
    return json.loads((machine.work / "stock.json").read_text())


def digester(machine):
    return digest.Digester(KEY, machine.work / "spill", description(machine)["sides"])
