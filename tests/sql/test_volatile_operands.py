"""A construct that reads an operand several times evaluates a volatile one once."""

import psycopg
import pytest

ROWS = "generate_series(1, 2000) AS rows (n)"
BIT = "floor(random() * 2)"
NOON = "TIMESTAMPTZ '2026-01-01 12:00+00'"


@pytest.mark.parametrize(
    "invariant",
    [
        f"CASE {BIT} WHEN 0 THEN true WHEN 1 THEN true END",
        f"CASE {BIT} WHEN 0 THEN CASE {BIT}::text WHEN '1' THEN true WHEN '0' THEN true END "
        "WHEN 1 THEN n > 0 END",
        f"CASE {BIT} WHEN 0 THEN (SELECT max(n) > 0 FROM {ROWS}) WHEN 1 THEN true END",
        f"(CASE {BIT} WHEN 0 THEN 1.5 WHEN 1 THEN n / 3.0 END)::text IS NOT NULL",
        f"nullif({BIT}, 0) IS DISTINCT FROM 0",
        "nullif(nullif(floor(random() * 3), 0), 1) IS DISTINCT FROM 0",
        "power((random() - 0.5)::numeric(10,4), 2) >= 0",
        f"{BIT}::text LIKE ANY (ARRAY['0%', '1%'])",
        f"NOT {BIT}::text LIKE ALL (ARRAY['0%', '1%'])",
        f"(SELECT {BIT} + n - n)::text LIKE ANY (ARRAY['0%', '1%'])",
        f"({BIT}, 0) < (1, 1)",
        f"(0, 0, 0) <= ({BIT}, {BIT}, 1) AND (1, 1) > ({BIT}, 0)",
        f"extract(timezone FROM {NOON} + {BIT} * INTERVAL '1 hour') = 0",
        f"({NOON} + {BIT} * INTERVAL '9 days', INTERVAL '1 day') "
        f"OVERLAPS ({NOON} + INTERVAL '3 days', INTERVAL '1 day') IS FALSE",
    ],
)
def test_invariant_holds_in_every_row(empty_cluster, invariant):
    assert empty_cluster.fetch_value(f"SELECT count(*) FILTER (WHERE {invariant}) FROM {ROWS}") == 2000
    join = f"{ROWS} LEFT JOIN (VALUES (1)) AS v (m) ON ({invariant}) AND m = 1"
    assert empty_cluster.fetch_value(f"SELECT count(m) FROM {join}") == 2000


@pytest.mark.parametrize("condition", ["random() < 0.5", "(SELECT random() < 0.5 + n - n)"])
def test_filter_is_evaluated_once_for_an_array_element(empty_cluster, condition):
    sample = f"(array_agg(n + 1 ORDER BY n) FILTER (WHERE {condition}))[1]"
    samples = f"SELECT {sample} AS sample FROM {ROWS} GROUP BY n % 40"
    assert empty_cluster.fetch_value(f"SELECT count(sample) FROM ({samples}) AS samples") == 40


def test_filter_is_evaluated_once_for_all_arguments(empty_cluster):
    """Half of the rows pass, with a standard deviation of 22. Two evaluations would pass a quarter."""
    count = empty_cluster.fetch_value(f"SELECT regr_count(n, n) FILTER (WHERE random() < 0.5) FROM {ROWS}")
    assert 800 < count < 1200


@pytest.mark.parametrize(
    "value", ["CASE WHEN random() < 0.5 THEN n / 3.0 END * 2", f"nullif({BIT}, 0)::numeric + 1"]
)
def test_null_numeric_is_not_evaluated_again(empty_cluster, value):
    """Half of the values are NULL, with a standard deviation of 22. Two evaluations leave a quarter."""
    assert 800 < empty_cluster.fetch_value(f"SELECT count({value}) FROM {ROWS}") < 1200


def test_volatile_row_is_not_compared_with_a_subquery(empty_cluster):
    members = f"SELECT 0, n FROM {ROWS} UNION SELECT 1, n FROM {ROWS}"
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        empty_cluster.execute(f"SELECT count(*) FROM {ROWS} WHERE ({BIT}, n) IN ({members})")
    sql = f"SELECT count(*) FROM (SELECT {BIT} AS bit, n FROM {ROWS}) AS r WHERE (bit, n) IN ({members})"
    assert empty_cluster.fetch_value(sql) == 2000
