"""Checks the files in deploy/, and runs the command lines in them as a cluster on loopback.

Only addresses and paths are changed: each host name becomes a loopback address, and each path a temporary one.
"""

import argparse
import base64
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, chdir, suppress
from pathlib import Path

import duckdb
import helm_python
import kubernetes_validate
import yaml

DEPLOY = Path(__file__).resolve().parents[3] / "deploy"
HANG_SECONDS = 180
JOIN = "SELECT * FROM 'a.parquet' JOIN 'b.parquet' USING (id)"


class Site(ExitStack):
    """Hosts on loopback, and the processes that run on them until the site is closed."""

    def __init__(self, binary):
        super().__init__()
        self.binary, self.addresses, self.nodes = binary, {}, []
        self.home = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.block = self.reserve_block()
        subprocess.run([binary, "keygen", self.home / "keys"], check=True, capture_output=True)

    def reserve_block(self):
        """Listens on the first of 2,048 addresses, which is how the testbed's clusters keep out of each other's way."""
        for _ in range(100):
            block = f"127.{random.randrange(1, 255)}.{random.randrange(0, 256, 8)}"
            with suppress(OSError):
                self.enter_context(socket.create_server((f"{block}.0", 7400)))
                return block
        raise RuntimeError("no block of loopback addresses is free")

    def address(self, host):
        return self.addresses.setdefault(host, f"{self.block}.{len(self.addresses) + 1}")

    def localise(self, text, host):
        """Rewrites the host names and paths in an argument or a variable, for a process on `host`."""
        text = re.sub(r"[a-z][\w.-]+((?=:74\d\d)|\.svc)", lambda name: self.address(name[0]), text)
        text = re.sub(r"/(var/lib|etc|srv)/", rf"{self.home}/{host}/\1/", text)
        return text.replace("0.0.0.0", self.address(host))

    def start(self, host, role, command, environment):
        """Starts a process with only the keys of its role, which proves that the deployment needs no others."""
        environment = {name: self.localise(value, host) for name, value in environment.items()}
        if role:
            keys = Path(environment["LAZYJOIN_KEYS"])
            keys.mkdir(parents=True, exist_ok=True)
            for name in ["ca.crt", f"{role}.crt", f"{role}.key", *(["page.token"] if role == "node" else [])]:
                shutil.copy(self.home / "keys" / name, keys)
            self.coordinators = environment["LAZYJOIN_COORDINATORS"]
        process = subprocess.Popen([command[0], *(self.localise(it, host) for it in command[1:])], env=environment)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def write_tables(self):
        self.enter_context(chdir(self.home))
        for table in "ab":
            duckdb.sql(f"COPY (SELECT range % 700 AS id, range AS {table} FROM range(1000)) TO '{table}.parquet'")

    def ask(self, line):
        flags = ["--json", "--keys", "keys", "--coordinators", self.coordinators]
        said = subprocess.run([self.binary, *line.split(), *flags], cwd=self.home, check=True, stdout=subprocess.PIPE)
        return json.loads(said.stdout.splitlines()[-1])

    def wait_until(self, holds):
        deadline = time.monotonic() + HANG_SECONDS
        while not holds():
            assert time.monotonic() < deadline and all(node.poll() is None for node in self.nodes)
            time.sleep(0.05)

    def join_and_stop(self, workers, redundancy):
        self.wait_until(lambda: sum(it["state"] == "up" for it in self.ask("status")["workers"]) == workers)
        self.write_tables()
        for table in "ab":
            self.ask(f"load {table} {table}.parquet")
        assert self.ask("join a b --on id --into c")["redundancy"] == redundancy
        self.ask("export c c")
        assert sorted(duckdb.sql("FROM 'c/*.parquet'").fetchall()) == sorted(duckdb.sql(JOIN).fetchall())
        for node in self.nodes:
            node.terminate()
        assert all(node.wait(HANG_SECONDS) == 0 for node in self.nodes)


def settings(path):
    return dict(line.split("=", 1) for line in path.read_text().splitlines() if re.match(r"\w+=", line))


def systemd(site):
    units = sorted((DEPLOY / "systemd").glob("*.service"))
    if shutil.which("systemd-analyze"):
        for unit in units:
            copy = site.home / unit.name
            copy.write_text(unit.read_text().replace("/usr/local/bin/lazyjoin", str(site.binary)))
            said = subprocess.run(["systemd-analyze", "verify", copy], capture_output=True, text=True)
            assert said.returncode == 0 and unit.name not in said.stderr, said.stderr
    else:
        print("systemd-analyze is not installed, so the units are only run")

    notices = site.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    notices.bind(str(site.home / "notify"))
    notices.settimeout(HANG_SECONDS)
    shared = settings(DEPLOY / "systemd/lazyjoin.env") | {"NOTIFY_SOCKET": notices.getsockname()}
    hosts = re.findall(r"([\w.]+):7400", shared["LAZYJOIN_COORDINATORS"])
    for host in hosts:
        environment = shared | {"HOST": host}
        for unit in units:
            line = re.sub(r"\$\{?(\w+)\}?", lambda name: environment[name[1]], settings(unit)["ExecStart"])
            site.nodes.append(site.start(host, "node", [site.binary, *line.split()[1:]], environment))
            assert notices.recv(64).strip() == b"READY=1"
    site.ask("init")
    site.join_and_stop(workers=len(hosts), redundancy="two_machines")


def render(values):
    """The chart's objects by kind and name, once they have passed the strict schemas."""
    with helm_python.Chart.load(str(DEPLOY / "helm/lazyjoin")) as chart:
        files = chart.render(values, name="lazyjoin", namespace="default")
    objects = [it for name, text in files.items() if name.endswith(".yaml") for it in yaml.safe_load_all(text) if it]
    for it in objects:
        kubernetes_validate.validate(it, "1.37", strict=True)
    return {(it["kind"], it["metadata"]["name"]): it for it in objects}


