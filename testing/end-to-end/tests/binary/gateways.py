"""The cases of `gateways.rs`, which follow those of `writing.py` and `atomic_renames.py` and use their functions."""
# ruff: noqa: F821

from collections import Counter


class Gateway(Store):
    """It answers with a bare 404 whenever `has_no_route(request, count)`, where `count` numbers equal requests."""

    def __init__(self, url, has_no_route=lambda *_: False):
        super().__init__(url, "atomically")
        self.has_no_route, self.counts = has_no_route, Counter()

    def answer(self, request):
        self.counts[request.method, request.full_path] += 1
        if self.has_no_route(request, self.counts[request.method, request.full_path]):
            return Response("no route", 404)
        return super().answer(request)

    def run(self, *flags, code=0, says=""):
        pq.write_table(pa.table({"id": [1]}), "ids.parquet")
        command = [BINARY, "join", *flags, "ids.parquet", "--on=id", "--json"]
        ran = subprocess.run(command, capture_output=True, text=True, env=self.env, check=False)
        assert ran.returncode == code and says in ran.stdout, ran
        return json.loads(ran.stdout.splitlines()[-1])


def every_first_try(url, format):
    store = Gateway(url, lambda _, count: count % 2)
    append = ["ids.parquet", f"--into={url}/t", "--append", f"--format={format}", "--sole-writer"]
    for job in ["first", "second", "first"]:
        store.run(*append, f"--job-id={job}")
    assert store.run(f"{url}/t", "--into=back")["rows"] == 2


def first_tries_in_s3():
    every_first_try("s3://lake", "delta")


def first_tries_in_google():
    every_first_try("gs://lake", "iceberg")


def first_tries_in_azure():
    every_first_try("az://lake", "delta")


def hidden_author(info, says):
    """Each read of version 1, which has this `commitInfo`, is the one that a gateway answers, in turn."""
    store, entry = Gateway("s3://lake"), f"t/_delta_log/{1:020}.json"
    append = ["ids.parquet", "--into=s3://lake/t", "--append"]
    store.run(*append)
    store.objects[entry] = json.dumps({"commitInfo": info}).encode()
    store.counts.clear()
    store.run(*append, "--job-id=night", code=2, says=says)
    reads = store.counts["GET", f"/lake/{entry}?"]
    assert reads > 1
    for chosen in range(1, reads + 1):
        store.counts.clear()
        store.has_no_route = lambda request, count, n=chosen: entry in request.path and count == n
        store.run(*append, "--job-id=night", code=2, says=says)


def hidden_rival():
    hidden_author({"engineInfo": "Apache-Spark/3.5.6 Delta-Lake/3.3.2"}, "can erase")


def hidden_job_id():
    hidden_author({"engineInfo": "lazyjoin", "txnId": "aa", "userMetadata": "night"}, "night")
