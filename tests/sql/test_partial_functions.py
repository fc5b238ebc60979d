"""A guard protects every call that an ordinary value of a column can fail."""

import pytest

TABLE = """CREATE TABLE inputs AS SELECT * FROM (VALUES
    (1, '12.5', 1.5::float8, 'a', 'day', 'UTC', '%s', 'hex', '999'),
    (2, 'red', 'NaN', '(\\', 'eon', 'nowhere', '%z', 'rot13', 'B9')
    ) AS v (id, number, ratio, pattern, unit, zone, template, encoding, picture)"""
NOON = "TIMESTAMPTZ '2026-01-01 12:00+00'"
CALLS = [
    "number::numeric > 2",
    "number::numeric::text",
    "round(number::numeric, 1)",
    "ratio::numeric > 2",
    "ratio::numeric::text",
    "ratio::real::numeric > 2",
    "ratio::real::numeric::text",
    "ratio::numeric(38,2)",
    "'a' ~ pattern",
    "'a' !~* pattern",
    "'(a' LIKE pattern",
    "'a' SIMILAR TO pattern",
    f"date_trunc(unit, {NOON})",
    f"date_trunc('day', {NOON}, zone)",
    f"date_part(unit, {NOON})",
    "format(template, 1)",
    "encode('a', encoding)",
    "to_char(id, picture)",
    "to_char(ratio, '999')",
    "width_bucket(ratio, 0, 9, 3)",
]
GUARDS = [
    "SELECT (SELECT {call} FROM inputs WHERE id = w.outer_id) FROM (VALUES (1), (3)) AS w (outer_id)",
    "SELECT max(value::text) FROM (SELECT id, {call} AS value FROM inputs) AS i JOIN valid_ids USING (id)",
    "SELECT CASE WHEN id > 5 THEN (SELECT count({call}) FROM inputs) END FROM valid_ids",
]


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for endpoint in (connection, postgres):
            endpoint.execute(TABLE)
            endpoint.execute("CREATE TABLE valid_ids AS SELECT * FROM (VALUES (1), (3)) AS v (id)")
        yield connection


@pytest.mark.parametrize("call", CALLS)
def test_call_does_not_see_an_excluded_row(connection, postgres, call):
    for guard in GUARDS:
        sql = guard.format(call=call)
        assert set(connection.execute(sql)) == set(postgres.execute(sql))
