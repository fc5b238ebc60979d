"""Tables, views and exports, on a directory and on S3, through two coordinators."""

import io
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background


@pytest.fixture(scope="module")
def store(create_store):
    return create_store()


@pytest.fixture(scope="module")
def external(store, tmp_path_factory):
    return tmp_path_factory.mktemp("external")


@pytest.fixture(scope="module")
def cluster(data, store, external, tmp_path_factory):
    arguments = ["--orphan-timeout=3s", f"--external-location={external}"]
    config = ClusterConfig(
        data, store=store.url, environment=store.environment, coordinator_arguments=arguments
    )
    with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
        yield cluster
        cluster.check_memory_cap()


def test_table_is_visible_at_once_and_its_files_go_with_it(cluster, connection, store):
    other = cluster.coordinators[1]
    assert connection.execute("CREATE TABLE copied AS SELECT * FROM shipments").rowcount == 2
    connection.execute('CREATE TABLE "Empty" (number) AS SELECT value FROM numbers WHERE value < 0')
    assert other.fetch_rows("TABLE copied ORDER BY id") == other.fetch_rows("TABLE shipments ORDER BY id")
    assert other.fetch_rows('SELECT count(number) FROM "Empty"') == [(0,)]
    with raises_sqlstate("42P07"):
        other.execute("CREATE TABLE copied AS SELECT 1")
    other.execute("CREATE TABLE IF NOT EXISTS copied AS SELECT 1")
    other.execute("CREATE OR REPLACE TABLE copied AS SELECT id * 10 AS id FROM copied")
    assert cluster.fetch_rows("SELECT * FROM copied ORDER BY id") == [(10,), (20,)]
    other.execute('DROP TABLE copied, "Empty"')
    with raises_sqlstate("42P01"):
        connection.execute("SELECT * FROM copied")
    wait_until(lambda: not store.list_keys("tables"), "the files are deleted", 30)


def test_failed_or_cancelled_creation_leaves_nothing(cluster, connection, store):
    with raises_sqlstate("22012"):
        connection.execute("CREATE TABLE partial AS SELECT 1 / (value - 299999) AS inverse FROM numbers")
    with run_in_background(connection, f"CREATE TABLE partial AS {ENDLESS_QUERY}") as (query_id, future):
        wait_until(lambda: store.is_claimed(query_id), "the coordinator has claimed the query", 30)
        cluster.coordinators[1].execute(f"CANCEL QUERY '{query_id}'")
        assert future.exception(30).sqlstate == "57014"
    with raises_sqlstate("42P01"):
        connection.execute("SELECT * FROM partial")
    wait_until(lambda: not store.list_keys("tables"), "the files are deleted", 30)


def test_one_of_several_concurrent_creations_wins(cluster, store):
    def try_create(index):
        try:
            sql = f"CREATE TABLE contested AS SELECT {index} AS writer FROM numbers"
            cluster.coordinators[index % 2].execute(sql)
        except psycopg.errors.DuplicateTable:
            return None
        return index

    with ThreadPoolExecutor(8) as executor:
        [winner] = [index for index in executor.map(try_create, range(8)) if index is not None]

    def list_directories():
        return {key.split("/")[1] for key in store.list_keys("tables")}

    wait_until(lambda: len(list_directories()) == 1, "the losers' files are deleted", 30)
    assert cluster.fetch_rows("SELECT writer, count(*) FROM contested GROUP BY 1") == [(winner, 300_000)]
    cluster.execute("DROP TABLE contested")


def test_views_and_their_dependencies(cluster, connection):
    connection.execute("CREATE VIEW small (n) AS SELECT value FROM numbers WHERE value < 4")
    connection.execute("CREATE VIEW total AS SELECT sum(n) AS total FROM small")
    assert cluster.coordinators[1].fetch_value("SELECT total FROM total") == 6
    for sql, sqlstate in [
        ("DROP VIEW small", "2BP01"),
        ("DROP TABLE total", "42809"),
        ("CREATE OR REPLACE VIEW small AS SELECT total AS n FROM total", "2BP01"),
        ("CREATE VIEW broken AS SELECT missing FROM numbers", "42703"),
        ("CREATE VIEW twice AS SELECT 1 AS a, 2 AS a", "42701"),
        ("CREATE VIEW numbers AS SELECT 1", "42P07"),
        ("CREATE VIEW pg_class AS SELECT 1", "42P07"),
        ("COPY numbers TO ''", "22023"),
        ("DROP TABLE numbers", "42501"),
        ("DROP VIEW total, missing", "42P01"),
    ]:
        with raises_sqlstate(sqlstate):
            connection.execute(sql)
    assert cluster.fetch_value("SELECT total FROM total") == 6
    connection.execute("DROP VIEW small CASCADE")
    assert cluster.fetch_rows("SELECT * FROM information_schema.views") == []


def test_column_list_of_a_view_never_names_other_columns(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE VIEW base AS SELECT 1 AS weight, 2 AS price")
        connection.execute("CREATE VIEW named (grams, cents, other) AS SELECT *, weight FROM base")
        connection.execute("CREATE OR REPLACE VIEW base AS SELECT 3 AS weight, 4 AS price")
        assert connection.execute("SELECT cents FROM named").fetchall() == [(4,)]
        connection.execute("CREATE OR REPLACE VIEW base AS SELECT 4 AS price, 3 AS weight")
        with raises_sqlstate("42703", "renames the columns (weight, price, weight)"):
            connection.execute("SELECT cents FROM named")


@pytest.mark.parametrize(
    "query", ["WITH c AS (TABLE base) TABLE c", "(TABLE base) LIMIT 1", "(TABLE base) UNION (TABLE base)"]
)
def test_column_list_over_a_table_query_never_names_other_columns(connection, query):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE VIEW base AS SELECT 1 AS weight, 2 AS price")
        connection.execute(f"CREATE VIEW named (grams, cents) AS {query}")
        assert connection.execute("SELECT cents FROM named").fetchall() == [(2,)]
        connection.execute("CREATE OR REPLACE VIEW base AS SELECT 4 AS price, 3 AS weight")
        with raises_sqlstate("42703", "renames the columns (weight, price)"):
            connection.execute("SELECT cents FROM named")


def test_names_of_builtin_relations_do_not_hide_rows(connection):
    connection.execute(
        'CREATE VIEW generate_series AS SELECT 1 AS n; CREATE VIEW "PG_INDEX" AS SELECT 2 AS n'
    )
    sql = """WITH pg_constraint AS (SELECT 3 AS n) SELECT a.n, b.n, c.n
        FROM generate_series a, "PG_INDEX" b, pg_constraint c, pg_database"""
    assert connection.execute(sql).fetchall() == [(1, 2, 3)]
    assert connection.execute('SELECT n FROM "PG_INDEX", pg_database').fetchall() == [(2,)]
    connection.execute('DROP VIEW generate_series, "PG_INDEX"')


def test_external_table_sees_new_files_and_never_deletes_them(connection, external):
    def add_partition(postcode):
        (directory := external / "sites" / f"postcode={postcode}").mkdir(parents=True)
        pq.write_table(pa.table({"id": [1]}), directory / "part.parquet")

    add_partition("007")
    connection.execute(
        "CREATE EXTERNAL TABLE sites (id bigint) STORED AS PARQUET PARTITIONED BY (postcode text) "
        f"LOCATION '{external}/sites'"
    )
    add_partition("010")
    assert connection.execute("SELECT * FROM sites ORDER BY 2").fetchall() == [(1, "007"), (1, "010")]
    connection.execute("DROP TABLE sites")
    assert len(list(external.rglob("part.parquet"))) == 2


def test_sql_reaches_only_configured_locations(connection, data, external, store, tmp_path):
    shutil.copy(data / "shipments.parquet", tmp_path)
    (link := external / "link").unlink(missing_ok=True)
    link.symlink_to(tmp_path)
    for location in [
        tmp_path,
        link,
        f"{external}/../{tmp_path.name}",
        f"{external}-sibling",
        store.url,
        "..",
    ]:
        with raises_sqlstate("42501"):
            connection.execute(f"CREATE EXTERNAL TABLE outside LOCATION '{location}'")
    for location in [tmp_path, data, external, "../catalog"]:
        with raises_sqlstate("42501"):
            connection.execute(f"COPY shipments TO '{location}/outside.parquet'")


def test_copy_is_atomic_and_never_overwrites(cluster, connection, store):
    sql = "COPY (SELECT value, md5(value::text) AS digest FROM numbers ORDER BY 1) TO 'out/all.parquet'"
    assert connection.execute(sql).rowcount == 300_000
    content = store.read_object("exports/out/all.parquet")
    assert pq.read_table(io.BytesIO(content))["value"].to_pylist() == list(range(300_000))
    for name in ["out/all.parquet", "out"]:
        with raises_sqlstate("58P02"):
            connection.execute(f"COPY shipments TO '{name}'")
    with raises_sqlstate("58P02" if "://" in store.url else "58030"):
        connection.execute("COPY shipments TO 'out/all.parquet/below.parquet'")
    with raises_sqlstate("22012"):
        connection.execute("COPY (SELECT 1 / (value - 299999) FROM numbers) TO 'out/failed.csv'")

    def try_copy(index):
        try:
            cluster.coordinators[index % 2].execute(
                f"COPY (SELECT {index} AS writer) TO 'out/race.csv' (HEADER)"
            )
        except psycopg.errors.DuplicateFile:
            return None
        return index

    with ThreadPoolExecutor(8) as executor:
        [winner] = [index for index in executor.map(try_copy, range(8)) if index is not None]
    assert store.read_object("exports/out/race.csv") == f"writer\n{winner}\n".encode()
    assert store.read_object("exports/out/all.parquet") == content
    expected_keys = ["exports/out/all.parquet", "exports/out/race.csv"]
    assert [key for key in store.list_keys("exports") if "/.plimsoll-" not in key] == expected_keys
    wait_until(lambda: store.list_keys("exports") == expected_keys, "the staging files are deleted")


def test_empty_export_hides_no_later_one(connection, store):
    connection.execute("COPY (SELECT 1 WHERE false) TO 'empty' (FORMAT csv)")
    with raises_sqlstate("58P02" if "://" in store.url else "58030"):
        connection.execute("COPY shipments TO 'empty/below.parquet'")
    store.filesystem.delete_file("exports/empty")


@pytest.mark.parametrize("fault", ["deleted", "all deleted", "emptied", "truncated", "added", "nested"])
def test_table_fails_until_its_files_are_restored_and_ignores_other_files(cluster, connection, store, fault):
    previous_keys = store.list_keys("tables")
    connection.execute("SET force_distribution = hash")
    connection.execute("CREATE TABLE damaged AS SELECT DISTINCT value FROM numbers")
    contents = {key: store.read_object(key) for key in store.list_keys("tables") if key not in previous_keys}
    assert len(contents) > 1
    assert cluster.fetch_value("SELECT count(value / 2) FROM damaged") == 300_000
    key = min(contents)
    directory, _, name = key.rpartition("/")
    changes, message = {
        "deleted": ({key: None}, f"{name} is missing"),
        "all deleted": (dict.fromkeys(contents), f"{name} is missing"),
        "emptied": ({key: b""}, f"{name} is missing or empty"),
        "truncated": ({key: contents[key][:100]}, f"{name} has 100 bytes"),
        "added": ({f"{directory}/copy.parquet": contents[key]}, None),
        "nested": ({f"{directory}/copy/{name}": contents[key]}, None),
    }[fault]

    def set_object(key, content):
        store.filesystem.delete_file(key) if content is None else store.write_object(key, content)

    for changed_key, content in changes.items():
        set_object(changed_key, content)
    for coordinator in cluster.coordinators:
        if message is None:
            assert coordinator.fetch_value("SELECT count(value / 2) FROM damaged") == 300_000
            continue
        with pytest.raises(psycopg.errors.DataCorrupted, match=f'table "damaged" is corrupted: .*{message}'):
            coordinator.fetch_value("SELECT count(value / 2) FROM damaged")
    for changed_key in changes:
        set_object(changed_key, contents.get(changed_key))
    if fault == "nested":
        store.filesystem.delete_dir(f"{directory}/copy")
    assert cluster.fetch_value("SELECT count(value / 2) FROM damaged") == 300_000
    connection.execute("DROP TABLE damaged")
    wait_until(lambda: not store.list_keys(directory), "the files are deleted", 30)


def test_table_of_format_1_is_readable(tmp_path):
    fixture = Path(__file__).parents[2] / "crates/store/tests/fixtures/format-1"
    shutil.copytree(fixture, tmp_path / "store")
    [path] = fixture.glob("tables/*/*.parquet")
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        assert cluster.fetch_value("SELECT count(*) FROM managed") == pq.read_metadata(path).num_rows > 0


def test_copy_of_the_store_is_a_complete_backup(cluster, store, data, tmp_path):
    cluster.execute(
        "CREATE TABLE saved AS SELECT * FROM numbers; CREATE VIEW last AS SELECT max(value) FROM saved"
    )
    for key in ["format", *store.list_keys("catalog"), *store.list_keys("tables")]:
        (path := tmp_path / "store" / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(store.read_object(key))
    cluster.execute("DROP TABLE saved CASCADE")
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as restored:
        assert restored.fetch_value("SELECT * FROM last") == 299_999


@pytest.mark.parametrize("name", ['"a""""b"', r'"a\""b"'])
def test_copy_keeps_the_quotes_in_a_name(connection, name):
    with connection.transaction(force_rollback=True):
        connection.execute(f'CREATE VIEW {name} AS SELECT 1 AS "a""b", 2 AS {name}')
        with connection.cursor().copy(f"COPY {name} ({name}) TO STDOUT") as copy:
            assert list(copy.rows()) == [("2",)]
