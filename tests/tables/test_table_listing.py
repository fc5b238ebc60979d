"""A statement reads one consistent list of files, and no answer depends on which of them were sampled."""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import PAGE_LENGTH, MockBucket
from harness.parquet_bytes import encode_parquet
from harness.process import wait_until
from harness.session import fetch_after_change, raises_sqlstate, run_in_background

ONE_ROW = encode_parquet(v=[1])


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(ClusterConfig(data=data), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.fixture
def bucket():
    with MockBucket() as bucket:
        yield bucket


@pytest.fixture
def bucket_cluster(bucket, tmp_path):
    config = ClusterConfig(data="s3://bucket/tables", environment=bucket.client_environment, worker_count=1)
    with Cluster(config, tmp_path) as cluster:
        yield cluster


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


@contextmanager
def repeat_in_background(action):
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.is_set():
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_files_are_fixed_before_the_query_waits(cluster, data):
    days, sql = data / "days", "SELECT sum(v) FROM days"
    write_files(days, {f"day={day}/a": ONE_ROW for day in range(100, 140)})
    assert fetch_after_change(cluster, sql, lambda: write_files(days, {"day=102/b": ONE_ROW})) == 40
    assert cluster.fetch_value(sql) == 41


@pytest.mark.parametrize("change", ["move", "replace", "remove", "compact"])
def test_query_runs_again_on_a_new_snapshot_if_a_file_changes(cluster, data, change):
    directory = data / f"{change}_days"
    write_files(directory, {f"day={day}/a": ONE_ROW for day in range(100, 140)})

    def change_files():
        if change == "move":
            (directory / "day=102").rename(directory / "day=150")
        else:
            (directory / "day=102/a").unlink()
        if change in ("replace", "compact"):
            write_files(
                directory, {"day=102/a" if change == "replace" else "day=102/b": encode_parquet(v=[3])}
            )
        write_files(directory, {"day=103/b": encode_parquet(v=[100])})

    sql = f"SELECT sum(v) + (SELECT count(*) FROM {directory.name} WHERE day = 103) FROM {directory.name}"
    expected = {"move": 142, "replace": 144, "remove": 141, "compact": 144}[change]
    assert fetch_after_change(cluster, sql, change_files) == expected


def test_query_fails_if_a_replacement_changes_the_columns(cluster, data):
    write_files(data, {"renamed.parquet": ONE_ROW})
    replacement = {"renamed.parquet": encode_parquet(value=[1])}
    with raises_sqlstate("40001", "columns"):
        fetch_after_change(cluster, "SELECT sum(v) FROM renamed", lambda: write_files(data, replacement))


def test_new_snapshots_are_bounded(bucket, bucket_cluster):
    bucket.objects["tables/t/a"] = ONE_ROW
    assert bucket_cluster.fetch_value("SELECT sum(v) FROM t") == 1

    class ListedButMissingObjects(dict):
        def get(self, _key):
            return None

    bucket.objects = ListedButMissingObjects(bucket.objects)
    with raises_sqlstate("40001", "tables/t/a"):
        bucket_cluster.execute("SELECT sum(v) FROM t")
    assert bucket_cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 9


def test_files_are_fixed_while_no_worker_is_usable(data, tmp_path):
    write_files(data / "queued", {f"day={day}/a": ONE_ROW for day in range(100, 140)})
    with (
        Cluster(ClusterConfig(data=data, worker_count=0), tmp_path) as cluster,
        cluster.connect() as connection,
        run_in_background(connection, "SELECT sum(v) FROM queued") as (query_id, future),
    ):
        status_sql = f"SELECT wait_reason LIKE '%worker%' FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: cluster.fetch_value(status_sql), "the query waits for a worker")
        write_files(data / "queued", {"day=102/b": ONE_ROW})
        cluster.add_worker()
        assert future.result(60).fetchone() == (40,)


@pytest.mark.parametrize(
    ("table", "names"),
    [("moving_file", ["day=101/a", "day=138/b"]), ("moving_directory", ["day=102", "day=150"])],
)
def test_concurrent_renames_never_change_the_count(cluster, data, table, names):
    write_files(data / table, {f"day={day}/a": ONE_ROW for day in range(100, 140)})
    paths = [data / table / name for name in names]

    def rename_entry():
        paths[0].rename(paths[1])
        paths.reverse()

    with repeat_in_background(rename_entry):
        for _ in range(100):
            with suppress(psycopg.errors.SerializationFailure):
                assert cluster.fetch_value(f"SELECT count(*) FROM {table}") == 40
    assert cluster.fetch_value(f"SELECT count(*) FROM {table}") == 40


def test_scans_of_a_growing_table_succeed_and_agree(cluster, data):
    directory, indexes = data / "growing", itertools.count()
    write_files(directory, {f"day={day}/a": ONE_ROW for day in range(40)})

    def add_file():
        (directory / ".new").write_bytes(ONE_ROW)
        (directory / ".new").rename(directory / f"day={(index := next(indexes)) % 40}/{index}")
        time.sleep(0.001 + index * 1e-5)

    sql = "SELECT (SELECT count(*) FROM growing WHERE day < 50) - (SELECT sum(v) FROM growing)"
    with repeat_in_background(add_file):
        assert [cluster.fetch_value(sql) for _ in range(20)] == [0] * 20


@pytest.mark.parametrize("new_key", ["day=150/a", "day=100/b"])
@pytest.mark.parametrize("remaining_names", [[], ["b"]])
def test_object_that_moves_during_the_listing_is_read_once(bucket, bucket_cluster, new_key, remaining_names):
    bucket.objects = {f"tables/t/day={day}/a": ONE_ROW for day in range(100, 140)}
    bucket.objects |= {f"tables/t/day=102/{name}": ONE_ROW for name in remaining_names}

    def move_object(prefix):
        if prefix == "tables/t/day=102/" and f"{prefix}a" in bucket.objects:
            bucket.objects[f"tables/t/{new_key}"] = bucket.objects.pop(f"{prefix}a")
        return True

    bucket.permit_listing = move_object
    assert bucket_cluster.fetch_value("SELECT sum(v) FROM t") == 40 + len(remaining_names)


@pytest.mark.parametrize("sql", ["SELECT sum(v) FROM t WHERE day = 7", "SELECT abs(v) FROM t LIMIT 1"])
def test_query_of_one_partition_lists_few_others(bucket, bucket_cluster, sql):
    bucket.objects = {f"tables/t/day={day}/a": ONE_ROW for day in range(300)}
    prefixes = set()
    bucket.permit_listing = lambda prefix: not prefixes.add(prefix)
    assert bucket_cluster.fetch_value(sql) == 1
    assert len({prefix for prefix in prefixes if "day=" in prefix}) <= 9


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT sum(v) FROM (SELECT v FROM limited LIMIT 3 OFFSET 4) t", 3),
        ("SELECT sum(v) FROM (SELECT v FROM limited LIMIT 9 OFFSET 38) t", 2),
        ("SELECT day FROM limited WHERE day + v > 139 LIMIT 1", 139),
        ("SELECT day FROM limited ORDER BY day DESC LIMIT 1", 139),
        ("SELECT max(day) OVER () FROM limited LIMIT 1", 139),
        ("SELECT max(b.day) FROM (SELECT v FROM limited LIMIT 1) a JOIN limited b USING (v)", 139),
    ],
)
def test_limit_lists_every_partition_that_it_needs(cluster, data, sql, expected):
    write_files(data / "limited", {f"day={day}/a": ONE_ROW for day in range(100, 140)})
    assert cluster.fetch_value(sql) == expected


