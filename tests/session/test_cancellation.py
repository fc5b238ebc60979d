"""Every way of stopping a statement reports it, and releases what the statement held."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background


def wait_for_state(cluster, condition, state):
    sql = f"SELECT 1 FROM system.queries WHERE {condition} AND state = '{state}' AND attempt_count > 0"
    wait_until(lambda: cluster.fetch_rows(sql), f"the query is {state}", 30)


@pytest.mark.parametrize(
    "sql",
    [
        None,
        "CANCEL QUERY '{query_id}'",
        "SELECT pg_cancel_backend({pid})",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='{pid}'",
    ],
)
def test_cancel(cluster, connection, sql):
    [(pid,)] = connection.execute("SELECT pg_backend_pid()")
    with run_in_background(connection, ENDLESS_QUERY) as (query_id, future):
        wait_for_state(cluster, f"query_id = '{query_id}'", "running")
        cluster.execute(sql.format(query_id=query_id, pid=pid)) if sql else connection.cancel_safe()
        with raises_sqlstate("57014", "user request"):
            future.result(30)
    wait_for_state(cluster, f"query_id = '{query_id}'", "cancelled")
    cluster.wait_until_released()
    with raises_sqlstate("42704"):
        connection.execute(f"SELECT * FROM query_result('{query_id}')")
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]


def test_statement_timeout(cluster, connection):
    connection.execute("SET statement_timeout = '300ms'")
    with raises_sqlstate("57014", "statement timeout"):
        connection.execute(ENDLESS_QUERY)
    cluster.wait_until_released()


def test_disconnection(cluster):
    with cluster.connect("leaver") as connection:
        connection.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_for_state(cluster, "user_name = 'leaver'", "running")
        connection.pgconn.finish()
    wait_for_state(cluster, "user_name = 'leaver'", "cancelled")
    cluster.wait_until_released()


def test_cancel_during_delivery_is_an_error(connection):
    sql = "SELECT a.value, repeat('x', 100) FROM numbers a, shipments"
    rows = connection.cursor().stream(sql)
    next(rows)
    connection.cancel_safe()
    with raises_sqlstate("57014"):
        sum(1 for _ in rows)


def test_catalog_queries_need_no_worker(data, tmp_path):
    with Cluster(ClusterConfig(data=data, worker_count=0), tmp_path) as cluster:
        assert cluster.fetch_rows("SELECT count(*), max(pid) FROM system.workers") == [(0, None)]
        sql = "SELECT table_name, count(*) FROM information_schema.columns GROUP BY 1 ORDER BY 1"
        assert cluster.fetch_rows(sql) == [("numbers", 1), ("shipments", 7)]


def test_shutdown_interrupts_a_statement_after_the_timeout(data, tmp_path):
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--shutdown-timeout=500ms"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as idle, cluster.connect() as busy:
        with run_in_background(busy, ENDLESS_QUERY) as (_, future):
            assert cluster.coordinators[0].stop() == 0
            with raises_sqlstate("57P01"):
                future.result(30)
        with pytest.raises(psycopg.OperationalError):
            idle.execute("SELECT 1")
