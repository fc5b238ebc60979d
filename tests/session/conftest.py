"""A small data set for the tests of sessions, client protocols and the store."""

from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import Store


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