@pytest.mark.parametrize("large_day", [17, 99, 399])
def test_many_partitions_share_requests(bucket, bucket_cluster, large_day):
    file_counts = {day: 1 + day % 3 for day in range(400)} | {large_day: PAGE_LENGTH + 5}
    keys = [f"day={day}/{index}" for day, count in file_counts.items() for index in range(count)]
    keys += ["day=-1/a", "day=30/nested/a", "day=31/_temporary/a", "day=32/_SUCCESS"]
    bucket.objects = {f"tables/t/{key}": ONE_ROW for key in keys}
    bucket.objects |= {"tables/t/day=33/": b"", "tables/t/day=500/": b""}
    prefixes = []
    bucket.permit_listing = lambda prefix: not prefixes.append(prefix)
    rows = bucket_cluster.fetch_rows("SELECT day, sum(v) FROM t GROUP BY day")
    assert dict(rows) == file_counts | {-1: 1, 30: 2}
    assert len(prefixes) < 200


@pytest.mark.parametrize(
    "body",
    [
        b"<Error><Code>InternalError</Code></Error>",
        b"<ListBucketResult><Error><Code>InternalError</Code></Error></ListBucketResult>",
        b"<html><body>Bad gateway</body></html>",
        b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        b"<ListBucketResult><Contents><Key>tables/t/a",
        b"",
    ],
)
def test_invalid_listing_with_status_200_is_retried(bucket, bucket_cluster, body):
    bucket.objects["tables/t/a.parquet"] = ONE_ROW
    bucket_cluster.execute("CREATE EXTERNAL TABLE declared (v bigint) LOCATION 's3://bucket/tables/t'")
    bucket.invalid_listings["tables/t/"] = [body, body]
    assert bucket_cluster.fetch_value("SELECT count(*) FROM declared") == 1
    assert bucket.invalid_listings["tables/t/"] == []


