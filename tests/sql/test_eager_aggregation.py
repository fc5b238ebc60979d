"""Aggregation of a join's input before the join."""

import random
import re

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb
from sql_fuzz.tables import write_tables

AGGREGATES = [
    "count(*)",
    "count(a.label)",
    "sum(a.amount * a.amount)",
    "sum(a.ratio)",
    "min(a.label)",
    "max(a.created)",
    "count(*) FILTER (WHERE a.flag)",
]
KEYS = ["b.label", "b.flag", "a.flag", "coalesce(b.narrow, a.narrow)", "c.created", "sign(a.amount - b.id)"]
CONDITIONS = ["a.skewed = {0}.id", "a.narrow = {0}.skewed", "a.skewed = {0}.skewed AND a.narrow < {0}.narrow"]


def is_aggregated_eagerly(connection, sql):
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}"))
    return len(re.findall(r"\bAggregate \[", plan)) == 2


@pytest.mark.parametrize(
    ("argument", "predicate", "is_expected"),
    [
        ("dwell_seconds", "true", True),
        ("dwell_seconds", "distance_km < 30", False),
        ("dwell_seconds::numeric * distance_km", "true", False),
        ("1000 / dwell_seconds", "true", False),
    ],
)
def test_fact_table_is_aggregated_first_where_that_pays(freight_cluster, argument, predicate, is_expected):
    source = "scan_events JOIN routes ON depot_id = route_id"
    sql = f"SELECT sum({argument}) FROM {source} WHERE {predicate} GROUP BY region"
    with freight_cluster.connect() as connection:
        assert is_aggregated_eagerly(connection, sql) == is_expected


def draw_query(rng):
    source = f"{rng.choice(['medium', 'medium', 'small', 'empty'])} AS a"
    for table, alias in (("small", "b"), (rng.choice(["tiny", "small"]), "c")):
        kind = rng.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
        source += f" {kind} JOIN {table} AS {alias} ON {rng.choice(CONDITIONS).format(alias)}"
    predicate = rng.choice(["true", "a.flag OR b.flag IS NULL", "a.id IN (SELECT skewed FROM large)"])
    keys = rng.sample(KEYS, rng.randint(0, 2))
    outputs = ", ".join(keys + rng.sample(AGGREGATES, rng.randint(0 if keys else 1, 3)))
    return f"SELECT {outputs} FROM {source} WHERE {predicate} GROUP BY {', '.join(keys) or '()'}"


def test_random_queries_equal_duckdb(tmp_path):
    write_tables(tmp_path / "tables", seed=0)
    config = ClusterConfig(tmp_path / "tables", worker_arguments=["--refusal-probability=0.1"])
    reference, eager_count = connect_duckdb(tmp_path / "tables"), 0
    with Cluster(config, tmp_path / "state") as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = broadcast")
        for seed in range(150):
            sql = draw_query(random.Random(seed))
            assert_same_rows(connection.execute(sql).fetchall(), reference.execute(sql).fetchall())
            eager_count += is_aggregated_eagerly(connection, sql)
    assert eager_count > 50
