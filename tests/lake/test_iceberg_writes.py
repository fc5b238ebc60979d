"""Other engines read what SQL writes through a REST catalog. A statement commits once or not at all."""

import http.client
import itertools
import json
import math
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from pyarrow import fs
from pyiceberg import types
from pyiceberg.expressions import EqualTo, GreaterThan, IsNaN, IsNull
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform, IdentityTransform
from pyiceberg.types import NestedField

from harness.cluster import Cluster, ClusterConfig
from harness.lake import (
    NESTED_ROWS,
    NESTED_ROWS_SQL,
    WRITTEN_VALUES,
    build_typed_rows,
    commit_manifest,
    list_sorted_rows,
)
from harness.process import wait_until
from harness.seaweedfs import BUCKET, SeaweedFs
from harness.session import raises_sqlstate

NAMESPACE_NUMBERS = itertools.count()
HASHED_COLUMNS = [name for name in WRITTEN_VALUES if name not in ("flag", "single", "ratio")]
PARTITIONINGS = {
    "identity": list(WRITTEN_VALUES),
    "bucket": [f"bucket({name}, 1000003)" for name in HASHED_COLUMNS],
    "truncate": [
        f"truncate({name}, 3)"
        for name in ["small", "medium", "large", "price", "amount", "balance", "label", "content"]
    ],
    "hour": ["hour(local)", "hour(instant)"],
    "void": ["void(label)", "flag", "void(price)"],
} | {unit: [f"{unit}({name})" for name in ["day", "local", "instant"]] for unit in ["year", "month", "day"]}


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards one request at a time. The first of `server.interceptors` gets the next commit or drop."""

    def forward_request(self):
        with (
            self.server.lock,
            closing(http.client.HTTPConnection("127.0.0.1", self.server.target_port)) as connection,
        ):
            connection.request(self.command, self.path, self.body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command != "GET" and "/tables/" in self.path and self.server.interceptors:
            response = self.server.interceptors.pop(0)(self.forward_request)
        else:
            response = self.forward_request()
        # Without a response, the connection is closed.
        with suppress(ConnectionError):
            if response:
                self.send_response_only(response[0])
                self.send_header("Content-Length", str(len(response[1])))
                self.end_headers()
                self.wfile.write(response[1])

    do_GET = do_POST = do_DELETE = handle_request


@pytest.fixture(scope="module")
def seaweedfs(tmp_path_factory):
    with SeaweedFs(tmp_path_factory.mktemp("seaweedfs")) as server:
        yield server


@pytest.fixture(scope="module")
def proxy(seaweedfs):
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.target_port, server.interceptors, server.lock = seaweedfs.catalog_port, [], threading.Lock()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def start_cluster(seaweedfs, proxy, tmp_path_factory):
    def create_cluster(properties="writable=true", location=f"s3://{BUCKET}", **options):
        directory = tmp_path_factory.mktemp("state")
        (directory / "properties").write_text(properties)
        arguments = [
            f"--iceberg-catalog=http://127.0.0.1:{proxy.server_port}",
            f"--iceberg-properties-file={directory}/properties",
            f"--external-location={location}",
        ]
        environment = seaweedfs.client_environment
        return Cluster(
            ClusterConfig(coordinator_arguments=arguments, environment=environment, **options), directory
        )

    return create_cluster


@pytest.fixture(scope="module")
def cluster(start_cluster):
    with start_cluster() as cluster:
        yield cluster
        cluster.check_memory_cap()


class Namespace:
    """A new namespace, which is the `search_path` of `connection`."""

    def __init__(self, catalog, connection):
        self.catalog, self.connection, self.name = catalog, connection, f"n{next(NAMESPACE_NUMBERS)}"
        catalog.create_namespace(self.name)
        self.execute(f"SET search_path = {self.name}, public")

    def execute(self, sql, parameters=None):
        return self.connection.execute(sql, parameters)

    def load_table(self):
        return self.catalog.load_table(f"{self.name}.t")

    def create_table(self, *fields, **properties):
        return self.catalog.create_table(f"{self.name}.t", Schema(*fields), properties=properties)

    def append_id(self, id_):
        self.load_table().append(pa.table({"id": pa.array([id_], pa.int32())}))

    def read_rows(self, **options):
        return list_sorted_rows(self.load_table().scan(**options).to_arrow())

    def read_ids(self):
        """Fail unless pyiceberg and SQL agree."""
        ids = [row[0] for row in self.read_rows()]
        assert [row[0] for row in self.execute("SELECT id FROM t ORDER BY id")] == ids
        return ids

    def list_files(self):
        return [task.file for task in self.load_table().scan().plan_files()]

    def wait_for_cleanup(self):
        """Wait until the bucket has only the data files of the current snapshot."""
        filesystem = self.load_table().io.fs_by_scheme("s3", BUCKET)
        selector = fs.FileSelector(f"{BUCKET}/{self.name}/t/data", allow_not_found=True, recursive=True)

        def list_paths():
            return {f"s3://{file.path}" for file in filesystem.get_file_info(selector) if file.is_file}

        expected_paths = {file.file_path for file in self.list_files()}
        wait_until(lambda: list_paths() == expected_paths, "the uncommitted files are deleted")


@pytest.fixture
def lake(seaweedfs, proxy, cluster):
    with seaweedfs.connect_catalog() as catalog, cluster.connect() as connection:
        yield Namespace(catalog, connection)
    interceptors, proxy.interceptors = proxy.interceptors, []
    assert not interceptors


def format_partitioning(fields):
    return f"WITH (partitioning = ARRAY{fields})"


def download_file(table, file, directory):
    path = directory / file.file_path.rsplit("/", 1)[1]
    with table.io.new_input(file.file_path).open() as source:
        path.write_bytes(source.read())
    return path


def test_other_engines_read_every_type(lake, tmp_path):
    sql, rows = build_typed_rows(WRITTEN_VALUES)
    assert lake.execute(f"CREATE TABLE t AS {sql}").statusmessage == "SELECT 3"
    assert lake.read_rows() == lake.execute("TABLE t ORDER BY id").fetchall() == rows
    table, [file] = lake.load_table(), lake.list_files()
    path = download_file(table, file, tmp_path)
    assert (file.record_count, file.file_size_in_bytes) == (3, path.stat().st_size)
    assert list_sorted_rows(duckdb.read_parquet(str(path)).to_arrow_table()) == rows
    field_ids = duckdb.sql(f"SELECT name, field_id FROM parquet_schema('{path}') OFFSET 1").fetchall()
    assert field_ids == [(field.name, field.field_id) for field in table.schema().fields]
    table.append(table.scan().to_arrow())
    assert lake.execute("TABLE t ORDER BY id").fetchall() == [row for row in rows for _ in range(2)]


def test_nested_values_have_field_ids(lake):
    lake.execute(f"CREATE TABLE t AS {NESTED_ROWS_SQL}")
    assert lake.read_rows() == NESTED_ROWS
    lake.load_table().update_schema().rename_column("item.f1", "name").commit()
    lake.execute("INSERT INTO t (id, item) VALUES (3, ROW('b', ARRAY[2]))")
    assert [row[2] and row[2]["name"] for row in lake.read_rows()] == ["a", None, "b"]
    assert lake.execute("SELECT (item).name FROM t ORDER BY id").fetchall() == [("a",), (None,), ("b",)]


def test_statistics_prune_files(lake):
    sql, _ = build_typed_rows(WRITTEN_VALUES)
    lake.execute(f"CREATE TABLE t AS {sql} WITH NO DATA")
    for id_ in [1, 2, 3]:
        assert lake.execute(f"INSERT INTO t {sql} WHERE id = {id_}").statusmessage == "INSERT 0 1"
    lake.execute("INSERT INTO t (id, ratio) VALUES (4, 'NaN'), (5, 7)")
    table = lake.load_table()
    for name, (_, *values) in WRITTEN_VALUES.items():
        for id_, value in enumerate(values, 1):
            scan = table.scan(EqualTo(name, value))
            assert (len(list(scan.plan_files())), scan.to_arrow()["id"].to_pylist()) == (1, [id_]), name
            assert lake.execute(f'SELECT id FROM t WHERE "{name}" = %s', [value]).fetchall() == [(id_,)]
    for condition, file_count in [(IsNaN("ratio"), 1), (GreaterThan("ratio", 1), 1), (IsNull("ratio"), 1)]:
        assert len(list(table.scan(condition).plan_files())) == file_count
    assert lake.execute("SELECT id FROM t WHERE ratio > 100").fetchall() == [(4,)]


@pytest.mark.parametrize("name", PARTITIONINGS)
def test_partition_values_equal_those_of_pyiceberg(lake, name):
    sql, rows = build_typed_rows(WRITTEN_VALUES)
    lake.execute(f"CREATE TABLE t {format_partitioning(PARTITIONINGS[name])} AS {sql}")
    assert lake.read_rows() == lake.execute("TABLE t ORDER BY id").fetchall() == rows
    table, files = lake.load_table(), lake.list_files()
    assert len(files) == 3
    for file in files:
        row = rows[int.from_bytes(file.lower_bounds[1], "little") - 1]
        for index, field in enumerate(table.spec().fields):
            source, value = table.schema().find_field(field.source_id), row[field.source_id - 1]
            if value is not None:
                condition = EqualTo(source.name, value)
                assert lake.read_rows(row_filter=condition) == [row], field
                value = condition.bind(table.schema()).literal.value
            assert file.partition[index] == field.transform.transform(source.field_type)(value), field


def test_partition_field_may_have_any_name_and_value(lake):
    rows = "VALUES (1, 'NaN'::float8, ''), (2, 0, ''), (3, '-0', ''), (4, 0, NULL)"
    partitioning = """WITH (partitioning = ARRAY['"1 größe"', '"a.b"'])"""
    lake.execute(f'CREATE TABLE t (id, "1 größe", "a.b") {partitioning} AS {rows}')
    assert lake.read_ids() == [1, 2, 3, 4]
    assert sorted(str(file.partition[0]) for file in lake.list_files()) == ["-0.0", "0.0", "0.0", "nan"]
    assert math.isnan(lake.read_rows(row_filter=IsNaN("1 größe"))[0][1])


def test_partition_fields_may_have_the_same_escaped_name(lake):
    lake.execute(
        """CREATE TABLE t ("a b", a_x20b) WITH (partitioning = ARRAY['"a b"', 'a_x20b']) AS VALUES (1, 2)"""
    )
    assert [(file.partition[0], file.partition[1]) for file in lake.list_files()] == [(1, 2)]
    assert lake.execute("TABLE t").fetchall() == [(1, 2)]


def test_insert_honours_the_definition_of_another_engine(lake):
    table = lake.create_table(
        NestedField(1, "id", types.IntegerType(), required=True),
        NestedField(2, "key", types.UUIDType()),
        NestedField(3, "code", types.FixedType(2)),
        NestedField(4, "clocks", types.ListType(5, types.TimeType(), element_required=True)),
        NestedField(6, "note", types.StringType()),
        **{"write.metadata.metrics.column.id": "counts"},
    )
    table.update_spec().add_field("key", BucketTransform(1000)).add_field(
        "code", IdentityTransform()
    ).commit()
    table.update_schema().set_default_value("note", "it's").commit()
    key = uuid.UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7")
    lake.execute("INSERT INTO t (code, id, key, clocks) VALUES (%s, %s, %s, '{01:00}')", [b"ab", 1, str(key)])
    [(_, read_key, code, clocks, note)], [file] = lake.read_rows(), lake.list_files()
    assert (read_key, code, str(clocks[0]), note) == (key, b"ab", "01:00:00", "it's")
    assert lake.execute("SELECT key, code FROM t WHERE key = %s", [str(key)]).fetchall() == [
        (str(key), b"ab")
    ]
    assert (file.partition[0], file.partition[1]) == (1488055340 % 1000, b"ab")
    assert 1 not in file.lower_bounds
    for values, sqlstate in [
        ("NULL", "23502"),
        ("2, 'key'", "22P02"),
        ("2, NULL, 'abc'", "22023"),
        ("2, NULL, NULL, '{NULL}'", "23502"),
        ("2, NULL, NULL, '{24:00}'", "22008"),
    ]:
        with raises_sqlstate(sqlstate):
            lake.execute(f"INSERT INTO t VALUES ({values})")
    assert lake.read_ids() == [1]


@pytest.mark.parametrize("format_version", [1, 2])
def test_insert_after_a_partition_field_was_removed(lake, format_version):
    fields = NestedField(1, "id", types.IntegerType()), NestedField(2, "part", types.StringType())
    table = lake.create_table(*fields, **{"format-version": str(format_version)})
    table.update_spec().add_identity("part").commit()
    lake.execute("INSERT INTO t VALUES (1, 'a')")
    # Format version 1 keeps the field, with the transform `void`.
    lake.load_table().update_spec().remove_field("part").add_field("id", BucketTransform(2)).commit()
    lake.execute("INSERT INTO t VALUES (2, 'b')")
    assert lake.read_ids() == [1, 2]
    assert lake.read_rows(row_filter="part = 'b' AND id = 2") == [(2, "b")]
    assert lake.load_table().format_version == format_version
    assert sorted(file.spec_id for file in lake.list_files()) == [1, 2]


@pytest.mark.parametrize(
    ("definition", "sqlstate"),
    [
        ("AS SELECT TIME '24:00' AS a", "22008"),
        ("AS SELECT INTERVAL '1 day' AS a", "0A000"),
        ("AS SELECT avg(i) AS a FROM generate_series(1, 2) AS s (i)", "0A000"),
        ("AS SELECT 1 / (i - 5000) AS a FROM generate_series(1, 9000) AS s (i)", "22012"),
        ("(a varchar(3))", "0A000"),
        ("(a integer DEFAULT 1)", "0A000"),
        ("(a integer, a text)", "42701"),
        ("(a integer) WITH (format = 'ORC')", "0A000"),
        ("(a integer) WITH (location = 's3://warehouse/other')", "42501"),
        ("(a integer) WITH (sorted_by = ARRAY['a'])", "0A000"),
        ("(a integer) WITH (partitioning = ARRAY['b'])", "42703"),
        ("(a integer) WITH (partitioning = ARRAY['day(a)'])", "42P16"),
        ("(a integer) WITH (partitioning = ARRAY['a', 'a'])", "42P16"),
        ("(a integer) WITH (partitioning = ARRAY['bucket(a, 0)'])", "22023"),
        ("WITH (partitioning = ARRAY['truncate(a, 10)']) AS SELECT (-99.99)::numeric(4, 2) AS a", "22003"),
        ("WITH (partitioning = ARRAY['truncate(a, 10)']) AS SELECT (-2147483648)::integer AS a", "22003"),
        ("WITH (partitioning = ARRAY['a']) AS SELECT repeat('x', 5000) AS a", "54000"),
    ],
)
def test_refused_statement_creates_no_table(lake, definition, sqlstate):
    with raises_sqlstate(sqlstate):
        lake.execute(f"CREATE TABLE t {definition}")
    assert lake.catalog.list_tables(lake.name) == []


def test_replacement_keeps_the_history_and_the_meaning_of_views(lake):
    lake.execute("CREATE TABLE t WITH (partitioning = ARRAY['part']) AS SELECT 1 AS id, 2 AS part")
    lake.execute(f"CREATE VIEW public.{lake.name} AS SELECT part FROM {lake.name}.t")
    first_id = lake.load_table().current_snapshot().snapshot_id
    with raises_sqlstate("42P07"):
        lake.execute("CREATE TABLE t AS SELECT 1")
    lake.execute("CREATE TABLE IF NOT EXISTS t AS SELECT 1")
    for sql, rows in [
        (
            "WITH (partitioning = ARRAY['bucket(id, 4)']) AS SELECT 'x' AS part, id + 1 AS id FROM t",
            [("x", 2)],
        ),
        ("WITH (partitioning = ARRAY['bucket(id, 4)']) AS SELECT part, id + 1 AS id FROM t", [("x", 3)]),
        ("AS SELECT 4 AS id, 'y' AS part", [(4, "y")]),
    ]:
        lake.execute(f"CREATE OR REPLACE TABLE t {sql}")
        assert lake.read_rows() == lake.execute("TABLE t").fetchall() == rows
    assert lake.execute(f"TABLE public.{lake.name}").fetchall() == [("y",)]
    assert lake.read_rows(snapshot_id=first_id) == [(1, 2)]
    assert lake.execute(f"SELECT * FROM t VERSION AS OF {first_id}").fetchall() == [(1, 2)]
    lake.execute("CREATE OR REPLACE TABLE t (id integer)")
    lake.append_id(5)
    assert lake.read_ids() == [5]
    with raises_sqlstate("42703"):
        lake.execute(f"TABLE public.{lake.name}")


def test_replacement_keeps_the_id_of_a_former_partition_column(lake):
    """Spark cannot load a table in which the name of any spec's field is that of another column."""
    partitioning = format_partitioning(["part", "bucket(id, 2)"])
    lake.execute(f"CREATE TABLE t {partitioning} AS SELECT 1 AS id, 2.5 AS part")
    first_id = lake.load_table().current_snapshot().snapshot_id
    lake.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS id")
    lake.execute(f"CREATE OR REPLACE TABLE t {partitioning} AS SELECT 3 AS id, 'a'::bytea AS part")
    assert [field.field_id for field in lake.load_table().schema().fields] == [1, 2]
    assert lake.execute("TABLE t").fetchall() == [(3, b"a")]
    assert lake.execute(f"SELECT id FROM t VERSION AS OF {first_id} WHERE part = 2.5").fetchall() == [(1,)]
    with raises_sqlstate("42P16", "id_bucket"):
        lake.execute("CREATE OR REPLACE TABLE t AS SELECT 4 AS id_bucket")