def test_marker_object_does_not_hide_a_failed_listing(bucket, bucket_cluster):
    bucket.objects |= {"tables/t": b"", "tables/t/a.parquet": ONE_ROW}
    bucket_cluster.execute("CREATE EXTERNAL TABLE declared (v bigint) LOCATION 's3://bucket/tables/t'")
    assert bucket_cluster.fetch_value("SELECT count(*) FROM declared") == 1
    bucket.permit_listing = lambda prefix: prefix != "tables/t/"
    with raises_sqlstate("42501"):
        bucket_cluster.execute("SELECT count(*) FROM declared")


def test_unusual_key_affects_only_the_queries_that_select_it(bucket, bucket_cluster):
    keys = ["/x", "tables//x", "tables/../x", "tables/a\tb", "tables/t/day=1/a & b", "tables/t/day=2//a"]
    bucket.objects = dict.fromkeys(keys, ONE_ROW) | {"tables/t//": b"", "tables/t/day=1/": b"marker"}
    assert bucket_cluster.fetch_value("SELECT sum(v) FROM t WHERE day = 1") == 1
    with raises_sqlstate("22023", "day=2//a"):
        bucket_cluster.fetch_value("SELECT sum(v) FROM t")


def test_ancestors_may_be_forbidden_or_large(bucket, bucket_cluster):
    bucket.objects = {f"tables/t/Day={day}/a": ONE_ROW for day in range(2 * PAGE_LENGTH)}
    bucket.permit_listing = lambda prefix: prefix.startswith("tables/")
    bucket_cluster.execute("CREATE EXTERNAL TABLE one_day LOCATION 't/Day=1'")
    assert bucket_cluster.fetch_value("SELECT sum(v) FROM one_day") == 1
    bucket.objects["tables/t/_delta_log/0.json"] = b"{}"
    with raises_sqlstate("0A000", "Delta Lake"):
        bucket_cluster.fetch_value("SELECT sum(v) FROM one_day")


def test_link_into_a_delta_table_is_refused(cluster, data, tmp_path):
    write_files(tmp_path, {"_delta_log/0.json": b"{}", "day=1/a": ONE_ROW})
    (data / "linked").symlink_to(tmp_path / "day=1")
    with raises_sqlstate("0A000", "Delta Lake"):
        cluster.fetch_value("SELECT sum(v) FROM linked")


def test_unreadable_partition_fails_only_the_queries_that_select_it(cluster, data):
    files = {"day=1/a": ONE_ROW, "day=2/a": ONE_ROW[:-20], "day=3/_delta_log/0.json": b"{}"}
    write_files(data / "mixed", files | {os.fsdecode(b"day=4/\xff"): ONE_ROW, "day=5/day=6/a": ONE_ROW})
    (data / "mixed/day=7").symlink_to(data / "unmounted")
    assert cluster.fetch_rows("SELECT * FROM mixed WHERE day = 1") == [(1, 1)]
    for day, sqlstate in {2: "XX001", 3: "0A000", 4: "22021", 5: "42702", 7: "42P01"}.items():
        with raises_sqlstate(sqlstate, f"day={day}"):
            cluster.fetch_value(f"SELECT count(*) FROM mixed WHERE day IN (1, {day})")


@pytest.mark.parametrize(("table", "path"), [("twin_partitions", "city=caf{}/a"), ("twin_files", "caf{}")])
def test_invalid_name_is_not_taken_for_its_replacement(cluster, data, table, path):
    paths = [path.format(character) for character in (os.fsdecode(b"\xe9"), "\N{REPLACEMENT CHARACTER}")]
    write_files(data / table, dict.fromkeys(paths, ONE_ROW))
    with raises_sqlstate("22021"):
        cluster.fetch_value(f"SELECT count(*) FROM {table}")


def test_any_file_name_is_read_except_that_of_a_staged_upload(cluster, data):
    write_files(data / "names", dict.fromkeys(["batch#1", "a\nb", "50% é", "c.parquet#1"], ONE_ROW))
    assert cluster.fetch_value("SELECT sum(v) FROM names") == 3


def test_partition_named_null_is_null_unless_the_column_is_text(cluster, data):
    write_files(data / "nulls", {"day=1/code=x/a": ONE_ROW, "day=NULL/code=NULL/a": ONE_ROW})
    assert cluster.fetch_rows("SELECT day, code FROM nulls ORDER BY day") == [(1, "x"), (None, "NULL")]


