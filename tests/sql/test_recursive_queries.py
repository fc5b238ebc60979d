"""WITH RECURSIVE, whose rows or SQLSTATE must be PostgreSQL's."""

import pytest

from harness.postgres import fetch_text_or_sqlstate

DEFINITIONS = [
    "CREATE TABLE tree AS SELECT id, nullif(id / 10, 0) AS parent FROM generate_series(1, 60000) AS id",
    "CREATE TABLE edges AS SELECT id AS source, id * 3 % 20 AS target FROM generate_series(0, 19) AS id",
    """CREATE VIEW reachable AS WITH RECURSIVE r (id) AS
        (SELECT 1 UNION SELECT target FROM edges JOIN r ON source = id) SELECT * FROM r""",
    "CREATE TABLE copied AS SELECT * FROM reachable",
    "INSERT INTO copied SELECT -id FROM reachable",
    """INSERT INTO copied VALUES
        ((WITH RECURSIVE r (n) AS (SELECT 99 UNION SELECT n / 2 FROM r) SELECT sum(n) FROM r))""",
    """WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM copied, r WHERE id = n * 3)
        UPDATE copied SET id = id + 1000 FROM r WHERE id = n""",
    """DELETE FROM copied WHERE -id IN
        (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 2 FROM r WHERE n < 5) TABLE r)""",
]
QUERIES = {
    "counter": "r (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r WHERE n < 100) SELECT * FROM r",
    "empty": "r AS (SELECT 1 AS n WHERE false UNION ALL SELECT n FROM r) SELECT count(*) FROM r",
    "duplicates_and_nulls": """r (n) AS (VALUES (1), (1), (NULL) UNION SELECT (n + 1) % 3 FROM r)
        SELECT * FROM r ORDER BY 1""",
    "growing_scale": """r (n, x, xs) AS (SELECT 1, 100.0, ARRAY[1.0] UNION ALL
        SELECT n + 1, x * 1.05, xs || x FROM r WHERE n < 30) SELECT * FROM r ORDER BY 1""",
    "stored_iterations": """r AS (
            SELECT id, ARRAY[id] AS path, 1.0 AS share, interval '1 day' AS age, '{}'::jsonb AS tags,
                'root'::varchar AS label FROM tree WHERE parent IS NULL
            UNION SELECT t.id, path || t.id, share / 3, age * 1.5, to_jsonb(t.id), label || t.id
            FROM tree AS t JOIN r ON t.parent = r.id
        ) SELECT *, (SELECT count(*) FROM r) FROM r WHERE id % 997 = 1 ORDER BY id""",
    "stored_accumulation": """r (n, s) AS (SELECT 1, '' UNION SELECT n + 1, repeat('x', 30000) FROM r
        WHERE n < 25) SELECT count(*), sum(length(s)) FROM r""",
    "ancestors": """r AS (SELECT * FROM tree WHERE id = 54321 UNION ALL
        SELECT t.* FROM tree AS t, r WHERE t.id = r.parent) SELECT * FROM r ORDER BY 1""",
    "cycle": """r (id, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT target, path || target
        FROM edges, r WHERE source = id AND target <> ALL (path)) SELECT * FROM r ORDER BY 2""",
    "chained": """bound AS (SELECT 4 AS n),
        a (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM a WHERE n < (SELECT n FROM bound)),
        b (n) AS (SELECT * FROM a UNION SELECT a.n * b.n FROM a, b WHERE b.n < 9)
        SELECT * FROM b LEFT JOIN a USING (n) ORDER BY 1""",
    "view_and_table": "r AS (SELECT * FROM reachable UNION ALL TABLE copied) SELECT * FROM r ORDER BY 1",
    "catalog": """r AS (SELECT oid, typelem FROM pg_type WHERE oid = 1007 UNION ALL
        SELECT t.oid, t.typelem FROM pg_type AS t, r WHERE t.oid = r.typelem) SELECT oid FROM r ORDER BY 1""",
    "volatile_input": """q AS (SELECT random() AS x),
        r (n, x) AS (SELECT 1, x FROM q UNION ALL SELECT n + 1, q.x FROM r, q WHERE n < 5)
        SELECT count(DISTINCT x) FROM r""",
    "indirect_volatile_input": """q AS (SELECT id FROM tree ORDER BY random() LIMIT 30000), p AS (TABLE q),
        r (id) AS (TABLE p UNION SELECT -id FROM r) SELECT count(*) FROM r JOIN q USING (id)""",
    "volatile_input_of_subquery": """q AS (SELECT random() AS x) SELECT count(*) FROM q WHERE x IN
        (WITH RECURSIVE r AS (TABLE q UNION TABLE r) TABLE r)""",
    "window_input": """q AS (SELECT target, row_number() OVER (ORDER BY source) AS n FROM edges),
        r (n, total) AS (SELECT 0::bigint, 0 UNION ALL
        SELECT q.n, total / 2 + target FROM r JOIN q ON q.n = r.n + 1)
        SELECT * FROM r ORDER BY n""",
    "aggregate_order": """r AS (SELECT * FROM tree WHERE id = 54321 UNION ALL
        SELECT t.* FROM tree AS t, r WHERE t.id = r.parent)
        SELECT string_agg(id::text, '/'), ARRAY(SELECT id FROM r) FROM r""",
    "limit_order": """r (n) AS (SELECT 2 UNION ALL SELECT 1 FROM r, tree WHERE n = 2)
        SELECT n, row_number() OVER () FROM r LIMIT 3""",
    "empty_initial_term": """r (n) AS (SELECT 1 WHERE false UNION
        (SELECT n + 1 FROM r WHERE n < 5 UNION ALL SELECT 3)) TABLE r""",
    "ordered_input": """q AS (SELECT id FROM tree ORDER BY -id LIMIT 3), r AS (TABLE q UNION TABLE r)
        SELECT array_agg(id), (SELECT count(*) FROM r) FROM q""",
    "outer_limit": "r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT -n FROM r LIMIT 5 OFFSET 26",
    "two_limits": """r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r)
        SELECT ARRAY(SELECT n FROM r LIMIT 2), ARRAY(SELECT n FROM r FETCH FIRST 4 ROWS ONLY)""",
    "unlimited_reference": """r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 9)
        SELECT n, (SELECT max(n) FROM r) FROM r LIMIT 2""",
    "limit_of_set_function": """r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 9)
        SELECT generate_series(8, n) FROM r LIMIT 2""",
    "unread": "r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT 1",
    "wider_type": "r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r WHERE n < 3) SELECT * FROM r",
    "column_count": "r (n) AS (SELECT 1 UNION ALL SELECT n, n FROM r) SELECT * FROM r",
    "overflow": "r (n) AS (SELECT 2 UNION ALL SELECT n * n FROM r) SELECT * FROM r",
}


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for sql in DEFINITIONS:
            connection.execute(sql)
            postgres.execute(sql)
        yield connection


