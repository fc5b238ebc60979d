"""Every part of a statement other than a query takes effect as in PostgreSQL, or is refused."""

import pytest

from harness.postgres import run_statement
from harness.session import fetch_with_id, raises_sqlstate

IGNORED_STATEMENTS = """
CREATE TABLE fees (amount int, note text)
CREATE INDEX i ON fees (amount) INSERT INTO fees VALUES (2)
CREATE INDEX i ON fees (amount) WHERE amount > 0 INSERT INTO fees VALUES (2)
CREATE INDEX i ON fees INSERT INTO fees (amount) VALUES (2)
CREATE INDEX i DROP TABLE fees CREATE INDEX j ON fees (amount)
CREATE INDEX i ON fees (amount INSERT INTO fees VALUES (2))
CREATE INDEX i ON fees (amount) INCLUDE (missing)
CREATE INDEX ON ONLY public.fees USING btree (lower(note) text_pattern_ops DESC NULLS LAST, (amount + 1))
CREATE INDEX CONCURRENTLY IF NOT EXISTS j ON fees (note COLLATE "C" ASC) INCLUDE (amount) NULLS NOT DISTINCT
    WITH (fillfactor = 70, deduplicate_items) TABLESPACE pg_default
    WHERE amount IS NOT NULL AND note IN ('a', 'b')
CREATE TABLE documents (body jsonb)
CREATE INDEX ON documents ((body ? 'a')) WHERE body ?| ARRAY['a'] AND body ?& ARRAY['b']
VACUUM (nonsense) fees
VACUUM (analyze, skip_locked true) fees
CREATE TABLE copied AS TABLE fees COMMIT
TABLE fees WHERE amount > 0
TABLE fees UNION TABLE fees ORDER BY 1 LIMIT 1
"""
WITH_CLAUSES = """
CREATE TABLE entries (at timestamp, code text, total bigint DEFAULT 7)
WITH source (day, number) AS (VALUES (date '2026-03-01', 5)) INSERT INTO entries
    VALUES ((SELECT day FROM source), (SELECT number FROM source), (SELECT number::float8 FROM source)),
    ('2026-03-02 17:45', '00742', 9007199254740993), (NULL, 'default', DEFAULT)
INSERT INTO entries (code) (VALUES (1), ('002'))
INSERT INTO entries (code) WITH source AS (SELECT 3) VALUES ((TABLE source)), ('004')
WITH outer_query AS (SELECT 8) INSERT INTO entries (at, total) WITH inner_query AS (TABLE outer_query)
    SELECT date '2026-03-03', * FROM inner_query
SELECT * FROM entries ORDER BY 1, 2
"""
RETURNING_LISTS = """
CREATE TABLE returned (amount int)
INSERT INTO returned VALUES (2) RETURNING unnest(ARRAY[amount, 7])
INSERT INTO returned VALUES (2) RETURNING generate_series(1, 0)
INSERT INTO returned VALUES (2) RETURNING amount FROM returned UNION SELECT 7
INSERT INTO returned VALUES (2) RETURNING ALL amount
WITH source AS (SELECT 3) INSERT INTO returned TABLE source
    RETURNING amount IS DISTINCT FROM 2, (SELECT max(n) FROM unnest(ARRAY[amount, 7]) n)
TABLE returned
"""
ALTERATION_ORDER = """
CREATE TABLE altered AS SELECT 1 AS a, 2 AS b
ALTER TABLE altered ALTER a SET DEFAULT 3, ALTER a DROP DEFAULT
ALTER TABLE altered ALTER a SET NOT NULL, ALTER a DROP NOT NULL
ALTER TABLE altered ADD b text DEFAULT 'new', DROP b
ALTER TABLE altered ALTER c SET DEFAULT 5, ADD c int DEFAULT 4
ALTER TABLE altered ADD d int, DROP d
INSERT INTO altered DEFAULT VALUES
INSERT INTO altered (a) VALUES (NULL)
TABLE altered ORDER BY a
"""
QUOTED_ARRAYS = """
SET TimeZone = 'Europe/Berlin'
SET DateStyle = 'ISO, DMY'
CREATE TABLE tours (
    a timestamptz[] DEFAULT ARRAY['2026-06-01 10:00']::timestamptz[], b date[] DEFAULT '{03/04/2026}',
    c timestamptz[] DEFAULT '{2026-06-01 10:00}'::timestamptz[],
    d timestamptz DEFAULT '2026-06-01 10:00'::pg_catalog.timestamptz, e text DEFAULT 'a'::char(3)::text)
CREATE VIEW schedules AS SELECT a FROM tours UNION SELECT '{2026-06-01 10:00}'
SET TimeZone = 'UTC'
SET DateStyle = 'ISO, MDY'
INSERT INTO tours DEFAULT VALUES
TABLE tours
TABLE schedules
"""
EMPTY_CATALOG_RELATIONS = """
SELECT coalesce((SELECT 1.5::float8 FROM pg_enum), 1) / 2,
    coalesce((SELECT 2.5 * 2 FROM pg_enum), 1) / 4 = 0.25
SELECT coalesce(max(position), 1) / 2 FROM (SELECT e.enumsortorder AS position FROM pg_enum e) positions
SELECT coalesce(rate, 1) / 2 FROM (VALUES (1)) v
    LEFT JOIN (SELECT sqrt(2::float8) AS rate FROM (SELECT NULL AS x WHERE false) e) s ON true
CREATE TABLE deliveries AS SELECT ARRAY['express'] AS delivery_options
SELECT o FROM deliveries, pg_catalog.unnest(delivery_options) o, pg_namespace WHERE nspname = 'public'
"""
OPTIONAL_CLAUSES = """
CREATE TABLE filled AS SELECT 1 AS id WITH DATA
CREATE TABLE refilled AS TABLE filled WITH DATA
TABLE refilled
CREATE TABLE from_cte AS WITH data AS (SELECT 2 AS id) SELECT * FROM data
CREATE TABLE without_rows AS WITH data AS (SELECT 3 AS id) SELECT * FROM data WITH NO DATA
CREATE TABLE with_rows AS WITH data AS (SELECT 4 AS id) SELECT * FROM data WITH DATA
TABLE from_cte UNION ALL TABLE without_rows UNION ALL TABLE with_rows ORDER BY 1
BEGIN
COMMIT AND NO CHAIN
BEGIN
ROLLBACK WORK AND NO CHAIN
ROLLBACK AND NO CHAIN TO SAVEPOINT earlier
"""
CURSOR_POSITIONS = """
BEGIN
DECLARE ids CURSOR FOR SELECT * FROM generate_series(1, 3)
MOVE 0 IN ids
FETCH 1 FROM ids
MOVE 0 IN ids
MOVE 0 IN ids
MOVE 2 IN ids
MOVE FORWARD 0 IN ids
FETCH 1 FROM ids
MOVE 0 IN ids
DECLARE other_ids CURSOR FOR SELECT * FROM generate_series(1, 3)
FETCH ALL FROM other_ids
MOVE 0 IN other_ids
COMMIT
"""
SCRIPTS = {
    "optional_clauses": OPTIONAL_CLAUSES,
    "cursor_positions": CURSOR_POSITIONS,
    "ignored_statements": IGNORED_STATEMENTS,
    "with_clauses": WITH_CLAUSES,
    "returning_lists": RETURNING_LISTS,
    "alteration_order": ALTERATION_ORDER,
    "quoted_arrays": QUOTED_ARRAYS,
    "empty_catalog_relations": EMPTY_CATALOG_RELATIONS,
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_outcomes_of_postgres(connection, postgres, name):
    for sql in SCRIPTS[name].strip().replace("\n    ", " ").splitlines():
        assert run_statement(connection, sql) == run_statement(postgres, sql), sql


@pytest.mark.parametrize(
    ("sql", "fragment"),
    [
        (
            "WITH numbers AS (SELECT 5) INSERT INTO quotes VALUES (1) RETURNING (TABLE numbers)",
            "WITH",
        ),
        ("CREATE TABLE refused AS SELECT 0::numeric(5,-2) AS amount", "scale"),
        ("CREATE TABLE refused AS SELECT * FROM (SELECT 0::numeric(2,5) AS amount) s", "scale"),
        ("CREATE EXTERNAL TABLE refused (city char(5)) LOCATION 'shipments.parquet'", "use text"),
        ("CREATE EXTERNAL TABLE refused (city varchar(2)) LOCATION 'shipments.parquet'", "use text"),
        (
            "CREATE EXTERNAL TABLE refused PARTITIONED BY (at timestamp(0)) LOCATION 'shipments.parquet'",
            "precision",
        ),
        ("SET DateStyle = 'ISO, DMY'; CREATE VIEW refused AS SELECT '{03/04/2026}'::date[]", "MDY"),
        ("COMMIT AND CHAIN", "AND CHAIN"),
        ("ROLLBACK TRANSACTION AND CHAIN", "AND CHAIN"),
    ],
)
def test_absent_feature_is_refused(connection, sql, fragment):
    connection.execute("CREATE TABLE IF NOT EXISTS quotes (rate int)")
    with raises_sqlstate("0A000", fragment):
        connection.execute(sql)


@pytest.mark.parametrize("value", ["ARRAY[['a', 'b'], ['c', 'd']]", "'{{a,b},{c,d}}'"])
def test_default_with_further_dimensions_is_refused(connection, value):
    with raises_sqlstate("42804", "dimensions"):
        connection.execute(f"CREATE TABLE refused (tags text[] DEFAULT {value})")


def test_partition_column_must_exist(connection):
    with raises_sqlstate("42703", "PARTITIONED BY"):
        connection.execute("CREATE EXTERNAL TABLE t PARTITIONED BY (missing) LOCATION 'shipments.parquet'")


def test_table_can_have_a_cast_to_many_digits(connection):
    connection.execute("CREATE TABLE wide AS SELECT 1::numeric(50,2) AS a, 1299::numeric(5,-2)::numeric AS b")
    assert run_statement(connection, "TABLE wide")[1] == [[b"1.00", b"1300"]]


def test_aggregate_of_an_empty_catalog_relation_has_a_row(connection):
    assert connection.execute("SELECT approx_distinct(oid) FROM pg_enum").fetchall() == [(0,)]


def test_null_can_be_inserted_into_a_map(connection):
    connection.execute("CREATE TABLE tagged AS SELECT map(ARRAY['a'], ARRAY['b']) AS tags WITH NO DATA")
    connection.execute("INSERT INTO tagged VALUES (NULL), (DEFAULT)")
    assert connection.execute("SELECT count(*) FROM tagged WHERE tags IS NULL").fetchall() == [(2,)]


def test_statement_finds_a_column_as_a_query_does(connection):
    connection.execute(
        """CREATE TABLE capitals AS SELECT 1 AS "Parcel_ID", 10 AS "Price", 'a' AS "Note", 2 AS "Zone";
        INSERT INTO capitals (Parcel_ID, Price) VALUES (2, 20);
        ALTER TABLE capitals ADD IF NOT EXISTS Price int, DROP IF EXISTS note, ALTER price SET DEFAULT 30;
        ALTER TABLE capitals RENAME zone TO zone; COMMENT ON COLUMN capitals.price IS 'net';
        INSERT INTO capitals (parcel_id) VALUES (3)"""
    )
    for sql in ("ALTER TABLE capitals ADD Price int", "ALTER TABLE capitals RENAME zone TO price"):
        with raises_sqlstate("42701"):
            connection.execute(sql)
    cursor = connection.execute("TABLE capitals ORDER BY 1")
    assert [column.name for column in cursor.description] == ["Parcel_ID", "Price", "zone"]
    assert cursor.fetchall() == [(1, 10, 2), (2, 20, None), (3, 30, None)]
    connection.execute(
        "CREATE VIEW capital_view AS TABLE capitals; COMMENT ON COLUMN capital_view.price IS 'net'"
    )


@pytest.mark.parametrize(
    "expression",
    [
        "json_build_object('a', document)",
        "json_build_array(document)",
        "to_json(ARRAY[document])",
        "row_to_json(ROW(document))",
        "json_agg(document)",
        "json_object_agg('a', document)",
    ],
)
def test_json_that_could_not_be_read_is_not_stored(connection, expression):
    sql = f"""INSERT INTO events SELECT {expression}
        FROM (SELECT (repeat('[', %s) || repeat(']', %s))::json AS document) source"""
    connection.execute("CREATE OR REPLACE TABLE events (payload json)")
    connection.execute(sql, [199, 199])
    with raises_sqlstate("54001"):
        connection.execute(sql, [200, 200])
    assert connection.execute("SELECT count(payload) FROM events").fetchall() == [(1,)]


@pytest.mark.parametrize("row_count", [10, 2000])
def test_saved_result_has_the_types_and_names_of_its_query(connection, row_count):
    connection.execute(
        f"""CREATE OR REPLACE TABLE originals AS SELECT value AS "Parcel_ID",
            jsonb_build_object('a', value) AS document, to_json(value) AS number,
            ARRAY[value / 4.0] AS ratios, ARRAY[value * interval '1 hour'] AS durations,
            value * interval '1 day' AS duration, value / 3.0 AS ratio,
            ROW(value / 8.0) AS details, 1.5 AS rate, 'a'::varchar AS label
        FROM numbers WHERE value < {row_count}"""
    )
    query_id, _ = fetch_with_id(connection, "TABLE originals")
    for sql in [
        "SELECT * FROM {} r WHERE document = '{{\"a\":7}}'",
        "SELECT max(ratios[1]), max(durations[1]), max(duration), max((details).f1) FROM {} r",
        "SELECT sum(ratio), sum(rate) FROM {} r",
        "SELECT max(parcel_id), max(document::text), min(json_typeof(number)) FROM {} r",
        "SELECT count(*) FROM (VALUES (1), (-1)) v (parcel_id) NATURAL JOIN {} r",
    ]:
        expected = connection.execute(sql.format("originals"), prepare=True)
        actual = connection.execute(sql.format(f"query_result('{query_id}')"), prepare=True)
        assert actual.fetchall() == expected.fetchall()
        assert [column.type_code for column in actual.description] == [
            column.type_code for column in expected.description
        ]
