"""Shared passes and the partition cache never give one version's rows to a statement that reads another."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from pyiceberg.types import LongType

from harness.lake import commit_delete_file
from harness.session import fetch_with_id

pytestmark = pytest.mark.parametrize("data", ["directory"], indirect=True)

ROW_COUNT = 80_000
JOIN_SQL = "SELECT count(*), sum(a.x) FROM {0} a JOIN {0} b USING (id)"


def fetch_with_metric(table, sql, option, metric):
    with table.cluster.connect(options=f"-c{option}") as connection:
        query_id, [row] = fetch_with_id(connection, sql)
    return row, table.cluster.fetch_value(
        f"SELECT {metric} FROM system.queries WHERE query_id = '{query_id}'"
    )


def fetch_cached_row(table, clause=""):
    sql = JOIN_SQL.format(f"{table.name} {clause}")
    row, read_bytes = fetch_with_metric(table, sql, "partition_cache=force", "partition_cache_read_bytes")
    assert read_bytes > 0
    return row


def compute_expected_row(deleted_ids):
    return ROW_COUNT - len(deleted_ids), sum(range(ROW_COUNT)) - sum(deleted_ids)


@pytest.fixture
def first_file(log):
    """The `add` action of the first of four files, whose ids equal their positions."""
    log.commit_schema({"id": "long", "x": "long"})
    ranges = [range(start, start + ROW_COUNT // 4) for start in range(0, ROW_COUNT, ROW_COUNT // 4)]
    actions = [log.write_file(f"{ids.start}", {"id": ids, "x": ids}) for ids in ranges]
    log.commit_actions(*actions)
    return actions[0]


def test_partition_cache_follows_deletion_vectors(table, log, first_file):
    assert fetch_cached_row(table) == compute_expected_row([])
    for positions in [range(0, 900, 9), range(0, 900, 3), range(1, 900, 3), range(ROW_COUNT // 4)]:
        first_file = log.delete_rows(first_file, positions)
        assert fetch_cached_row(table) == compute_expected_row(positions)
    assert fetch_cached_row(table, "VERSION AS OF 2") == compute_expected_row(range(0, 900, 9))


def list_segment_ids(table):
    name = table.name.split(".")[-1]
    sql = f"SELECT DISTINCT segment_id FROM system.partition_cache WHERE table_name LIKE '%{name}'"
    return set(table.cluster.fetch_rows(sql))


def test_small_deletion_vectors_are_filters_and_cause_no_fill(table, log):
    log.commit_schema({"id": "long", "x": "long"})
    ranges = [range(10_000), range(10_000, ROW_COUNT)]
    files = [log.write_file(f"{ids.start}", {"id": ids, "x": ids}) for ids in ranges]
    log.commit_actions(*files)
    files[0] = log.delete_rows(files[0], [5])
    assert fetch_cached_row(table) == compute_expected_row([5])
    segment_ids = list_segment_ids(table)
    assert len(segment_ids) == 1

    def check_deletions(*position_lists):
        files[:] = [
            log.delete_rows(file, positions) for file, positions in zip(files, position_lists, strict=True)
        ]
        deleted_ids = [
            ids[position]
            for ids, positions in zip(ranges, position_lists, strict=True)
            for position in positions
        ]
        assert fetch_cached_row(table) == compute_expected_row(deleted_ids)

    # The first restores a row that was deleted before the fill. The last fills a plan to its limit.
    for position_lists in [([6], [5]), ([0, 9999], [0, 69_999]), ([1], range(65_535))]:
        check_deletions(*position_lists)
    assert fetch_cached_row(table, "VERSION AS OF 1") == compute_expected_row([])
    assert list_segment_ids(table) == segment_ids
    check_deletions([1], range(65_536))
    assert list_segment_ids(table) - segment_ids


def test_partition_cache_follows_position_deletes_and_field_ids(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": range(ROW_COUNT), "x": range(ROW_COUNT)}))
    [task] = writer.scan().plan_files()
    assert fetch_cached_row(table) == compute_expected_row([])
    commit_delete_file(writer, pa.table({"file_path": [task.file.file_path], "pos": [7]}))
    assert fetch_cached_row(table) == compute_expected_row([7])
    writer.update_schema().delete_column("x").commit()
    writer.update_schema().add_column("x", LongType()).commit()
    assert fetch_cached_row(table) == (ROW_COUNT - 1, None)
    commit_delete_file(writer, pa.table({"id": [7, 8]}))
    assert fetch_cached_row(table) == (ROW_COUNT - 2, None)


def test_versions_with_different_vectors_share_a_pass(table, log, first_file):
    deleted_ids = {1: [], 2: range(0, 900, 3), 3: range(1, 900, 3)}
    log.delete_rows(log.delete_rows(first_file, deleted_ids[2]), deleted_ids[3])

    def fetch_version(version):
        sql = f"SELECT count(*), sum(x) FROM {table.name} VERSION AS OF {version}"
        return fetch_with_metric(table, sql, "force_group_size=3", "shared_with_count")

    with ThreadPoolExecutor(3) as executor:
        outcomes = list(executor.map(fetch_version, deleted_ids))
    assert outcomes == [(compute_expected_row(ids), 2) for ids in deleted_ids.values()]