@pytest.mark.parametrize("name", QUERIES)
def test_outcome_matches_postgres(connection, postgres, name):
    sql = f"WITH RECURSIVE {QUERIES[name]}"
    assert fetch_text_or_sqlstate(connection, sql) == fetch_text_or_sqlstate(postgres, sql)


def test_terms_take_parameters(connection):
    sql = "WITH RECURSIVE r (n) AS (SELECT $1::int UNION ALL SELECT n + $1 FROM r WHERE n < $2) TABLE r"
    assert fetch_text_or_sqlstate(connection, sql, [(None, "2"), (None, "3")]) == [[b"2"], [b"4"]]


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) TABLE r", "54000"),
        (
            "SELECT (WITH RECURSIVE r (n) AS (SELECT source UNION SELECT n FROM r) TABLE r) FROM edges",
            "0A000",
        ),
        (
            """WITH RECURSIVE a (n) AS (SELECT 1 UNION
            (WITH RECURSIVE b AS (SELECT n FROM a UNION SELECT n FROM b) TABLE b)) TABLE a""",
            "0A000",
        ),
    ],
    ids=["endless", "correlated", "nested"],
)
def test_unsupported_recursion_fails(connection, sql, sqlstate):
    assert fetch_text_or_sqlstate(connection, sql) == sqlstate
