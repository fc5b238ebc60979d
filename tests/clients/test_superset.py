"""The statements that Apache Superset 6.1 sends, recorded from its connection, with this data set's names."""

from datetime import UTC, datetime
from decimal import Decimal

import pytest

from harness.session import raises_sqlstate

LIST_RELATIONS = """SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname = 'public' AND c.relkind {kinds}"""
FIND_TABLE = """SELECT c.oid FROM pg_catalog.pg_class c
    LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
    WHERE (n.nspname = 'public') AND c.relname = 'shipments' AND c.relkind in ('r', 'v', 'm', 'f', 'p')"""
LIST_COLUMNS = """SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod),
    (SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid) FROM pg_catalog.pg_attrdef d
        WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef) AS DEFAULT,
    a.attnotnull, a.attrelid as table_oid, pgd.description as comment, a.attgenerated as generated,
    (SELECT json_build_object('always', a.attidentity = 'a', 'start', s.seqstart, 'increment', s.seqincrement,
            'minvalue', s.seqmin, 'maxvalue', s.seqmax, 'cache', s.seqcache, 'cycle', s.seqcycle)
        FROM pg_catalog.pg_sequence s JOIN pg_catalog.pg_class c on s.seqrelid = c."oid"
        WHERE c.relkind = 'S' AND a.attidentity != '' AND s.seqrelid =
            pg_catalog.pg_get_serial_sequence(a.attrelid::regclass::text, a.attname)::regclass::oid
    ) as identity_options
    FROM pg_catalog.pg_attribute a
    LEFT JOIN pg_catalog.pg_description pgd ON (pgd.objoid = a.attrelid AND pgd.objsubid = a.attnum)
    WHERE a.attrelid = {oid} AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum"""
EMPTY_CATALOG_QUERIES = [
    """SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid
    WHERE typname = 'hstore'""",
    """SELECT t.typname as "name", pg_catalog.format_type(t.typbasetype, t.typtypmod) as "attype",
        not t.typnotnull as "nullable", t.typdefault as "default",
        pg_catalog.pg_type_is_visible(t.oid) as "visible", n.nspname as "schema"
    FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace
    WHERE t.typtype = 'd'""",
    """SELECT t.typname as "name", pg_catalog.pg_type_is_visible(t.oid) as "visible", n.nspname as "schema",
        e.enumlabel as "label"
    FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace
    LEFT JOIN pg_catalog.pg_enum e ON t.oid = e.enumtypid WHERE t.typtype = 'e'
    ORDER BY "schema", "name", e.oid""",
    """SELECT a.attname FROM pg_attribute a JOIN (
        SELECT unnest(ix.indkey) attnum, generate_subscripts(ix.indkey, 1) ord FROM pg_index ix
        WHERE ix.indrelid = {oid} AND ix.indisprimary
    ) k ON a.attnum=k.attnum WHERE a.attrelid = {oid} ORDER BY k.ord""",
    """SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) as condef, n.nspname as conschema
    FROM pg_catalog.pg_constraint r, pg_namespace n, pg_class c
    WHERE r.conrelid = {oid} AND r.contype = 'f' AND c.oid = confrelid AND n.oid = c.relnamespace
    ORDER BY 1""",
    """SELECT i.relname as relname, ix.indisunique, ix.indexprs, a.attname, a.attnum, c.conrelid,
        ix.indkey::varchar, ix.indoption::varchar, i.reloptions, am.amname,
        pg_get_expr(ix.indpred, ix.indrelid), ix.indnkeyatts as indnkeyatts
    FROM pg_class t join pg_index ix on t.oid = ix.indrelid join pg_class i on i.oid = ix.indexrelid
    left outer join pg_attribute a on t.oid = a.attrelid and a.attnum = ANY(ix.indkey)
    left outer join pg_constraint c
        on (ix.indrelid = c.conrelid and ix.indexrelid = c.conindid and c.contype in ('p', 'u', 'x'))
    left outer join pg_am am on i.relam = am.oid
    WHERE t.relkind IN ('r', 'v', 'f', 'm', 'p') and t.oid = {oid} and ix.indisprimary = 'f'
    ORDER BY t.relname, i.relname""",
    """SELECT cons.conname as name, cons.conkey as key, a.attnum as col_num, a.attname as col_name
    FROM pg_catalog.pg_constraint cons
    join pg_attribute a on cons.conrelid = a.attrelid AND a.attnum = ANY(cons.conkey)
    WHERE cons.conrelid = {oid} AND cons.contype = 'u'""",
    """SELECT pgd.description as table_comment FROM pg_catalog.pg_description pgd
    WHERE pgd.objsubid = 0 AND pgd.objoid = {oid}""",
]
TIME_RANGE = """scanned_at >= TO_TIMESTAMP('2020-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
    AND shipped_on < TO_DATE('2030-01-01', 'YYYY-MM-DD')"""