def start_pod(site, objects, spec, pod, host, role=None, **variables):
    """Runs a pod's command as a kubelet would. Its node is in the rack `rack-0` or `rack-1`."""
    (container,) = spec["containers"]
    fields = {"metadata.name": pod, "spec.nodeName": f"node-of-{pod}", "status.podIP": "0.0.0.0", "requests.cpu": "1"}
    environment = {"PATH": f"{site.binary.parent}:{os.defpath}", **variables}
    for it in container.get("env", []):
        (source,) = it["valueFrom"].values()
        environment[it["name"]] = fields[source.get("fieldPath") or source["resource"]]
    for it in container["envFrom"]:
        environment |= objects["ConfigMap", it["configMapRef"]["name"]]["data"]
    for mount in container["volumeMounts"]:
        (folder := Path(site.localise(mount["mountPath"], host))).mkdir(parents=True)
        if mount["name"] == "rack":
            (folder / "name").write_text(f"rack-{int(pod[-1]) % 2}")
        elif mount["name"] == "secret":
            (folder / "secret").write_bytes(base64.b64decode(objects["Secret", "lazyjoin"]["data"]["secret"]))
    command = [*container.get("command", ["lazyjoin"]), *container.get("args", [])]
    return site.start(host, role, [expand(it, environment) for it in command], environment)


def expand(word: str, environment: dict[str, str]) -> str:
    """What a kubelet makes of one word of a container's command."""
    return re.sub(r"\$\$|\$\((\w+)\)", lambda found: environment[found[1]] if found[1] else "$", word)


def check_job_arguments() -> None:
    words = ["sql", "SELECT $$a$$, '$(POD)', '$$(POD)', '$.b', '$'"]
    job = render({"mode": "job", "job": {"args": words}})["Job", "lazyjoin"]
    (container,) = job["spec"]["template"]["spec"]["containers"]
    received = [expand(it, {"POD": "lazyjoin-0"}) for it in container["args"]]
    assert received == words, received


def kubernetes(site):
    check_job_arguments()
    render({"racks": {"label": "example.com/rack", "readFromNode": True}, "workers": {"storage": {"className": "ssd"}}})
    objects = render({})

    def start(spec, pod, host):
        (keys,) = (it["secret"]["secretName"] for it in spec["volumes"] if it["name"] == "keys")
        return start_pod(site, objects, spec, pod, host, role=keys.split("-")[1])

    urls = []
    for spec in (it["spec"] for (kind, _), it in objects.items() if kind == "StatefulSet"):
        service, pod_spec = objects["Service", spec["serviceName"]]["metadata"]["name"], spec["template"]["spec"]
        container = pod_spec["containers"][0]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        probes = [container[f"{kind}Probe"]["httpGet"] for kind in ["startup", "liveness", "readiness"]]
        for pod in (f"{service}-{number}" for number in range(spec["replicas"])):
            host = f"{pod}.{service}.default.svc"
            site.nodes.append(start(pod_spec, pod, host))
            urls += [f"http://{site.address(host)}:{ports[it['port']]}{it['path']}" for it in probes]
    assert start(objects["Job", "lazyjoin-init"]["spec"]["template"]["spec"], "init", "init").wait(HANG_SECONDS) == 0
    site.wait_until(lambda: all(map(passes, urls)))
    site.join_and_stop(workers=objects["StatefulSet", "lazyjoin-worker"]["spec"]["replicas"], redundancy="two_racks")


def kubernetes_job(site):
    site.write_tables()
    (lake := site.home / "lake").mkdir()
    for table in "ab":
        (lake / table).mkdir()
        shutil.copy(f"{table}.parquet", lake / table)
    command = ["join", f"file://{lake}/a/", f"file://{lake}/b/", "--on=id", f"--into=file://{lake}/c/"]
    objects = render({"mode": "job", "job": {"args": command}, "workers": {"count": 2, "args": [f"--shared={lake}"]}})
    job = objects["Job", "lazyjoin"]["spec"]

    def start(index):
        pod = f"lazyjoin-{index}"
        host = f"{pod}.{job['template']['spec']['subdomain']}.default.svc"
        return start_pod(site, objects, job["template"]["spec"], pod, host, JOB_COMPLETION_INDEX=str(index))

    driver, *workers = map(start, range(job["completions"]))
    # A worker's shell passes SIGTERM on, which it could not do with the SIGKILL that ends a failed check.
    for worker in workers:
        site.callback(worker.wait, HANG_SECONDS)
        site.callback(worker.terminate)
    assert driver.wait(HANG_SECONDS) == 0
    assert sorted(duckdb.sql("FROM 'lake/c/**/*.parquet'").fetchall()) == sorted(duckdb.sql(JOIN).fetchall())
    for worker in workers:
        worker.terminate()
    assert [worker.wait(HANG_SECONDS) for worker in workers] == [143, 143]
    assert not list(site.home.glob("*/var/lib/lazyjoin/*"))


def passes(url):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10).status == 200
    except OSError:
        return False


def docker(site):
    subprocess.run([Path(sys.executable).with_name("hadolint"), DEPLOY / "Dockerfile"], cwd=site.home, check=True)


if __name__ == "__main__":
    checks = {check.__name__: check for check in [systemd, kubernetes, kubernetes_job, docker]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("checks", nargs="+", choices=checks)
    options = parser.parse_args()
    binary = options.binary.resolve()
    for name in options.checks:
        with Site(binary) as site:
            checks[name](site)
