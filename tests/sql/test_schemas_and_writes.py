"""Scripts that define and write relations give PostgreSQL's command tags, rows and SQLSTATEs."""

import pytest

from harness.postgres import run_statement
from harness.session import raises_sqlstate

SCHEMAS = """
CREATE SCHEMA sales
CREATE SCHEMA sales
CREATE SCHEMA IF NOT EXISTS sales
CREATE SCHEMA "Odd, Name"
CREATE SCHEMA pg_mine
CREATE SCHEMA information_schema
CREATE TABLE missing.totals AS SELECT 1
CREATE TABLE totals AS SELECT 'public' AS source
CREATE TABLE sales.totals AS SELECT 'sales' AS source, 1 AS n
CREATE VIEW report AS SELECT source FROM totals
SELECT public.totals.source, sales.totals.source FROM public.totals, sales.totals
TABLE missing.totals
SET search_path = missing, sales, "Odd, Name", public
SHOW search_path
SELECT current_schema, (current_schemas(true))[3]
SELECT sales.totals.source FROM totals
WITH totals AS (SELECT source || '!' FROM totals) TABLE totals
TABLE report
CREATE VIEW report AS SELECT source FROM totals
SELECT * FROM report a, public.report b, sales.report c
SELECT * FROM generate_series(1, 1)
SELECT 'totals'::regclass::text, 'public.totals'::regclass::text, to_regclass('missing.totals')::text
SELECT 'sales.missing'::regclass
SELECT attname FROM pg_attribute WHERE attrelid = 'totals'::regclass AND attnum > 0 ORDER BY 1
SELECT relname FROM pg_class WHERE relnamespace = 'sales'::regnamespace ORDER BY 1
SELECT nspname, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = 'totals' ORDER BY 1
SELECT table_schema, column_name FROM information_schema.columns WHERE table_name = 'totals' ORDER BY 1, 2
SELECT schemaname FROM pg_views WHERE viewname = 'report' ORDER BY 1
SELECT schema_name FROM information_schema.schemata WHERE schema_name = 'sales'
SELECT has_schema_privilege('sales', 'CREATE')
SET search_path = ''
SELECT current_schema
TABLE totals
CREATE VIEW nowhere AS SELECT 1
TABLE sales.report
SET search_path = "$user", public
TABLE report
RESET search_path
CREATE VIEW outside AS TABLE sales.report
DROP SCHEMA sales
BEGIN
DROP SCHEMA sales CASCADE
CREATE SCHEMA sales
CREATE VIEW sales.totals AS SELECT 'new'
TABLE sales.totals
TABLE outside
ROLLBACK
TABLE outside
DROP TABLE missing.totals
DROP TABLE IF EXISTS missing.totals
DROP SCHEMA missing
DROP SCHEMA IF EXISTS missing, sales, "Odd, Name" CASCADE
TABLE outside
DROP TABLE totals CASCADE
"""
RENAMES = """
CREATE TABLE revenue AS SELECT 'old' AS run
CREATE VIEW staged AS SELECT revenue.run FROM revenue UNION ALL SELECT run FROM public.revenue
CREATE TABLE revenue__tmp AS SELECT 'new' AS run
ALTER TABLE revenue__tmp RENAME TO revenue
ALTER TABLE missing RENAME TO other
ALTER TABLE IF EXISTS missing RENAME TO other
ALTER VIEW revenue RENAME TO other
BEGIN
ALTER TABLE revenue RENAME TO revenue__backup
ALTER TABLE "public"."revenue__tmp" RENAME TO "revenue"
COMMIT
SELECT * FROM revenue, staged, revenue__backup
CREATE VIEW outer_view AS TABLE staged
ALTER TABLE staged RENAME TO first_name
ALTER VIEW first_name RENAME TO second_name
CREATE VIEW staged AS TABLE revenue
SELECT * FROM staged, outer_view
DROP TABLE revenue__backup
DROP TABLE revenue__backup CASCADE
TABLE outer_view
TABLE staged
DROP TABLE revenue CASCADE
"""
INSERTS = """
CREATE TABLE claims (id int, amount numeric(6,2), note text NULL, day date, exact numeric)
CREATE TABLE claims (id int)
CREATE TABLE IF NOT EXISTS claims (id int)
CREATE TABLE invalid (id int, id text)
CREATE TABLE invalid (id nothing)
CREATE TABLE invalid (id int, note)
SELECT count(*), max(note), sum(exact) FROM claims
INSERT INTO claims VALUES (1, 1.005, 'a', '2026-01-02', 1.50), ('2', '3', 4, timestamp '2026-03-04 05:06', 2)
INSERT INTO claims VALUES (2.5), (3.5::float8), (DEFAULT), ((SELECT max(id) + 10 FROM claims))
INSERT INTO claims (note, id) VALUES (true, 5), (1.10, 6), ('007', 7), (date '2026-01-01', 8), (NULL, 9)
INSERT INTO claims AS c (id, day, exact) (SELECT '20', '2026-05-06', 1 / 3.0)
INSERT INTO claims (id) WITH n AS (VALUES (30), (31)) SELECT * FROM n ORDER BY 1 DESC LIMIT 1
INSERT INTO claims (SELECT id + 100, amount * 2, note FROM claims)
INSERT INTO claims (id, day) SELECT n, '2026-07-08' FROM generate_series(40, 45) n ORDER BY n LIMIT 1
INSERT INTO claims DEFAULT VALUES
INSERT INTO claims SELECT * FROM claims WHERE false
INSERT INTO claims VALUES (1), (2147483648)
INSERT INTO claims VALUES (1, 9999.995)
INSERT INTO claims VALUES ('one')
INSERT INTO claims VALUES ('1'::text)
INSERT INTO claims VALUES (true)
INSERT INTO claims (day) VALUES (1)
INSERT INTO claims SELECT note FROM claims
INSERT INTO claims SELECT 1 / (n - 5000) FROM generate_series(1, 5000) n
INSERT INTO claims VALUES (1, 2, 3, NULL, 5, 6)
INSERT INTO claims (id, note) VALUES (1)
INSERT INTO claims (id) SELECT 1, 2
INSERT INTO claims (id, id) VALUES (1, 2)
INSERT INTO claims (missing) VALUES (1)
INSERT INTO missing VALUES (1)
INSERT INTO missing.claims VALUES (1)
INSERT INTO claims
SELECT * FROM claims ORDER BY 1, 2, 3
SELECT id FROM claims WHERE exact = 1.5 OR note = '007' ORDER BY 1
SELECT data_type, numeric_precision FROM information_schema.columns WHERE table_name = 'claims'
    ORDER BY ordinal_position
SELECT is_insertable_into FROM information_schema.tables WHERE table_name = 'claims'
BEGIN
INSERT INTO claims VALUES (-1)
SAVEPOINT before
TRUNCATE claims
INSERT INTO claims VALUES (-2)
SELECT id FROM claims
ROLLBACK TO before
COMMIT
SELECT count(*), min(id) FROM claims
BEGIN READ ONLY
INSERT INTO claims VALUES (1)
ROLLBACK
CREATE TABLE others (a bool, b int2, c bigint,
    d real, e float(53), f bytea, g time, h timestamp, i timestamptz)
INSERT INTO others VALUES ('t', 1, 2, 0.1, 0.1, 'x', timestamp '2026-01-01 03:04', date '2026-01-01', NULL)
INSERT INTO others (c, e, i) SELECT 1, 2, '2026-01-01 03:04+02'
SELECT a, b, c, d, e, f, g, h, i AT TIME ZONE 'UTC' FROM others ORDER BY 1
TRUNCATE claims, missing
TRUNCATE TABLE ONLY claims, others RESTART IDENTITY CASCADE
SELECT (SELECT count(*) FROM claims), (SELECT count(*) FROM others)
DROP TABLE claims, others
"""
COLUMNS = """
CREATE TABLE sites AS SELECT 1 AS id, 'Bern' AS city, 'secret' AS code
ALTER TABLE sites DROP COLUMN code, ADD COLUMN code varchar, ADD "Code" int
INSERT INTO sites VALUES (2, 'Chur'::varchar, 'new'::varchar(5), 7)
SELECT * FROM sites ORDER BY 1
SELECT id FROM sites WHERE code IS NULL
ALTER TABLE sites RENAME city TO swapped
ALTER TABLE sites RENAME COLUMN code TO city
ALTER TABLE sites RENAME swapped TO code
INSERT INTO sites (id, code, city) VALUES (3, 'Sion', 'third')
SELECT id, city, code FROM sites WHERE code > 'C' ORDER BY 1
ALTER TABLE sites ADD id int
ALTER TABLE sites ADD IF NOT EXISTS id text, DROP IF EXISTS missing
ALTER TABLE sites ADD extra int, DROP missing
ALTER TABLE sites RENAME city TO code
ALTER TABLE sites RENAME missing TO other
CREATE VIEW cities AS SELECT city FROM sites
ALTER TABLE sites DROP city
ALTER TABLE sites ADD amount numeric
ALTER TABLE cities ADD extra int
TRUNCATE cities
SELECT * FROM sites ORDER BY 1
DROP TABLE sites CASCADE
"""

