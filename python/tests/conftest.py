from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster

from lazyjoin import Client


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.stop()


@pytest.fixture
def client(cluster: Cluster) -> Client:
    """Of a cluster that has the tables `scans` and `parcels`."""
    cluster.client.attach("scans", "scans")
    cluster.client.load("parcels", cluster.input / "parcels")
    return cluster.client
