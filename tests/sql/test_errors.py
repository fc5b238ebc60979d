"""Bad statements and damaged or hung files give a clear error, and the cluster carries on."""

import fcntl
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import add_worker_with_s3_proxy

ROW_COUNT = 100_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    data = tmp_path_factory.mktemp("data")
    intact = data / "numbers.parquet"
    pq.write_table(pa.table({"value": range(ROW_COUNT)}), intact, write_page_checksum=True)
    content = intact.read_bytes()
    middle = len(content) // 2
    damaged_contents = {
        "truncated": content[:middle],
        "not_parquet": b"value\n1\n2\n3\n4\n5\n6\n",
        "flipped_bit": content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :],
        "zeroed_header": content[:4] + bytes(64) + content[68:],
    }
    for name, damaged in damaged_contents.items():
        (data / name).mkdir()
        (data / name / f"{name}-part.parquet").write_bytes(damaged)
    with Cluster(ClusterConfig(data=data), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


def fail_then_recover(cluster, sql):
    """Return the error of `sql`, after checking that its connection and the workers still work."""
    with cluster.connect() as connection:
        with pytest.raises(psycopg.Error) as raised:
            connection.execute(sql)
        assert connection.execute("SELECT sum(value) FROM numbers").fetchall() == [(sum(range(ROW_COUNT)),)]
    assert sorted(cluster.list_worker_pids()) == sorted(worker.pid for worker in cluster.workers)
    cluster.wait_until_released()
    return raised.value


@pytest.mark.parametrize(
    ("sql", "sqlstate", "fragment"),
    [
        ("SELEC 1", "42601", "SELEC"),
        ("SELECT * FROM missing_table", "42P01", "missing_table"),
        ("SELECT missing_column FROM numbers", "42703", "missing_column"),
        ("SELECT missing_function(value) FROM numbers", "42883", "missing_function"),
        ("SELECT value, count(*) FROM numbers", "42803", "value"),
        ("SELECT 1 / (value - 500) FROM numbers", "22012", "division by zero"),
        ("DELETE FROM numbers", "42501", "read-only"),
        (
            "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT r.n + 1 FROM r, r s) SELECT * FROM r",
            "0A000",
            "recursive",
        ),
    ],
)
def test_bad_statement_names_its_cause(cluster, sql, sqlstate, fragment):
    error = fail_then_recover(cluster, sql)
    assert (error.sqlstate, fragment.lower() in str(error).lower()) == (sqlstate, True), error


@pytest.mark.parametrize("table", ["truncated", "not_parquet", "flipped_bit", "zeroed_header"])
def test_damaged_file_is_named(cluster, table):
    error = fail_then_recover(cluster, f"SELECT sum(value) FROM {table}")
    assert f"{table}-part.parquet" in str(error)
    assert error.sqlstate == "XX001"


@contextmanager
def block_opening(path):
    """Make each `open` of the file block, as on a hung mount. The kernel ends that after 45 s by default."""
    with path.open("rb") as file:
        # The kernel signals the lease's holder, and SIGURG is ignored.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def test_hung_source_fails_or_restarts_its_queries(minio, tmp_path):
    """The three faults run at once, because each waits for a timeout."""
    data = tmp_path / "data"
    known_path, unknown_path = (data / table / f"{table}.parquet" for table in ("known", "unknown"))
    for path in (known_path, unknown_path):
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"value": range(ROW_COUNT)}), path)
    sql, expected_rows = "SELECT sum(value) FROM {}", [(sum(range(ROW_COUNT)),)]
    s3_url = minio.upload_directory(data, "hung")
    s3_config = ClusterConfig(data=s3_url, worker_count=0, environment=minio.client_environment)
    with (
        ThreadPoolExecutor() as executor,
        Cluster(ClusterConfig(data=data), tmp_path / "directory") as cluster,
        Cluster(s3_config, tmp_path / "s3") as s3_cluster,
        add_worker_with_s3_proxy(s3_cluster, minio.port) as proxy,
    ):
        proxy.cut()
        # The coordinator caches this footer, so only a worker opens the file again.
        assert cluster.fetch_rows(sql.format("known")) == expected_rows
        with block_opening(known_path), block_opening(unknown_path):
            reads = [executor.submit(each.fetch_rows, sql.format("known")) for each in (cluster, s3_cluster)]
            planning = executor.submit(cluster.fetch_rows, sql.format("unknown"))
            retry_sql = "SELECT retry_reason FROM system.queries WHERE retry_reason IS NOT NULL"
            for each in (cluster, s3_cluster):
                [(reason,)] = wait_until(partial(each.fetch_rows, retry_sql), "a query is retried")
                assert "does not respond" in reason
            error = planning.exception(60)
            assert (error.sqlstate, "unknown.parquet" in str(error)) == ("58030", True), error
        proxy.heal()
        assert [read.result(60) for read in reads] == [expected_rows] * 2
        assert cluster.fetch_rows(sql.format("unknown")) == expected_rows
