import os
import secrets
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster
from project import Project

pytest_plugins = ["dbt.tests.fixtures.project"]
os.environ["DO_NOT_TRACK"] = "1"


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.stop()


@pytest.fixture
def project(tmp_path: Path, cluster: Cluster) -> Project:
    return Project(tmp_path, cluster, f"s{secrets.token_hex(4)}")
