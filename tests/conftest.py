"""Fixtures for all end-to-end tests."""

import fcntl
import os

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.postgres import PG_CTL_PATH, run_postgres
from harness.process import run_plimsoll
from harness.programs import require_program
from harness.reference import connect_duckdb

SLOWEST_FILES = [
    "workload",
    "worker_limits",
    "control",
    "faults",
    "cluster_command",
    "spilling",
    "ordering",
    "exchange",
]


def pytest_collection_modifyitems(items):
    """Start the slowest files first, so that no pytest worker is left with one at the end."""
    ranks = {f"test_{name}": rank for rank, name in enumerate(SLOWEST_FILES)}
    items.sort(key=lambda item: ranks.get(item.path.stem, len(ranks)))


@pytest.fixture(scope="session")
def generate_freight(tmp_path_factory):
    """A function from a scale to a read-only freight data directory, which all pytest workers share."""
    root = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        root = root.parent

    def generate(scale):
        directory = root / f"freight-{scale}"
        with (root / f"freight-{scale}.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not directory.exists():
                run_plimsoll("generate", directory, "--scale", scale)
        return directory

    return generate


@pytest.fixture(scope="session")
def freight(generate_freight):
    """6 million scan events and 900,000 parcels."""
    return generate_freight(0.001)


@pytest.fixture(scope="session")
def freight_reference(freight):
    return connect_duckdb(freight)


@pytest.fixture(scope="module")
def freight_cluster(freight, tmp_path_factory):
    """Two workers at 200 MB, shared by the tests of a module. Tests that inject faults start their own."""
    with Cluster(ClusterConfig(data=freight), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.fixture(scope="module")
def empty_cluster(tmp_path_factory):
    """One worker and no tables."""
    with Cluster(ClusterConfig(worker_count=1), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    require_program("minio")
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture(scope="module")
def postgres():
    """A connection to a scratch PostgreSQL 15, the reference for SQL's semantics."""
    require_program(PG_CTL_PATH)
    with run_postgres() as conninfo, psycopg.connect(conninfo, autocommit=True) as connection:
        yield connection


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection
