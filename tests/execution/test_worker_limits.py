"""Large inputs that stay within a worker's cap and quotas only if all of their memory is accounted for."""

from concurrent.futures import ThreadPoolExecutor

import duckdb

from harness.cluster import Cluster, ClusterConfig


def write_table(directory, name, sql):
    directory.mkdir()
    duckdb.connect().execute(f"COPY ({sql}) TO '{directory}/{name}.parquet'")
    return directory


def test_concurrent_extremes_of_long_strings(tmp_path):
    data = write_table(
        tmp_path / "data",
        "t",
        "SELECT i AS id, (hash(i + 1) % 1000)::int AS g, md5(i::text) AS s FROM range(50000) r(i)",
    )
    sql = "SELECT g % 5, length(max(repeat(s, 250000))) FROM t WHERE id < 100 GROUP BY 1 ORDER BY 1"
    with (
        Cluster(ClusterConfig(data=data, worker_count=1), tmp_path / "state") as cluster,
        ThreadPoolExecutor(4) as executor,
    ):
        assert (
            list(executor.map(cluster.fetch_rows, [sql] * 16))
            == [[(key, 8_000_000) for key in range(5)]] * 16
        )
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def test_sort_of_many_runs_with_text_columns(tmp_path):
    rows_sql = """SELECT i AS id,
        ['economy', 'express', 'standard', 'standard'][(hash(i) % 4)::int + 1] AS level,
        (hash(i + 1) % 4000)::int AS route, 'KF' || lpad(i::text, 16, '0') AS code
        FROM range(45000000) r(i)"""
    config = ClusterConfig(
        data=write_table(tmp_path / "data", "t", rows_sql), worker_count=2, memory_cap_bytes=500_000_000
    )
    sql = """SELECT count(*), length(max(code))
        FROM (SELECT code, row_number() OVER (ORDER BY level, route DESC, id) AS n FROM t) s
        WHERE n % 500 = 0"""
    with Cluster(config, tmp_path / "state") as cluster:
        assert cluster.fetch_rows(sql) == [(90_000, 18)]
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def test_only_its_quota_limits_a_spill(tmp_path):
    config = ClusterConfig(
        data=write_table(tmp_path / "data", "t", "FROM range(5000000)"),
        worker_count=1,
        thread_count=1,
        memory_cap_bytes=105_000_000,
        worker_arguments=["--spill-quota=2800MB", "--query-spill-quota=2800MB"],
    )
    with Cluster(config, tmp_path / "state") as cluster:
        sql = "SELECT count(*) FROM (SELECT DISTINCT random() FROM t, generate_series(1, 60)) s"
        # About five of 300 million random values repeat.
        assert 299_999_000 < cluster.fetch_value(sql) <= 300_000_000
