"""moto's S3 server and an Iceberg REST catalog, behind a layer of faults. `store.py` starts it and gives it orders, as lines of JSON.

It listens on the loopback interface of each machine, so it knows who calls, and a worker that is cut off from the cluster can still write.
The auditor's own requests meet no fault. Every other write and delete is logged on stderr.
"""

import json
import logging
import random
import re
import socket
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from urllib.parse import unquote

from moto.server import create_backend_app
from werkzeug.serving import make_server

from cluster import enter_network
from store import BUCKET, ENDPOINT, client

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed/s3"))
from catalog import Catalog

PORT, BEGAN, MACHINES = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]
COMMIT = r"^PUT \S*/(delta0/_delta_log/\d{20}\.json|iceberg0/metadata/v\d+\.metadata\.json)\?"
MOTO, ATOMIC = create_backend_app("s3"), threading.Lock()  # moto checks a condition and writes in two steps.
FAULTS, WRITTEN = {}, {}
CATALOG = Catalog(client(), BUCKET, ENDPOINT, "auditor")
AS_AUDITOR = ThreadPoolExecutor(1)  # Its thread stays on the auditor's machine, so the catalog's own writes meet no fault.
READS_A_SECOND, WRITES_A_SECOND = 40, 10  # Under a rate limit.


class Fault:
    def __init__(self, mode, machines, share, pattern=COMMIT, once=True, after=None):
        """A fault of commits strikes the requests that fit `pattern`, or only the first. It may wait until one has fitted `after`."""
        self.pattern, self.once, self.after = pattern, once, after
        self.mode, self.machines, self.share, self.over, self.struck, self.caller = mode, machines, share, threading.Event(), 0, None
        self.accepted = {True: deque([0] * READS_A_SECOND, READS_A_SECOND), False: deque([0] * WRITES_A_SECOND, WRITES_A_SECOND)}

    def strikes(self, machine, request):
        method = request["REQUEST_METHOD"]
        if self.mode.endswith("commit"):
            line = unquote(f"{method} {request['PATH_INFO']}?{request['QUERY_STRING']}")
            self.after = None if self.after and re.search(self.after, line) else self.after
            return re.search(self.pattern, line) and not self.after and not (self.once and self.struck)
        if self.mode == "rate limit":
            accepted = self.accepted[method in ("GET", "HEAD")]
            return time.monotonic() < accepted[0] + 1 or accepted.append(time.monotonic())
        suits = {"late writes": method not in ("GET", "HEAD"), "short bodies": method == "GET", "conflicts": "HTTP_IF_NONE_MATCH" in request}.get(self.mode, True)
        return suits and (not self.machines or machine in self.machines) and random.random() < self.share


def carry_out(machine, request, note=""):
    head, method, path = [], request["REQUEST_METHOD"], request["PATH_INFO"]
    if path.startswith("/catalog/"):
        status, document = AS_AUDITOR.submit(CATALOG.answer, path, request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0)), method).result()
        return f"{status} -", [("Content-Type", "application/json")], json.dumps(document).encode()
    with ATOMIC:
        body = b"".join(MOTO(request, lambda *parts: head.extend(parts[:2])))
        if method not in ("GET", "HEAD") and machine != "auditor":
            now = round(time.monotonic() - BEGAN, 3)
            if method != "DELETE" and head[0].startswith("2"):
                WRITTEN[path] = now, machine
            deleted = re.findall(r"<Key>(.*?)</Key>", body.decode(errors="replace")) if "delete" in request["QUERY_STRING"] else ""
            print(now, machine, method, path, request["QUERY_STRING"][:40], head[0][:3], deleted, note, file=sys.stderr, flush=True)
    return *head, body


def refusal(status, code, echo=""):
    return status, [("Content-Type", "application/xml")], f"<Error><Code>{code}</Code><Message>Not now.</Message><Token-0>{echo}</Token-0></Error>".encode()


def no_answer(request):
    """To the caller, a reset and an internal error both leave open whether the request took effect."""
    if random.random() < 0.7:
        with suppress(OSError):
            request["werkzeug.socket"].shutdown(socket.SHUT_RDWR)
    return refusal("500 Internal Server Error", "InternalError", request.get("HTTP_X_AMZ_SECURITY_TOKEN", ""))  # Real S3 echoes the token too.


def answer(machine, request):
    length = int(request.get("CONTENT_LENGTH") or 0)
    if length:
        request["wsgi.input"] = BytesIO(request["wsgi.input"].read(length))
    if machine == "auditor":
        return carry_out(machine, request)
    if "=worker/" not in request.get("HTTP_AUTHORIZATION", ""):
        return refusal("403 Forbidden", "InvalidAccessKeyId", request.get("HTTP_X_AMZ_SECURITY_TOKEN", ""))
    if "unconditional" in request["PATH_INFO"]:
        request.pop("HTTP_IF_NONE_MATCH", None)
    if not (fault := next((fault for fault in list(FAULTS.values()) if fault.strikes(machine, request)), None)):
        return carry_out(machine, request)
    fault.struck, fault.caller = fault.struck + 1, machine
    match fault.mode:
        case "down":
            return no_answer(request)
        case "throttling" | "rate limit":
            return refusal("503 Slow Down", "SlowDown")
        case "conflicts":
            return refusal("409 Conflict", "ConditionalRequestConflict")
        case "lost replies":
            carry_out(machine, request, "its reply was lost")
            return no_answer(request)
        case "late writes" | "late commit":
            seconds = random.uniform(0, 25) if fault.mode == "late writes" else None
            threading.Thread(target=lambda: (fault.over.wait(seconds), carry_out(machine, request, "late"))).start()
            return no_answer(request)
        case "silent" | "held commit":
            fault.over.wait()
            return carry_out(machine, request, "held")
        case "unanswered commit":
            reply = carry_out(machine, request, "its reply was held")
            fault.over.wait()
            return reply if random.random() < 0.5 else no_answer(request)
        case "slow answers":
            time.sleep(random.uniform(0, 0.7))
            reply = carry_out(machine, request)
            time.sleep(random.uniform(0, 0.7))
            return reply
        case "short bodies":
            status, headers, body = carry_out(machine, request)
            headers = [header for header in headers if header[0].lower() != "content-length"] + [("Content-Length", str(len(body)))]
            return status, headers, body[: random.randint(0, len(body))]


def listen(machine):
    def serve(request, respond):
        status, headers, body = answer(machine, request)
        respond(status, headers)
        return [body]

    server = make_server("127.0.0.1", PORT, serve, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def obey(order, label=None, **details):
    if order == "begin":
        FAULTS[label] = Fault(**details)
    elif order == "caller":
        return FAULTS[label].caller
    elif order == "end":
        FAULTS[label].over.set()
        return FAULTS.pop(label).struck
    elif order == "written":
        with ATOMIC:
            return dict(WRITTEN)


logging.getLogger("werkzeug").setLevel(logging.CRITICAL)
AS_AUDITOR.submit(listen, "auditor").result()
for name in MACHINES:
    enter_network(name)
    listen(name)
for line in sys.stdin:
    print(json.dumps(obey(**json.loads(line))), flush=True)
