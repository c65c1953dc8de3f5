"""One machine of a fleet: its role, its folders, its processes and its link."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import zlib
from contextlib import suppress
from pathlib import Path

from board import Board
from cold import device_counters, devices
from events import LOGGING

sys.path.append(str(Path(__file__).resolve().parent.parent / "testbed/checker"))
from peak_memory import PeakMemory

COORDINATORS = 3
INBOUND_DEVICE = "lazyjoin-in"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Indexes into what `process_fields` returns.
STATE, CPU_TICKS, THREADS, STARTED = 0, slice(11, 13), 17, 19


class Machine:
    """Its node and its board outlive each command of the driver, so they are found again through files that hold their process ids."""

    def __init__(self, options):
        self.options = options
        hosts = options.hosts
        self.client, self.coordinators, self.workers = hosts[0], hosts[1 : 1 + COORDINATORS], hosts[1 + COORDINATORS :]
        self.host = hosts[options.index]
        self.work, self.input = options.work, options.work / "input"
        self.data = options.data or options.work / "data"
        self.logs = options.logs or options.work / "logs"
        # The process that limits the node's CPU time. It lifts the limit when its standard input closes.
        self.cpu_limit = None
        # The link's rates in bytes a second, and whether any fault is in force.
        self.health = {}
        # Of each node that this process has started since the last wipe.
        self.peaks = []
        self.board = Board(options.work / "board", options.port + 1)
        for folder in (self.board.folder, self.logs):
            folder.mkdir(parents=True, exist_ok=True)

    @property
    def is_client(self):
        return self.host == self.client

    @property
    def is_worker(self):
        return self.host in self.workers

    def command(self, *arguments):
        coordinators = ",".join(f"{host}:{self.options.port}" for host in self.coordinators)
        cluster = ["--coordinators", coordinators, "--keys", self.options.credentials]
        return [self.options.bin / "lazyjoin", *cluster, *arguments]

    def run_client(self, *arguments, log="client"):
        """Runs a `lazyjoin` client command, and returns its JSON, which has an `error` if it failed."""
        with open(self.logs / f"{log}.log", "a") as errors:
            output = subprocess.run(self.command("--json", *arguments), stdout=subprocess.PIPE, stderr=errors).stdout
        return json.loads(output.splitlines()[-1])

    def run_client_or_exit(self, *arguments):
        reply = self.run_client(*arguments)
        return sys.exit(f"{arguments[0]}: {reply['error']}") if "error" in reply else reply

    def open_board(self):
        script = Path(__file__).with_name("board.py")
        self.spawn("board", [sys.executable, script, self.host, str(self.board.port), self.board.folder], "board")

    def start_node(self, log="node"):
        place = ["--listen", f"{self.host}:{self.options.port}", "--data", self.data]
        if self.is_worker and self.options.racks:
            place += ["--rack", f"rack-{self.workers.index(self.host) * self.options.racks // len(self.workers)}"]
        if self.is_worker:
            self.spawn("node", self.command("worker", *place, "--input", self.input, "--memory", self.options.memory), log)
        elif not self.is_client:
            self.spawn("node", self.command("coordinator", *place), log)
        if pid := self.pid("node"):
            self.peaks.append(PeakMemory(pid))

    def wipe_node(self):
        self.kill("node")
        self.peaks.clear()
        shutil.rmtree(self.data, ignore_errors=True)

    def spawn(self, name, command, log):
        if self.pid(name) is None:
            with open(self.logs / f"{log}.log", "a") as output:
                child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=os.environ | LOGGING, start_new_session=True)
            (self.work / f"{name}.pid").write_text(f"{child.pid} {process_fields(child.pid)[STARTED]}")

    def pid(self, name):
        """The id of the named process, or None if it is not running. Its start time distinguishes it from a later process with the same id."""
        try:
            pid, started = (self.work / f"{name}.pid").read_text().split()
            fields = process_fields(pid)
        except (FileNotFoundError, ProcessLookupError):
            return None
        has_ended = fields[STATE] == "Z" and fields[THREADS] == "1"
        return int(pid) if fields[STARTED] == started and not has_ended else None

    def kill(self, name):
        if pid := self.pid(name):
            os.kill(pid, signal.SIGKILL)
        while self.pid(name):
            time.sleep(0.02)

    def set_health(self, inbound=1, outbound=1, cpu=1, is_paused=False, is_lost=False, **_):
        """Brings a worker to the state that a plan's step gives it. With no arguments it is made healthy again."""
        rate = self.options.mbit * 1e6 / 8
        has_fault = min(inbound, outbound, cpu) < 1 or is_paused or is_lost
        self.health = {"in_rate": rate * inbound, "out_rate": rate * outbound, "has_fault": has_fault}
        if self.is_worker and self.options.device:
            self.shape(self.options.mbit * inbound, self.options.mbit * outbound)
        if self.cpu_limit:
            self.cpu_limit.communicate()
            self.cpu_limit = None
        if is_lost:
            self.wipe_node()
        if pid := self.pid("node"):
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)
            if cpu < 1:
                command = [self.options.bin / "testbed", "limit-cpu", str(pid), str(cpu * os.cpu_count())]
                self.cpu_limit = subprocess.Popen(command, stdin=subprocess.PIPE)

    def shape(self, inbound_mbit, outbound_mbit):
        """Limits the link both ways, as the testbed does. Only outgoing traffic can be shaped, so inbound traffic is sent through an `ifb` device."""
        device = self.options.device
        packet_bytes = int(Path(f"/sys/class/net/{device}/mtu").read_text()) + 14
        if not Path(f"/sys/class/net/{INBOUND_DEVICE}").exists():
            run_tool(f"ip link add {INBOUND_DEVICE} mtu {packet_bytes} up type ifb")
            run_tool(f"tc qdisc add dev {device} ingress")
            run_tool(f"tc filter add dev {device} ingress u32 match u32 0 0 action mirred egress redirect dev {INBOUND_DEVICE}")
        queue_bytes = max(int(self.options.mbit * 1e6 / 8 * 0.05), 64 * packet_bytes)
        for end, mbit in ((INBOUND_DEVICE, inbound_mbit), (device, outbound_mbit)):
            burst_bytes = max(int(mbit * 1e6 / 8 / 100), 2 * packet_bytes)
            # A queued packet that is larger than the new burst would block the link for ever. Changing the handle discards the old queue.
            handle = 1 if mbit == self.options.mbit else 2
            run_tool(f"tc qdisc replace dev {end} root handle {handle}: tbf rate {mbit}mbit burst {burst_bytes} limit {queue_bytes}")

    def unshape(self):
        if Path(f"/sys/class/net/{INBOUND_DEVICE}").exists():
            for qdisc in ("root", "ingress"):
                run_tool(f"tc qdisc del dev {self.options.device} {qdisc}")
            run_tool(f"ip link del {INBOUND_DEVICE}")

    def counters(self):
        """The kernel's running totals. Inbound bytes are counted after the limit, so dropped packets are left out."""
        sent = lambda device: int(Path(f"/sys/class/net/{device}/statistics/tx_bytes").read_text())
        device = self.options.device
        user, nice, system, _, disk_wait, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
        counters = {
            **self.health,
            "retransmitted_segments": int(values[names.index("RetransSegs")]),
            "in_bytes": sent(INBOUND_DEVICE) if device and self.is_worker else 0,
            "out_bytes": sent(device) if device else 0,
            "machine_cpu_seconds": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND,
            "disk_wait_seconds": disk_wait / TICKS_PER_SECOND,
            "stolen_seconds": stolen / TICKS_PER_SECOND,
            **device_counters(devices([self.work, self.data.parent])),
        }
        if pid := self.pid("node"):
            counters["node_cpu_seconds"] = sum(map(int, process_fields(pid)[CPU_TICKS])) / TICKS_PER_SECOND
            # The process may end at any moment, and this file is then closed to all but root.
            with suppress(OSError):
                counters["node_read_bytes"] = int(Path(f"/proc/{pid}/io").read_text().split("rchar:")[1].split()[0])
        return counters

    def peak_memory_bytes(self):
        return 1024 * max((peak.kib() for peak in self.peaks), default=0)


def processor_speed():
    """How many MB one core compresses in a second of CPU time. It serves only to compare machines."""
    data = " ".join(str(number * number) for number in range(300_000)).encode()
    began = time.thread_time()
    zlib.compress(data)
    return len(data) / 1e6 / (time.thread_time() - began)


def process_fields(pid):
    """The fields of /proc/PID/stat that follow the program's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def run_tool(line):
    subprocess.run(line.split(), check=True)
