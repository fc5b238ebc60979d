"""Predicates on functions of a sorted column read few row groups, and select what a full scan selects."""

import random
import re
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig

ROW_COUNT = 12_000
# The rows span the ends of months, both changes of daylight saving time, and the day that Samoa skipped.
START_TIME, TIME_STEP = datetime(2011, 10, 20), timedelta(minutes=23)
ZONES = ["UTC", "America/New_York", "Pacific/Apia", "America/Sao_Paulo", "Australia/Lord_Howe"]
EXPRESSIONS = [
    "date_trunc('day', local_time)",
    "date_trunc('week', local_time)::date",
    "date_trunc('hour', instant)",
    "date_trunc('day', instant)",
    "date_bin('5 hours', local_time, '2000-01-01')",
    "instant::date",
    "instant::timestamp",
    "local_time::timestamptz",
    "instant AT TIME ZONE 'Europe/Berlin'",
    "local_time + interval '1 month'",
    "local_time - interval '36 hours'",
    "instant + interval '2 months 1 day'",
    "local_time::date - date '2012-01-01'",
    "extract(epoch FROM local_time)",
    "to_char(local_time, 'YYYY-MM-DD')",
    "to_timestamp(id * 600)",
    "(5000 - id) / 7",
    "round(id * -0.3)",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    times = [None if index % 101 == 0 else START_TIME + index * TIME_STEP for index in range(ROW_COUNT)]
    instants = [time and time.replace(tzinfo=UTC) for time in times]
    table = pa.table({"id": range(ROW_COUNT), "local_time": times, "instant": instants})
    pq.write_table(table, directory / "events.parquet", row_group_size=3)
    pq.write_table(table, directory / "without_statistics.parquet", write_statistics=False)
    with Cluster(ClusterConfig(directory), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_pruning_keeps_every_matching_row(connection, expression):
    rng = random.Random(expression)
    for zone in ZONES if re.search("instant|timestamptz", expression) else ["UTC"]:
        connection.execute(f"SET TIME ZONE '{zone}'")
        # The values at which the function changes its direction are the hardest.
        rows = connection.execute(
            f"""SELECT value::text, value < lag(value) OVER ordered AND value < lead(value) OVER ordered
                    OR value > lag(value) OVER ordered AND value > lead(value) OVER ordered
                FROM (SELECT id, {expression} AS value FROM without_statistics) WHERE value IS NOT NULL
                WINDOW ordered AS (ORDER BY id) ORDER BY id"""
        ).fetchall()
        for value, _ in [row for row in rows if row[1]][:4] + rng.sample(rows, 1):
            for operator in ("=", "<", ">", "<>"):
                sql = f"SELECT count(*), sum(id) FROM {{}} WHERE {expression} {operator} '{value}'"
                pruned, expected = (
                    connection.execute(sql.format(table)).fetchone()
                    for table in ("events", "without_statistics")
                )
                assert pruned == expected, f"{zone}: {sql}"


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_row_groups_of_other_values_are_not_read(connection, expression):
    connection.execute("SET TIME ZONE 'America/New_York'")
    [value] = connection.execute(f"SELECT ({expression})::text FROM events WHERE id = 9000").fetchone()
    plan = connection.execute(f"EXPLAIN SELECT id FROM events WHERE {expression} = '{value}' AND id < 6000")
    assert "2 workers" not in str(plan.fetchall())
    assert "2 workers" in str(connection.execute("EXPLAIN SELECT id FROM events WHERE id < 6000").fetchall())


def test_constant_row_becomes_a_scan_predicate(connection):
    sql = """WITH parameters AS (SELECT 10 AS low, 10 + 5 AS high)
             SELECT {} FROM events, parameters WHERE id >= low AND id < high"""
    plan = str(connection.execute(f"EXPLAIN {sql.format('count(*)')}").fetchall())
    assert "where (id >= 10) AND (id < 15)" in plan and "Join" not in plan
    assert connection.execute(sql.format("sum(high - id)")).fetchall() == [(15,)]


def test_constant_row_below_an_outer_join_can_be_null(connection):
    sql = """SELECT count(*) FROM events AS a LEFT JOIN (SELECT 7 AS id) AS constant ON a.id < 3
             JOIN events AS b ON b.id = coalesce(constant.id, -1)"""
    assert connection.execute(sql).fetchall() == [(3,)]
