"""Repeated constructs that fill a statement up to the limit on its text."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig

SQL_BYTES = 1_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With the default budget, some of the statements would run out of memory before they recurse."""
    config = ClusterConfig(worker_count=0, coordinator_arguments=["--memory-budget=4GB"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("start", "repeated", "end"),
    [
        ("SELECT ", "interval ", "'1'"),
        ("SELECT ", "interval day ", "'1'"),
        ("SELECT NULL::", "table(a ", "int"),
        ("SELECT NULL::", "array<", "int"),
        ("SELECT ", "{d ", "'1'"),
        ("SELECT * FROM json_table(1, '' columns(", "nested path '' columns(", "a int path ''"),
        ("SELECT * FROM t", " pivot(a for a in(a))", ""),
        ("SELECT * FROM t", " join t", " on a" * 9000),
        ("SELECT a", "+a", " isnull"),
        ("SELECT a", "::a", " is distinct from a"),
        ("SELECT a", "+a", " in ((1))"),
        ("SELECT (SELECT 1", " union values(1)", ") isnull"),
        ("SELECT (SELECT 1 FROM t", " pivot(a(a) for a in(a))", ") isnull"),
        ("", "explain ", "SELECT 1"),
        ("ALTER SESSION SET ", "a=(", "a=1"),
    ],
    ids=lambda text: text[:20],
)
def test_deep_statement_is_refused(connection, start, repeated, end):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(start + repeated * (SQL_BYTES // len(repeated)) + end)
    assert raised.value.sqlstate in {"54001", "42601", "0A000"}
    assert connection.execute("SELECT 1").fetchall() == [(1,)]