INFERRED_SCALES = """
CREATE TABLE prices (id bigint, price numeric(5,2))
INSERT INTO prices VALUES (1, 1.5), (2, 2.25)
CREATE VIEW price_view AS SELECT id, price, price * 2 AS doubled FROM prices
CREATE TABLE derived AS SELECT price, doubled, 1.5 AS literal, sum(id) AS total, max(price) AS largest,
    round(avg(id), 2) AS rounded, avg(id)::numeric(6,1) AS declared, 0::numeric AS zero
    FROM price_view JOIN (SELECT id FROM prices) ids USING (id) GROUP BY 1, 2 ORDER BY 1 LIMIT 5
CREATE TABLE copied AS SELECT DISTINCT *, sum(price) OVER () FROM derived
CREATE TABLE combined AS SELECT price a, price b FROM prices UNION ALL SELECT price, doubled FROM price_view
INSERT INTO derived SELECT x, x, x, x, x, x, x, x FROM (SELECT 3.14159 AS x) source
INSERT INTO derived (price, literal, largest) VALUES (9, 123456, 123456)
SELECT * FROM derived ORDER BY 1
SELECT sum(doubled), count(DISTINCT literal) FROM derived WHERE largest > 2.2 AND rounded < 3.1416
BEGIN
INSERT INTO copied SELECT x, x, x, x, x, x, x, x, x FROM (SELECT 3.14159 AS x) source
SELECT * FROM copied ORDER BY 1
ROLLBACK
INSERT INTO copied (price, total, sum) VALUES (7.777, 0.5, 1e-30)
SELECT * FROM copied ORDER BY 1
INSERT INTO combined VALUES (3.14159, 3.14159)
SELECT * FROM combined ORDER BY 1, 2
CREATE TABLE fees AS SELECT 1::numeric(5,2) AS fee, price::numeric(9,2), price AS nullable FROM prices
    UNION ALL SELECT 2::numeric(9,2), price::numeric(9,2), NULL FROM prices GROUP BY price
INSERT INTO fees VALUES (3.14159, 3.14159, 3.14159)
SELECT * FROM fees ORDER BY 1, 2
CREATE TABLE widened AS SELECT price::numeric(9,2) AS price
    FROM (TABLE prices UNION TABLE prices) p ORDER BY id
INSERT INTO widened VALUES (3.14159)
SELECT * FROM widened ORDER BY 1
"""

