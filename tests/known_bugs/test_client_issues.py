"""Known issues of the client interfaces. Each test asserts the correct behaviour, and is expected to fail."""

import psycopg
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from harness.wire import build_flight_descriptor

LARGE_QUERY = "SELECT repeat(md5((a * b)::text), 8) FROM generate_series(1, 500) a, generate_series(1, 600) b"


def mark_known_issue(raises):
    return pytest.mark.xfail(raises=raises, strict=True, reason="a known issue")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(ClusterConfig(worker_count=1), tmp_path_factory.mktemp("state"), 2) as cluster:
        cluster.execute("CREATE TABLE items AS SELECT 1 AS id")
        yield cluster


@mark_known_issue(AssertionError)
def test_regclass_of_a_derived_table_shows_its_name(cluster):
    assert cluster.fetch_value("SELECT * FROM (SELECT 'items'::regclass) AS inner_query") == "items"


@mark_known_issue((psycopg.errors.UndefinedObject, pytest.fail.Exception))
def test_delivery_from_another_coordinator_is_cancellable(cluster):
    first, second = (flight.connect(f"grpc://127.0.0.1:{node.flight_port}") for node in cluster.coordinators)
    info = first.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    reader = second.do_get(info.endpoints[0].ticket)
    with cluster.coordinators[1].connect() as connection:
        connection.execute(f"CANCEL QUERY '{info.app_metadata.decode()}'")
    with pytest.raises(flight.FlightCancelledError):
        list(reader)


@mark_known_issue(psycopg.errors.FeatureNotSupported)
def test_date_style_sets_the_field_order(cluster):
    with cluster.connect() as connection:
        connection.execute("SET DateStyle = 'ISO, YMD'")
        assert connection.execute("SELECT '01/02/03'::date::text").fetchall() == [("2001-02-03",)]


@mark_known_issue(pytest.fail.Exception)
def test_unknown_regtype_is_an_error(cluster):
    with raises_sqlstate("42704"):
        cluster.execute("SELECT 'missing'::regtype")
