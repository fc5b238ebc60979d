"""Other engines read the Delta tables that SQL writes, and each statement takes effect once or not at all."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import CommitProperties, DeltaTable, QueryBuilder, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.lake import (
    NESTED_ROWS,
    NESTED_ROWS_SQL,
    WRITTEN_VALUES,
    DeltaLog,
    build_typed_rows,
    list_sorted_rows,
)
from harness.logs import list_process_failures
from harness.process import wait_until
from harness.proxy import LosingProxy
from harness.session import raises_sqlstate, run_in_background
from memory_fuzz.runner import AUDIT_ARGUMENT

TABLE_NUMBERS = itertools.count()
COLUMNS = [name for name in WRITTEN_VALUES if name != "clock"]
LOCAL_ONLY = pytest.mark.parametrize("data", ["directory"], indirect=True)


def build_config(data, **options):
    arguments = [f"--writable-location={data.url}/writable", f"--external-location={data.url}"]
    return ClusterConfig(coordinator_arguments=arguments, environment=data.environment, **options)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(build_config(data), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


class Table:
    """A new name and location. In SQL, `@` is the name, and `WITH (@` adds the format and the location."""

    def __init__(self, data, connection):
        self.data, self.connection, self.name = data, connection, f"t{next(TABLE_NUMBERS)}"
        self.key = f"writable/{self.name}"
        self.url, self.options = f"{data.url}/{self.key}", dict(data.environment)

    def execute(self, sql, parameters=None):
        sql = sql.replace("WITH (@", f"WITH (format = 'DELTA', location = '{self.url}'")
        return self.connection.execute(sql.replace("@", self.name), parameters)

    def attach_location(self):
        self.execute(f"CREATE EXTERNAL TABLE @ LOCATION '{self.url}'")

    def load_table(self, **options):
        return DeltaTable(self.url, storage_options=self.options, **options)

    def append_rows(self, rows, **options):
        write_deltalake(self.url, pa.table(rows), mode="append", storage_options=self.options, **options)

    def read_rows(self, condition="true", **options):
        query = QueryBuilder().register("t", self.load_table(**options))
        return list_sorted_rows(pa.table(query.execute(f"SELECT * FROM t WHERE {condition}").read_all()))

    def read_ids(self):
        """Fail unless deltalake and SQL agree."""
        ids = [row[0] for row in self.read_rows()]
        assert [row[0] for row in self.execute("SELECT id FROM @ ORDER BY id")] == ids
        return ids

    def read_actions(self, version, kind):
        lines = self.data.read_object(f"{self.key}/_delta_log/{version:020}.json").splitlines()
        return [action[kind] for action in map(json.loads, lines) if kind in action]

    def wait_for_cleanup(self):
        """Wait until the location has only the data files of the current version."""

        def count_files():
            return sum("_delta_log" not in key for key in self.data.list_keys(self.key))

        expected_count = len(self.load_table().file_uris())
        wait_until(lambda: count_files() == expected_count, "the uncommitted files are deleted")


@pytest.fixture
def table(data, connection):
    return Table(data, connection)


def test_other_engines_read_every_type(table):
    sql, rows = build_typed_rows(COLUMNS)
    assert table.execute(f"CREATE TABLE @ WITH (@) AS {sql}").statusmessage == "SELECT 3"
    assert table.read_rows() == table.execute("TABLE @ ORDER BY id").fetchall() == rows
    [action] = table.read_actions(0, "add")
    written_rows = pq.read_table(f"{table.key}/{action['path']}", filesystem=table.data.filesystem)
    if not table.options:
        assert list_sorted_rows(duckdb.read_parquet(f"{table.url}/{action['path']}").to_arrow_table()) == rows
    table.append_rows(written_rows)
    assert table.execute("TABLE @ ORDER BY id").fetchall() == [row for row in rows for _ in range(2)]


@LOCAL_ONLY
def test_sail_reads_partitions_and_nested_values(table, sail):
    table.execute(f"CREATE TABLE @ WITH (@, partitioned_by = ARRAY['id']) AS {NESTED_ROWS_SQL}")
    assert table.read_rows() == NESTED_ROWS
    rows = sail.read.format("delta").load(table.url).select("id", "numbers", "item", "dates").toArrow()
    assert list_sorted_rows(rows) == NESTED_ROWS


@LOCAL_ONLY
def test_statistics_prune_only_files_without_a_match(table):
    sql, _ = build_typed_rows(COLUMNS)
    table.execute(f"CREATE TABLE @ WITH (@) AS {sql} WITH NO DATA")
    for id_ in [1, 2, 3]:
        assert table.execute(f"INSERT INTO @ {sql} WHERE id = {id_}").statusmessage == "INSERT 0 1"
    table.execute("INSERT INTO @ (id, ratio) VALUES (4, 'NaN'), (5, 7)")
    for name in set(COLUMNS) - {"content"}:
        for id_, value in enumerate(WRITTEN_VALUES[name][1:], 1):
            text = f"{value:f}" if name == "balance" else str(value).replace("'", "''")
            literal = text if name == "flag" else f"'{text}'"
            assert [row[0] for row in table.read_rows(f'"{name}" = {literal}')] == [id_], name
            assert table.execute(f'SELECT id FROM @ WHERE "{name}" = %s', [value]).fetchall() == [(id_,)]
    assert "ratio" not in json.loads(table.read_actions(4, "add")[0]["stats"])["maxValues"]
    assert table.execute("SELECT id FROM @ WHERE ratio > 100").fetchall() == [(4,)]
    statistics = json.loads(table.read_actions(2, "add")[0]["stats"])
    assert set(statistics["minValues"]) == {"id", *COLUMNS} - {"content", "amount"}
    assert [statistics[name]["instant"][-7:] for name in ["minValues", "maxValues"]] == ["00.001Z", "00.002Z"]
    for version in [1, 3, 4]:
        table.data.write_object(f"{table.key}/{table.read_actions(version, 'add')[0]['path']}", b"invalid")
    assert [row[0] for row in table.read_rows("day > '2000-01-01' AND id < 3")] == [2]


def test_every_type_can_partition_a_table(table):
    names = [name for name in COLUMNS if name != "content"]
    sql, rows = build_typed_rows(names)
    table.execute(f"CREATE TABLE @ WITH (@, partitioned_by = ARRAY{names}) AS {sql}")
    assert table.read_rows() == table.execute("TABLE @ ORDER BY id").fetchall() == rows
    for values, sqlstate in [("label) VALUES (4, ''", "22023"), ("day) VALUES (4, '10000-01-01'", "22008")]:
        with raises_sqlstate(sqlstate):
            table.execute(f"INSERT INTO @ (id, {values})")
    assert table.read_ids() == [1, 2, 3]
    table.wait_for_cleanup()


def test_replacement_keeps_the_history(table):
    table.append_rows({"id": [1, 2], "part": ["a/b", None]}, partition_by=["part"])
    table.attach_location()
    table.execute("INSERT INTO @ VALUES (3, 'c')")
    table.execute(
        "CREATE OR REPLACE TABLE @ WITH (@) AS SELECT id * 10 AS id, TIMESTAMP '2026-03-01' AS at FROM @"
    )
    assert table.read_ids() == [10, 20, 30]
    assert table.load_table().protocol().writer_features == ["appendOnly", "invariants", "timestampNtz"]
    assert table.read_rows(version=1) == [(1, "a/b"), (2, None), (3, "c")]
    table.execute("CREATE OR REPLACE TABLE @ (id integer NOT NULL) WITH (format = 'DELTA')")
    with raises_sqlstate("23502"):
        table.execute("INSERT INTO @ VALUES (NULL)")
    assert table.read_ids() == []
    table.execute("DROP TABLE @")
    assert table.load_table().version() == 3


def test_every_tenth_version_has_a_checkpoint(table):
    table.execute("CREATE TABLE @ (id integer, part text) WITH (@, partitioned_by = ARRAY['part'])")
    for id_ in range(11):
        table.execute(f"INSERT INTO @ VALUES ({id_}, '{id_ % 2}')")
    log_key = f"{table.key}/_delta_log"
    wait_until(
        lambda: f"{log_key}/_last_checkpoint" in table.data.list_keys(log_key), "the checkpoint exists"
    )
    for version in range(10):
        table.data.filesystem.delete_file(f"{log_key}/{version:020}.json")
    assert table.read_ids() == list(range(11))
    assert [row[0] for row in table.read_rows("part = '1' AND id > 6")] == [7, 9]


def test_appends_beside_another_engine_each_commit_once(table, cluster):
    def append_id(id_):
        if id_ % 3:
            cluster.execute(f"INSERT INTO {table.name} VALUES ({id_})")
        else:
            table.append_rows({"id": [id_]}, commit_properties=CommitProperties(max_commit_retries=100))

    table.execute("CREATE TABLE @ (id bigint) WITH (@)")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_id, range(24)))
    assert table.read_ids() == list(range(24))


def test_conflict_is_retried_only_for_an_append_to_the_same_definition(table):
    table.execute("CREATE TABLE @ WITH (@) AS SELECT 1::bigint AS id")
    with table.connection.transaction():
        table.execute("INSERT INTO @ VALUES (2)")
        table.append_rows({"id": [3]})
    with raises_sqlstate("40001"), table.connection.transaction():
        table.execute("CREATE OR REPLACE TABLE @ WITH (@) AS TABLE @")
        table.append_rows({"id": [4]})
    with raises_sqlstate("40001"), table.connection.transaction():
        table.execute("INSERT INTO @ VALUES (-1)")
        table.load_table().alter.add_constraint({"positive": "id > 0"})
    assert table.read_ids() == [1, 2, 3, 4]
    table.wait_for_cleanup()
    with raises_sqlstate("0A000", "positive"):
        table.execute("INSERT INTO @ VALUES (-1)")


@pytest.mark.parametrize("data", ["s3"], indirect=True)
def test_outcome_is_read_back_after_a_lost_reply(data, minio, tmp_path):
    with LosingProxy(minio.port, b"00001.json HTTP") as proxy:
        environment = {**data.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = build_config(replace(data, environment=environment), worker_count=1)
        with Cluster(config, tmp_path) as other, other.connect() as connection:
            table = Table(data, connection)
            table.execute("CREATE TABLE @ WITH (@) AS SELECT 1 AS id")
            table.execute("INSERT INTO @ VALUES (2)")
            assert proxy.has_lost_reply
            assert table.read_ids() == [1, 2]


def commit_definition(table, fields, features=(), **properties):
    """Each of `fields` overrides the members of a nullable column."""
    log = DeltaLog(Path(table.url))
    reader_features = [name for name in features if name in ("columnMapping", "deletionVectors")]
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": reader_features}
    defaults = {"name": "id", "type": "long", "nullable": True, "metadata": {}}
    metadata = {
        "id": log.table_id,
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": [defaults | field for field in fields]}),
        "partitionColumns": [],
        "configuration": properties,
    }
    log.commit_actions(
        {"commitInfo": {"inCommitTimestamp": 2**42}},
        {"protocol": protocol | {"writerFeatures": features}},
        {"metaData": metadata},
    )
    table.attach_location()
    return log


@LOCAL_ONLY
@pytest.mark.parametrize(
    ("features", "metadata"),
    [
        (["domainMetadata", "rowTracking"], {}),
        (["futureFeature"], {}),
        (["invariants"], {"delta.invariants": '{"expression": {"expression": "id > 1"}}'}),
        (["generatedColumns"], {"delta.generationExpression": "5"}),
        (["identityColumns"], {"delta.identity.start": 1, "delta.identity.step": 1}),
        (["allowColumnDefaults"], {"CURRENT_DEFAULT": "5"}),
    ],
)
def test_feature_that_is_not_honoured_is_refused_by_name(table, features, metadata):
    commit_definition(table, [{"metadata": metadata}], features)
    with raises_sqlstate("0A000", features[-1]):
        table.execute("INSERT INTO @ VALUES (1)")


@LOCAL_ONLY
def test_append_honours_mapping_lengths_and_commit_timestamps(table):
    def map_field(id_, name, type_, **metadata):
        metadata |= {"delta.columnMapping.id": id_, "delta.columnMapping.physicalName": f"c{id_}"}
        return {"name": name, "type": type_, "nullable": True, "metadata": metadata}

    fields = [
        map_field(1, "id", "byte"),
        map_field(2, "code", "string", __CHAR_VARCHAR_TYPE_STRING="varchar(2)"),
        map_field(3, "item", {"type": "struct", "fields": [map_field(4, "size", "long")]}),
    ]
    properties = {
        "delta.appendOnly": "true",
        "delta.columnMapping.mode": "id",
        "delta.columnMapping.maxColumnId": "4",
        "delta.enableInCommitTimestamps": "true",
    }
    commit_definition(table, fields, ["appendOnly", "columnMapping", "inCommitTimestamp"], **properties)
    table.execute("INSERT INTO @ VALUES (-128, 'ab', ROW(7))")
    for sql, sqlstate in [
        ("INSERT INTO @ VALUES (128)", "22003"),
        ("INSERT INTO @ VALUES (1, 'abc')", "22001"),
        ("CREATE OR REPLACE TABLE @ (id integer) WITH (@)", "42501"),
    ]:
        with raises_sqlstate(sqlstate):
            table.execute(sql)
    assert table.execute("SELECT id, code, (item).size FROM @ WHERE id < 0").fetchall() == [(-128, "ab", 7)]
    assert table.read_actions(1, "commitInfo")[0]["inCommitTimestamp"] == 2**42 + 1
    [action] = table.read_actions(1, "add")
    assert pq.read_table(f"{table.url}/{action['path']}").to_pylist() == [
        {"c1": -128, "c2": "ab", "c3": {"c4": 7}}
    ]


@LOCAL_ONLY
def test_replacement_removes_a_file_that_has_a_deletion_vector(table):
    log = commit_definition(table, [{}], ["deletionVectors"])
    action = log.write_file("rows.parquet", {"id": [1, 2]}, stats={"numRecords": 2})
    log.commit_actions(action)
    log.delete_rows(action, [0])
    table.execute("CREATE OR REPLACE TABLE @ WITH (@) AS SELECT id + 10 AS id FROM @")
    assert table.read_ids() == [12]


@LOCAL_ONLY
def test_refused_creation_leaves_no_table(table):
    for sql, sqlstate in [
        ("WITH (@) AS SELECT TIME '01:00' AS id", "0A000"),
        ('WITH (@) AS SELECT 1 AS "a b"', "42P16"),
        ('WITH (@) AS SELECT 1 AS "A", 2 AS a', "42701"),
        ("WITH (@, partitioned_by = ARRAY['id']) AS SELECT 1 AS id", "42P16"),
        ("WITH (@, partitioning = ARRAY['bucket(id, 2)']) AS SELECT 1 AS id, 2 AS other", "0A000"),
        ("WITH (partitioned_by = ARRAY['id']) AS SELECT 1 AS id, 2 AS other", "0A000"),
        ("WITH (format = 'DELTA') AS SELECT 1 AS id", "42P16"),
        ("WITH (@) AS SELECT 1 AS id; SELECT 1", "25001"),
        ("WITH (@) AS SELECT 1 / (i - 5000) AS id FROM generate_series(1, 9000) AS s (i)", "22012"),
    ]:
        with raises_sqlstate(sqlstate):
            table.execute(f"CREATE TABLE @ {sql}")
    with raises_sqlstate("42P01"):
        table.attach_location()
    table.execute("CREATE TABLE @ WITH (@) AS SELECT 1 AS id")
    with raises_sqlstate("58P02"):
        table.execute("CREATE OR REPLACE TABLE other WITH (@) AS SELECT 2 AS id")
    assert table.read_ids() == [1]


@LOCAL_ONLY
def test_only_a_writable_location_is_written(table, data):
    table.url = f"{data.url}/{table.name}"
    with raises_sqlstate("42501", "--writable-location"):
        table.execute("CREATE TABLE @ WITH (@) AS SELECT 1 AS id")
    table.append_rows({"id": [1]})
    Path(data.url, "writable").mkdir(exist_ok=True)
    Path(data.url, table.key).symlink_to(table.url)
    for url in [table.url, f"{data.url}/{table.key}"]:
        table.execute(f"CREATE OR REPLACE EXTERNAL TABLE @ LOCATION '{url}'")
        with raises_sqlstate("42809", "read-only"):
            table.execute("INSERT INTO @ VALUES (2)")
    assert table.read_ids() == [1]


@LOCAL_ONLY
def test_writes_respect_privileges(data, tmp_path):
    with Cluster(build_config(data, worker_count=1, admin_password="password"), tmp_path) as other:
        other.execute("""CREATE USER ada PASSWORD 'password' ROLE writer;
            CREATE USER eve PASSWORD 'password'; CREATE TABLE secret AS SELECT 1 AS id;
            REVOKE ALL ON secret FROM PUBLIC; GRANT SELECT ON secret TO ada""")
        with (
            other.connect("ada", password="password") as ada,
            other.connect("eve", password="password") as eve,
        ):
            table = Table(data, ada)
            for sql in [
                "CREATE TABLE @ WITH (@) AS TABLE secret",
                "COPY secret TO 'partitioned' (FORMAT parquet, PARTITION_BY (id))",
            ]:
                with raises_sqlstate("42501", "restricted rows"):
                    table.execute(sql)
            table.execute("CREATE TABLE @ (id integer) WITH (@)")
            table.execute("REVOKE ALL ON @ FROM PUBLIC")
            with raises_sqlstate("42501", "revoke READ"):
                table.execute("INSERT INTO @ TABLE secret")
            other.execute(f"""REVOKE READ ON LOCATION '{table.url}' FROM PUBLIC;
                GRANT READ ON LOCATION '{table.url}' TO ada""")
            table.execute("INSERT INTO @ TABLE secret")
            other.execute(f"REVOKE WRITE ON LOCATION '{table.url}' FROM PUBLIC")
            with raises_sqlstate("42501", "WRITE"):
                table.execute("INSERT INTO @ VALUES (2)")
            table.connection = eve
            for sql in ["TABLE @", "INSERT INTO @ VALUES (3)"]:
                with raises_sqlstate("42501"):
                    table.execute(sql)
    assert table.read_rows() == [(1,)]


@LOCAL_ONLY
def test_writes_need_usage_of_the_schema(data, tmp_path):
    with Cluster(build_config(data, worker_count=1, admin_password="password"), tmp_path) as other:
        other.execute("CREATE USER ada PASSWORD 'password' ROLE writer; CREATE SCHEMA marts")
        with other.connect("ada", password="password") as ada:
            table = Table(data, ada)
            table.execute("CREATE TABLE marts.@ WITH (@) AS SELECT 1 AS id")
            other.execute("REVOKE USAGE ON SCHEMA marts FROM PUBLIC")
            for sql in [
                "INSERT INTO marts.@ VALUES (2)",
                "CREATE OR REPLACE TABLE marts.@ (id int) WITH (@)",
            ]:
                with raises_sqlstate("42501", "USAGE"):
                    table.execute(sql)
    assert table.read_rows() == [(1,)]


@LOCAL_ONLY
def test_log_that_links_to_a_read_only_location_is_not_written(table, data):
    source = Path(data.url, f"{table.name}_source")
    write_deltalake(source, pa.table({"id": [1]}))
    Path(table.url).mkdir(parents=True)
    for path in source.iterdir():
        Path(table.url, path.name).symlink_to(path)
    table.attach_location()
    with raises_sqlstate("42809", "read-only"):
        table.execute("INSERT INTO @ VALUES (2)")
    assert DeltaTable(source).version() == 0


@LOCAL_ONLY
def test_only_the_owner_of_every_table_at_a_location_writes_there(data, tmp_path):
    with Cluster(build_config(data, worker_count=1, admin_password="password"), tmp_path) as other:
        for user in ["ada", "bob"]:
            other.execute(f"CREATE USER {user} PASSWORD 'password' ROLE writer")
        with (
            other.connect("ada", password="password") as ada,
            other.connect("bob", password="password") as bob,
        ):
            table = Table(data, ada)
            table.execute("CREATE TABLE @ WITH (@) AS SELECT 1 AS id")
            table.execute("INSERT INTO @ VALUES (2)")
            table.connection = bob
            table.execute(f"CREATE EXTERNAL TABLE alias LOCATION '{table.url}'")
            for sql in [
                "INSERT INTO @ VALUES (3)",
                "INSERT INTO alias VALUES (3)",
                "CREATE OR REPLACE TABLE alias (id integer) WITH (format = 'DELTA')",
                f"CREATE TABLE nested (id integer) WITH (format = 'DELTA', location = '{table.url}/nested')",
            ]:
                with raises_sqlstate("42501"):
                    table.execute(sql)
    assert table.read_rows() == [(1,), (2,)]


def test_retry_after_a_lost_worker_adds_each_row_once(data, tmp_path):
    row_count = 400_000
    with Cluster(build_config(data), tmp_path) as other, other.connect() as connection:
        table = Table(data, connection)
        table.execute("CREATE TABLE @ (id bigint, part bigint) WITH (@, partitioned_by = ARRAY['part'])")
        sql = f"INSERT INTO {table.name} SELECT i, i % 500 FROM generate_series(1, {row_count}) AS s (i)"
        with run_in_background(connection, sql) as (_, future):
            wait_until(
                lambda: any(key.endswith(".parquet") for key in data.list_keys(table.key)), "a file exists"
            )
            for worker in other.workers:
                worker.kill()
                worker.start()
            future.result()
        assert table.read_ids() == list(range(1, row_count + 1))


@pytest.mark.parametrize("refusal_probability", [0, 0.3])
def test_writer_stays_within_its_reservations(data, tmp_path, refusal_probability):
    arguments = [AUDIT_ARGUMENT, f"--refusal-probability={refusal_probability}"]
    config = build_config(data, worker_count=1, memory_cap_bytes=128 << 20, worker_arguments=arguments)
    sql = "SELECT i AS id, i % 3 AS part, md5(i::text) AS label FROM generate_series(1, 1000000) AS s (i)"
    with Cluster(config, tmp_path) as other, other.connect() as connection:
        for properties in ["", ", partitioned_by = ARRAY['part']"]:
            table = Table(data, connection)
            table.execute(f"CREATE TABLE @ WITH (@{properties}) AS {sql}")
            checked_sql = "SELECT count(*), sum(id) FROM @ WHERE label = md5(id::text) AND part = id % 3"
            assert table.execute(checked_sql).fetchall() == [(1_000_000, 500_000_500_000)]
        other.wait_until_released()
        other.check_memory_cap()
        assert not list_process_failures(other)