def test_drop_spares_views_and_accepts_an_absent_table(lake):
    lake.execute("CREATE TABLE t AS SELECT 1 AS id")
    lake.execute(f"CREATE VIEW public.{lake.name} AS TABLE {lake.name}.t")
    for sql, sqlstate in [
        ("DROP TABLE t", "2BP01"),
        ("DROP TABLE t CASCADE", "2BP01"),
        ("DROP VIEW t", "42809"),
        ("DROP TABLE t, t", "0A000"),
        ("TRUNCATE t", "0A000"),
        ("INSERT INTO t VALUES (2) RETURNING id", "0A000"),
        (f"DROP TABLE {lake.name}.absent", "42P01"),
        (f"INSERT INTO {lake.name}.absent VALUES (1)", "42P01"),
    ]:
        with raises_sqlstate(sqlstate):
            lake.execute(sql)
    assert lake.read_ids() == [1]
    lake.execute(f"DROP VIEW public.{lake.name}")
    for _ in range(2):
        lake.execute(f"DROP TABLE IF EXISTS {lake.name}.t")
        assert lake.catalog.list_tables(lake.name) == []


def test_transaction_has_one_write_which_waits_for_its_commit(lake):
    lake.execute("CREATE TABLE t AS SELECT 1 AS id")
    with lake.connection.transaction():
        lake.execute("SELECT count(*) FROM t")
        lake.execute("INSERT INTO t VALUES (%s)", [2])
        assert lake.read_rows() == [(1,)]
    for sql in ["INSERT INTO t VALUES (3)", "DROP TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 3 AS id"]:
        with lake.connection.transaction(force_rollback=True):
            lake.execute(sql)
    insertion, creation = "INSERT INTO t VALUES (4)", "CREATE TABLE public.other (id integer)"
    for statements in [
        (insertion, insertion),
        (insertion, "TABLE t"),
        (insertion, creation),
        (creation, insertion),
    ]:
        with raises_sqlstate("25001"):
            lake.execute("; ".join(statements))
    with raises_sqlstate("25001"), lake.connection.transaction():
        lake.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; CREATE OR REPLACE TABLE t AS TABLE t")
    with raises_sqlstate("25006"), lake.connection.transaction():
        lake.execute(f"SET TRANSACTION READ ONLY; {insertion}")
    assert lake.read_ids() == [1, 2]
    lake.wait_for_cleanup()


