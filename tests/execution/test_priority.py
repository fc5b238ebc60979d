"""The `priority` of users and sessions."""

from concurrent.futures import ThreadPoolExecutor

import adbc_driver_flightsql.dbapi as flight_sql
import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background

PASSWORD = "priority-test-password"


def show_priority(connection):
    [(priority,)] = connection.execute("SHOW priority")
    sql = "SELECT setting, current_setting('priority') FROM system.settings WHERE name = 'priority'"
    assert connection.execute(sql).fetchall() == [(priority, priority)]
    return priority


def fetch_through_flight(cluster, sql, user, priority=None):
    options = {"username": user, "password": PASSWORD}
    if priority:
        options["adbc.flight.sql.rpc.call_header.plimsoll-set-priority"] = priority
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, db_kwargs=options, autocommit=True) as client, client.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall()


def test_session_may_lower_its_priority_but_not_raise_it(cluster, connection):
    assert show_priority(connection) == "normal"
    for sql in ("SET priority = high", "SET LOCAL priority TO 'HIGH'"):
        with raises_sqlstate("42501"):
            connection.execute(sql)
    with raises_sqlstate("22023", "low, normal or high"):
        connection.execute("SET priority = urgent")
    with connection.transaction():
        connection.execute("SET LOCAL priority = low")
        assert show_priority(connection) == "low"
    for sql in ("RESET priority", "SET priority TO DEFAULT", "RESET ALL", "SET priority = normal"):
        assert show_priority(connection) == "normal"
        connection.execute("SET priority = 'Low'")
        assert show_priority(connection) == "low"
        connection.execute(sql)
    assert show_priority(connection) == "normal"

    with cluster.connect(options="-c priority=low") as lowered:
        lowered.execute("SET priority = normal; RESET priority")
        assert show_priority(lowered) == "low"
    with pytest.raises(psycopg.OperationalError, match="permission denied: priority"):
        cluster.connect(options="-c priority=high")


def test_open_sessions_follow_their_user_without_passwords(cluster):
    with cluster.connect("dashboard") as inheriting, cluster.connect("dashboard") as explicit:
        inheriting.execute("SET priority = low; RESET priority")
        cluster.execute("ALTER USER dashboard SET priority = 'high'")
        explicit.execute("SET priority = high")
        assert (show_priority(inheriting), show_priority(explicit)) == ("high", "high")
        for clause, expected in [("SET priority TO low", "low"), ("RESET priority", "normal")]:
            cluster.execute(f"ALTER USER dashboard {clause}")
            assert (show_priority(inheriting), show_priority(explicit)) == (expected, expected)
    with raises_sqlstate("22023"):
        cluster.execute("ALTER USER dashboard SET priority = 3")


def test_only_an_administrator_sets_a_priority_and_it_is_durable(data, tmp_path):
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster:
        cluster.execute(f"CREATE USER batch PASSWORD '{PASSWORD}' PRIORITY low")
        cluster.execute("CREATE USER passwordless PRIORITY high")
    with (
        Cluster(ClusterConfig(data=data, admin_password=PASSWORD), tmp_path) as cluster,
        cluster.connect("batch", password=PASSWORD) as batch,
    ):
        for clause in ("SET priority = high", "RESET priority", f"PASSWORD '{PASSWORD}' PRIORITY normal"):
            with raises_sqlstate("42501"):
                batch.execute(f"ALTER USER batch {clause}")
        batch.execute("ALTER USER batch PASSWORD 'another-password'")
        cluster.execute("ALTER USER batch ROLE writer")
        expected = [("batch", "writer", "low"), ("passwordless", "reader", "high")]
        assert cluster.fetch_rows("TABLE system.users") == expected
        cluster.execute("ALTER USER batch SET priority = high")
        assert show_priority(batch) == "high"
        with raises_sqlstate("42704"):
            cluster.execute("ALTER USER missing SET priority = low")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect("passwordless", password=PASSWORD)


def test_flight_sql_header_may_lower_the_priority_but_not_raise_it(cluster):
    cluster.execute("CREATE USER urgent PRIORITY high")
    assert fetch_through_flight(cluster, "SHOW priority", "urgent") == [("high",)]
    assert fetch_through_flight(cluster, "SHOW priority", "urgent", "low") == [("low",)]
    with pytest.raises(flight_sql.Error, match="42501"):
        fetch_through_flight(cluster, "SHOW priority", "analyst", "high")


def test_queued_queries_start_in_order_of_priority(data, tmp_path):
    config = ClusterConfig(data=data, coordinator_arguments=["--max-running-queries-per-user=1"])
    with (
        ThreadPoolExecutor() as executor,
        Cluster(config, tmp_path) as cluster,
        cluster.connect() as connection,
    ):
        cluster.execute("ALTER USER analyst SET priority = high")

        def wait_for_query(name, condition):
            sql = f"SELECT query_id FROM system.queries WHERE sql LIKE '%AS {name} %' AND {condition}"
            return wait_until(lambda: cluster.fetch_rows(sql), f"{condition} for query {name}")[0][0]

        def build_sql(name):
            return ENDLESS_QUERY.replace("FROM", f"AS {name} FROM")

        with run_in_background(connection, build_sql("blocker")):
            wait_for_query("blocker", "attempt_count > 0")
            executor.submit(fetch_through_flight, cluster, build_sql("low"), "analyst", "low")
            wait_for_query("low", "wait_reason LIKE '%per-user%'")
            for priority in ("normal", "high"):
                executor.submit(cluster.execute, f"SET priority = {priority}; {build_sql(priority)}")
                wait_for_query(priority, "wait_reason LIKE '%per-user%'")
        for priority in ("high", "normal", "low"):
            query_id = wait_for_query(priority, "attempt_count > 0")
            cluster.execute(f"CANCEL QUERY '{query_id}'")
