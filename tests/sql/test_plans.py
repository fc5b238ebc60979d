"""The properties of plans that decide speed, as EXPLAIN shows them."""

import random
import re

import pytest

from harness.workload import draw_query


@pytest.fixture
def explain(freight_cluster):
    def fetch_plan(sql, command="EXPLAIN"):
        return "\n".join(line for (line,) in freight_cluster.fetch_rows(f"{command} {sql}"))

    return fetch_plan


def find_line(plan, fragment):
    [line] = [line for line in plan.splitlines() if fragment in line]
    return line


def test_route_day_sends_dates_and_only_used_columns(explain):
    plan = explain(draw_query("route_day", random.Random(0)).sql)
    assert "[parcel_id, route_id, weight_grams, price]" in find_line(plan, "Scan parcels")
    assert "where depot_id <> " in find_line(plan, "Scan scan_events")
    assert re.search(r"Project parcel_id, dwell_seconds, CAST\(scanned_at.*\n *Scan scan_events", plan)


def test_limit_stops_the_scan(explain):
    line = find_line(explain("SELECT * FROM scan_events LIMIT 10", "EXPLAIN ANALYZE"), "Scan scan_events")
    assert 10 <= int(re.search(r"\(rows: (\d+)", line)[1]) < 100_000


def test_grouping_by_the_join_key_needs_no_further_exchange(freight_cluster):
    with freight_cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        sql = "EXPLAIN SELECT parcel_id, count(*) FROM scan_events JOIN parcels USING (parcel_id) GROUP BY 1"
        plan = "\n".join(line for (line,) in connection.execute(sql))
    assert plan.count("by hash of") == 2
    assert "Partial aggregate" not in plan


def test_relays_merge_groups_only_if_that_removes_rows_or_is_forced(freight_cluster):
    sql = "EXPLAIN SELECT scanned_at, count(*) FROM scan_events GROUP BY 1"
    with freight_cluster.connect() as connection:
        connection.execute("SET force_routing = relay")
        plan = str(connection.execute(sql).fetchall())
        connection.execute("SET force_distribution = hash")
        forced_plan = str(connection.execute(sql).fetchall())
    assert "relay" in plan and "Partial aggregate [SumCounts" not in plan
    assert "Partial aggregate [SumCounts" in forced_plan


@pytest.mark.parametrize("join_count, has_optional_stages", [(4, True), (40, False)])
def test_plan_omits_optional_stages_to_be_admitted(freight_cluster, join_count, has_optional_stages):
    joins = (
        f"SELECT a.route_id FROM routes a JOIN routes b USING (route_id) WHERE b.route_id <> {-1 - index}"
        for index in range(join_count)
    )
    sql = f"SELECT count(*) FROM ({' UNION ALL '.join(joins)}) matches"
    expected_row_count = join_count * freight_cluster.fetch_value("SELECT count(*) FROM routes")
    options = "-cforce_distribution=hash -cforce_routing=relay -cforce_runtime_filters=always"
    with freight_cluster.connect(options=options) as connection:
        assert connection.execute(sql).fetchall() == [(expected_row_count,)]
        plan = str(connection.execute(f"EXPLAIN {sql}").fetchall())
    assert ("Bloom filter" in plan, "hot keys" in plan) == (has_optional_stages, has_optional_stages)


def test_cte_with_an_aggregate_is_computed_once(explain):
    plan = explain(
        """WITH totals AS (SELECT route_id, count(*) AS total FROM parcels GROUP BY 1)
           SELECT * FROM totals WHERE total = (SELECT max(total) FROM totals)"""
    )
    assert (plan.count("Scan parcels"), plan.count("Read spool")) == (1, 2)


def count_sorted_rows(plan):
    return sum(int(count) for count in re.findall(r"(?:Window|Sort) .*\(rows: (\d+)", plan))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT median(dwell_seconds) FROM scan_events",
        "SELECT DISTINCT sum(dwell_seconds) OVER (PARTITION BY event_type) FROM scan_events",
        "SELECT parcel_id FROM scan_events ORDER BY scanned_at LIMIT 10 OFFSET 300000",
    ],
)
def test_histogram_avoids_sorting_most_rows(freight_cluster, explain, sql):
    row_count = freight_cluster.fetch_value("SELECT count(*) FROM scan_events")
    assert 0 < count_sorted_rows(explain(sql, "EXPLAIN ANALYZE")) < row_count / 20


def test_unpartitioned_ranking_is_divided_among_workers(explain):
    plan = explain(
        "SELECT max(number) FROM (SELECT rank() OVER (ORDER BY scanned_at) AS number FROM scan_events)"
    )
    assert "get_bucket" in plan and "by hash of" in plan


def test_range_join_has_a_hash_key(explain):
    plan = explain(
        "SELECT count(*) FROM parcels p JOIN routes r ON weight_grams BETWEEN r.route_id AND distance_km"
    )
    assert plan.count("get_cell(") == 3


@pytest.mark.parametrize(
    ("key", "has_partial_phase"), [("event_type", True), ("parcel_id", False)], ids=["few", "many"]
)
def test_float_terms_are_aggregated_before_the_exchange_only_into_few_groups(
    freight_cluster, key, has_partial_phase
):
    sql = f"EXPLAIN SELECT {key}, sum(dwell_seconds::float8) FROM scan_events GROUP BY 1"
    assert ("Partial aggregate" in str(freight_cluster.fetch_rows(sql))) == has_partial_phase


def test_distinct_arguments_of_one_type_are_counted_apart(freight_cluster):
    sql = """
        SELECT g, count(DISTINCT a), sum(DISTINCT b), count(DISTINCT t), count(*), sum(a)
        FROM (VALUES (1, 1, 1, 'x'), (1, 1, 2, 'x'), (1, NULL, 3, NULL), (1, 3, 3, 'y'),
            (2, NULL, NULL, NULL)) v(g, a, b, t)
        GROUP BY ROLLUP (g) ORDER BY g"""
    expected = [(1, 2, 6, 2, 4, 5), (2, 0, None, 0, 1, None), (None, 2, 6, 2, 5, 5)]
    assert freight_cluster.fetch_rows(sql) == expected