def lose_reply(forward_request):
    forward_request()


def lose_request(_forward_request):
    return 503, b"{}"


def test_outcome_is_read_back_after_a_lost_request_or_reply(lake, proxy):
    def lose_reply_before_other_commit(forward_request):
        forward_request()
        lake.append_id(-1)

    def lose_request_before_other_commit(_forward_request):
        lake.append_id(-2)

    def report_false_conflict(forward_request):
        return 409, forward_request()[1]

    def delay_request(forward_request):
        proxy.interceptors.append(lambda forward_retry: (forward_request(), forward_retry())[1])

    proxy.interceptors = [lose_request, lose_reply]
    lake.execute("CREATE TABLE t AS SELECT 0 AS id")
    faults = [lose_reply, lose_request, lose_reply_before_other_commit, lose_request_before_other_commit]
    for id_, fault in enumerate([*faults, report_false_conflict, delay_request], 1):
        proxy.interceptors = [fault]
        lake.execute(f"INSERT INTO t VALUES ({id_})")
        assert not proxy.interceptors
    assert lake.read_ids() == list(range(-2, 7))
    proxy.interceptors = [lose_reply]
    lake.execute("CREATE OR REPLACE TABLE t AS SELECT sum(id)::integer AS id FROM t")
    assert lake.read_ids() == [18]
    proxy.interceptors = [lose_request, lose_reply]
    lake.execute("DROP TABLE t")
    assert lake.catalog.list_tables(lake.name) == []