TIME_GRAINS = {
    "DATE_TRUNC('MINUTE', scanned_at) + INTERVAL '5 SECONDS' * FLOOR(EXTRACT(SECOND FROM scanned_at) / 5)": (
        3,
        1,
        12,
    ),
    "DATE_TRUNC('WEEK', scanned_at)": (2, 23),
    "DATE_TRUNC('QUARTER', shipped_on)": (1, 1),
}


@pytest.fixture
def fetch_rows(connection):
    connection.execute('BEGIN; set search_path = "public"')
    return lambda sql: connection.execute(sql).fetchall()


def test_browsing(fetch_rows):
    assert fetch_rows("show transaction isolation level") == [("read committed",)]
    assert fetch_rows("SELECT datname FROM pg_database WHERE datistemplate = false") == [("plimsoll",)]
    schemas = fetch_rows("SELECT nspname FROM pg_namespace WHERE nspname NOT LIKE 'pg_%' ORDER BY nspname")
    assert schemas == [("information_schema",), ("public",)]
    assert sorted(fetch_rows(LIST_RELATIONS.format(kinds="in ('r', 'p')"))) == [("numbers",), ("shipments",)]
    assert fetch_rows(LIST_RELATIONS.format(kinds="IN ('v', 'm')")) == []
    [(oid,)] = fetch_rows(FIND_TABLE)
    columns = fetch_rows(LIST_COLUMNS.format(oid=oid))
    assert (len(columns), columns[2]) == (7, ("price", "numeric(10,2)", None, False, oid, None, "", None))
    for sql in EMPTY_CATALOG_QUERIES:
        assert fetch_rows(sql.format(oid=oid)) == [], sql


def test_preview_and_filters(fetch_rows):
    sql = "SELECT value AS value FROM public.numbers ORDER BY value DESC LIMIT 2 OFFSET 20"
    assert fetch_rows(sql) == [(299_979,), (299_978,)]
    sql = """SELECT id AS id, AVG(price) AS "AVG(price)", COUNT(DISTINCT price) AS "COUNT_DISTINCT(price)"
        FROM public.shipments WHERE NOT (city IS NULL OR city IN ('x')) AND city ILIKE '%RICH%'
        AND price >= 1.5 AND is_fragile IS TRUE AND NOT weight IS NULL
        GROUP BY id HAVING (COUNT(*) > 0) LIMIT 100"""
    assert fetch_rows(sql) == [(1, 12.5, 1)]


@pytest.mark.parametrize("grain", TIME_GRAINS)
def test_time_series_with_a_series_limit(fetch_rows, grain):
    source = "(SELECT * FROM shipments) AS virtual_table"
    sql = f"""SELECT {grain} AS scanned_at, id AS id, SUM(price) AS "SUM(price)" FROM {source}
        JOIN (SELECT id AS id__, SUM(price) AS mme_inner__ FROM {source} WHERE {TIME_RANGE}
            GROUP BY id ORDER BY SUM(price) DESC LIMIT 2) AS series_limit ON id = id__
        WHERE {TIME_RANGE} GROUP BY {grain}, id LIMIT 100"""
    assert fetch_rows(sql) == [(datetime(2026, *TIME_GRAINS[grain], tzinfo=UTC), 1, Decimal("12.50"))]


def test_browsing_information_schema(fetch_rows, connection):
    connection.execute('set search_path = "information_schema"')
    views = fetch_rows(LIST_RELATIONS.format(kinds="IN ('v', 'm')").replace("public", "information_schema"))
    assert {("tables",), ("columns",)} < set(views)
    [(oid,)] = fetch_rows(FIND_TABLE.replace("public", "information_schema").replace("shipments", "schemata"))
    names = [column[0] for column in fetch_rows(LIST_COLUMNS.format(oid=oid))]
    assert names == ["catalog_name", "schema_name", "schema_owner"]
    assert fetch_rows("SELECT current_schema, table_name FROM tables ORDER BY 2") == [
        ("information_schema", "numbers"),
        ("information_schema", "shipments"),
    ]
    assert fetch_rows("WITH tables AS (SELECT id FROM shipments) SELECT count(id) FROM tables") == [(2,)]
    with raises_sqlstate("3F000"):
        connection.execute("CREATE VIEW names AS SELECT table_name FROM tables")