MIXED_PRECISIONS = "\n".join(
    f"CREATE TABLE mixed AS {query}\nINSERT INTO mixed VALUES (3.14159)\n"
    "SELECT * FROM mixed ORDER BY 1\nDROP TABLE mixed"
    for query in [
        "VALUES (11.5), (2.25)",
        "VALUES (1::numeric(5,2)), (2::numeric(9,2))",
        "VALUES (1::numeric(9,2)), (2::numeric(9,2))",
        "VALUES (1::numeric(9,2)), (NULL)",
        "SELECT 1::numeric(9,2) INTERSECT SELECT 1::numeric(5,2)",
        "SELECT 1::numeric(9,2) INTERSECT ALL SELECT 1.00",
        "SELECT 1::numeric(9,2) EXCEPT SELECT 2::numeric(5,2)",
        "SELECT 1::numeric(9,2) EXCEPT SELECT 2::numeric(9,2)",
    ]
)
CONSTRAINTS = """
CREATE TABLE bad (a int NULL NOT NULL)
CREATE TABLE bad (a int DEFAULT 'x')
CREATE TABLE bad (a int DEFAULT true)
CREATE TABLE bad (a int DEFAULT 1 DEFAULT 2)
CREATE TABLE bad (a int, b int DEFAULT a)
CREATE TABLE bad (a int DEFAULT (SELECT 1))
CREATE TABLE bad (a varchar(0))
CREATE TABLE claims (id int NOT NULL, code varchar(3) DEFAULT 'né' || 'w' NOT NULL,
    amount numeric(5,2) DEFAULT -1.005, filed timestamptz DEFAULT '2026-01-01',
    is_new boolean NOT NULL DEFAULT CASE WHEN now() IS NOT NULL THEN true END)
SET TimeZone = 'Asia/Tokyo'
INSERT INTO claims VALUES (1)
INSERT INTO claims VALUES (2, 'äöü   ', DEFAULT), (3, DEFAULT, NULL)
INSERT INTO claims VALUES (2 + 2, 'äöü' || ' ', DEFAULT)
INSERT INTO claims (id, code) SELECT id + 10, id || '     ' FROM claims
INSERT INTO claims DEFAULT VALUES
INSERT INTO claims VALUES (5), (NULL)
INSERT INTO claims VALUES (nullif(1, 1))
INSERT INTO claims SELECT nullif(id, 3) FROM claims
INSERT INTO claims VALUES (5, 'abc d')
INSERT INTO claims VALUES (5, 1234)
INSERT INTO claims VALUES (5, 'abcd'::varchar(3))
INSERT INTO claims SELECT id, code || '!' FROM claims
SELECT * FROM claims ORDER BY id
RESET TimeZone
SELECT column_name, is_nullable, data_type, character_maximum_length, column_default IS NULL
    FROM information_schema.columns WHERE table_name = 'claims' ORDER BY ordinal_position
SELECT attnotnull, atthasdef, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid = 'claims'::regclass AND attnum > 0 ORDER BY attnum
ALTER TABLE claims ADD required int NOT NULL
ALTER TABLE claims ALTER amount SET NOT NULL
ALTER TABLE claims ALTER missing SET DEFAULT 1
ALTER TABLE claims ADD state text NOT NULL DEFAULT 'open', ALTER state SET DEFAULT 'late', DROP is_new
ALTER TABLE claims ADD IF NOT EXISTS state text DEFAULT 'other'
ALTER TABLE claims ALTER COLUMN filed SET NOT NULL, ALTER id DROP NOT NULL, ALTER amount DROP DEFAULT
INSERT INTO claims DEFAULT VALUES
INSERT INTO claims (filed) VALUES (NULL)
SELECT * FROM claims ORDER BY id
ALTER TABLE claims ADD sample float8 DEFAULT random()
INSERT INTO claims VALUES (20), (21)
INSERT INTO claims SELECT generate_series(22, 23)
SELECT count(*), count(DISTINCT sample) FROM claims
CREATE TEMP TABLE without_defaults (LIKE claims)
INSERT INTO without_defaults (id) VALUES (1)
CREATE TABLE with_defaults (LIKE claims INCLUDING ALL)
ALTER TABLE with_defaults DROP sample, ADD rounded numeric DEFAULT 1.26::numeric(2,1),
    ADD is_today boolean DEFAULT (current_timestamp::date = current_date)
INSERT INTO with_defaults VALUES (1, 'long')
INSERT INTO with_defaults VALUES (1)
INSERT INTO with_defaults SELECT 2
SELECT * FROM with_defaults ORDER BY id
CREATE TABLE without_rows AS TABLE claims WITH NO DATA
TABLE without_rows
CREATE TABLE documents (original json, normalized jsonb)
INSERT INTO documents VALUES ('[1,2]'::jsonb, '[1,2]'::json)
INSERT INTO documents SELECT normalized, original FROM documents RETURNING *
"""
TEMPORAL_DEFAULTS = """
SET TimeZone = 'UTC'
CREATE TABLE deadlines (id int, a date DEFAULT ('03/04/2026'), b date DEFAULT CAST('03/04/2026' AS date),
    c timestamptz DEFAULT timestamp with time zone '2026-01-01', d timestamptz DEFAULT '2026-01-01'::date,
    e timestamp DEFAULT '2026-01-01'::timestamptz, f interval DEFAULT time '01:30',
    g text DEFAULT 'é''''' || (date '03/04/2026' - $$01/02/2026$$::date), h date DEFAULT NULL::date)
SET TimeZone = 'Asia/Tokyo'
SET DateStyle = 'ISO, DMY'
INSERT INTO deadlines VALUES (1)
INSERT INTO deadlines SELECT 2
SELECT * FROM deadlines ORDER BY id
RESET ALL
"""
TEMPORARY_TABLES = """
CREATE TABLE shadowed AS SELECT 'durable' AS kind
CREATE TEMP TABLE public.misplaced (a int)
CREATE TABLE misplaced (a int) ON COMMIT DROP
CREATE TEMPORARY TABLE shadowed AS SELECT 'temporary' AS kind, 1.5 AS amount
INSERT INTO shadowed SELECT kind || '!', 2.25 FROM public.shadowed
SELECT * FROM shadowed, pg_temp.shadowed other ORDER BY 1, 3
SELECT table_type FROM information_schema.tables WHERE table_name = 'shadowed' ORDER BY 1
SELECT relpersistence, pg_table_is_visible(oid), relnamespace = pg_my_temp_schema() FROM pg_class
    WHERE relname = 'shadowed' ORDER BY 1
CREATE VIEW public.kinds AS SELECT kind FROM shadowed
CREATE VIEW kinds AS SELECT kind FROM shadowed
SELECT * FROM pg_temp.kinds ORDER BY 1
DROP TABLE shadowed
BEGIN
TRUNCATE shadowed
INSERT INTO shadowed VALUES ('rolled back')
TABLE kinds
ROLLBACK
BEGIN
CREATE TEMP TABLE staging (kind text) ON COMMIT DROP
INSERT INTO staging VALUES ('staged')
CREATE VIEW staged AS TABLE staging
INSERT INTO public.shadowed TABLE staging
ALTER TABLE shadowed RENAME TO unshadowed
COMMIT
TABLE staging
SELECT relname FROM pg_class WHERE relname = 'staged'
SELECT * FROM shadowed, kinds ORDER BY 1, 2
DISCARD ALL
TABLE unshadowed
"""
COMMENTS = """
CREATE TABLE documented (a int, b int)
CREATE VIEW documented_view AS SELECT 1 AS a, 2 AS b
COMMENT ON TABLE documented IS $text$It's a table$text$
COMMENT ON COLUMN public.documented.b IS 'second'
COMMENT ON COLUMN documented.a IS 'removed'
COMMENT ON COLUMN documented.a IS NULL
COMMENT ON COLUMN documented.c IS 'missing'
COMMENT ON TABLE documented_view IS 'wrong kind'
COMMENT ON VIEW documented_view IS 'a view'
COMMENT ON COLUMN documented_view.b IS 'of a view'
COMMENT ON TABLE missing IS ''
ALTER TABLE documented RENAME b TO c
SELECT relname, obj_description(oid, 'pg_class'), col_description(oid, 1), col_description(oid, 2)
    FROM pg_class WHERE relname LIKE 'documented%' ORDER BY 1
SELECT objsubid, description FROM pg_description
    WHERE objoid = 'documented'::regclass AND classoid = 'pg_class'::regclass ORDER BY 1
CREATE INDEX documented_index ON documented USING btree (a, c DESC)
CREATE INDEX ON missing (a)
CREATE INDEX ON documented (a, b)
CREATE INDEX ON public.documented ((a + 1), pg_catalog.abs(a), "c" int4_ops NULLS FIRST) WHERE a > 0
ANALYZE documented (b)
DROP INDEX IF EXISTS documented_index
ANALYZE documented (a)
VACUUM ANALYZE documented
ANALYZE missing
SELECT set_config('application_name', 'local', true), set_config('jit', 'off', false) AS jit
SELECT current_setting('application_name'), pg_catalog.set_config('application_name', 'session', false)
SHOW application_name
RESET ALL
"""
RETURNING = """
CREATE TABLE transits (id int, duration interval DEFAULT '1 mon -2 days 00:00:00.000001', fee numeric(4,1))
INSERT INTO transits VALUES (1, DEFAULT, 1.25), (2, '24 hours', NULL), (3, NULL, 3) RETURNING *
INSERT INTO transits AS t SELECT 4, timestamp '2026-01-02' - timestamp '2026-01-01'
    RETURNING t.id + 1, duration, (SELECT count(*) FROM transits)
INSERT INTO transits SELECT * FROM transits WHERE false RETURNING id
INSERT INTO transits VALUES (0) RETURNING 1 / id
INSERT INTO transits VALUES (0) RETURNING missing
INSERT INTO transits VALUES (0) RETURNING count(*)
INSERT INTO transits VALUES (0) RETURNING (SELECT 1), row_number() OVER ()
INSERT INTO transits VALUES (0) RETURNING DISTINCT id
INSERT INTO transits VALUES (5) RETURNING public.transits.id
INSERT INTO transits VALUES (0) RETURNING other.transits.id
INSERT INTO transits AS t VALUES (6) RETURNING (SELECT count(*) FROM transits WHERE id < t.id),
    (SELECT id FROM transits WHERE id < t.id ORDER BY 1 LIMIT 1), id IN (SELECT max(id) FROM transits)
WITH source AS (SELECT id + 10 FROM transits WHERE id = 1)
    INSERT INTO transits (id) SELECT * FROM source RETURNING id
WITH a AS (SELECT 20 AS id) INSERT INTO transits WITH b AS (SELECT id + 1 FROM a) TABLE b
SELECT * FROM transits ORDER BY id
SELECT a.id, b.id FROM transits a JOIN transits b USING (duration) WHERE a.duration = '1 day' ORDER BY 1, 2
CREATE TABLE durations AS SELECT max(duration) AS longest, fee FROM transits GROUP BY fee
INSERT INTO durations VALUES ('-1 year', 3.14159)
SELECT * FROM durations ORDER BY 1, 2
"""
RELATION_LITERALS = """
CREATE SCHEMA first
CREATE TABLE first.described (a int)
CREATE TABLE described (b int)
SET search_path = first
CREATE VIEW names AS SELECT attname FROM pg_attribute WHERE attrelid = 'described'::regclass AND attnum > 0
RESET search_path
TABLE first.names
ALTER TABLE first.described RENAME TO "It's.renamed"
CREATE TABLE first.described (c int)
TABLE first.names
DROP TABLE first."It's.renamed"
DROP SCHEMA first CASCADE
"""