def test_outcome_is_unknown_if_the_snapshot_may_have_expired(lake, proxy):
    def expire_snapshot(forward_request):
        snapshot_id = json.loads(forward_request()[1])["metadata"]["current-snapshot-id"]
        lake.append_id(3)
        lake.load_table().maintenance.expire_snapshots().by_id(snapshot_id).commit()

    lake.execute("CREATE TABLE t AS SELECT 1 AS id")
    proxy.interceptors = [expire_snapshot]
    with raises_sqlstate("40003"):
        lake.execute("INSERT INTO t VALUES (2)")
    assert lake.read_ids() == [1, 2, 3]


def test_conflict_is_retried_only_for_a_compatible_append(lake, proxy):
    def precede_commit(change_table):
        proxy.interceptors = [lambda forward_request: (change_table(), forward_request())[1]]

    precede_commit(lambda: lake.create_table(NestedField(1, "id", types.IntegerType())))
    with raises_sqlstate("40001"):
        lake.execute("CREATE TABLE t AS SELECT 9 AS id")
    precede_commit(lambda: lake.append_id(1))
    lake.execute("INSERT INTO t VALUES (2)")
    precede_commit(lambda: lake.append_id(3))
    with raises_sqlstate("40001"):
        lake.execute("CREATE OR REPLACE TABLE t AS TABLE t")
    precede_commit(lambda: lake.load_table().update_schema().add_column("note", types.StringType()).commit())
    lake.execute("INSERT INTO t VALUES (4)")
    precede_commit(lambda: lake.load_table().update_schema().delete_column("note").commit())
    with raises_sqlstate("40001"):
        lake.execute("INSERT INTO t VALUES (9, 'lost')")
    for status, sqlstate in [(403, "42501"), (400, "58030")]:
        proxy.interceptors = [lambda _, status=status: (status, b"{}")]
        with raises_sqlstate(sqlstate, str(status)):
            lake.execute("INSERT INTO t VALUES (9)")
    assert lake.read_ids() == [1, 2, 3, 4]
    lake.wait_for_cleanup()


