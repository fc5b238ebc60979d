"""Every part of a query that the parser accepts has an effect, or is refused."""

import psycopg
import pytest

from harness.postgres import fetch_text_or_sqlstate, run_unordered
from harness.session import raises_sqlstate

DEFINITIONS = [
    "CREATE TABLE scans (id integer, depot text)",
    "INSERT INTO scans VALUES (1, 'BER'), (2, 'HAM'), (2, 'MUC'), (NULL, NULL)",
]
# The tokens of each are separated by spaces.
BASE_QUERIES = [
    "SELECT id FROM scans WHERE id > 1 GROUP BY id HAVING true ORDER BY id LIMIT 5",
    "SELECT count(*) FROM scans LEFT JOIN (VALUES (2), (2)) AS depots ( code ) ON id = code",
    "WITH ids ( id ) AS ( SELECT 1 ) SELECT * FROM ids UNION SELECT 2",
    "SELECT size FROM scans, LATERAL unnest ( ARRAY[id] ) AS sizes ( size )",
    "SELECT key FROM scans, LATERAL json_each ( '{\"a\":1}' ) AS sizes ( key , value )",
    "SELECT max ( depot ) AS last_depot FROM scans",
    "SELECT sum ( id ) OVER ( PARTITION BY depot ORDER BY id ROWS 1 PRECEDING ) AS total FROM scans",
    "SELECT CAST ( id AS float ) AS a, depot :: varchar ( 2 ) AS b, id :: int AS c FROM scans",
    "SELECT floor ( id ) AS a, to_json ( id ) AS b, ARRAY ( SELECT 1 ) AS c FROM scans",
]
# The modifiers of all dialects that the parser knows, separated by semicolons.
MODIFIERS = """
    ALL; ANY; ANTI; ARRAY; ASC; ASOF; AT x; DESC; DISTINCT; FINAL; FULL; GLOBAL; ONLY; OUTER; SEMI; SOME;
    UNSIGNED; OCTETS; integer; 'x'; (5); (5, 2); , 2; , true; IGNORE NULLS; NULLS FIRST; ORDER BY 1 DESC;
    LIMIT 1; TOP 1; BY NAME; WITH FILL; WITH ROLLUP; WITH TOTALS; WITH TIES; WITH OFFSET; WITH ORDINALITY;
    WITH (NOLOCK); INTERPOLATE; BY id; FILTER (WHERE false); FILTER (WHERE 1); WITHIN GROUP (ORDER BY 1);
    OVER (); EXCLUDE TIES; SEPARATOR ','; TO DAY; FORMAT 'x'; FORMAT JSON; SETTINGS x = 1; PREWHERE false;
    QUALIFY false; SORT BY 1; CLUSTER BY 1; FOR UPDATE; FOR XML RAW; PARTITION (p); USE INDEX (i); SAMPLE 0;
    TABLESAMPLE BERNOULLI (0); COLLATE "de_DE"; HAVING MAX id; NULL ON NULL; ON OVERFLOW ERROR;
    RETURNING text; CONNECT BY false; EXCEPT (id); ILIKE 'x'; INTO copy; SQL_NO_CACHE; FROM scans
"""


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for sql in DEFINITIONS:
            connection.execute(sql)
            postgres.execute(sql)
        yield connection


def fetch_outcome(connection, sql):
    """Return the columns and the sorted rows of `sql`, or None if it fails."""
    result = connection.pgconn.exec_(sql.encode())
    if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
        return None
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [(result.fname(column), result.ftype(column)) for column in columns], sorted(rows, key=repr)


@pytest.mark.parametrize("base_sql", BASE_QUERIES)
def test_modifier_that_postgres_refuses_has_an_effect_or_is_refused(connection, postgres, base_sql):
    base_outcome, tokens, ignored = fetch_outcome(connection, base_sql), base_sql.split(), []
    assert base_outcome is not None
    for index in range(1, len(tokens) + 1):
        for modifier in MODIFIERS.split(";"):
            sql = " ".join([*tokens[:index], modifier.strip(), *tokens[index:]])
            if fetch_outcome(connection, sql) == base_outcome and fetch_outcome(postgres, sql) is None:
                ignored.append(sql)
    assert not ignored


