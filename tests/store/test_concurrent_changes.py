"""Conflicts between changes of rows, and REPEATABLE READ."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_statement
from harness.session import raises_sqlstate

INCREMENT = "UPDATE t SET n = n + 1 WHERE id = 1"
REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ"


@pytest.fixture(autouse=True)
def create_table(cluster):
    cluster.execute("CREATE OR REPLACE TABLE t AS SELECT id, 0 AS n FROM generate_series(1, 9) id")


@pytest.mark.parametrize(
    ("first_sql", "second_sql"),
    [
        (INCREMENT, INCREMENT),
        (INCREMENT, "DELETE FROM t WHERE id < 3"),
        ("DELETE FROM t", INCREMENT),
        ("MERGE INTO t USING (VALUES (1)) s(id) ON s.id = t.id WHEN MATCHED THEN DELETE", INCREMENT),
        (INCREMENT, "TRUNCATE t"),
        ("TRUNCATE t", INCREMENT),
        ("CREATE OR REPLACE TABLE t AS TABLE t", "DELETE FROM t WHERE id = 1"),
        ("DELETE FROM t WHERE id = 1", "CREATE OR REPLACE TABLE t AS TABLE t"),
        ("ALTER TABLE t ADD m int DEFAULT 1", "DELETE FROM t WHERE id = 1"),
        ("DELETE FROM t WHERE id = 1", "ALTER TABLE t ADD m int DEFAULT 1"),
        ("UPDATE t SET n = NULL", "ALTER TABLE t ALTER n SET NOT NULL"),
    ],
)
def test_later_of_two_conflicting_commits_changes_no_table(cluster, connection, first_sql, second_sql):
    cluster.execute("CREATE OR REPLACE TABLE other AS SELECT 1 AS n")
    connection.execute(f"BEGIN; DELETE FROM other; {first_sql}")
    cluster.execute(second_sql)
    expected_rows = sorted(cluster.fetch_rows("TABLE t"))
    with raises_sqlstate("40001"):
        connection.execute("COMMIT")
    assert (sorted(cluster.fetch_rows("TABLE t")), cluster.fetch_rows("TABLE other")) == (
        expected_rows,
        [(1,)],
    )


@pytest.mark.parametrize(("begin", "expected_sum"), [("BEGIN", 112), (REPEATABLE_READ, 2)])
def test_changes_of_other_rows_in_the_same_file_do_not_conflict(cluster, connection, begin, expected_sum):
    connection.execute(f"{begin}; {INCREMENT}")
    cluster.execute("UPDATE t SET n = 10 WHERE id = 2; INSERT INTO t VALUES (0, 100)")
    connection.execute(INCREMENT)
    assert connection.execute("SELECT sum(n) FROM t").fetchone() == (expected_sum,)
    connection.execute("COMMIT")
    assert cluster.fetch_rows("SELECT count(*), sum(n) FROM t") == [(10, 112)]


def test_statement_never_sees_two_versions_of_a_row(cluster, connection):
    connection.execute(f"BEGIN; DELETE FROM t WHERE id > 2; SAVEPOINT s; {INCREMENT}")
    cluster.execute(INCREMENT)
    with raises_sqlstate("40001"):
        connection.execute("TABLE t")
    connection.execute(f"ROLLBACK TO s; {INCREMENT}; COMMIT")
    assert sorted(cluster.fetch_rows("TABLE t")) == [(1, 2), (2, 0)]


def test_repeatable_read_loses_no_update(cluster, connection):
    connection.execute(f"{REPEATABLE_READ}; SELECT 1")
    cluster.execute(INCREMENT)
    assert connection.execute("SELECT n FROM t WHERE id = 1").fetchall() == [(0,)]
    with raises_sqlstate("40001"):
        connection.execute("UPDATE t SET n = 5 WHERE id = 1; COMMIT")
    assert cluster.fetch_value("SELECT sum(n) FROM t") == 1


def test_isolation_level_is_set_as_in_postgres(connection, postgres):
    show = "SHOW transaction_isolation"
    statements = f"""{REPEATABLE_READ}; {show}; RESET ALL; {show}; SELECT 1;
        SET TRANSACTION ISOLATION LEVEL READ COMMITTED; ROLLBACK; {show};
        BEGIN; SET default_transaction_isolation = 'repeatable read'; {show}; COMMIT; {show};
        BEGIN; {show}; SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; {show}; COMMIT;
        SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED; {show}"""
    for sql in statements.split(";"):
        assert run_statement(connection, sql) == run_statement(postgres, sql), sql
    with raises_sqlstate("0A000", "SERIALIZABLE"):
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")


def test_snapshot_keeps_the_files_of_a_dropped_table(start_cluster, store):
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        cluster.execute("CREATE TABLE dropped AS TABLE numbers")
        connection.execute(f"{REPEATABLE_READ}; SELECT 1")
        cluster.execute("DROP TABLE dropped")
        store.wait_for_collection(cluster)
        assert connection.execute("SELECT max(value) FROM dropped").fetchone() == (299_999,)
        connection.execute("COMMIT")
        store.wait_for_table_directories(set())


def test_repeatable_read_repeats_the_rows_of_source_tables(tmp_path):
    def append_row(day):
        row = pa.table({"day": [day], "n": [1]})
        pq.write_to_dataset(row, tables / "plain", ["day"], basename_template="{i}.parquet")
        write_deltalake(tables / "delta", row, mode="append")

    tables, sql = tmp_path / "tables", "SELECT (SELECT sum(n) FROM plain), (SELECT sum(n) FROM delta)"
    append_row(1)
    append_row(2)
    with (
        Cluster(ClusterConfig(data=tables, worker_count=1), tmp_path) as cluster,
        cluster.connect() as client,
    ):
        client.execute(f"{REPEATABLE_READ}; SELECT * FROM plain, delta WHERE plain.day = 1")
        append_row(3)
        assert (client.execute(sql).fetchall(), cluster.fetch_rows(sql)) == ([(2, 2)], [(3, 3)])
        assert client.execute("SELECT sum(n) FROM delta VERSION AS OF 0").fetchone() == (1,)
        pq.write_table(pa.table({"n": [5, 6]}), tables / "plain/day=2/0.parquet")
        with raises_sqlstate("40001"):
            client.execute(sql)


@pytest.mark.parametrize("first_drops", [False, True])
@pytest.mark.parametrize("second_drops", [False, True])
@pytest.mark.parametrize("grant_sql", ["", "GRANT SELECT ON total TO PUBLIC"])
def test_replacements_of_two_tables_of_a_view_do_not_conflict(
    cluster, connection, first_drops, second_drops, grant_sql
):
    """dbt replaces models in this way, on several threads."""

    def format_replacement(name, drops_backup):
        removal = f"DROP TABLE {name}_backup CASCADE" if drops_backup else ""
        return f"ALTER TABLE {name} RENAME TO {name}_backup; CREATE TABLE {name} AS SELECT 0 AS n; {removal}"

    cluster.execute(f"""DROP TABLE IF EXISTS a, b, a_backup, b_backup CASCADE;
        CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 2 AS n;
        CREATE VIEW total AS SELECT a.n + b.n FROM a, b; {grant_sql}""")
    connection.execute(f"BEGIN; {format_replacement('a', first_drops)}")
    cluster.execute(format_replacement("b", second_drops))
    connection.execute("COMMIT")
    expected = "42P01" if first_drops or second_drops else ("SELECT 1", [[b"3"]])
    assert run_statement(connection, "TABLE total") == expected


def test_vectors_of_a_temporary_table_are_not_collected(start_cluster, store):
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE copied AS TABLE numbers")
        connection.execute("DELETE FROM copied WHERE value > 2")
        keys = store.list_keys("tables")
        assert any(key.endswith(".deletions") for key in keys)
        store.wait_for_collection(cluster)
        assert store.list_keys("tables") == keys
        assert connection.execute("SELECT sum(value) FROM copied").fetchone() == (3,)
        connection.execute("DROP TABLE copied")
        store.wait_for_table_directories(set())
