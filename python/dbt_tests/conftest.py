import os
from collections.abc import Iterator

import pytest
from harness import Cluster

pytest_plugins = ["dbt.tests.fixtures.project"]
os.environ["DO_NOT_TRACK"] = "1"


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.stop()