@pytest.mark.parametrize(
    "base_sql",
    [
        "UPDATE scans s SET id = 7 FROM (VALUES(2)) AS v(code) WHERE id = code RETURNING depot AS name",
        "DELETE FROM scans s USING (VALUES(2)) AS v(code) WHERE id = code",
        "MERGE INTO scans s USING (VALUES(1),(5)) AS v(code) ON id = code WHEN MATCHED THEN DELETE"
        " WHEN NOT MATCHED THEN INSERT ( id ) VALUES ( code )",
    ],
)
def test_modifier_of_a_change_that_postgres_refuses_has_an_effect_or_is_refused(
    connection, postgres, base_sql
):
    def run_change(client, sql):
        """Return the outcome and the table's rows, or None if `sql` fails."""
        with client.transaction(force_rollback=True):
            outcome = run_unordered(client, sql)
            return None if isinstance(outcome, str) else (outcome, run_unordered(client, "TABLE scans"))

    base_outcome, tokens, ignored = run_change(connection, base_sql), base_sql.split(), []
    assert base_outcome is not None
    for index in range(1, len(tokens) + 1):
        for modifier in MODIFIERS.split(";"):
            sql = " ".join([*tokens[:index], modifier.strip(), *tokens[index:]])
            if run_change(postgres, sql) is None and run_change(connection, sql) == base_outcome:
                ignored.append(sql)
    assert not ignored


@pytest.mark.parametrize(
    ("sql", "sqlstate", "fragment"),
    [
        ("SELECT 1 FROM scans a RIGHT ASOF JOIN scans b ON a.id > b.id", "0A000", "ASOF"),
        ("SELECT 1 FROM scans a FULL OUTER ASOF JOIN scans b ON a.id > b.id", "0A000", "ASOF"),
        ("CREATE VIEW v AS SELECT 1 FROM scans a RIGHT ASOF JOIN scans b ON a.id > b.id", "0A000", "ASOF"),
        ("SELECT 1 FROM scans ANY LEFT JOIN scans b USING (id)", "42601", "ANY"),
        ("SELECT arg_max(depot, id ORDER BY depot) FROM scans", "0A000", "arg_max"),
        ("SELECT min_by(depot, id) WITHIN GROUP (ORDER BY depot) FROM scans", "0A000", "min_by"),
        ("SELECT arbitrary(depot ORDER BY id) FROM scans", "0A000", "ORDER BY"),
        ("SELECT 1 FROM LATERAL json_each_text('{}') AS j (key text, value integer)", "0A000", "type"),
        ("SELECT array_to_json(ARRAY[1, 2], true)", "0A000", "array_to_json"),
        ("SELECT row_to_json(ROW(1, 2), id = 1) FROM scans", "0A000", "row_to_json"),
        ("SELECT to_json(1, 2)", "42883", "to_json"),
        ("SELECT count(*) FILTER (WHERE id) FROM scans", "42804", "FILTER"),
        ("SELECT count(*) FILTER (WHERE depot) OVER () FROM scans", "42804", "FILTER"),
        ("SELECT ARRAY(SELECT id, depot FROM scans)", "42601", "2 columns"),
        ("SELECT ARRAY(SELECT * FROM scans)", "42601", "2 columns"),
        ("SELECT 1.234::float(5, 2)", "0A000", "FLOAT(5,2)"),
        ("SELECT 'äö'::varchar(2 OCTETS)", "0A000", "OCTETS"),
        ("SELECT 1::other.int4", "42704", "other.int4"),
        ("SELECT other.generate_series(1, 2)", "42883", "generate_series"),
    ],
)
def test_refusal_names_the_syntax(connection, sql, sqlstate, fragment):
    with raises_sqlstate(sqlstate, fragment):
        connection.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT ('{a,b}'::text::text ARRAY)[2], CAST('{1}' AS integer ARRAY) || 2, '{1}'::int ARRAY[3] || 2",
        "SELECT 1 ARRAY",
        "SELECT array_to_json(ARRAY[1, 2], false), row_to_json(ROW(1), false)",
        "SELECT count(*) FILTER (WHERE 't'), count(*) FILTER (WHERE NULL) FROM scans",
        "SELECT sum(id ORDER BY depot), bool_and(id > 1 ORDER BY id), corr(id, id ORDER BY id) FROM scans",
        "(SELECT id FROM scans ORDER BY id DESC NULLS LAST) FETCH FIRST 1 ROW WITH TIES",
    ],
)
def test_accepted_syntax_matches_postgres(connection, postgres, sql):
    assert fetch_text_or_sqlstate(connection, sql) == fetch_text_or_sqlstate(postgres, sql)


def test_array_keyword_declares_an_array_column(connection):
    connection.execute("CREATE TABLE routes (stops BIGINT ARRAY, depots text ARRAY[2] NOT NULL)")
    connection.execute("INSERT INTO routes VALUES ('{1,2}', '{BER}')")
    assert connection.execute("SELECT * FROM routes").fetchall() == [([1, 2], ["BER"])]
