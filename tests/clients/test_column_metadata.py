"""Column metadata opens only the relations that a query can return, and fits the coordinator's budget."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_postgresql.dbapi as adbc_postgresql
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import sqlalchemy

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket
from harness.process import read_cpu_seconds, read_peak_rss_bytes
from harness.programs import require_program
from harness.session import raises_sqlstate

COLUMN_COUNT = 200
CLASS_JOIN = "pg_class c JOIN pg_attribute a ON a.attrelid = c.oid"
CLASS_LEFT_JOIN = "pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid"
FILTERED_QUERIES = [
    "SELECT table_name, column_name FROM information_schema.columns WHERE table_name = 'numbers'",
    "SELECT column_name FROM information_schema.columns WHERE table_name LIKE 'n_m%' OR table_name IN ('x')",
    "SELECT column_name FROM information_schema.columns WHERE table_name = 'numbers' OR column_name = 'id'",
    "SELECT column_name FROM information_schema.columns WHERE NOT table_name = 'numbers'",
    "SELECT column_name FROM information_schema.columns WHERE table_name NOT IN ('numbers')",
    "SELECT column_name FROM information_schema.columns WHERE table_name NOT LIKE 'numbers'",
    "SELECT column_name FROM information_schema.columns WHERE table_name ILIKE 'NUMBERS'",
    "SELECT column_name FROM information_schema.columns WHERE table_name = 'numbersx'::varchar(7)",
    "SELECT column_name FROM information_schema.columns WHERE table_name LIKE 'n!umbers' ESCAPE '!'",
    "SELECT table_name FROM information_schema.columns c (a, b, d, table_name) WHERE table_name = 'id'",
    """SELECT c.column_name FROM information_schema.columns c, information_schema.tables t
    WHERE t.table_name = 'numbers'""",
    """SELECT column_name, (SELECT count(*) FROM information_schema.columns) FROM information_schema.columns
    WHERE table_name = 'numbers'""",
    """SELECT b.column_name FROM information_schema.columns a, information_schema.columns b
    WHERE a.table_name = 'numbers' AND b.table_name = 'shipments'""",
    "SELECT attname FROM pg_attribute WHERE attrelid = 'NUMBERS'::regclass",
    "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass('public.shipments')",
    f"SELECT attname FROM {CLASS_JOIN} WHERE relname = 'numbers'",
    f"SELECT attname FROM {CLASS_JOIN} OR attnum = 2 WHERE relname = 'numbers'",
    f"SELECT attname FROM {CLASS_JOIN}, pg_class d WHERE d.relname = 'numbers'",
    f"SELECT relname, attname FROM {CLASS_LEFT_JOIN} WHERE c.oid = 'numbers'::regclass",
    f"SELECT relname FROM {CLASS_LEFT_JOIN} WHERE attrelid = 'numbers'::regclass OR attrelid IS NULL",
    "SELECT attname FROM pg_attribute a LEFT JOIN pg_class c ON attrelid = c.oid AND relname = 'numbers'",
    "SELECT attname FROM pg_attribute a FULL JOIN pg_class c ON attrelid = c.oid WHERE relname = 'numbers'",
    """WITH pg_class AS (SELECT relation_id AS oid, 'numbers' AS relname FROM system.relations)
    SELECT attname FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid WHERE relname = 'numbers'""",
]


@pytest.mark.parametrize("sql", FILTERED_QUERIES)
def test_filter_drops_no_row(cluster, sql):
    # A reference without a filter makes the statement describe all relations.
    unrestricted_sql = f"SELECT * FROM ({sql}) AS q WHERE EXISTS (SELECT 1 FROM system.columns)"
    expected_rows = sorted(cluster.fetch_rows(unrestricted_sql))
    assert expected_rows and sorted(cluster.fetch_rows(sql)) == expected_rows


def test_filter_does_not_apply_to_a_view(start_cluster):
    with start_cluster() as cluster:
        cluster.execute("CREATE VIEW totals AS SELECT count(*) AS total FROM information_schema.columns")
        sql = "SELECT total FROM totals, information_schema.columns WHERE table_name = 'numbers'"
        assert cluster.fetch_value(sql) == 9


def start_with_tables(tmp_path, table_count):
    (tmp_path / "data").mkdir()
    table = pa.table({f"measurement_{index}": [1] for index in range(COLUMN_COUNT)})
    pq.write_table(table, tmp_path / "data/table_0.parquet")
    for index in range(1, table_count):
        (tmp_path / f"data/table_{index}.parquet").hardlink_to(tmp_path / "data/table_0.parquet")
    return Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path)


def test_clients_describe_a_large_catalog(tmp_path):
    table_count = 1100
    with start_with_tables(tmp_path, table_count) as cluster:
        sql = "SELECT column_name FROM information_schema.columns"
        assert len(cluster.fetch_rows(f"{sql} WHERE table_name = 'table_0'")) == COLUMN_COUNT
        assert len(cluster.fetch_rows(sql)) == table_count * COLUMN_COUNT
        # Without a worker, only a statement that the coordinator has restricted can finish.
        cluster.workers.pop().kill()
        with cluster.connect() as connection:
            for condition, value in [
                ("= %s", "table_0"),
                ("LIKE %s", r"table\_0"),
                ("= ANY(%s)", ["table_0"]),
            ]:
                assert (
                    connection.execute(f"{sql} WHERE table_name {condition}", [value]).rowcount
                    == COLUMN_COUNT
                )
        engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=cluster.connect)
        assert len(sqlalchemy.inspect(engine).get_columns("table_0")) == COLUMN_COUNT
        engine.dispose()
        require_program("psql")
        description = subprocess.check_output(
            ["psql", cluster.get_conninfo(), "-Xc", r"\d table_0"], text=True
        )
        assert description.count("measurement_") == COLUMN_COUNT


def test_simultaneous_readers_stay_within_the_budget(tmp_path):
    sql = "SELECT column_name FROM information_schema.columns WHERE {} = 'table_0'"
    # The second filter restricts nothing, so those statements wait for each other's memory.
    statements = [sql.format("table_name")] * 260 + [sql.format("lower(table_name)")] * 12
    with start_with_tables(tmp_path, 200) as cluster, ThreadPoolExecutor(len(statements)) as executor:
        row_counts = {len(rows) for rows in executor.map(cluster.fetch_rows, statements)}
        assert row_counts == {COLUMN_COUNT}
        # The default --memory-budget, and the program itself.
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) < (1024 + 90) << 20


def test_patterns_are_not_compiled_for_each_relation(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": [1]}), data / "table_0.parquet")
    for index in range(1, 2000):
        (data / f"table_{index}.parquet").hardlink_to(data / "table_0.parquet")
    patterns = " OR ".join(f"table_name LIKE '%ta_le_{index}_x%'" for index in range(40))
    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path) as cluster:
        assert (
            cluster.fetch_rows(f"SELECT column_name FROM information_schema.columns WHERE {patterns}") == []
        )
        assert read_cpu_seconds(cluster.coordinators[0].pid) < 3


def test_denied_table_fails_only_its_own_description(tmp_path):
    pq.write_table(pa.table({"id": [1]}), tmp_path / "part.parquet")
    sql = "SELECT table_name FROM information_schema.columns WHERE table_name LIKE %s"
    with MockBucket() as bucket:
        for name in ["denied", "permitted"]:
            bucket.objects[f"data/{name}/part.parquet"] = (tmp_path / "part.parquet").read_bytes()
        bucket.permit_listing = lambda prefix: not prefix.startswith("data/denied")
        config = ClusterConfig(worker_count=1, data="s3://bucket/data", environment=bucket.client_environment)
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            with raises_sqlstate("42501"):
                connection.execute(sql, ["denied"])
            messages = []
            connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
            assert connection.execute(sql, ["%ed"]).fetchall() == [("permitted",)]
            assert sum("access to their files is denied" in message for message in messages) == 1


def test_adbc_lists_tables_under_any_database_name(cluster):
    with adbc_postgresql.connect(f"postgresql://analyst@127.0.0.1:{cluster.port}/freight") as client:
        catalogs = client.adbc_get_objects(depth="tables").read_all().to_pylist()
    schemas = [schema for catalog in catalogs for schema in catalog["catalog_db_schemas"]]
    assert "shipments" in [table["table_name"] for schema in schemas for table in schema["db_schema_tables"]]


def test_keywords_are_listed_as_for_jdbc(cluster):
    sql = "SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{all}'::text[])"
    words = cluster.fetch_value(sql).split(",")
    assert "limit" in words and "all" not in words and "" not in words


@pytest.mark.parametrize("name", ["system.users", "system.queries", "pg_class", "information_schema.tables"])
def test_builtin_relation_can_be_described(connection, name):
    columns = connection.execute(f"SELECT * FROM {name} LIMIT 0").description
    expected = [
        (column.name, connection.execute(f"SELECT format_type({column.type_code}, -1)").fetchone()[0])
        for column in columns
    ]
    assert connection.execute(f"DESCRIBE {name}").fetchall() == expected
