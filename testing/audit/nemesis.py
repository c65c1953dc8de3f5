"""The faults, and the rounds that combine them.

A fault records the nodes that it troubles: a smallest set without which the rest are healthy. It also records those whose stored
data it destroys. A round destroys the copies of at most one machine or one rack, and the next round waits until the
cluster says that it is whole. Only a round that ends with `recover` destroys the leader's log. So only `two_lost_disks` excuses the loss of a table.
"""

import fcntl
import os
import random
import resource
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

from clients import REFRESHED, TABLES, Client
from cluster import PORT, fingerprint, shell
from contests import CONTESTS
from data import LAKE_TABLES, ROWS_AT_MOST, STORE
from errands import ERRANDS, Errand, every_copy_away
from kept import read_kept
from nights import nights
from queries import statements
from sharing import a_backfill_among_urgent_joins, appends_that_outlive_their_nodes, ephemeral_workers
from store_errands import STORE_ERRANDS

Fault = Callable[[list[str]], AbstractContextManager[None]]
Round = Callable[..., None]
ROUNDS = dict(CONTESTS)
NEED_MANY_WORKERS = ["one_rack_left", "few_witnesses", "two_retirements", "retirement", "retirement_beside_damage", "retirement_of_a_last_holder", "scarce_uplinks"]
NEED_S3 = ["store_outage", "store_out_of_reach", "flaky_store", "at_the_stores_commit", "store_errands", "throttled_store", "races_into_delta", "races_into_a_catalog"]
NEED_RACKS = ["one_rack_left", "scarce_uplinks"]
OUTAGES, FLAWS = ["down", "throttling", "silent", "lost replies"], ["down", "throttling", "lost replies", "late writes", "slow answers", "short bodies", "conflicts"]
DAMAGES = ["delete", "truncate", "flip bits"]


def a_round(weight: int) -> Callable[[Round], Round]:
    return lambda function: ROUNDS.setdefault(function.__name__, (function, weight))[0]


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(1)
    return holds


