"""Sorts, windows and ordered aggregates equal DuckDB's answers when one partition exceeds a worker's pool."""

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_matches_duckdb

ORDER = "ORDER BY dwell_seconds DESC, parcel_id NULLS FIRST, scanned_at, depot_id, event_type"
# Widens the 6 million events to several times the pool.
EVENTS = "(SELECT *, repeat(CAST(scanned_at AS TEXT), 2) AS note FROM scan_events) events"

QUERIES = {
    # A boolean key has no buckets, so all rows are sorted.
    "offset": f"SELECT * FROM {EVENTS} {ORDER.replace('BY', 'BY note IS NULL, note,')} "
    "OFFSET 5000000 LIMIT 1000",
    "ranking": f"""
        SELECT * FROM (
            SELECT parcel_id, note, row_number() OVER w AS n, cume_dist() OVER w, ntile(7) OVER w,
                   lag(note, 1000000) OVER w, sum(dwell_seconds) OVER w
            FROM {EVENTS} WINDOW w AS ({ORDER})) numbered
        WHERE n % 10007 = 0 ORDER BY n""",
    "percentiles": f"""
        SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY note),
               percentile_cont(0.5) WITHIN GROUP (ORDER BY dwell_seconds), count(*)
        FROM {EVENTS}""",
}
HISTOGRAM_QUERIES = {
    "offset": f"SELECT * FROM scan_events {ORDER} OFFSET 5000000 LIMIT 1000",
    "text_offset": f"SELECT * FROM {EVENTS} {ORDER.replace('BY', 'BY note,')} OFFSET 5000000 LIMIT 1000",
    "running": """
        SELECT * FROM (
            SELECT parcel_id, row_number() OVER w, dense_rank() OVER w, sum(price) OVER w
            FROM parcels WINDOW w AS (ORDER BY weight_grams DESC, parcel_id)) numbered
        WHERE parcel_id % 1009 = 0 ORDER BY 1""",
    "neighbors": """
        SELECT sum(previous % 1009 * (parcel_id % 1013)), sum(moving * (parcel_id % 1013)) FROM (
            SELECT parcel_id, lag(parcel_id, 2) OVER w AS previous,
                   sum(price) OVER (w ROWS 6 PRECEDING) AS moving
            FROM parcels WINDOW w AS (ORDER BY created_at, parcel_id)) shifted""",
    "text": """
        SELECT * FROM (SELECT parcel_id, rank() OVER (ORDER BY tracking_number DESC) FROM parcels) numbered
        WHERE parcel_id % 1009 = 0 ORDER BY 1""",
    "percentiles": """
        SELECT event_type, percentile_disc(0.9) WITHIN GROUP (ORDER BY scanned_at), median(dwell_seconds)
        FROM scan_events GROUP BY 1 ORDER BY 1""",
}


@pytest.fixture(scope="module")
def cluster(freight, tmp_path_factory):
    with Cluster(ClusterConfig(data=freight), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


# This precedes the spilling tests: a plan has no histogram while one of two workers' disks counts as slow.
@pytest.mark.parametrize("name", HISTOGRAM_QUERIES)
def test_histogram_answer_matches_duckdb(cluster, freight_reference, name):
    assert "get_bucket" in str(cluster.fetch_rows(f"EXPLAIN {HISTOGRAM_QUERIES[name]}"))
    assert assert_matches_duckdb(cluster, freight_reference, HISTOGRAM_QUERIES[name], ordered=True)


def test_percentiles_of_few_values_read_their_input_once(cluster, freight_reference):
    sql = """SELECT event_type, percentile_cont(0.5) WITHIN GROUP (ORDER BY depot_id DESC)
        FROM scan_events GROUP BY 1"""
    assert str(cluster.fetch_rows(f"EXPLAIN {sql}")).count("Scan scan_events") == 1
    assert_matches_duckdb(cluster, freight_reference, sql)


def test_range_frame_is_divided_into_cells(cluster, freight_reference):
    sql = """SELECT sum(total * (parcel_id % 1013)) FROM (
        SELECT parcel_id, sum(price) OVER (ORDER BY created_at RANGE INTERVAL '1 hour' PRECEDING) AS total
        FROM parcels) moving"""
    assert "get_cell" in str(cluster.fetch_rows(f"EXPLAIN {sql}"))
    assert_matches_duckdb(cluster, freight_reference, sql)


@pytest.mark.parametrize("partition", ["depot_id, event_type", "parcel_id"])
def test_first_ranks_are_selected_before_the_sort(cluster, freight_reference, partition):
    sql = f"""SELECT n, count(*), sum(dwell_seconds) FROM (
        SELECT *, rank() OVER (PARTITION BY {partition} ORDER BY scanned_at DESC) AS n FROM scan_events) t
        WHERE n <= 3 GROUP BY n"""
    assert "Partial top 3" in str(cluster.fetch_rows(f"EXPLAIN {sql}"))
    assert_matches_duckdb(cluster, freight_reference, sql)


@pytest.mark.parametrize("name", QUERIES)
def test_spilled_answer_matches_duckdb(cluster, freight_reference, name):
    assert assert_matches_duckdb(cluster, freight_reference, QUERIES[name], ordered=True)
    spilled_bytes_by_sql = dict(cluster.fetch_rows("SELECT sql, spilled_bytes FROM system.queries"))
    assert spilled_bytes_by_sql[QUERIES[name].strip()] > 0
    cluster.check_memory_cap()
    cluster.wait_until_released()


def test_a_full_sort_is_ordered_across_workers(cluster, freight_reference):
    sql = "SELECT tracking_number, price FROM parcels ORDER BY price DESC, tracking_number"
    assert_matches_duckdb(cluster, freight_reference, sql, ordered=True)
