"""A bulletin board, through which the machines of a fleet wait for each other and exchange measurements.

Each machine serves one folder over HTTP, read-only, and posts a value by writing a file there. A request for a file blocks until
the file exists, so reading a value is also a barrier. Only data travels this way: what a machine does is decided by its own command line.
"""

import http.server
import json
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STALL_TIMEOUT_SECONDS = 1800
POLL_SECONDS = 0.05
# Hundreds of waiting requests would otherwise take the whole core from the work that they wait for.
POLL_SECONDS_PER_REQUEST = 0.002
FETCHES_AT_ONCE = 16


class Board:
    """Posts to this machine's folder, and reads from any machine's. The server is this file, run as a separate process."""

    def __init__(self, folder, port):
        self.folder, self.port = folder, port
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def post(self, name, value):
        draft = self.folder / "draft"
        draft.write_text(json.dumps(value))
        self.post_file(name, draft)

    def post_file(self, name, path):
        """Moves a finished file into place, so that no reader sees half of it."""
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        path.rename(self.folder / name)

    def fetch(self, host, name):
        deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                with self.opener.open(f"http://{host}:{self.port}/{name}", timeout=STALL_TIMEOUT_SECONDS) as reply:
                    return reply.read()
            except (urllib.error.URLError, ConnectionError):
                time.sleep(1)
        sys.exit(f"{host} never posted {name}")

    def read(self, host, name):
        return json.loads(self.fetch(host, name))

    def gather(self, hosts, name):
        """Waits until each of the hosts has posted `name`, and returns their values in order."""
        return in_parallel(lambda host: self.read(host, name), hosts)


def in_parallel(action, hosts):
    with ThreadPoolExecutor(FETCHES_AT_ONCE) as pool:
        return list(pool.map(action, hosts))


class Handler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        path, deadline = Path(self.translate_path(self.path)), time.monotonic() + STALL_TIMEOUT_SECONDS
        while not path.is_file() and time.monotonic() < deadline:
            time.sleep(max(POLL_SECONDS, POLL_SECONDS_PER_REQUEST * threading.active_count()))
        super().do_GET()

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


if __name__ == "__main__":
    host, port, folder = sys.argv[1:]
    Server((host, int(port)), lambda *request: Handler(*request, directory=folder)).serve_forever()