def test_version_depends_on_the_content_and_not_on_the_inode(cluster, data):
    path, sql = data / "copied.parquet", "SELECT sum(v) FROM copied"

    def write_version(value, staging_path):
        staging_path.write_bytes(encode_parquet(v=[value]))
        os.utime(staging_path, (1, 1))
        assert staging_path.rename(path).stat().st_size == len(ONE_ROW)

    write_version(1, path)
    assert fetch_after_change(cluster, sql, lambda: write_version(1, data / ".copy")) == 1
    assert fetch_after_change(cluster, sql, lambda: write_version(2, data / ".copy")) == 2
    for value in (3, 4):
        write_version(value, path)
        assert cluster.fetch_value(f"{sql} WHERE v = {value}") == value


@pytest.mark.parametrize(
    ("declaration", "expected"),
    [("(day text)", ("7",)), ("PARTITIONED BY (day text)", (1, "7")), ("PARTITIONED BY (v int)", (1, 7))],
)
def test_only_a_column_list_fixes_the_columns(cluster, data, declaration, expected):
    write_files(data / "one_day", {"day=7/a": ONE_ROW})
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE listed {declaration} LOCATION 'one_day'")
    assert cluster.fetch_rows("TABLE listed") == [expected]


def test_declared_column_must_be_in_some_file(cluster, data):
    (data / "declared_files").mkdir()
    cluster.execute("CREATE EXTERNAL TABLE declared (v bigint, w bigint, day int) LOCATION 'declared_files'")
    assert cluster.fetch_value("SELECT count(w) FROM declared") == 0
    write_files(data / "declared_files", {f"day={day}/a": ONE_ROW for day in range(100, 140)})
    for sql in ("SELECT count(w) FROM declared", "SELECT count(*) FROM declared WHERE w IS NULL"):
        with raises_sqlstate("42703", '"w"'):
            cluster.fetch_value(sql)
    assert cluster.fetch_value("SELECT count(v) FROM declared") == 40
    write_files(data / "declared_files", {"day=102/b": encode_parquet(W=[5])})
    assert cluster.fetch_value("SELECT sum(w) FROM declared") == 5
    assert cluster.fetch_value("SELECT count(w) FROM declared WHERE day = 100") == 0


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM {} NATURAL JOIN (VALUES (1, 5)) u(v, w)",
        "SELECT count(*) + 1 FROM (SELECT * FROM {} WHERE day = 100) t NATURAL JOIN (VALUES (1, 5)) u(v, w)",
        "SELECT (SELECT count(*) FROM {} WHERE w = 5) FROM (VALUES (5)) u(w)",
        "SELECT count(*) FROM (VALUES (1, 6)) u(v, w) WHERE v IN (SELECT v FROM {} WHERE w = 5)",
        "SELECT count(*) FROM (VALUES (6)) u(w) WHERE EXISTS (SELECT FROM {} WHERE w = 5)",
        "SELECT count(*) FROM (VALUES (6)) u(w), LATERAL (SELECT FROM {} WHERE day = 100 AND w IS NULL) t",
    ],
)
def test_unsampled_column_never_changes_the_meaning_of_a_query(cluster, data, sql):
    files = {f"day={day}/a": ONE_ROW for day in range(100, 140)} | {"day=102/a": encode_parquet(v=[1], w=[5])}
    write_files(data / "drifting", files)
    with raises_sqlstate("42804", "day=102/a"):
        cluster.fetch_value(sql.format("drifting"))
    assert cluster.fetch_value("SELECT sum(v) FROM drifting") == 40
    cluster.execute("CREATE OR REPLACE EXTERNAL TABLE complete (v int, w int, day int) LOCATION 'drifting'")
    assert cluster.fetch_value(sql.format("complete")) == 1


def test_only_file_may_be_outside_the_sample(cluster, data):
    write_files(
        data / "sparse", {f"day={day}/_SUCCESS": b"" for day in range(100, 140)} | {"day=102/a": ONE_ROW}
    )
    assert cluster.fetch_rows("SELECT * FROM sparse") == [(1, 102)]


def test_estimate_finds_the_few_files_that_a_filter_selects(cluster, data):
    write_files(data / "sorted", {f"{day:03}": encode_parquet(day=[day] * 500) for day in range(600)})
    for day in (1, 302, 598):
        rows = cluster.fetch_rows(f"EXPLAIN SELECT * FROM sorted WHERE day = {day}")
        [scan] = [line for (line,) in rows if "Scan sorted" in line]
        assert "(estimated rows: 500)" in scan


def test_a_file_and_a_directory_of_one_name_are_ambiguous(cluster, data):
    write_files(data, {"twice.parquet": ONE_ROW, "twice/a.parquet": ONE_ROW, "once.parquet": ONE_ROW})
    with raises_sqlstate("42P07"):
        cluster.fetch_rows("SELECT * FROM twice")
    assert cluster.fetch_value("SELECT v FROM once") == 1