@pytest.mark.parametrize(
    "script",
    [
        SCHEMAS,
        RENAMES,
        INSERTS,
        COLUMNS,
        INFERRED_SCALES,
        RELATION_LITERALS,
        MIXED_PRECISIONS,
        CONSTRAINTS,
        TEMPORAL_DEFAULTS,
        TEMPORARY_TABLES,
        COMMENTS,
        RETURNING,
    ],
    ids=[
        "schemas",
        "renames",
        "inserts",
        "columns",
        "inferred_scales",
        "relation_literals",
        "mixed_precisions",
        "constraints",
        "temporal_defaults",
        "temporary_tables",
        "comments",
        "returning",
    ],
)
def test_script_has_the_outcomes_of_postgres(empty_cluster, postgres, script):
    statements = script.strip().replace("\n    ", " ").splitlines()
    with empty_cluster.connect() as connection:
        outcomes = [(sql, run_statement(connection, sql), run_statement(postgres, sql)) for sql in statements]
    assert not (differences := [str(outcome) for outcome in outcomes if outcome[1] != outcome[2]]), "\n".join(
        differences
    )


@pytest.mark.parametrize(
    ("source", "is_refused"),
    [
        ("WHERE EXISTS (SELECT 1 FROM extended WHERE a = b)", True),
        ("WHERE EXISTS (SELECT 1 FROM wildcard WHERE a = b)", True),
        ("NATURAL JOIN extended", True),
        ("WHERE EXISTS (SELECT 1 FROM extended WHERE a = other.b)", False),
    ],
)
def test_added_column_does_not_change_the_rows_of_a_view(connection, source, is_refused):
    connection.execute(f"""DROP TABLE IF EXISTS extended, other CASCADE;
        CREATE TABLE extended AS SELECT 1 AS a; CREATE TABLE other AS SELECT 1 AS a, 1 AS b;
        CREATE VIEW wildcard AS TABLE extended; CREATE VIEW matches AS SELECT count(*) FROM other {source}""")
    outcome = run_statement(connection, "ALTER TABLE extended ADD b int")
    assert connection.execute("TABLE matches").fetchall() == [(1,)]
    assert outcome == ("2BP01" if is_refused else ("ALTER TABLE", []))


