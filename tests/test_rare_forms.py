"""Rare forms of expressions, each compared with PostgreSQL."""

import pytest

from harness.session import raises_sqlstate

TIMES = "(VALUES (date '2024-03-01', timestamp '2020-01-01')) t (day, at)"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'a%' LIKE 'a#%' ESCAPE '#'::text, 'ab' NOT ILIKE 'A#%' ESCAPE '' || '#' AND true",
        "SELECT 'a%' SIMILAR TO 'a#%' ESCAPE '#'::text, 'ab' NOT SIMILAR TO 'a_', NULL NOT SIMILAR TO 'a'",
        f"SELECT day IN ('2024-03-01 10:00', timestamp '2021-01-01', at) FROM {TIMES}",
        f"SELECT day IN ('2024-03-01 10:00', (SELECT timestamp '2021-01-01')) FROM {TIMES}",
        """SELECT string_agg(s, ',' ORDER BY s::int) FILTER (WHERE s <> 'x' AND random() < 2),
            (array_agg(s ORDER BY s::int) FILTER (WHERE s IN (SELECT '9' ORDER BY random())))[1]
            FROM (VALUES ('x'), ('10'), ('9')) t (s)""",
        """SELECT count(DISTINCT x) FROM generate_series(1, 9) id,
            LATERAL (SELECT random() UNION ALL VALUES (random()), (random()) UNION ALL SELECT id) v (x)""",
        """SELECT p IS NOT TRUE, p IS NOT FALSE, count(*) FROM (VALUES (true), (false), (false), (NULL)) t (p)
            GROUP BY ROLLUP (p IS TRUE, p IS FALSE, p) ORDER BY 1, 2, 3""",
        "SELECT count(DISTINCT x) FROM generate_series(1, 100) id, unnest(ARRAY[random(), id * 0]) x",
        "SELECT count(DISTINCT x) FROM generate_series(1, 9) id, LATERAL (VALUES (random()), (id)) v (x)",
    ],
)
def test_result_equals_postgres(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


def test_row_is_not_compared_with_an_array_of_rows(empty_cluster):
    with raises_sqlstate("0A000"):
        empty_cluster.execute("SELECT (a, b) = ALL (ARRAY[(a, b)]) FROM (VALUES (1, NULL::int)) t (a, b)")
