"""Large inputs that stay within a worker's cap and quotas only if all of their memory is accounted for."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from memory_fuzz.runner import AUDIT_ARGUMENT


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


WEIGHT = "round(id::numeric, 1000)"
# Each has a query of `events`, and the aggregate by which its stored copy is compared with it.
EXPANDING_COLUMNS = {
    "long numeric arrays": (
        "SELECT array_agg(round((id % 100)::numeric, 100) ORDER BY id) a FROM events GROUP BY id / 5000",
        "count(*), sum(a[7]), sum(cardinality(a))",
    ),
    "short numeric arrays": (
        f"SELECT array_agg({WEIGHT} ORDER BY id) a FROM events WHERE id < 100000 GROUP BY id / 500",
        "count(*), sum(a[7]), sum(cardinality(a))",
    ),
    "numerics": (f"SELECT {WEIGHT} a FROM events", "count(*), max(a)"),
    "fields": (
        f"""SELECT CASE WHEN id % 3 > 0 THEN ROW(nullif({WEIGHT}, 4), id * interval '1 month 1 day 1 us')
        END a FROM events WHERE id < 100000""",
        "count(a), count((a).f1), max((a).f1), max((a).f2)",
    ),
    "short strings": (
        """SELECT array_agg(repeat('x', id::int % 2)) a
        FROM events, generate_series(1, 8) g GROUP BY id / 5000""",
        "count(*), sum(cardinality(array_remove(a, '')))",
    ),
}


@pytest.mark.parametrize("name", EXPANDING_COLUMNS)
def test_stored_values_that_expand_stay_within_their_reservations(tmp_path, name):
    source, aggregates = EXPANDING_COLUMNS[name]
    data = write_table(tmp_path / "tables", "events", "SELECT id FROM range(500000) t(id)")
    with Cluster(ClusterConfig(data, 1, worker_arguments=[AUDIT_ARGUMENT]), tmp_path / "state") as cluster:
        cluster.execute(f"CREATE TABLE copies AS {source}")
        expected = cluster.fetch_rows(f"SELECT {aggregates} FROM ({source}) t")
        assert cluster.fetch_rows(f"SELECT {aggregates} FROM copies") == expected


@pytest.mark.parametrize(
    "expansion", ["JOIN parcels ON id % 4 = key", ", unnest(split(body, ',')) WITH ORDINALITY u(word, id)"]
)
def test_long_string_of_a_few_expanded_rows_spills_no_others(tmp_path, expansion):
    config = ClusterConfig(worker_count=1, worker_arguments=["--spill-quota=100MB", AUDIT_ARGUMENT])
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(
            """CREATE TABLE parcels AS SELECT a * 300 + b AS id
            FROM generate_series(0, 399) a, generate_series(0, 299) b;
            CREATE TABLE manifests AS SELECT id % 4 AS key, string_agg('key' || id, ',') AS body
            FROM parcels GROUP BY 1"""
        )
        length = "max(CASE WHEN id < 4 THEN length(body || body || body) END)"
        sql = f"SELECT count(*), {length} FROM manifests {expansion}"
        assert cluster.fetch_rows(sql) == [(120_000, 816_666)]


@pytest.mark.parametrize(
    "expansion",
    [
        ", unnest(split(body, ',')) WITH ORDINALITY u(word, id)",
        "JOIN generate_series(1, 30000) id ON id * 0 = key",
    ],
)
def test_deferred_rows_spill_no_copies_of_a_shared_value_from_a_full_pool(tmp_path, expansion):
    arguments = ["--spill-quota=100MB", "--refusal-probability=1", AUDIT_ARGUMENT]
    with Cluster(ClusterConfig(worker_count=1, worker_arguments=arguments), tmp_path) as cluster:
        cluster.execute(
            """CREATE TABLE manifests AS SELECT 0 AS key, string_agg('key' || id, ',') AS body
            FROM generate_series(1, 30000) id"""
        )
        length = "max(CASE WHEN id < 4 THEN length(body || body || body || body) END)"
        sql = f"SELECT count(*), {length}, sum(octet_length(body) + id) FROM manifests {expansion}"
        assert cluster.fetch_rows(sql) == [(30_000, 4 * 258_893, 30_000 * 258_893 + sum(range(30_001)))]


def test_deferred_rows_keep_their_own_strings(tmp_path):
    arguments = ["--refusal-probability=1", AUDIT_ARGUMENT]
    with Cluster(ClusterConfig(worker_count=1, worker_arguments=arguments), tmp_path) as cluster:
        cluster.execute(
            """CREATE TABLE notes AS SELECT id, nullif(repeat(md5(id::text), id % 7 * 3), '') AS note,
                CASE WHEN id % 3 > 0 THEN ARRAY[repeat('x', id), NULL] END AS tags
            FROM generate_series(1, 500) id"""
        )
        sql = """SELECT id, n, left(repeat('x', CASE WHEN id + n = 2 THEN {} ELSE 1 END), 1)
                || md5(concat(note, n, tags)) FROM notes, generate_series(1, id % 5 * 60 + 1) n"""
        assert sorted(cluster.fetch_rows(sql.format(3_000_000))) == sorted(cluster.fetch_rows(sql.format(1)))


def test_join_on_1600_keys(tmp_path):
    columns = ", ".join(f"id * {index} AS c{index}" for index in range(1600))
    data = write_table(tmp_path / "tables", "wide", f"SELECT {columns} FROM range(3) t(id)")
    with Cluster(ClusterConfig(data, 1, memory_cap_bytes=500_000_000), tmp_path / "state") as cluster:
        for operator, expected in [("EXCEPT", [0]), ("INTERSECT ALL", [1, 2])]:
            rows = cluster.fetch_rows(f"TABLE wide {operator} SELECT * FROM wide WHERE c1 > 0")
            assert sorted(row[1] for row in rows) == expected
