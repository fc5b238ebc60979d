"""Known issues of the client interfaces. Each test asserts the correct behaviour, and is expected to fail."""

import adbc_driver_postgresql.dbapi as adbc_postgresql
import psycopg
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.wire import build_flight_descriptor

LARGE_QUERY = "SELECT repeat(md5((a * b)::text), 8) FROM generate_series(1, 500) a, generate_series(1, 600) b"


def mark_known_issue(raises):
    return pytest.mark.xfail(raises=raises, strict=True, reason="a known issue")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(ClusterConfig(worker_count=1), tmp_path_factory.mktemp("state"), 2) as cluster:
        cluster.execute("CREATE TABLE items AS SELECT 1 AS id")
        yield cluster


@mark_known_issue((psycopg.errors.UndefinedObject, pytest.fail.Exception))
def test_delivery_from_another_coordinator_is_cancellable(cluster):
    first, second = (flight.connect(f"grpc://127.0.0.1:{node.flight_port}") for node in cluster.coordinators)
    info = first.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    reader = second.do_get(info.endpoints[0].ticket)
    with cluster.coordinators[1].connect() as connection:
        connection.execute(f"CANCEL QUERY '{info.app_metadata.decode()}'")
    with pytest.raises(flight.FlightCancelledError):
        list(reader)


@mark_known_issue(AssertionError)
def test_adbc_lists_schemas_under_any_database_name(cluster):
    with adbc_postgresql.connect(f"postgresql://analyst@127.0.0.1:{cluster.port}/freight") as client:
        catalogs = client.adbc_get_objects(depth="db_schemas").read_all().to_pylist()
    assert any(catalog["catalog_db_schemas"] for catalog in catalogs)
