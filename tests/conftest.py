"""Fixtures for all end-to-end tests."""

import fcntl
import os
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.postgres import PG_CTL_PATH, run_postgres
from harness.process import run_plimsoll
from harness.programs import require_program
from harness.reference import connect_duckdb
from harness.session import Store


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


@pytest.fixture(scope="session")
def data(tmp_path_factory):
    """`numbers` has `value` from 0 to 299,999. `shipments` has two rows, the second mostly NULL."""
    directory = tmp_path_factory.mktemp("data")
    pq.write_table(pa.table({"value": range(300_000)}), directory / "numbers.parquet", row_group_size=50_000)
    shipments = {
        "id": pa.array([1, 2], pa.int32()),
        "city": ['Zürich, "HB"', None],
        "price": pa.array([Decimal("12.50"), None], pa.decimal128(10, 2)),
        "shipped_on": [date(2026, 3, 1), None],
        "scanned_at": pa.array([datetime(2026, 3, 1, 12, tzinfo=UTC), None], pa.timestamp("us", "UTC")),
        "is_fragile": [True, None],
        "weight": [1.5, None],
    }
    pq.write_table(pa.table(shipments), directory / "shipments.parquet")
    return directory


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(ClusterConfig(data=data), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.fixture(params=["directory", "s3"], scope="module")
def create_store(request, tmp_path_factory):
    """A function that returns a new, empty `Store`."""
    minio = request.getfixturevalue("minio") if request.param == "s3" else None
    return lambda: Store.create(tmp_path_factory.mktemp("store"), minio)


@pytest.fixture
def store(create_store):
    return create_store()


@pytest.fixture
def start_cluster(data, store, tmp_path):
    """A function that starts a cluster on `store`, with the shortest orphan timeout."""

    def start(*arguments, coordinator_count=1, **options):
        config = ClusterConfig(
            data=data,
            store=store.url,
            environment=store.environment,
            coordinator_arguments=["--orphan-timeout=3s", *arguments],
            **options,
        )
        return Cluster(config, tmp_path, coordinator_count)

    return start