def test_append_keeps_the_delete_files_of_another_engine(lake):
    lake.execute("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS v (id)")
    table, [file] = lake.load_table(), lake.list_files()
    schema = pa.schema(
        pa.field(name, type_, metadata={"PARQUET:field_id": id_})
        for name, type_, id_ in [("file_path", pa.string(), "2147483546"), ("pos", pa.int64(), "2147483545")]
    )
    output = table.io.new_output(f"{table.location()}/data/deletes.parquet")
    with output.create() as stream:
        pq.write_table(pa.table([[file.file_path], [0]], schema=schema), stream)
    fields = {
        "content": 1,
        "file_path": output.location,
        "record_count": 1,
        "file_size_in_bytes": len(output),
    }
    commit_manifest(table, [fields])
    lake.execute("INSERT INTO t VALUES (3)")
    assert lake.read_ids() == [2, 3]


def test_appends_beside_another_engine_each_commit_once(lake, cluster, seaweedfs, proxy):
    def append_id(id_):
        if id_ % 4:
            return cluster.execute(f"INSERT INTO {lake.name}.t VALUES ({id_})")
        with seaweedfs.connect_catalog(proxy.server_port) as catalog:
            catalog.load_table(f"{lake.name}.t").append(pa.table({"id": [id_]}))

    lake.create_table(NestedField(1, "id", types.LongType()), **{"commit.retry.num-retries": "100"})
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_id, range(16)))
    assert lake.read_ids() == list(range(16))