class Nemesis:
    def __init__(self, workload):
        self.load, self.cluster, self.record, self.settings = workload, workload.cluster, workload.record, workload.settings
        self.workers, self.coordinators = self.cluster.workers, self.cluster.coordinators
        self.rng, self.operator, self.leader = random.Random(self.settings["seed"]), Client("operator", workload), None
        self.longer_patience = ["--stall-timeout", f"{self.settings['patience'] * 3 // 2}s"]
        self.results = []  # Tables of the present round's own, which are read and dropped once the cluster is whole again.
        self.has_recovered = False
        self.lost_disks = []  # The workers that have lost their disks together with the coordinators.
        self.flipped = set()  # The paths and inodes of stored files in which this round has flipped bits.

    @contextmanager
    def fault(self, kind, nodes, destroys=(), **details):
        nodes, destroys = ([name for name in names if name != self.cluster.spare] for names in (nodes, destroys))
        line = self.record.add("fault", kind=kind, nodes=nodes, destroys=destroys, **details)
        yield line
        self.record.add("healed", fault=line)

    @contextmanager
    def killed(self, nodes, kind="kill", number=signal.SIGKILL, destroys=()):
        with self.fault(kind, nodes, destroys):
            self.cluster.stop(nodes, number)
            yield
            self.cluster.start(*nodes)

    @contextmanager
    def without_power(self, nodes):
        with self.killed(nodes, "power loss"):
            self.record.add("undone", writes=sum(self.cluster.disk(node).lose_power() for node in nodes))
            yield

    @contextmanager
    def sick(self, nodes, health=None):
        """Every call on the disks fails, or hangs."""
        health = health or self.rng.choice(["failing", "hung"])
        with self.fault(f"{health} disk", nodes):
            for node in nodes:
                self.cluster.disk(node).set_health(health)
            yield
            for node in nodes:
                self.cluster.disk(node).set_health("sound")

    @contextmanager
    def reconfigured(self, **changes):
        """Every node restarts with other options, and again in the end."""
        def restart_with(options):
            if options == self.cluster.options:
                return
            with self.killed(self.cluster.nodes):
                self.cluster.options = options
                for worker in self.workers:
                    self.cluster.shape(worker)
            self.settle()

        before = self.cluster.options
        restart_with(before | changes)
        yield
        restart_with(before)

    @contextmanager
    def resting(self):
        """The clients end their steps, and begin no other."""
        with ExitStack() as turns:
            with ThreadPoolExecutor(len(self.load.turns)) as pool:
                list(pool.map(turns.enter_context, self.load.turns.values()))
            yield

    def drained(self, nodes):
        return self.killed(nodes, "drain", signal.SIGTERM)

    @contextmanager
    def wiped(self, nodes, backup=None):
        with self.killed(nodes, "old disk" if backup else "wipe", destroys=nodes):
            for node in nodes:
                self.cluster.replace_disk(node, backup)
            yield

    def aged(self, nodes):
        return self.wiped(nodes, "backup")

    @contextmanager
    def paused(self, nodes):
        with self.fault("pause", nodes):
            self.cluster.send(nodes, signal.SIGSTOP)
            yield
            self.cluster.send(nodes, signal.SIGCONT)

    @contextmanager
    def cut(self, nodes, kind=None, only_from=None):
        others = only_from or [name for name in self.cluster.hosts if name not in nodes]
        kind = kind or self.rng.choice(["both ways", "inbound", "outbound", "calls in", "calls out", "resets", "lossy"])
        if partial := kind != "in two" and self.rng.random() < 0.4:
            others = self.rng.choice([self.rng.sample(others, self.rng.randint(1, len(others) // 2)), [name for name in others if name in self.workers] or others])
        rule = {"calls in": f"tcp dport {PORT} drop", "calls out": f"tcp dport {PORT} drop", "resets": "meta l4proto tcp reject with tcp reset", "lossy": "numgen random mod 100 < 20 drop"}
        blocks = [(others, node) for node in nodes if kind not in ("outbound", "calls out")] + [(nodes, other) for other in others if kind not in ("inbound", "calls in")]
        with self.fault(f"cut {kind}", nodes, others=others if partial or only_from else "all") as line:
            for sources, target in blocks:
                self.cluster.block(f"fault{line}", sources, target, rule.get(kind, "drop"))
            if self.rng.random() < 0.2:
                self.restart([node for node in nodes if node in self.cluster.processes])
            yield
            for _, target in blocks:
                self.cluster.unblock(f"fault{line}", target)

    @contextmanager
    def slowed(self, nodes, shares=None):
        shares = shares or self.rng.choice([(0.1, 1), (1, 0.1), (0.1, 0.1)])
        with self.fault("slow link", [], slow=nodes, shares=shares):
            for node in nodes:
                self.cluster.shape(node, *shares)
            yield
            for node in nodes:
                self.cluster.shape(node)

    @contextmanager
    def filled(self, nodes):
        with self.fault("full disk", nodes):
            for node in nodes:
                self.cluster.fill(node)
            if self.rng.random() < 0.25:
                self.restart(nodes)
            yield
            for node in nodes:
                self.cluster.make_room(node)

    @contextmanager
    def unmounted(self, nodes, how=None, restarts=True):
        how = how or self.rng.choice(["while running", "at a restart", "missing at a restart"])
        with self.fault("unmounted input", nodes, how=how):
            for node in nodes:
                shell("umount", "--lazy", f"{node}/disk/input")
                if how.startswith("missing"):
                    Path(node, "disk/input").rmdir()
            if how.endswith("at a restart"):
                self.restart(nodes)
            yield
            for node in nodes:
                self.cluster.mount_input(node)
            self.restart(nodes * restarts)

    @contextmanager
    def damaged(self, nodes):
        """A worker is allowed ten minutes to notice. So this ends with a restart, and with a new disk if a listing would not show the damage."""
        how = self.rng.choice([*DAMAGES, "forbid"])
        with self.fault("damaged files", nodes, destroys=nodes, how=how):
            self.damage([path for node in nodes for path in self.cluster.stored(node)], how)
            yield
            self.cluster.stop(nodes)
            for node in nodes if how in ("flip bits", "forbid") else []:
                self.cluster.replace_disk(node, None)
            self.cluster.start(*nodes)

    @contextmanager
    def mangled(self, nodes):
        """A node restarts on a disk on which any file may be damaged. It gets a new disk in the end."""
        how = self.rng.choice(DAMAGES)
        with self.fault("mangled disk", nodes, destroys=nodes, how=how):
            self.cluster.stop(nodes)
            self.damage([path for node in nodes for path in self.cluster.files(node) if path.stat().st_size], how)
            self.cluster.start(*nodes)
            yield
            self.cluster.stop(nodes)
            for node in nodes:
                self.cluster.replace_disk(node, None)
            self.cluster.start(*nodes)

    @contextmanager
    def stood_in_for(self, nodes):
        (node,), disk, paused = nodes, self.rng.choice([None, "backup", "twin"]), self.rng.random() < 0.6
        self.cluster.back_up(node, "twin")
        with self.fault("standby", nodes, destroys=nodes, disk=disk, paused=paused), self.cluster.standby(node, disk, paused):
            yield

    @contextmanager
    def patched(self, nodes):
        """A restore of the backup is left half done, so that a node starts on some old files and some new ones."""
        with self.killed(nodes, "patchwork disk", destroys=nodes):
            for node in nodes:
                self.cluster.disk(node).forget_unsynced()
                shutil.copytree(f"{node}/backup", self.cluster.data(node), dirs_exist_ok=True, copy_function=lambda old, new: self.rng.random() < 0.5 and shutil.copy2(old, new))
            yield

    @contextmanager
    def cloned(self, nodes, originals=None):
        """Nodes start on the backup of another of their kind."""
        original = self.rng.choice(originals or [name for name in (self.workers if nodes[0] in self.workers else self.coordinators) if name not in nodes])
        with self.killed(nodes, "cloned disk", destroys=nodes):
            for node in nodes:
                self.cluster.replace_disk(node, f"../{original}/backup")
            yield

    def forget(self, node, unaware):
        """A node restarts without what it has lately saved, and may have the backup of one that never knew of it."""
        with self.rng.choice([self.aged, self.wiped, self.patched, self.pulled, *[lambda nodes: self.cloned(nodes, unaware)] * 2])([node]):
            pass

    @contextmanager
    def pulled(self, nodes):
        """The data folder becomes an old one, or vanishes, under a process that runs on. It restarts only in the end."""
        disk = self.rng.choice([None, "backup"])
        with self.fault("pulled disk", nodes, destroys=nodes, disk=disk):
            with self.cluster.lock:
                self.cluster.send(nodes, signal.SIGSTOP)
                time.sleep(0.1)
                for node in nodes:
                    self.cluster.replace_disk(node, disk)
                self.cluster.send(nodes, signal.SIGCONT)
            yield
            self.restart(nodes)

    @contextmanager
    def out_of_inodes(self, nodes):
        with self.fault("full disk", nodes, how="inodes"):
            for node in nodes:
                self.cluster.limit_inodes(node, True)
            yield
            for node in nodes:
                self.cluster.limit_inodes(node, False)

    @contextmanager
    def out_of_descriptors(self, nodes, spare=None):
        """With `spare`, each node can open just so many more."""
        def limit_for(process):
            used = set(map(int, os.listdir(f"/proc/{process.pid}/fd")))
            return [number for number in range(len(used) + spare + 1) if number not in used][spare]

        with self.fault("no descriptors", nodes):
            limits = {process: resource.prlimit(process.pid, resource.RLIMIT_NOFILE) for process in map(self.cluster.processes.get, nodes)}
            for process, (_, hard) in limits.items():
                resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (limit_for(process) if spare else self.rng.choice([3, 16, 32]), hard))
            yield
            for process, limit in limits.items():
                if process.returncode is None:
                    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, limit)

    @contextmanager
    def shifted(self, nodes, lengths=(30, 600, 3000)):
        """Wall clocks jump, and jump back in the end. A leap forward counts as a restart, and one back excuses nothing."""
        jumps = {node: self.rng.choice([-1, 1]) * self.rng.choice(lengths) for node in nodes}
        with self.fault("clock jump", [], jumps=jumps):
            for node, seconds in jumps.items():
                self.cluster.disk(node).set_clock(seconds)
            yield
            for node in nodes:
                self.cluster.disk(node).set_clock(0)

    @contextmanager
    def in_store(self, mode, troubled=(), workers=None, share=1, **details):
        """The store fails this share of the requests, of some workers or of all."""
        with self.fault(f"store: {mode}", troubled, share=share, workers=workers) as line:
            self.cluster.store.order("begin", label=line, mode=mode, machines=workers, share=share, **details)
            yield line
            self.record.add("struck", fault=line, requests=self.cluster.store.order("end", label=line))

    @contextmanager
    def flawed_store(self):
        """Each of two flaws strikes one request in ten. That excuses nothing."""
        first, second = self.rng.sample(FLAWS, 2)
        with self.in_store(first, share=0.1), self.in_store(second, share=0.1):
            yield

    def damage(self, paths, how, share=0.8):
        for path in [path for path in paths if self.rng.random() < share]:
            with suppress(OSError, ValueError):  # The file may have been removed meanwhile, or be empty.
                if how == "delete":
                    path.unlink()
                elif how == "forbid":
                    path.chmod(0)
                elif how == "misplace":
                    path.write_bytes(self.rng.choice(list(self.load.originals)).read_bytes())
                elif how == "truncate":
                    os.truncate(path, self.rng.randrange(path.stat().st_size))
                else:
                    for _ in range(1 + path.stat().st_size // 20_000):
                        self.flip_a_bit(path)

    def flip_a_bit(self, path):
        with open(path, "r+b") as file:
            place = self.rng.randrange(path.stat().st_size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 4]), place)

    def restart(self, nodes):
        self.cluster.stop(nodes)
        self.cluster.start(*nodes)

    def any_fault(self, nodes, may_destroy=True):
        faults = [self.killed, self.drained, self.paused, self.paused, self.cut, self.cut, self.cut, self.filled, self.without_power, self.sick]
        if may_destroy:
            faults += [self.wiped, self.aged] + [self.damaged] * (nodes[0] in self.workers)
        return self.rng.choice(faults)(nodes)

    def any_outage(self, nodes):
        """A fault that destroys nothing."""
        return self.rng.choice([self.killed, self.killed, self.paused, self.paused, self.cut, self.filled, self.out_of_inodes, self.out_of_descriptors])(nodes)

    def any_loss(self, node):
        """A fault after which a node has forgotten something."""
        return self.rng.choice([self.wiped, self.aged, self.aged, self.patched, self.cloned, self.pulled, self.stood_in_for, self.stood_in_for])([node])

    def change_a_table(self):
        table, command = self.operator.table(*ROWS_AT_MOST, to_change=True), self.rng.choice(["load", "load", "load", "drop"])
        return self.operator.ask(["drop", table], table=table) if command == "drop" else self.operator.write(command, table, read=0)

    def some(self, names, at_most):
        return self.rng.sample(names, self.rng.randint(1, min(at_most, len(names))))

    def sharing(self, kind):
        """The workers of one of the racks, or of one of the machines."""
        place = self.settings[kind][self.rng.choice(self.workers)]
        return [worker for worker in self.workers if self.settings[kind][worker] == place]

    def find_leader(self):
        address = self.operator.ask(["status"])[1].get("leader")
        self.leader = next((name for name in self.coordinators if self.cluster.address(name) == address), None)
        return self.leader

    def minority(self):
        names = sorted(self.rng.sample(self.coordinators, len(self.coordinators)), key=lambda name: name != self.leader or self.rng.random() < 0.25)
        return names[: self.rng.randint(1, len(names) // 2)]

    def hold(self, long=0.3):
        """A long hold outlasts the patience, so that waiting for the fault to end does not pass for working round it."""
        time.sleep(self.settings["patience"] + 12 if self.rng.random() < long and not self.settings["short"] else self.rng.uniform(0.2, 8))

    def work_through(self):
        """A fault lasts until a load and a join have ended, and their tables have been read."""
        self.operator.write("load", "parcels2", read=1)
        self.operator.write("join", "joined2", inputs=["scans0", "parcels2"], read=1)

    def claim(self, promise, what, found, truth):
        self.record.add("claim", promise=promise, what=what, found=found, truth=truth)

    def listed(self):
        answer = wait_until(lambda: "tables" in (reply := self.operator.ask(["tables"])[1]) and reply, self.settings["settle_seconds"])
        if not answer:
            self.claim("P37", "whether the tables could be listed", False, True)
        return {table["name"]: table for table in (answer or {}).get("tables", [])}

    def found(self):
        """A coordinator is struck just as the quorum first forms."""
        fault, node = self.rng.choice([self.killed, self.paused, self.without_power, self.wiped, self.cut]), self.rng.choice([self.coordinators[0], *self.coordinators])
        with ThreadPoolExecutor() as pool:
            init = pool.submit(self.operator.ask, ["init", "--stall-timeout", "120s"], expected=("P72", [0]))
            while not init.done() and not any("bootstrapping an epoch" in (self.cluster.logs / f"{name}.log").read_text() for name in self.coordinators):
                time.sleep(0.002)
            time.sleep(self.rng.uniform(0, 0.04))
            with fault([node]):
                time.sleep(self.rng.uniform(0, 3))
        init.result()

    def await_commit(self, worker):
        """Returns as a job's file or manifest lands on this worker, or just after a client has heard of a commit."""
        deadline, suffix = time.monotonic() + 8, self.rng.choice([".parquet", ".json", None])
        self.load.confirmed.clear()
        before = set(self.cluster.files(worker))
        while time.monotonic() < deadline and not (any(path.suffix == suffix for path in set(self.cluster.files(worker)) - before) if suffix else self.load.confirmed.is_set()):
            time.sleep(0.002)

    def read_everything(self, client=None):
        before = self.record.now(), self.cluster.held_throughout()
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(lambda table: (client or self.operator).export(table, before), TABLES + self.results))

    def attach(self, **options):
        self.operator.write("attach", self.operator.table(*ROWS_AT_MOST, to_change=True), **options)

    def settle(self):
        """Waits until the cluster says, twice running, that all nodes are back and no table is short. Returns what is still wrong."""
        deadline, good = time.monotonic() + self.settings["settle_seconds"], 0
        time.sleep(2)
        while good < 2 and time.monotonic() < deadline:
            time.sleep(1)
            status, listing = self.operator.ask(["status"])[1], self.operator.ask(["tables"])[1]
            back = [node["address"] for node in status.get("workers", []) if node["state"] == "up"] + [node["address"] for node in status.get("coordinators", []) if node["voting"]]
            away = [node for node in self.cluster.nodes if self.cluster.address(node) not in back]
            short = [table["name"] for table in listing.get("tables", []) if table["files_short"] or table["files_unavailable"]]
            strangers = sorted({node["address"] for node in status.get("workers", []) if node["state"] == "up"} - set(map(self.cluster.address, self.workers + self.cluster.ephemeral)))
            good = 0 if away or short or strangers or "tables" not in listing else good + 1
        self.record.add("settled", away=away, short=short, strangers=strangers)
        return away, short

    def await_orphans(self):
        """A join ends though its client has gone."""
        for job in [self.load.orphans.pop() for _ in range(len(self.load.orphans))]:
            has_ended = wait_until(lambda: (answer := self.operator.ask(["job", job], job=job))[0] in (0, 2) and answer[1].get("state") != "running", 120)
            self.claim("P39", f"whether {job} ended within two minutes of the faults", has_ended, True)

    def await_manifests(self, older):
        def has_manifest(version):
            return version in older or any((self.cluster.data(worker) / "store" / version / "manifest.json").exists() for worker in self.workers)

        all_have_one = wait_until(lambda: all(has_manifest(table["version"]) for table in self.listed().values()), self.settings["settle_seconds"])
        self.claim("P76", "whether each new table has a manifest on some worker", all_have_one, True)

    def scrub_flipped_files(self):
        """The cluster rightly calls itself whole until it has read them."""
        def is_there(path, inode):
            with suppress(OSError):
                return path.stat().st_ino == inode

        if self.flipped:
            self.operator.ask(["scrub"])
            wait_until(lambda: not any(is_there(*file) for file in self.flipped), 120)
            self.flipped.clear()

    def play(self, name):
        """Returns whether the cluster is fit for another round."""
        for node in self.cluster.nodes:
            if not Path(node, "backup").exists() or self.rng.random() < 0.3:
                self.cluster.back_up(node, "backup")
        self.record.add("round", name=name, leader=self.find_leader())
        older = {table["version"] for table in self.listed().values()}
        with self.flawed_store() if self.cluster.store and name not in NEED_S3 and self.rng.random() < 0.4 else ExitStack():
            ROUNDS[name][0](self)
        self.await_orphans()
        self.scrub_flipped_files()
        away, short = self.settle()
        self.await_manifests(older)
        if away or short or not self.settings["short"]:
            self.read_everything()
        if not away and not short:
            with self.killed(self.sharing("racks")):
                self.read_everything()
                for kept in self.load.kept:
                    read_kept(self.operator, kept)
            away, short = self.settle()
        while self.load.kept:
            self.operator.ask(["drop", (kept := self.load.kept.pop()).table], errand=kept.errand)
        while self.results:
            self.operator.ask(["drop", table := self.results.pop()], table=table)
        for table in LAKE_TABLES:
            self.load.lake.look(table)
        if short and not away:
            for table in short:
                self.operator.ask(["drop", table], table=table)
            away, short = self.settle()
        return not away and not short

    @a_round(4)
    def one_machine(self):
        with self.any_fault(self.sharing("machines")):
            self.hold()

    @a_round(4)
    def a_minority(self):
        with self.any_fault(self.minority()), self.any_fault(self.some(self.workers, 1)) if self.rng.random() < 0.5 else ExitStack():
            self.hold()

    @a_round(4)
    def at_the_commit(self):
        doomed = self.rng.choice(self.workers)
        for _ in range(6):
            worker = self.rng.choice([doomed, *self.some(self.workers, 1)])
            nodes = self.rng.choice([[worker], [worker, self.rng.choice(self.coordinators)], sorted({worker, *self.some(self.workers, 4)}), self.coordinators, self.minority()])
            fault = self.rng.choice([self.killed, self.killed, self.paused, self.filled] + [self.wiped] * 4 * (nodes == [doomed]))
            self.await_commit(worker)
            with fault(nodes):
                time.sleep(self.rng.uniform(0, 3))

    @a_round(2)
    def a_rack(self):
        self.load.confirmed.clear()
        self.load.confirmed.wait(10)
        with self.rng.choice([self.killed, self.paused, self.wiped])(self.sharing("racks")):
            self.read_everything()
            self.hold(long=0)

    @a_round(1)
    def unmounted_inputs(self):
        with self.unmounted(self.some(self.workers, 4)):
            time.sleep(2)
            self.attach()
            self.hold(long=0)

    @a_round(1)
    def single_copies(self):
        """Most files of a folder have one copy, and the holder of one is down."""
        first, second, absent = self.rng.sample(self.workers, 3)
        with self.killed([absent]):
            time.sleep(self.rng.choice([0, 12]))
            self.attach(holders=[[first, second], [self.rng.choice([first, second])], [absent]])

    @contextmanager
    def swapped_inputs(self, kind, change):
        """One worker's attached files give way to changed copies with the same sizes and times, until they are put back."""
        (worker,) = self.some(self.workers, 1)
        folders = {folder for latest in list(self.load.attached.values()) for folder in list(latest)}
        copies = {copy: original for copy, original in list(self.load.placed.items()) if original and copy.parts[0] == worker and copy.parts[2] in folders}
        with self.fault(kind, [worker]):
            for copy, original in copies.items():
                shutil.copy2(original, "changed")
                change(Path("changed"))
                shutil.copystat(original, "changed")
                Path("changed").replace(copy)
            yield
            for copy, original in copies.items():
                Path("restored").hardlink_to(original)
                Path("restored").replace(copy)
            self.restart([worker])

    @a_round(1)
    def changed_inputs(self):
        with self.swapped_inputs("changed input", self.flip_a_bit):
            self.read_everything()
            self.hold(long=0)

    @a_round(1)
    def hanging_inputs(self):
        """Opening one worker's attached files blocks, as on a dead mount. Each has a lease, which the kernel honours for 45 s."""
        def lease(path):
            file = leases.enter_context(open(path, "r+b"))
            for _ in range(100):
                with suppress(BlockingIOError):  # A command that is just starting may still have inherited the file.
                    return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                time.sleep(0.05)

        signal.signal(signal.SIGIO, signal.SIG_IGN)
        with ExitStack() as leases, self.swapped_inputs("hanging input", lease):
            self.hold(long=1)
            leases.close()

    @a_round(3)
    def in_doubt(self):
        """The leader is struck while changes wait to be confirmed, so their clients must find out what became of them."""
        for _ in range(3):
            if not (leader := self.find_leader()):
                return
            table, job = self.operator.table(*ROWS_AT_MOST, to_change=True), self.operator.recent_job()[1]["job"]
            with ThreadPoolExecutor() as pool, ExitStack() as strike:
                with self.paused(self.rng.choice([self.workers, [name for name in self.coordinators if name != leader]])):
                    changes = [pool.submit(self.operator.ask, ["drop", table], table=table), pool.submit(self.operator.ask, ["cancel", job], job=job)]
                    changes += [pool.submit(self.operator.write, command, table, replace=self.rng.random() < 0.5) for command in ("load", "attach")]
                    time.sleep(self.rng.uniform(0.05, 0.6))
                    strike.enter_context(self.rng.choice([self.killed, self.paused, self.cut])([leader]))
                time.sleep(self.rng.uniform(0, 5))
                strike.close()
                for change in changes:
                    change.result()

    @a_round(2)
    def damaged_files(self):
        with self.damaged(self.some(self.workers, 1)):
            self.read_everything()
            self.hold(long=0)

    @a_round(0)
    def unnoticed_damage(self):
        """This waits for a full pass of the scrub, so it is played only when it is named."""
        self.damage_unread_files("unnoticed damage", self.rng.choice([*DAMAGES, "forbid"]), 13 * 60)

    @a_round(1)
    def rewritten_files(self):
        """The scrub has 30 s to find damage that shows in a listing."""
        self.damage_unread_files("rewritten files", self.rng.choice(DAMAGES), 40)

    def damage_unread_files(self, kind, how, seconds):
        archives, nodes = [f"joined{number}" for number in range(10, 16)], self.sharing("machines")
        for table in archives:
            self.operator.write("join", table)
        with self.fault(kind, nodes, destroys=nodes, how=how):
            self.damage([path for node in nodes for path in self.cluster.stored(node)], how)
            time.sleep(seconds)
        self.settle()
        for table in archives:
            self.operator.export(table)
            self.operator.ask(["drop", table], table=table)

    @a_round(2)
    def mangled_disks(self):
        with self.mangled(self.rng.choice([self.minority(), self.sharing("machines")])):
            time.sleep(3)
            self.read_everything()
            self.hold(long=0)

    @a_round(2)
    def full_disks(self):
        self.await_commit(self.rng.choice(self.workers))
        with self.filled(self.rng.choice([self.workers, self.coordinators, self.some(self.cluster.nodes, 8)])):
            self.hold()

    @a_round(2)
    def old_coordinators(self):
        time.sleep(self.rng.uniform(0, 3))
        self.roll_back()

    @a_round(1)
    def init_again(self):
        """After a short or a long outage, all coordinators start on empty disks beside running workers, while an `init` is waiting."""
        def wait_and_init():
            time.sleep(self.rng.choice([1, 45]))
            pool.submit(self.operator.ask, ["init", "--stall-timeout", "4s"])
            time.sleep(0.5)

        with ThreadPoolExecutor() as pool:
            self.roll_back(wait_and_init, empty=True)

    def roll_back(self, meanwhile=lambda: None, empty=False):
        """All coordinators die. The followers return on old or empty disks, and the leader's disk comes back only later."""
        if not (leader := self.find_leader()):
            return
        followers, all_old = [name for name in self.coordinators if name != leader], empty or self.rng.random() < 0.3
        with self.fault("old coordinators", self.coordinators, followers, leader_too=all_old):
            self.cluster.stop(self.coordinators)
            meanwhile()
            self.cluster.back_up(leader, "newest")
            for name in self.coordinators:
                self.cluster.replace_disk(name, None if empty else self.rng.choice(["backup", "backup", None]))
            self.cluster.start(*followers, *[leader] * all_old)
            time.sleep(self.rng.uniform(4, 14))
            self.cluster.stop([leader] * all_old)
            self.cluster.replace_disk(leader, "newest")
            self.cluster.start(leader)

    @a_round(2)
    def lost_coordinators(self):
        """Every coordinator's disk is lost or old, with jobs running. Once the clients have given up, the operator runs `recover`."""
        self.operator.ask(["recover", *self.operator.patience], expected=("P101", [2]))
        if self.operator.write("load", self.operator.table(*ROWS_AT_MOST, to_change=True)) != 0:
            return  # Only a commit makes the backups old.
        self.await_commit(self.rng.choice(self.workers))
        self.lose_coordinators()

    def lose_coordinators(self, meanwhile=lambda: None):
        disks = self.rng.choice([[None], ["backup"], [None, "backup"]])
        with ExitStack() as resting:
            with self.fault("old coordinators", self.coordinators, self.coordinators, lost=True):
                self.stop_the_spare()
                self.cluster.stop(self.coordinators)
                meanwhile()
                self.restart(self.rng.choice([[], self.some(self.workers, 4)]))
                time.sleep(1)
                for name in self.coordinators:
                    self.cluster.replace_disk(name, self.rng.choice(disks))
                self.cluster.start(*self.coordinators)
                resting.enter_context(self.resting())
                self.recover()
            # The id of a forgotten job starts a new one, as documented, so no client repeats an earlier job.
            self.load.jobs.clear()
            self.operator.write("load", self.operator.table(*ROWS_AT_MOST, to_change=True))

    def lose_coordinators_at_rest(self):
        """Ends a run, whose faults the manifests and the records of drops have met. The same versions must come back."""
        def garbage():
            folders = [folder for worker in self.workers for folder in self.cluster.data(worker).glob("store/*") if folder.name not in before.values()]
            return sorted(str(path) for folder in folders for path in [folder, *folder.glob("*")])

        versions = lambda: {name: table["version"] for name, table in self.listed().items()}
        self.operator.ask(["drop", REFRESHED], table=REFRESHED)  # It has files beside those of its version.
        for name in [name for name in self.coordinators if not Path(name, "backup").exists()]:
            self.cluster.back_up(name, "backup")
        self.operator.write("load", "depots0")  # Only a commit makes the backups old.
        before, disk = versions(), self.rng.choice([None, "backup"])
        if not self.has_recovered:  # A recovery deletes nothing, and lists only the folders that have rows.
            wait_until(lambda: not garbage(), 120)
            self.claim("P36", "the stored versions that are no table's", garbage(), [])
        self.stop_the_spare()
        with self.fault("old coordinators", self.coordinators, self.coordinators, lost=True):
            self.cluster.stop(self.coordinators)
            for name in self.coordinators:
                self.cluster.replace_disk(name, disk)
            self.cluster.start(*self.coordinators)
            self.recover(is_at_rest=True)
        self.claim("P99", "the versions after a recovery", versions(), before)
        self.settle()

    def ask_to_recover(self, *flags, is_at_rest=False, away=()):
        """Answers what `recover` asks, as an operator who knows which disks were lost and wants the latest versions. Returns its last answer.

        Exit code 3 counts as 0 if it has missed only machines that are gone for good. It waits for those in vain, and so has less time.
        The operator also goes on without the workers that are `away`, but without no other.
        """
        patience = ["--stall-timeout", "20s"] if self.cluster.gone else self.operator.patience
        for _ in range(4):
            code, reply = self.operator.ask(["recover", *flags, *patience])
            if reply.get("error_kind") != "choice_needed" or set(reply["unseen_disks"]) - self.cluster.gone - set(map(self.cluster.address, away)):
                break
            blank = [disk["address"] for disk in reply["changed_disks"]]
            latest = [dispute["versions"][0]["version"] for dispute in reply["disputes"]]
            self.claim("P99", "the disks that `recover` asks about, though they were not lost", sorted(set(blank) - set(map(self.cluster.address, self.lost_disks))), [])
            self.claim("P99", "the versions that `recover` asks about, though no change was under way", latest * is_at_rest, [])
            flags += (*(f"--accept-lost-disk={address}" for address in blank + reply["unseen_disks"]), *(f"--choose={version}" for version in latest))
        absent = {worker["address"] for worker in reply.get("absent_workers", [])}
        return 0 if code == 3 and absent and absent <= self.cluster.gone and reply.get("error_kind") != "choice_needed" else code, reply

    def recover(self, is_at_rest=False):
        """The command may first miss a worker, or be struck. Afterwards the operator deletes what it lists as files of no table."""
        def ask(*flags, expected=None, away=()):
            code, reply = self.ask_to_recover(*flags, is_at_rest=is_at_rest, away=away)
            if expected:
                self.claim(expected[0], f"whether `recover` exited with one of {expected[1]}: {code}, {reply.get('error')}", code in expected[1], True)
            return code, reply

        self.has_recovered = True
        report, mishap = ask("--dry-run", expected=("P99", [0]))[1], None if is_at_rest else self.rng.choice([None, "absent worker", "struck"])
        if mishap == "absent worker":
            with self.killed(away := self.some(self.workers, 1)):
                ask(expected=("P101", [3]), away=away)
        elif mishap == "struck":
            with ThreadPoolExecutor() as pool:
                pool.submit(ask)
                time.sleep(self.rng.uniform(0, 2))
                for line, (_, process) in list(self.load.running.items()) if self.rng.random() < 0.5 else []:
                    with self.fault("kill a client", [], ask=line):
                        process.kill()
                with self.killed(self.some(self.coordinators, len(self.coordinators))):
                    time.sleep(self.rng.uniform(0, 2))
        code, reply = ask(expected=("P99", [0, 2] if mishap == "struck" else [0]))
        report = reply if code == 0 else report
        for address in self.cluster.gone:  # A manifest that names such a machine puts it on the roster again.
            self.operator.ask(["retire", address, "--force", *self.longer_patience], errand="a lost machine", expected=("P69", [0, 2]))
        for table in report.get("tables", []):
            if table["renamed_from"]:
                self.operator.ask(["drop", table["name"]])
            else:
                self.operator.ask(["job", table["job"]], job=table["job"], recovered=True, expected=("P99", [0]))
        for worker in self.workers:
            for leftover in report.get("leftovers", []):
                shutil.rmtree(self.cluster.data(worker) / "store" / leftover["version"], ignore_errors=True)
            self.cluster.back_up(worker, "backup")  # An older backup would bring those files back.

    @a_round(1)
    def one_rack_left(self):
        """A load across racks must not commit, and one across machines must. Later, the latter loses a machine."""
        rack = self.sharing("racks")
        with self.killed([worker for worker in self.workers if worker not in rack]):
            time.sleep(12)
            self.operator.write("load", "scans10", expected=("P89", [1]))
            self.operator.write("load", "parcels10", across="machines", expected=("P91", [0]))
        self.settle()
        inputs = ["scans11", "parcels11"]  # No client drops these.
        for table in inputs:
            self.operator.write("load", table)
        self.operator.write("join", "joined10", inputs=inputs, across="machines", expected=("P91", [0]))
        with self.wiped(self.sharing("machines")):
            for table in "parcels10", "joined10":
                self.operator.export(table)
        self.settle()
        for table in "scans10", "parcels10", "joined10", *inputs:
            self.operator.export(table)
            self.operator.ask(["drop", table], table=table)

    @a_round(1)
    def attach_without_one(self):
        with self.rng.choice([self.killed, self.paused])(self.some(self.workers, 1)):
            time.sleep(self.rng.choice([0, 12]))
            self.attach(flags=["--min-copies", "2"], expected=("P106", [0]))

    @a_round(1)
    def revocation(self):
        """A reader gets a key, tries to drop a table, and has the key revoked just before the coordinators fail or go back."""
        keys = f"reader{next(self.load.numbers)}"
        self.operator.ask(["keys", "issue", keys, keys, "--role", "reader"])
        self.operator.ask(["tables"], keys=keys, expected=("P144", [0]))
        self.operator.ask(["drop", "scans0"], table="scans0", keys=keys, expected=("P61", [2]))
        if self.operator.ask(["keys", "revoke", keys])[0] != 0:
            return
        with ThreadPoolExecutor() as pool:
            fault = pool.submit(self.rng.choice([self.roll_back, self.a_minority]))
            while not fault.done():
                self.operator.ask(["tables"], keys=keys, expected=("P142", [1, 2, 3]))
                time.sleep(0.5)
        fault.result()
        self.settle()
        self.operator.ask(["tables"], keys=keys, expected=("P142", [2]))

    @a_round(1)
    def no_witnesses(self):
        """Workers can save nothing while commits are asked for, and then the coordinators go back to before those."""
        with self.filled(self.workers):
            time.sleep(1)
            for name in self.coordinators:
                self.cluster.back_up(name, "backup")
            self.attach()
            self.roll_back()

    @a_round(1)
    def few_witnesses(self):
        """Commits are asked for while most workers are down. Then only those return, and the coordinators go back to before the commits."""
        few = self.rng.sample(self.workers, 3)
        with ExitStack() as later, ExitStack() as most:
            most.enter_context(self.killed([worker for worker in self.workers if worker not in few]))
            time.sleep(self.rng.choice([3, 12]))
            for name in self.coordinators:
                self.cluster.back_up(name, "backup")
            self.operator.write("load", self.operator.table(*ROWS_AT_MOST, to_change=True))
            self.roll_back(lambda: (later.enter_context(self.killed(few)), most.close()))

    @a_round(1)
    def old_machines(self):
        """The followers and most workers go back to snapshots from just before an attach, while the leader runs on. The clients rest meanwhile,
        so that no stored file is newer than the snapshots."""
        with self.resting():
            if not (leader := self.find_leader()):
                return
            followers = [name for name in self.coordinators if name != leader]
            nodes = followers + self.rng.sample(self.workers, len(self.workers) * 2 // 3)
            for name in nodes:
                self.cluster.back_up(name, "backup")
            self.attach()
            with self.killed(nodes, "old coordinators", destroys=followers):
                for name in nodes:
                    self.cluster.replace_disk(name, "backup")
        self.hold(long=0)

    @a_round(1)
    def behind_a_cut(self):
        """Followers restart where they cannot reach the leader, while another may be dead. Those that run are a majority, and reach each other."""
        if not (leader := self.find_leader()):
            return
        followers, half = self.rng.sample([name for name in self.coordinators if name != leader], len(self.coordinators) - 1), len(self.coordinators) // 2
        with self.cut([leader], "in two", only_from=followers[:half]), self.killed(followers[half + 1 :]):
            with self.killed(followers[:half]):
                pass
            self.hold(long=0.7)

    @a_round(1)
    def foreign_disk(self):
        """A coordinator is emptied and initialised alone by mistake. It returns with that disk, by itself or as all restart."""
        node = self.rng.choice(self.coordinators)
        with self.fault("foreign disk", [node], destroys=[node]):
            with self.cut([node], "in two"):
                self.cluster.stop([node])
                self.cluster.replace_disk(node, None)
                self.cluster.peers[node] = [node]
                self.cluster.start(node)
                shell(*self.cluster.inside(node), self.cluster.binary, "init", *self.cluster.flags([node]))
                self.cluster.stop([node])
                del self.cluster.peers[node]
            with self.killed([name for name in self.cluster.nodes if name != node]) if self.rng.random() < 0.5 else ExitStack():
                self.cluster.start(node)
            self.hold(long=0.5)
            self.cluster.stop([node])
            self.cluster.replace_disk(node, None)
            self.cluster.start(node)

    def interruption(self, nodes):
        return self.rng.choice([self.killed, self.paused, self.cut])(nodes)

    def retire(self, worker, force=False, dead=False, meanwhile=None):
        """Retires a worker and returns True, or calls that off. One that is retired loses its disk at once, and enrols again as a new one."""
        def ask(*flags, **meaning):
            look = lambda _: {"left_with": {file: [other for other in holders if other != worker] for file, holders in self.cluster.holders(held).items()}}
            return self.operator.ask(["retire", self.cluster.address(worker), *flags, *self.longer_patience], look, worker=worker, **meaning)[0]

        def is_listed():
            return self.cluster.address(worker) in [node["address"] for node in self.operator.ask(["status"])[1].get("workers", [{"address": self.cluster.address(worker)}])]

        flags = ["--force"] * force
        with self.fault("retirement", [worker], dead=dead, force=force):
            if dead:
                self.cluster.stop([worker])
                time.sleep(self.rng.choice([0, 0, 12]))
            self.cluster.leaving.add(worker)
            held = self.cluster.fingerprints(worker)
            with ThreadPoolExecutor() as pool:
                first = pool.submit(ask, *flags, force=force)
                if meanwhile:
                    time.sleep(self.rng.uniform(0, 0.5))
                    with self.interruption(meanwhile):
                        time.sleep(self.rng.uniform(0, 6))
            code = first.result()
            if code not in (0, 2):
                time.sleep(6)
                code = ask(*flags, force=force)
            if code != 0 and (ask("--cancel", cancel=True) == 0 or is_listed()):
                self.cluster.leaving.remove(worker)
                return self.cluster.start(*[worker] * dead)
            if not dead and not meanwhile:
                self.cluster.await_exit(worker, "retire")
            elif not dead:
                self.cluster.stop([worker])
            if self.rng.random() < 0.3:
                self.cluster.start(worker)
                self.cluster.await_exit(worker, "retired before")
            self.cluster.leaving.remove(worker)
            self.cluster.replace_disk(worker, None)
            shutil.rmtree(f"{worker}/backup")
            self.read_everything()
            self.cluster.start(worker)
        return True

    @a_round(3)
    def retirement(self):
        """A running or dead worker is retired, while the leader or another worker may be struck."""
        worker, other = self.rng.sample(self.workers, 2)
        meanwhile = self.rng.choice([None, None, [other], [self.leader or self.coordinators[0]]])
        self.retire(worker, force=meanwhile != [other] and self.rng.random() < 0.3, dead=self.rng.random() < 0.35, meanwhile=meanwhile)

    @a_round(1)
    def two_retirements(self):
        """Each of two workers may hold the copy that the other's retirement relies on."""
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.retire, self.rng.sample(self.workers, 2)))

    @a_round(1)
    def retirement_among_loads(self):
        """Some load is always running. One that begins after the retirement was asked for cannot need the worker."""
        def keep_loading(table):
            while not retiring.done():
                self.operator.write("load", table, read=0)

        with ThreadPoolExecutor() as pool:
            retiring = pool.submit(lambda: (time.sleep(1), self.retire(self.rng.choice(self.workers))))
            list(pool.map(keep_loading, ["scans1", "scans2"] * 2))
        retiring.result()

    @a_round(1)
    def retirement_beside_damage(self):
        """The copies that would stay are damaged, and nobody has noticed. An outage may first have left surplus copies."""
        worker, other = self.rng.sample(self.workers, 2)
        if self.rng.random() < 0.5:
            with self.killed([worker]):
                time.sleep(16)
            self.settle()
        with self.damaged([other]):
            self.retire(worker)

    @a_round(1)
    def retirement_of_a_last_holder(self):
        """One holder of an attached file is long dead or has come back without its input, and the other is retired."""
        worker, other = self.rng.sample(self.workers, 2)
        self.operator.write("attach", "depots10", holders=[[worker, other]])
        with self.rng.choice([self.killed([other]), self.unmounted([other], "at a restart")]):
            time.sleep(16)
            self.retire(worker)
        self.operator.ask(["drop", "depots10"], table="depots10")

    def stop_the_spare(self):
        """A coordinator that was replaced may still be running."""
        self.cluster.stop([self.cluster.spare] * (self.cluster.spare in self.cluster.processes))
        self.cluster.peers.clear()

    def replace(self, old, outage, meanwhile=None, is_interrupted=False):
        """Gives a coordinator's seat to the spare, and returns the exit code. The old one is out meanwhile, and then runs on with its disk.

        `meanwhile` is given the new seats, while the command runs. If it `is_interrupted`, a first command is killed midway.
        """
        self.stop_the_spare()
        shutil.rmtree(f"{self.cluster.spare}/backup", ignore_errors=True)
        before, new = list(self.coordinators), self.cluster.spare
        after = [new if name == old else name for name in before]

        def ask(**meaning):
            return self.operator.ask(["replace-coordinator", self.cluster.address(old), self.cluster.address(new), *self.longer_patience], old=old, new=new, **meaning)[0]

        for name in before if meanwhile else []:
            self.cluster.back_up(name, "backup")
        self.cluster.peers |= {old: before, new: after}
        with self.fault("replacement", [old], new=new), outage([old]) if outage else ExitStack():
            self.cluster.replace_disk(new, None)
            self.cluster.start(new)
            if is_interrupted:
                ask(meanwhile=self.killer(self.rng.uniform(0, 1.5)))
            with ThreadPoolExecutor() as pool:
                first = pool.submit(ask, expected=None if meanwhile else ("P71", [0]))
                meanwhile and meanwhile(after)
            code = first.result()
        if code != 0:
            time.sleep(6)
            code = ask(last=True)
        if code == 0:
            self.cluster.reseat(old)
        return code

    def killer(self, seconds):
        """A client's `meanwhile`, which kills it if it still runs after so long."""
        def kill(line, process):
            time.sleep(seconds)
            if process.returncode is None:
                with self.fault("kill a client", [], ask=line):
                    process.kill()

        return kill

    @a_round(3)
    def replacement(self):
        """A coordinator's seat goes to the spare, while the old one may be out, and another may be struck. Then the old one may haunt the rest."""
        def strike(after):
            if self.rng.random() < 0.6:
                time.sleep(self.rng.uniform(0, 1))
                with self.interruption([self.rng.choice(after)]):
                    time.sleep(self.rng.uniform(0, 4))

        before = list(self.coordinators)
        old = self.rng.choice([self.leader or before[0], self.rng.choice(before)])
        if self.replace(old, self.rng.random() < 0.6 and self.interruption, strike) == 0 and self.rng.random() < 0.6:
            self.haunt(old, before)
        self.stop_the_spare()

    def haunt(self, old, before):
        """The replaced coordinator is cut off with enough others, on disks from before, to make a majority of the old seats."""
        accomplices = self.rng.sample([name for name in before if name != old], len(before) // 2)
        client = Client(self.rng.choice(self.cluster.clients), self.load)
        side = [*accomplices, *self.rng.sample(self.workers, self.rng.randint(0, len(self.workers))), client.name]
        self.cluster.peers |= dict.fromkeys(accomplices, before)
        with self.cut([old, *side], "in two"):
            with self.wiped(accomplices + [old] * (self.rng.random() < 0.5), "backup"):
                pass
            table = client.table(to_change=True)
            client.ask(["drop", table], table=table, through=before, haunted=True)

    @a_round(2)
    def split_in_two(self):
        side = self.minority() + self.some(self.workers, self.rng.choice([1, 7])) + self.some(self.cluster.clients, 4)
        with self.cut(side, "in two"):
            self.hold()

    @a_round(1)
    def blackout(self):
        nodes = self.rng.choice([self.cluster.nodes, self.coordinators, self.workers, self.some(self.cluster.nodes, 9)])
        with self.rng.choice([self.killed, self.paused])(nodes):
            self.hold(long=0.5)

    @a_round(1)
    def slow_links(self):
        with self.slowed(self.some(self.workers, 2)):
            self.hold(long=0.5)

    @a_round(1)
    def pauses_in_a_slow_join(self):
        """Workers stop for about as long as it takes to be declared down, while their links are full."""
        with self.slowed(self.some(self.workers, len(self.workers))):
            for _ in range(3):
                time.sleep(self.rng.uniform(1, 4))
                with self.paused(self.some(self.workers, self.rng.choice([1, 3, len(self.workers)]))):
                    time.sleep(self.rng.choice([7, self.rng.uniform(3, 11)]))

    @a_round(1)
    def lost_input(self):
        """Both holders of an attached file are down, so a join of it must fail and say what to bring back. It reads no table that a client may drop."""
        holders = self.rng.sample(self.workers, 2)
        if self.operator.write("attach", "depots10", holders=[holders]) == 0:
            with self.killed(holders):
                words = ["join", "depots10", "depots10", "--how", "semi", "--on", ",".join(self.settings["keys"]), "--into", "joined10", *self.operator.patience]
                error = self.operator.ask(words, errand="lost input", expected=("P39", [1]))[1].get("error", "")
            names = [*map(self.cluster.address, holders), self.load.attached["depots10"][-1]]
            self.record.add("claim", promise="P40", what=f"whether this names a file or a holder: {error}", found=any(name in error for name in names), truth=True)
        self.operator.ask(["drop", "depots10"], table="depots10")

    @a_round(1)
    def errands(self, stories=ERRANDS * 3):
        """Every errand is run three times, while one worker and a minority of the coordinators are struck again and again."""
        doomed = self.rng.choice(self.workers)
        spared = [worker for worker in self.workers if worker != doomed]
        with ThreadPoolExecutor(3) as pool:
            runs = [pool.submit(Errand(self.load, spared).run, story) for story in self.rng.sample(stories, len(stories))]
            while not all(run.done() for run in runs):
                self.find_leader()
                coordinators = self.minority()
                for _ in range(3):
                    self.await_commit(doomed)
                    with self.any_fault([doomed]), self.any_fault(coordinators, may_destroy=False) if self.rng.random() < 0.4 else ExitStack():
                        time.sleep(self.rng.uniform(0, 4))
                time.sleep(6)  # Another minority may be struck only once this one is of use again.
        for run in runs:
            run.result()

    @a_round(1)
    def dying_clients(self):
        for _ in range(12):
            time.sleep(self.rng.uniform(0, 1.5))
            for line, (name, process) in list(self.load.running.items()):
                if self.rng.random() < 0.3:
                    with self.fault("kill a client", [], ask=line):
                        process.kill()

    @a_round(1)
    def sleeping_clients(self):
        """Requests stop midway, and go on in a cluster that has moved on."""
        for _ in range(4):
            running = [request for request in list(self.load.running.values()) if self.rng.random() < 0.5]
            with self.fault("pause a client", [name for name, _ in running]):
                for _, process in running:
                    process.send_signal(signal.SIGSTOP)
                self.hold(long=0.1)
                for _, process in running:
                    process.send_signal(signal.SIGCONT)

    @a_round(2)
    def a_standby(self):
        """A standby takes the address of one node, whose first process returns later."""
        with self.stood_in_for([self.rng.choice([self.leader or self.coordinators[0], *self.some(self.coordinators, 1), *self.some(self.workers, 2)])]):
            self.hold(long=0.1)

    @a_round(2)
    def forgetful_witness(self, has_standby=False):
        """Some workers are out during a commit. The coordinators go back to before it, those workers return, the others go out, and one has forgotten it."""
        doomed, *others = self.rng.sample(self.workers, len(self.workers))
        count = self.rng.randint(len(others) // 2, len(self.workers) * 3 // 5)
        unaware, aware = others[:count], others[count:]
        with ExitStack() as later, ExitStack() as earlier:
            def change_sides():
                later.enter_context(self.rng.choice([self.killed, self.paused])(aware))
                if not has_standby:
                    self.forget(doomed, unaware)
                earlier.close()

            for name in self.cluster.nodes:
                self.cluster.back_up(name, "backup")
            earlier.enter_context(self.any_outage(unaware))
            if has_standby:
                earlier.enter_context(self.stood_in_for([doomed]))
            time.sleep(self.rng.choice([0, 2, 12]))
            self.change_a_table()
            self.roll_back(change_sides)

    @a_round(1)
    def sleeping_witness(self):
        """The worker that has forgotten is one whose address a standby had during the commit."""
        self.forgetful_witness(has_standby=True)

    @a_round(1)
    def sleeping_coordinator(self):
        """The coordinator that has forgotten is one whose address a standby had during the commit."""
        self.forgetful_majority(has_standby=True)

    @a_round(2)
    def forgetful_majority(self, has_standby=False):
        """A bare majority of the coordinators confirms a commit. Then those that missed it return, another forgets it, and the rest go out. Workers may be out too."""
        if not (leader := self.find_leader()):
            return
        followers, half = self.rng.sample([name for name in self.coordinators if name != leader], len(self.coordinators) - 1), len(self.coordinators) // 2
        doomed, unaware, aware = followers[0], followers[1 : half + 1], [leader, *followers[half + 1 :]]
        with ExitStack() as later, ExitStack() as earlier:
            for name in followers:
                self.cluster.back_up(name, "backup")
            if has_standby:
                earlier.enter_context(self.stood_in_for([doomed]))
                time.sleep(self.rng.choice([0, 4]))
            earlier.enter_context(self.rng.choice([self.paused, self.paused, self.killed, self.filled, lambda nodes: self.cut(nodes, "in two")])(unaware))
            self.change_a_table()
            later.enter_context(self.rng.choice([self.killed, self.paused])(aware + self.rng.choice([[], self.workers, self.some(self.workers, len(self.workers))])))
            if not has_standby:
                self.forget(doomed, unaware)
            earlier.close()
            time.sleep(self.rng.uniform(6, 14))

    @a_round(2)
    def swapped_disks(self):
        """Two workers or two coordinators start on each other's disks, and may get their own back."""
        pair = self.rng.sample(self.rng.choice([self.workers, self.workers, self.coordinators]), 2)
        for _ in range(self.rng.randint(1, 2)):
            with self.killed(pair, "swapped disks", destroys=pair):
                for name in pair:
                    self.cluster.back_up(name, "backup")
                for name, other in zip(pair, reversed(pair)):
                    self.cluster.replace_disk(name, f"../{other}/backup")
            self.hold(long=0)

    @a_round(4)
    def three_at_once(self):
        """One worker and one follower forget something, while other workers are out and clocks may jump."""
        doomed, *others = self.rng.sample(self.workers, len(self.workers))
        follower = self.rng.choice([name for name in self.coordinators if name != self.leader])
        faults = [lambda: self.any_loss(doomed), lambda: self.any_outage(self.some(others, 3)), lambda: self.shifted(self.some(self.cluster.nodes, 6))]
        faults.append(lambda: self.rng.choice([self.wiped, self.aged, self.patched, self.pulled])([follower]))
        with ExitStack() as stack:
            self.await_commit(doomed)
            for fault in self.rng.sample([faults[0], *self.rng.sample(faults[1:], 2)], 3):
                stack.enter_context(fault())
                time.sleep(self.rng.uniform(0, 2))
            self.hold(long=0)

    @a_round(2)
    def clock_jumps(self):
        """Clocks jump around the backups and a commit, and the coordinators may go back to those backups on either side of the jump back."""
        with ExitStack() as jumped:
            for name in self.coordinators:
                self.cluster.back_up(name, "backup")
            jumped.enter_context(self.shifted(self.rng.choice([self.coordinators, self.cluster.nodes, self.some(self.cluster.nodes, 6)])))
            with self.killed(self.rng.choice([self.minority(), self.coordinators, self.some(self.workers, 1)])):
                pass
            self.settle()
            for name in self.coordinators if self.rng.random() < 0.5 else []:
                self.cluster.back_up(name, "backup")
            self.change_a_table()
            self.roll_back(self.rng.choice([jumped.close, lambda: None]))

    @a_round(1)
    def racing_changes(self):
        """Several drops of one table, and loads that may not replace it, reach a leader that has been stopped for a moment."""
        for _ in range(4):
            table, leader = self.operator.table(*ROWS_AT_MOST, to_change=True), self.find_leader()
            self.operator.write("load", table, read=0)
            with ThreadPoolExecutor() as pool, self.paused([leader] if leader and self.rng.random() < 0.7 else []):
                changes = [pool.submit(self.operator.ask, ["drop", table], table=table) for _ in range(3)]
                changes += [pool.submit(self.operator.write, "load", table, replace=False) for _ in range(self.rng.choice([0, 2]))]
                time.sleep(self.rng.uniform(0.1, 0.6))
            for change in changes:
                change.result()

    @a_round(1)
    def full_then_lost(self):
        """Commits are asked for while no worker can save anything, and then every coordinator's disk is lost."""
        if self.operator.write("load", self.operator.table(*ROWS_AT_MOST, to_change=True)) != 0:
            return  # Only a commit makes the backups old.
        with ExitStack() as full:
            self.await_commit(self.rng.choice(self.workers))
            full.enter_context(self.rng.choice([self.filled, self.filled, self.out_of_inodes])(self.workers))
            self.attach()
            self.lose_coordinators(full.close)

    @a_round(2)
    def lost_with_a_worker(self):
        """Every coordinator's disk is lost or old, and so is one worker's."""
        def lose_a_worker():
            self.lost_disks = self.some(self.workers, 1)
            with self.rng.choice([self.wiped, self.aged, self.patched])(self.lost_disks):
                pass

        if self.operator.write("load", self.operator.table(*ROWS_AT_MOST, to_change=True)) == 0:
            self.lose_coordinators(lose_a_worker)
        self.lost_disks = []

    @a_round(2)
    def rot(self):
        """Any file of a running worker may be damaged at any moment, as it is written or before it is read. It gets a new disk in the end."""
        (worker,), how = self.some(self.workers, 1), self.rng.choice([*DAMAGES, "flip bits", "misplace"])
        with self.fault("pulled disk", [worker], destroys=[worker], how=how):
            seen, deadline = set(), time.monotonic() + 12
            while time.monotonic() < deadline:
                files = set(self.cluster.files(worker))
                self.damage(files - seen, how, share=0.3)
                seen = files
                time.sleep(self.rng.uniform(0, 0.1))
            with self.wiped([worker]):
                pass

    @a_round(1)
    def one_after_another(self):
        """Each of three workers loses its disk at the first moment at which the cluster says that it has got over the loss of the last."""
        def await_state(worker, is_up):
            listed = lambda: [node["state"] == "up" for node in self.operator.ask(["status"])[1].get("workers", []) if node["address"] == self.cluster.address(worker)]
            while time.monotonic() < deadline and listed() != [is_up]:
                time.sleep(0.1)

        is_whole = lambda: not any(table["files_short"] or table["files_unavailable"] for table in self.operator.ask(["tables"])[1].get("tables", [{"files_short": 1}]))
        deadline = time.monotonic() + 90
        for worker in self.rng.sample(self.workers, 3):
            with self.rng.choice([self.wiped, self.aged, self.patched, self.cloned])([worker]):
                await_state(worker, False)
            await_state(worker, True)
            while time.monotonic() < deadline and not is_whole():
                time.sleep(0.1)
            if time.monotonic() > deadline:
                return

    @a_round(0)
    def long_sleep(self):
        """The leader and a worker sleep through every default timeout, so this is played only when it is named."""
        with self.rng.choice([self.paused, self.cut])([self.leader or self.coordinators[0], *self.some(self.workers, 1)]):
            time.sleep(150)

    @a_round(1)
    def no_sound_copy(self):
        how = self.rng.choice([*DAMAGES, "forbid", "misplace"])
        Errand(self.load, self.workers).run(lambda it: every_copy_away(it, lambda path: self.damage([path], how, share=1)))

    @a_round(1)
    def another_format(self):
        """A node is started on a disk that names a later format. It must refuse that, and leave every byte alone."""
        node = self.rng.choice(self.cluster.nodes)
        contents = lambda: {str(path): fingerprint(path) for path in self.cluster.files(node)}
        with self.killed([node]):
            for marker in list(self.cluster.data(node).glob("*-format-*")):
                later = marker.rename(marker.with_name(f"{marker.name}99"))
                before = contents()
                self.cluster.leaving.add(node)
                self.cluster.start(node)
                code = self.cluster.await_exit(node, "another format")
                self.cluster.leaving.remove(node)
                self.record.add("claim", promise="P55", what="the exit code, and the files that changed", found=[code, sorted(contents().items() ^ before.items())], truth=[2, []])
                later.rename(marker)

    @a_round(1)
    def no_descriptors(self):
        with self.out_of_descriptors(self.rng.choice([self.workers, self.coordinators, self.some(self.cluster.nodes, 8)])):
            self.hold(long=0.5)

    @a_round(1)
    def last_descriptors(self):
        """Workers have only a few descriptors left as they open a Delta or Iceberg table. The clients rest, so that the number stays the same."""
        with self.resting():
            for table, spare in self.rng.sample([(table, spare) for table in LAKE_TABLES for spare in range(1, 6)], 10):
                with self.out_of_descriptors(self.workers, spare):
                    self.operator.ask(["attach", "opened", self.load.lake.url(table), "--replace", "--stall-timeout", "3s"], errand="last descriptors", expected=("P42", [0, 1, 3]))
                time.sleep(1)
        self.settle()
        self.operator.ask(["drop", "opened"], errand="last descriptors")

    @a_round(3)
    def storm(self):
        """Faults begin and end at random, several at a time."""
        doomed, active = self.some(self.workers, 1) + self.minority()[:1], {}
        for _ in range(25):
            node = self.rng.choice(self.cluster.nodes + self.coordinators + list(active) * 3)
            if node in active:
                active.pop(node).close()
            else:
                active[node] = ExitStack()
                active[node].enter_context(self.any_fault([node], node in doomed))
            time.sleep(self.rng.uniform(0, 1.5))
        for stack in active.values():
            stack.close()

    @a_round(3)
    def store_outage(self):
        """The store fails every request, while a machine or a minority may be struck too. An outage of a few seconds excuses nothing."""
        is_long = self.rng.random() < 0.4
        with self.in_store(self.rng.choice(OUTAGES), [STORE] * is_long), self.any_fault(self.rng.choice([self.minority(), self.sharing("machines")])) if is_long and self.rng.random() < 0.6 else ExitStack():
            self.hold(long=is_long)

    @a_round(2)
    def store_out_of_reach(self):
        """The store fails every request of one machine, which is otherwise sound."""
        workers = self.sharing("machines")
        with self.in_store(self.rng.choice(OUTAGES), workers, workers):
            self.hold(long=0.6)

    @a_round(3)
    def flaky_store(self):
        with self.flawed_store():
            self.rng.choice([lambda: time.sleep(20), self.one_machine, self.a_minority, self.at_the_commit, self.dying_clients])()

    @a_round(6)
    def at_the_stores_commit(self):
        """The write that commits a job, or its answer, is held up. Meanwhile its writer or the coordinators are struck, or the job is cancelled."""
        with self.in_store(self.rng.choice(["held commit", "late commit", "unanswered commit"]), [STORE]) as line:
            deadline = time.monotonic() + 20
            while not (writer := self.cluster.store.order("caller", label=line)) and time.monotonic() < deadline:
                time.sleep(0.005)
            jobs = {meaning["job"] for _, meaning in self.load.jobs[-8:] if meaning["table"] in LAKE_TABLES}
            mishap = self.rng.choice(["writer", "leader", "everyone", "old disks", "cancel", "cancel by force"])
            self.record.add("mishap", what=mishap, writer=writer)
            if mishap == "old disks":
                self.roll_back()
            elif mishap in ("cancel", "cancel by force"):
                for job in jobs:
                    self.operator.ask(["cancel", job, *["--force"] * (mishap != "cancel")], job=job, force=mishap != "cancel")
            elif writer:
                with self.any_fault([writer]) if mishap == "writer" else self.interruption(self.cluster.nodes if mishap == "everyone" else [self.leader or self.coordinators[0]]):
                    self.hold(long=0.1)
            self.hold(long=0.1)
        time.sleep(1)
        for job in jobs:
            self.operator.repeat_if_unknown(job)

    @a_round(1)
    def store_errands(self):
        with self.flawed_store():
            self.errands(STORE_ERRANDS * 2)

    def run_errands(self, stories, meanwhile=lambda: None):
        with ThreadPoolExecutor(3) as pool:
            runs = [pool.submit(Errand(self.load, self.workers).run, story) for story in stories]
            while wait(runs, self.rng.uniform(3, 18)).not_done:
                meanwhile()
        for run in runs:
            run.result()

    def restart_coordinators(self):
        with self.killed(self.rng.choice([self.coordinators, self.coordinators, [self.find_leader() or self.coordinators[0]]])):
            time.sleep(self.rng.uniform(0, 2))

    def under_any_faults(self, stories):
        with ephemeral_workers(self) if self.rng.random() < 0.5 else ExitStack():
            self.errands(stories) if self.rng.random() < 0.6 else self.run_errands(stories, self.restart_coordinators)

    @a_round(2)
    def queries(self):
        self.under_any_faults([statements] * 3)

    @a_round(2)
    def refreshes(self):
        self.under_any_faults([nights] * 3)

    @a_round(2)
    def spot_machines(self):
        """Ephemeral workers come and go, and all coordinators restart, during long joins."""
        with ephemeral_workers(self):
            self.run_errands([appends_that_outlive_their_nodes] * 2, self.restart_coordinators)

    @a_round(1)
    def priorities(self):
        """Every link has 3 Mbit/s, so that the joins are long."""
        with self.slowed(self.workers, [3 / self.settings["worker_mbit"]] * 2), ephemeral_workers(self) if self.rng.random() < 0.3 else ExitStack():
            self.rng.choice([self.errands, self.run_errands])([a_backfill_among_urgent_joins])

    @a_round(1)
    def throttled_store(self):
        """The store refuses whatever exceeds its rate. That excuses nothing."""
        with self.in_store("rate limit"):
            self.run_errands([appends_that_outlive_their_nodes, self.rng.choice([statements, nights])])
