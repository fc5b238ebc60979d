"""Scripts that define and write relations give PostgreSQL's command tags, rows and SQLSTATEs."""

import psycopg
import pytest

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


def run_statement(connection, sql):
    try:
        cursor = connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    result = cursor.pgresult
    rows = [
        [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)
    ]
    return cursor.statusmessage, rows


@pytest.mark.parametrize("script", [SCHEMAS, RENAMES], ids=["schemas", "renames"])
def test_script_has_the_outcomes_of_postgres(empty_cluster, postgres, script):
    statements = script.strip().replace("\n    ", " ").splitlines()
    with empty_cluster.connect() as connection:
        outcomes = [(sql, run_statement(connection, sql), run_statement(postgres, sql)) for sql in statements]
    assert not (differences := [str(outcome) for outcome in outcomes if outcome[1] != outcome[2]]), "\n".join(
        differences
    )
