"""Untyped array parameters with several uses, and a pipeline during a shutdown."""

from contextlib import closing

import pytest
from known_issues import check_equal, check_within, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import fetch_text_or_sqlstate
from harness.wire import RawSession, build_message, build_parse

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute("CREATE TABLE scans AS SELECT 'ab' AS code")
        yield connection


def test_char_ignores_spaces_after_an_earlier_varchar_cast(connection):
    sql = "SELECT code FROM scans WHERE $1::varchar[] IS NULL OR code::char(4) = ANY ({})"
    parameters = [(None, '{"ab  "}')]
    assert fetch_text_or_sqlstate(connection, sql.format("$1::varchar[]"), parameters) == [[b"ab"]]
    check_equal(fetch_text_or_sqlstate(connection, sql.format("$1"), parameters), [[b"ab"]])


def test_confirmed_commit_does_not_extend_a_shutdown(tmp_path):
    """psycopg's pipeline mode sends these messages when it fetches a result."""
    execution = build_message(b"B", bytes(8)) + build_message(b"E", bytes(5))
    statements = [b"BEGIN", b"INSERT INTO target VALUES (1)", b"COMMIT", b"BEGIN"]
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--shutdown-timeout=100ms"])
    with Cluster(config, tmp_path) as cluster, closing(RawSession(cluster.port)) as session:
        cluster.execute("CREATE TABLE target (id bigint)")
        session.socket.sendall(
            b"".join(build_parse(sql) + execution for sql in statements) + build_message(b"H")
        )
        for _ in statements:
            assert any(tag == b"C" for tag, _ in session.read_replies())
        popen = cluster.coordinators[0].popen
        popen.terminate()
        check_within(lambda: popen.poll() is not None, "the coordinator exits", 8)
