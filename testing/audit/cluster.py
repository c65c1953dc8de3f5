"""Nodes, their disks and their links, and the record of what happens to them.

This runs as the first process of its own user, process, mount and network namespaces, in a folder that is a tmpfs.
So however it ends, the kernel removes every node, link and disk.
"""

import ctypes
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed/checker"))
from peak_memory import PeakMemory

from disk import SHIM, Disk

PORT, S3_PORT = 7400, 7443
DISK = "1g"
BOUND_BY_MODES = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]  # Else root could open any file.


def shell(*words, input=None):
    subprocess.run(list(map(str, words)), input=input, text=True, check=True, capture_output=True)


def enter_network(name):
    """Moves the calling thread to this machine."""
    with open(f"{name}/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


def fingerprint(path):
    content = path.read_bytes()
    return f"{len(content)}-{hashlib.sha1(content).hexdigest()[:12]}"


def is_parquet(path):
    if path.suffix == ".parquet":
        return True
    with suppress(OSError), open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        return size > 8 and os.pread(file.fileno(), 4, 0) == os.pread(file.fileno(), 4, size - 4) == b"PAR1"
    return False


class Recorder:
    def __init__(self, path):
        self.file, self.lock, self.began, self.count = open(path, "w", buffering=1), threading.Lock(), time.monotonic(), 0

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def add(self, event, **fields):
        """Returns the event's line in the file, by which later events refer to it."""
        with self.lock:
            self.count += 1
            print(json.dumps({"line": self.count, "time": self.now(), "event": event, **fields}), file=self.file)
            return self.count


class Cluster:
    """Node N keeps its data in `N/disk/data`. A worker's input lies in `N/files`, which is mounted on `N/disk/input`. All workers share `lake`.

    The spare is an address for a coordinator. It runs nothing until it takes a seat, and the one that it replaced is then the spare.
    The standby is a machine with no address. While it has a node's, the node's name means the process, the link and the disk of the standby.
    The ephemeral workers run only in the rounds that start them, and are not among `nodes`.
    """

    def __init__(self, binary, settings, record, logs):
        self.binary, self.settings, self.record, self.logs = binary, settings, record, logs
        self.coordinators, self.workers, self.clients = list(settings["coordinators"]), list(settings["racks"]), settings["clients"]
        self.nodes, self.spare, self.ephemeral = self.coordinators + self.workers, settings["spare"], settings["ephemeral"]
        self.hosts = {name: f"192.168.77.{number}" for number, name in enumerate(self.nodes + self.clients + ["operator", "stranger", self.spare, *self.ephemeral], 1)}
        self.peers = {}  # For a node whose command line does not have the present coordinators, those that it has.
        self.stood_in_for, self.blocks, self.store = None, {}, None
        self.options = settings | {"scrub_interval": "10s" if settings["short"] else "5m", "log": os.environ.get("LAZYJOIN_LOG", "info")}  # A round may change these for a while.
        self.gone = set()  # The addresses of machines that are lost for good.
        self.leaving = set()  # Workers that are meant to exit, and so are not restarted.
        self.processes, self.started, self.peaks, self.full, self.lock = {}, {}, {}, set(), threading.RLock()
        shell(binary, "keygen", "keys")
        shell(binary, "keys", "issue", "reader", "reader", "--role", "reader", "--keys", "keys")
        shell("cc", "-O2", "-shared", "-fPIC", "-o", "shim.so", SHIM)
        Path("lake").mkdir()
        shell("ip", "link", "add", "name", "switch", "up", "type", "bridge")
        for name in [*self.hosts, "standby"]:
            Path(name).mkdir()
            Path(name, "net").touch()
            shell("unshare", f"--net={name}/net", "true")
            shell("ip", "link", "add", "name", f"to-{name}", "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", Path(name, "net").resolve())
        for name in self.hosts:
            self.connect(name)
        for name in [*self.nodes, *self.ephemeral, self.spare, "standby"]:
            Path(name, "disk").mkdir()
            shell("mount", "-t", "tmpfs", "-o", f"size={DISK}", name, f"{name}/disk")
            self.disk(name).install()
        for name in self.workers:
            Path(name, "files").mkdir()
            Path(name, "files", "README").write_text("Each night has a folder here.\n")
            self.mount_input(name)

    def machine(self, name):
        return "standby" if name == self.stood_in_for else name

    def inside(self, name):
        return ["nsenter", f"--net={self.machine(name)}/net"]

    def connect(self, name):
        """The hardware address follows from the other, so that neighbours reach a standby at once."""
        host = self.hosts[name]
        steps = ["address flush dev eth0", f"link set eth0 address 02:00:00:00:00:{int(host.split('.')[-1]):02x}", f"address add {host}/24 dev eth0", "link set eth0 up", "link set lo up"]
        shell(*self.inside(name), "ip", "-batch", "-", input="".join(f"{step}\n" for step in steps))
        self.shape(name)

    def move(self, name):
        """Gives a machine an address that none has had."""
        self.gone.add(self.address(name))
        self.hosts[name] = f"192.168.77.{max(int(host.split('.')[-1]) for host in self.hosts.values()) + 1}"
        self.connect(name)

    @contextmanager
    def standby(self, name, label, paused):
        """A node is unplugged, and the standby runs at its address on a copy of a disk or on none. In the end the standby dies, and the first process is back."""
        with self.lock:
            sleeper, started, peak = self.processes.pop(name), self.started[name], self.peaks[name]
        if paused:
            sleeper.send_signal(signal.SIGSTOP)
        shell("ip", "link", "set", f"to-{name}", "nomaster")
        self.stood_in_for = name
        self.connect(name)
        shell("ip", "link", "set", "to-standby", "master", "switch")
        self.replace_disk(name, label)
        self.start(name)
        yield
        shell("ip", "link", "set", "to-standby", "nomaster")
        self.stop([name])
        self.stood_in_for = None
        shell("ip", "link", "set", f"to-{name}", "master", "switch")
        sleeper.send_signal(signal.SIGCONT)
        with self.lock:
            self.processes[name], self.started[name], self.peaks[name] = sleeper, started, peak

    def disk(self, name):
        return Disk(Path(name, "disk"))

    def address(self, name):
        return f"{self.hosts[name]}:{PORT}"

    def flags(self, coordinators=None, keys=None):
        return [*(["--insecure"] if keys == "none" else ["--keys", keys or "keys"]), "--coordinators", ",".join(map(self.address, coordinators or self.coordinators))]

    def reseat(self, old):
        for names in self.coordinators, self.nodes:
            names[names.index(old)] = self.spare
        self.spare = old

    def data(self, name):
        return Path(self.machine(name), "disk", "data")

    def files(self, name):
        return [Path(folder, file) for folder, _, files in os.walk(self.data(name)) for file in files]

    def stored(self, name):
        return list(filter(is_parquet, self.files(name)))

    def fingerprints(self, name, sizes=None, version=None):
        found = set()
        for path in [path for path in self.stored(name) if version in (None, path.parent.name)]:
            with suppress(OSError):
                if (status := path.stat()).st_mode & 0o400 and (sizes is None or status.st_size in sizes):
                    found.add(fingerprint(path))
        return found

    def held(self, sizes=None, version=None):
        return {worker: self.fingerprints(worker, sizes, version) for worker in self.workers}

    def holders(self, fingerprints, version=None, held=None):
        """For each of these files, the workers that store the same bytes and can open them."""
        held = held or self.held({int(wanted.partition("-")[0]) for wanted in fingerprints}, version)
        return {wanted: [worker for worker in self.workers if wanted in held[worker]] for wanted in fingerprints}

    def held_throughout(self) -> dict[str, set[str]]:
        """One search takes time, and can miss a moving file at both ends. The next one finds it."""
        first, second = self.held(), self.held()
        return {worker: first[worker] | second[worker] for worker in self.workers}

    def copies(self, version: str, sizes: list[int]) -> list[tuple[str, list[str]]]:
        """The fingerprint and the holders of each of a version's files. It searches twice, as `held_throughout` does."""
        found = defaultdict[tuple[str, str], set[str]](set)
        for worker in self.workers * 2:
            for path in self.stored(worker):
                with suppress(OSError):
                    if path.parent.name == version and path.stat().st_mode & 0o400:
                        found[path.name, fingerprint(path)].add(worker)
        files = []
        for size, count in Counter(sizes).items():
            # A damaged copy has the right size too, and so may the work of an attempt that lost.
            alike = [(bytes_, sorted(holders)) for (_, bytes_), holders in found.items() if bytes_.startswith(f"{size}-")]
            files += [*sorted(alike, key=lambda it: -len(it[1])), *[(f"{size}-lost", [])] * count][:count]
        return files

    def start(self, *names):
        for name in random.sample(names, len(names)):
            flags = self.flags(self.peers.get(name))
            words = ["coordinator", "--peers", flags[-1]]
            if is_worker := name in self.workers + self.ephemeral:
                words = ["worker", "--threads", "2"]
                words += ["--ephemeral", "--drain-time", "5s", "--machine", name] if name in self.ephemeral else ["--input", Path(name, "disk/input").absolute(), "--machine", self.settings["machines"][name]]
                words += [] if name in self.ephemeral or self.settings["no_racks"] else ["--rack", self.settings["racks"][name]]
                words += ["--s3-listen", f"{self.hosts[name]}:{S3_PORT}"] * (self.settings["served"] and name in self.workers)
                words += ["--memory", f"{self.settings['memory_mib']}MiB", "--scratch", f"{self.options['scratch_mib']}MiB", "--scrub-interval", self.options["scrub_interval"], "--shared", Path("lake").resolve()]
            words += ["--listen", self.address(name), "--data", self.data(name).absolute(), *flags]
            shim = ["env", f"LD_PRELOAD={Path('shim.so').resolve()}", f"LAZYJOIN_LOG={self.options['log']}"]
            with self.lock, open(self.logs / f"{name}.log", "a") as log:
                print(f"--- started at {self.record.now()} on {self.machine(name)}", file=log, flush=True)
                env = self.store.credentials if self.store and is_worker else None
                self.processes[name] = subprocess.Popen([*self.inside(name), *BOUND_BY_MODES, *shim, self.binary, *words], env=env, stdout=log, stderr=log, start_new_session=True)
                self.started[name], self.peaks[name] = time.monotonic(), PeakMemory(self.processes[name].pid)

    def send(self, names, number):
        with self.lock:
            for name in names:
                self.processes[name].send_signal(number)

    def stop(self, names, number=signal.SIGKILL):
        with self.lock:
            self.send(names, number)
            stopping = {name: self.processes.pop(name) for name in names}
        began = time.monotonic()
        for name, process in stopping.items():
            with suppress(subprocess.TimeoutExpired):
                process.wait(60)
            process.kill()
            self.ended(name, process.wait(), sent=number.name, age=round(began - self.started[name], 1), seconds=round(time.monotonic() - began, 1))

    def await_exit(self, name, why):
        """For a worker that is leaving. If it stays, it is killed."""
        with self.lock:
            process = self.processes.pop(name)
        with suppress(subprocess.TimeoutExpired):
            process.wait(30)
        process.kill()
        self.ended(name, process.wait(), sent=why)
        return process.returncode

    def ended(self, name, code, **fields):
        self.record.add("exit", node=name, code=code, peak_kib=self.peaks.pop(name).kib(), **fields)

    def supervise(self):
        """Restarts nodes that end unasked, and keeps full disks full."""
        while True:
            before = time.monotonic()
            time.sleep(0.2)
            if (late := time.monotonic() - before) > 2:
                self.record.add("stall", seconds=round(late, 1))
            with self.lock:
                for name, process in list(self.processes.items()):
                    if name in self.leaving:
                        continue
                    if process.poll() is not None:
                        self.ended(name, process.returncode, sent=None, age=round(time.monotonic() - self.started[name], 1), log=(self.logs / f"{name}.log").read_text(errors="replace")[-600:])
                        self.start(name)
                for name in self.full:
                    self.top_up(name)

    def shape(self, name, inbound=1.0, outbound=1.0):
        mbit = self.options["worker_mbit"] if name in self.workers + self.ephemeral else 100
        for prefix, device, share in ([], f"to-{self.machine(name)}", inbound), (self.inside(name), "eth0", outbound):
            shell(*prefix, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", f"{mbit * share}mbit", "burst", "32kb", "latency", "100ms")

    @contextmanager
    def uplinks(self, share):
        """What each rack sends to the others, and what it receives, shares this part of one link's rate."""
        racks, steps = self.settings["racks"], [f"qdisc add dev to-{worker} clsact" for worker in self.workers]
        devices = {f"{hook}-{rack}": (rack, hook, far_end) for rack in set(racks.values()) for hook, far_end in (("ingress", "dst"), ("egress", "src"))}
        for device, (rack, hook, far_end) in devices.items():
            shell("ip", "link", "add", "name", device, "txqueuelen", 1000, "up", "type", "ifb")
            steps.append(f"qdisc replace dev {device} root tbf rate {self.options['worker_mbit'] * share}mbit burst 32kb latency 100ms")
            pairs = [(own, other) for own in racks for other in racks if racks[own] == rack != racks[other]]
            steps += [f"filter add dev to-{own} {hook} protocol ip prio 1 u32 match ip {far_end} {self.hosts[other]}/32 action mirred egress redirect dev {device}" for own, other in pairs]
        shell("tc", "-batch", "-", input="".join(f"{step}\n" for step in steps))
        yield
        for worker in self.workers:
            shell("tc", "qdisc", "delete", "dev", f"to-{worker}", "clsact")
        for device in devices:
            shell("ip", "link", "delete", device)

    def block(self, label, sources, target, rule):
        hosts = ", ".join(self.hosts[name] for name in sources)
        self.blocks[label, target] = self.inside(target)
        shell(*self.inside(target), "nft", "-f", "-", input=f"table ip {label} {{ chain cut {{ type filter hook input priority 0; ip saddr {{ {hosts} }} {rule}; }}; }}")

    def unblock(self, label, target):
        shell(*self.blocks.pop((label, target)), "nft", "delete", "table", "ip", label)

    def mount_input(self, name):
        Path(name, "disk/input").mkdir(exist_ok=True)
        shell("mount", "--bind", f"{name}/files", f"{name}/disk/input")

    def remount(self, name, option):
        """The disk's present options name its owner as the machine outside knows it, which a user other than root cannot give again."""
        shell("mount", "--options-mode", "ignore", "-o", f"remount,{option}", f"{name}/disk")

    def fill(self, name):
        self.remount(name, f"size={shutil.disk_usage(f'{name}/disk').used + 2**24}")
        with self.lock:
            self.full.add(name)
            self.top_up(name)

    def top_up(self, name):
        with suppress(OSError), open(f"{name}/disk/filler", "ab", buffering=0) as filler:
            while filler.write(bytes(2**20)):
                pass

    def make_room(self, name):
        with self.lock:
            self.full.remove(name)
        Path(name, "disk", "filler").unlink()
        self.remount(name, f"size={DISK}")

    def limit_inodes(self, name, exhausted):
        disk = os.statvfs(f"{name}/disk")
        with suppress(subprocess.CalledProcessError):  # The node has just made another file.
            return self.remount(name, f"nr_inodes={disk.f_files - disk.f_ffree if exhausted else 2**20}")
        self.limit_inodes(name, exhausted)

    def back_up(self, name, label):
        """The copy is what a crash would leave, since the node is stopped while it is taken."""
        running = [name] if name in self.processes else []
        self.send(running, signal.SIGSTOP)
        for pause in 0.02, 1, 10:  # Its threads stop soon but not at once, and a file may vanish under the copy.
            time.sleep(pause)
            shutil.rmtree(f"{name}/{label}", ignore_errors=True)
            if not (copy := subprocess.run(["cp", "-a", self.data(name), f"{name}/{label}"])).returncode:
                break
        copy.check_returncode()
        self.send(running, signal.SIGCONT)

    def replace_disk(self, name, label):
        """With no label, the data folder is left missing."""
        shutil.rmtree(self.data(name), ignore_errors=True)
        self.disk(self.machine(name)).forget_unsynced()
        if label:
            shell("cp", "-a", f"{name}/{label}", self.data(name))