@pytest.mark.parametrize("source", ["VALUES ($1, $2, $3)", "SELECT $1, $2, $3"])
def test_parameters_get_the_types_of_their_columns(connection, source):
    connection.execute("CREATE OR REPLACE TABLE typed (id bigint, day date, amount numeric(6,2))")
    connection.pgconn.prepare(b"s", f"INSERT INTO typed {source}".encode())
    description = connection.pgconn.describe_prepared(b"s")
    assert [description.param_type(index) for index in range(3)] == [20, 1082, 1700]
    assert connection.pgconn.exec_prepared(b"s", [b"1", None, b"2.345"]).command_status == b"INSERT 0 1"
    assert run_statement(connection, "TABLE typed")[1] == [[b"1", None, b"2.35"]]


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("CREATE TABLE t (id int NOT NULL UNIQUE)", "UNIQUE"),
        ("CREATE TABLE t (id int DEFAULT 1 CHECK (id > 0))", "CHECK"),
        ("CREATE TABLE t (id int, PRIMARY KEY (id))", "PRIMARY KEY"),
        ("CREATE TABLE t (id serial)", "serial"),
        ("CREATE TABLE t (name char(3))", "CHAR"),
        ("CREATE TABLE t (at timestamp(0))", "TIMESTAMP"),
        ("CREATE UNIQUE INDEX ON t (id)", "unique index"),
        ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "ON CONFLICT"),
        ("ALTER TABLE t ALTER COLUMN id TYPE text", "ALTER COLUMN"),
        ("ALTER TABLE t ADD UNIQUE (id)", "UNIQUE"),
    ],
)
def test_what_is_not_enforced_is_refused_by_name(connection, sql, name):
    with raises_sqlstate("0A000", name):
        connection.execute(sql)