def test_thousands_of_partitions_stay_within_the_cap(lake, cluster):
    row_count, partition_count = 1_000_000, 2500
    lake.execute(
        f"""CREATE TABLE t WITH (partitioning = ARRAY['part']) AS
        SELECT i % {partition_count} AS part, i AS id, repeat(md5(i::text), 8) AS label
        FROM generate_series(1, {row_count}) AS s (i)"""
    )
    cluster.check_memory_cap()
    files = lake.list_files()
    # A boundary between two workers may divide a partition.
    assert partition_count <= len(files) < partition_count + len(cluster.workers)
    assert sum(file.record_count for file in files) == row_count
    ids = list(range(77, row_count, partition_count))
    assert [row[1] for row in sorted(lake.read_rows(row_filter="part = 77"))] == ids
    sql = "SELECT count(*), sum(id) FROM t WHERE part = id % 2500 AND label = repeat(md5(id::text), 8)"
    assert lake.execute(sql).fetchall() == [(row_count, row_count * (row_count + 1) // 2)]


def test_large_files_have_the_target_size_and_the_order_of_the_query(lake):
    target_bytes, row_count = 12 << 20, 1_000_000
    fields = NestedField(1, "id", types.LongType()), NestedField(2, "label", types.StringType())
    table = lake.create_table(*fields, **{"write.target-file-size-bytes": str(target_bytes)})
    table.update_spec().add_field("id", BucketTransform(1)).commit()
    lake.execute(
        f"""INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text)
        FROM generate_series(1, {row_count}) AS s (i) ORDER BY i"""
    )
    sizes = sorted(file.file_size_in_bytes for file in lake.list_files())
    assert len(sizes) >= 2 and all(size >= target_bytes for size in sizes[2:])
    assert len(list(lake.load_table().scan("id = 700000").plan_files())) == 1
    ids = lake.load_table().scan(selected_fields=("id",)).to_arrow()["id"]
    assert (len(ids), pc.sum(ids).as_py()) == (row_count, row_count * (row_count + 1) // 2)


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_killed_coordinator_leaves_the_statement_whole_or_absent(lake, proxy, start_cluster, is_forwarded):
    def kill_coordinator(forward_request):
        other.coordinators[0].kill()
        if is_forwarded:
            forward_request()
        has_ended.set()

    lake.execute("CREATE TABLE t AS SELECT 1 AS id")
    has_ended, proxy.interceptors = threading.Event(), [kill_coordinator]
    with start_cluster(worker_count=1) as other:
        with pytest.raises(psycopg.OperationalError):
            other.execute(f"INSERT INTO {lake.name}.t VALUES (2), (3)")
        assert has_ended.wait(60)
    assert lake.read_ids() == ([1, 2, 3] if is_forwarded else [1])


@pytest.mark.parametrize("options", [{"properties": "writable=false"}, {"location": f"s3://{BUCKET}/other"}])
def test_operator_must_permit_the_catalog_and_the_location(lake, start_cluster, options):
    lake.execute("CREATE TABLE t AS SELECT 1 AS id")
    with start_cluster(worker_count=1, **options) as other:
        for sql in [
            "INSERT INTO @.t VALUES (2)",
            "CREATE OR REPLACE TABLE @.t (id integer)",
            "CREATE TABLE @.u (id integer)",
        ]:
            with raises_sqlstate("42501"):
                other.execute(sql.replace("@", lake.name))
    assert lake.read_ids() == [1]


def test_only_its_creator_or_an_administrator_changes_a_table(lake, start_cluster):
    def run_as(user, sql):
        with other.connect(user, password="password") as connection:
            connection.execute(sql.replace("@", f"{lake.name}.t"))

    with start_cluster(worker_count=1, admin_password="password") as other:
        for user, role in [("ada", "writer"), ("bob", "writer"), ("eve", "reader")]:
            other.execute(f"CREATE USER {user} PASSWORD 'password' ROLE {role}")
        with raises_sqlstate("42501"):
            run_as("eve", "CREATE TABLE @ AS SELECT 1 AS id")
        run_as("ada", "CREATE TABLE @ AS SELECT 1 AS id")
        run_as("ada", "INSERT INTO @ VALUES (2)")
        other.execute("DROP USER ada")
        other.execute("CREATE USER ada PASSWORD 'password' ROLE writer")
        for user in ["ada", "bob", "eve"]:
            for sql in ["INSERT INTO @ VALUES (9)", "CREATE OR REPLACE TABLE @ (id integer)", "DROP TABLE @"]:
                with raises_sqlstate("42501"):
                    run_as(user, sql)
        run_as("admin", "INSERT INTO @ VALUES (3)")
    assert lake.read_ids() == [1, 2, 3]


def test_creator_needs_the_privileges_on_the_schema_and_the_location(lake, start_cluster):
    def check_denied(privilege, *statements):
        for sql in ["INSERT INTO @.t VALUES (9)", "CREATE OR REPLACE TABLE @.t (id integer)", *statements]:
            with raises_sqlstate("42501", privilege):
                ada.execute(sql.replace("@", lake.name))

    with start_cluster(worker_count=1, admin_password="password") as other:
        other.execute("""CREATE USER ada PASSWORD 'password' ROLE writer;
            CREATE TABLE secret AS SELECT 1 AS id;
            REVOKE ALL ON secret FROM PUBLIC; GRANT SELECT ON secret TO ada""")
        with other.connect("ada", password="password") as ada:
            ada.execute(f"CREATE TABLE {lake.name}.t (id integer)")
            other.execute(f"REVOKE ALL ON {lake.name}.t FROM PUBLIC")
            ada.execute(f"INSERT INTO {lake.name}.t TABLE secret")
            other.execute(f"REVOKE WRITE ON LOCATION 's3://{BUCKET}/{lake.name}' FROM PUBLIC")
            check_denied("WRITE", "CREATE TABLE @.u (id integer)")
            other.execute(f"GRANT WRITE ON LOCATION 's3://{BUCKET}/{lake.name}' TO ada")
            other.execute(f"REVOKE USAGE ON SCHEMA {lake.name} FROM PUBLIC")
            check_denied("USAGE", "DROP TABLE @.t")
    assert lake.read_ids() == [1]
