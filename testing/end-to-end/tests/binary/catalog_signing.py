"""The cases of `catalog_signing.rs`, which follow those of `writing.py` and use its imports."""
# ruff: noqa: F821

import threading

from werkzeug import Request, Response
from werkzeug.serving import make_server

CONFIG = "[profile etl]\nregion = eu-west-1\naws_access_key_id = ETL\naws_secret_access_key = -\n"
ROLE = {"AccessKeyId": "MACHINE", "SecretAccessKey": "-", "Token": "machine's"}


def signers():
    seen = set()

    @Request.application
    def catalog_and_metadata_service(request):
        if request.path.startswith("/latest/"):
            role = json.dumps(ROLE | {"Expiration": "2100-01-01T00:00:00Z"})
            return Response(role if request.path.endswith("/role") else "role")
        key, _, region, *_ = request.headers["Authorization"].split("Credential=")[1].split("/")
        seen.add((key, region, request.headers.get("x-amz-security-token")))
        return Response("{}", 200 if request.path.endswith("/config") else 403)

    server = make_server("127.0.0.1", 0, catalog_and_metadata_service, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url, own = f"http://127.0.0.1:{server.port}", "PYICEBERG_CATALOG__LAKE__"
    with open("config", "w") as file:
        file.write(CONFIG)
    common = {"AWS_METADATA_ENDPOINT": url, "AWS_ENDPOINT_URL": url, "AWS_CONFIG_FILE": "config"}
    common |= {"HOME": ".", f"{own}URI": url, f"{own}REST__SIGV4_ENABLED": "true"}
    keys = {"AWS_ACCESS_KEY_ID": "KEY", "AWS_SECRET_ACCESS_KEY": "-", "AWS_SESSION_TOKEN": "key's"}
    client = {f"{own}CLIENT__ACCESS_KEY_ID": "OWN", f"{own}CLIENT__SECRET_ACCESS_KEY": "-"}
    more = {f"{own}CLIENT__SESSION_TOKEN": "own", f"{own}CLIENT__REGION": "sa-east-1"}
    for variables, signer in [
        ({"AWS_PROFILE": "etl"}, ("ETL", "eu-west-1", None)),
        ({"AWS_PROFILE": "etl", f"{own}REST__SIGNING_REGION": "x"}, ("ETL", "x", None)),
        ({"AWS_PROFILE": "typo"}, None),
        ({"AWS_DEFAULT_REGION": "eu-north-1"}, ("MACHINE", "eu-north-1", "machine's")),
        (keys, ("KEY", "us-east-1", "key's")),
        (keys | client, ("OWN", "us-east-1", None)),
        (keys | client | more, ("OWN", "sa-east-1", "own")),
        (keys | {f"{own}CLIENT__PROFILE_NAME": "etl"}, ("ETL", "eu-west-1", None)),
    ]:
        seen.clear()
        command = [BINARY, "join", *["iceberg:lake.db.t"] * 2, "--on=id", "--into=out"]
        ran = subprocess.run(command, capture_output=True, env=common | variables, check=False)
        assert ran.returncode == 2 and seen == {signer} - {None}, (variables, seen, ran)


def passing_answers():
    copy(pa.table({"id": [1]}), "t", "--format=iceberg")
    location, tokens, errors = os.path.abspath("t/metadata/v1.metadata.json"), [], []
    with open(location) as file:
        table = {"metadata-location": f"file://{location}", "metadata": json.load(file)}

    @Request.application
    def catalog(request):
        if request.path.endswith("/oauth/tokens"):
            tokens.append(f"token-{len(tokens)}")
            return Response(json.dumps({"access_token": tokens[-1]}))
        if request.path.endswith("/config"):
            return Response("{}")
        assert request.headers["Authorization"] == f"Bearer {tokens[-1]}"
        status, kind = errors.pop() if errors else (200, None)
        return Response(json.dumps({"error": {"type": kind}} if kind else table), status)

    server = make_server("127.0.0.1", 0, catalog, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    env = {"PYICEBERG_CATALOG__LAKE__URI": f"http://127.0.0.1:{server.port}", "HOME": "."}
    env["PYICEBERG_CATALOG__LAKE__CREDENTIAL"] = "id:secret"
    expired, throttled = (401, "NotAuthorizedException"), (400, "ThrottlingException")
    for answers, code in [([expired], 0), ([throttled], 0), ([expired] * 2, 2)]:
        errors[:] = answers
        command = [BINARY, "join", "iceberg:lake.db.t", "t", "--on=id", "--into=out", "--replace"]
        ran = subprocess.run(command, capture_output=True, env=env, check=False)
        assert ran.returncode == code and not errors, (answers, ran)


def impatient_gateway():
    copy(pa.table({"id": [1]}), "t", "--format=iceberg")
    location = os.path.abspath("t/metadata/v1.metadata.json")
    commits, has_ended = [], threading.Event()
    with open(location) as file:
        table = {"metadata-location": f"file://{location}", "metadata": json.load(file)}

    @Request.application
    def gateway(request):
        if b"add-snapshot" not in request.data:
            return Response("{}" if request.path.endswith("/config") else json.dumps(table))
        commits.append(request.data)
        if len(commits) == 3:
            has_ended.set()
        return Response("", 499)

    server = make_server("127.0.0.1", 0, gateway, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    env = {"PYICEBERG_CATALOG__LAKE__URI": f"http://127.0.0.1:{server.port}", "HOME": "."}
    command = [BINARY, "join", "t", "t", "--on=id", "--into=iceberg:lake.db.t", "--append"]
    with subprocess.Popen(command, env=env) as running:
        threading.Thread(target=lambda: (running.wait(), has_ended.set()), daemon=True).start()
        has_ended.wait()
        running.terminate()
    assert running.returncode == 3 and len(commits) >= 3, (running.returncode, len(commits))
