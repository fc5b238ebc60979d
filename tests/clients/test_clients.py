"""Real clients browse the catalog and read rows."""

import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc_postgresql
import pandas as pd
import pytest
import sqlalchemy

from harness.programs import require_program
from harness.session import raises_sqlstate

FIRST_SHIPMENT = (
    1,
    'Zürich, "HB"',
    Decimal("12.50"),
    date(2026, 3, 1),
    datetime(2026, 3, 1, 12, tzinfo=UTC),
    True,
    1.5,
)
SHIPMENT_TYPES = {
    "id": "integer",
    "city": "text",
    "price": "numeric(10,2)",
    "shipped_on": "date",
    "scanned_at": "timestamp with time zone",
    "is_fragile": "boolean",
    "weight": "double precision",
}


@pytest.fixture(scope="module", autouse=True)
def view(cluster):
    cluster.execute("CREATE VIEW prices AS SELECT price FROM shipments")


def run_program(*arguments):
    process = subprocess.run(arguments, capture_output=True, text=True, timeout=120)
    assert process.returncode == 0, process.stderr
    return process.stdout.splitlines()


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (r"\dt", ["public|numbers|table|plimsoll", "public|shipments|table|plimsoll"]),
        (r"\dv+", ["public|prices|view|analyst|permanent||"]),
        (r"\d shipments", [f"{name}|{sql_type}|||" for name, sql_type in SHIPMENT_TYPES.items()]),
        (r"\d+ numbers", ["value|bigint||||plain|||"]),
        (r"\d+ prices", ["price|numeric(10,2)||||extended|"]),
        (r"\dn", ["public|plimsoll"]),
        (r"\l", ["plimsoll|plimsoll|UTF8|C|C||libc|"]),
        (r"\di", []),
        (r"\df", []),
    ],
)
def test_psql(cluster, command, expected):
    assert run_program(require_program("psql"), "-XqAt", cluster.get_conninfo(), "-c", command) == expected


def test_catalog_answers_correlated_subqueries(connection):
    sql = """SELECT table_name,
        (SELECT count(*) FROM information_schema.columns c WHERE c.table_name = t.table_name),
        (SELECT count(*) FROM pg_index i WHERE i.indrelid = to_regclass(t.table_name))
        FROM information_schema.tables t ORDER BY 1"""
    assert connection.execute(sql).fetchall() == [("numbers", 1, 0), ("prices", 1, 0), ("shipments", 7, 0)]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("count(*) FROM pg_attribute WHERE attrelid = 'SHIPMENTS'::regclass", 7),
        ("count(*) FROM pg_attribute WHERE attrelid = ' Public . \"shipments\"'::regclass", 7),
        ("count(*) FROM pg_attribute WHERE attrelid = 'information_schema.schemata'::regclass", 3),
        ("'public.numbers'::regclass::text", "numbers"),
        ("'pg_catalog.pg_class'::regclass", "pg_class"),
        ("to_regclass('numbers')", "numbers"),
        ("'numbers'::regclass UNION SELECT 'numbers'::regclass", "numbers"),
        ("CASE WHEN true THEN 'numbers'::regclass END", "numbers"),
        ("coalesce(NULL, 'numbers'::regclass)", "numbers"),
        ("coalesce(to_regclass('missing'), 'numbers'::regclass)", "numbers"),
        ("(SELECT 'numbers'::regclass) || ''", "numbers"),
        (
            "to_regclass(relname) FROM pg_class WHERE relname = 'numbers' GROUP BY to_regclass(relname)",
            "numbers",
        ),
        ("to_regclass('\"NUMBERS\"')", None),
        ("to_regclass('other.numbers')", None),
        ("'INT'::regtype::text", "integer"),
        ("pg_size_pretty(10239::bigint) || pg_size_pretty(10240::bigint)", "10239 bytes10 kB"),
        ("pg_size_pretty(123456789::bigint) || pg_size_pretty(-10485248::bigint)", "118 MB-10 MB"),
        ("(SELECT 1 FROM pg_trigger ORDER BY count(*))", 1),
        ("(SELECT 1 FROM pg_trigger GROUP BY ())", 1),
        ("(WITH a AS (SELECT oid FROM pg_trigger) SELECT count(*) FROM a)", 0),
        (
            "(WITH a AS (SELECT oid FROM pg_trigger) SELECT (WITH a AS (SELECT 1 AS n) SELECT n FROM a))",
            1,
        ),
        ("1 <> ALL (SELECT oid FROM pg_trigger)", True),
        ("1 = ANY (SELECT oid FROM pg_trigger)", False),
    ],
)
def test_catalog_expression(connection, expression, expected):
    assert connection.execute(f"SELECT {expression}").fetchall() == [(expected,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM (SELECT 'pg_class'::regclass, 'int'::pg_catalog.regtype, 1) AS ids",
        "SELECT id, id::text, 'a' || ids.id, concat(id, 1) FROM (SELECT to_regclass('pg_class')) AS ids (id)",
        "WITH a AS (SELECT 'pg_class'::regclass AS id), b AS (TABLE a) SELECT id FROM b GROUP BY id",
        """WITH ids (id) AS (VALUES (NULL), ('bigint'::regtype))
            SELECT ids.*, typname, (SELECT id::text) FROM pg_type JOIN ids ON oid = id""",
        "SELECT * FROM (SELECT 'int8'::regtype AS id) AS ids, generate_series(1, 1) AS n",
        "SELECT * FROM (SELECT 1 AS k) AS a JOIN (SELECT 'date'::regtype, 1 AS k) AS b USING (k)",
        "SELECT lag('pg_class'::regclass, 0) OVER (), first_value('int'::regtype) OVER ()::text",
        "SELECT r::text, * FROM ((SELECT 1 AS k) a JOIN (SELECT 'date'::regtype AS r, 1 AS k) b USING (k)) j",
        "SELECT j.y, * FROM ((SELECT 1) a CROSS JOIN (SELECT 'pg_class'::regclass) b) j (x, y)",
        """SELECT (typnamespace::regnamespace)::text, CASE WHEN false THEN NULL ELSE oid::regtype END
            FROM pg_type WHERE oid = 23""",
        "SELECT NULL UNION ALL SELECT 'pg_class'::regclass ORDER BY 1",
        "SELECT 'text'::regtype UNION SELECT oid FROM pg_type WHERE typname = 'bool' ORDER BY 1",
        "VALUES ('text'::regtype) UNION SELECT 'int2'::regtype ORDER BY 1",
        "SELECT (SELECT id + 0 FROM (SELECT 5 AS id) AS b) FROM (SELECT 'text'::regtype AS id) AS a",
        "SELECT 'varchar(10)'::regtype, 'pg_catalog.int4'::regtype, '23'::regtype, to_regtype('missing')",
        "SELECT typname FROM pg_type WHERE oid::regtype IN (" + "'bool', " * 200 + "'int') ORDER BY 1",
        "SELECT 'pg_catalog.date'::regtype, 'PG_CATALOG.timestamptz'::regtype",
        "SELECT 'int[]'::regtype, 'INT4 [3][]'::regtype, 'varchar(3)[]'::regtype, to_regtype('_int8')",
        "SELECT 'float(10)[]'::regtype, 'char(2)[]'::regtype, 'regclass'::regtype, 'int[]'::regtype = 1007",
        """SELECT name, to_regtype(name) FROM (VALUES ('bool array'), ('dec(3, 1) ARRAY[2]'), ('"int2"[]'),
            ('timestamp(3)  with time zone[]'), ('interval day to second'), ('char varying'), ('missing[]'),
            ('pg_catalog.timestamptz[]'), ('integer[]')) AS t (name) ORDER BY length(name), ascii(name)""",
        "SELECT 'float(10)'::regtype, 'float(30)'::regtype, 'char'::regtype",
        "SELECT 'text'::regtype, * FROM generate_series(1, 1) AS n UNION SELECT 'text'::regtype, 1",
        "SELECT oid::regtype, oid::regtype::text FROM pg_type WHERE typname = 'int4'",
        "SELECT typname FROM pg_type WHERE oid::regtype IN ('float8', 'bool') ORDER BY 1",
        """SELECT typnamespace::regnamespace, typnamespace::regnamespace::text <> 'pg_catalog',
            typnamespace = 'pg_catalog'::regnamespace, typnamespace::regnamespace = 'public'::regnamespace
            FROM pg_type WHERE oid = 23""",
        "SELECT 'public'::regnamespace, 'public'::regnamespace::oid, to_regnamespace('missing')",
        """SELECT has_schema_privilege('public', 'CREATE'), has_schema_privilege(current_user, oid, 'create')
            FROM pg_namespace WHERE nspname = 'public'""",
        "SELECT typname FROM pg_type WHERE oid = 23 AND oid <> 'json'::regtype",
    ],
)
def test_object_ids_are_shown_as_in_postgres(connection, postgres, sql):
    actual, expected = (server.execute(sql) for server in (connection, postgres))
    assert [column.name for column in actual.description] == [column.name for column in expected.description]
    assert actual.fetchall() == expected.fetchall()


def test_regclass_quotes_a_keyword(empty_cluster):
    empty_cluster.execute('CREATE TABLE "order" AS SELECT 1 AS id')
    assert (
        empty_cluster.fetch_value("SELECT oid::regclass FROM pg_class WHERE relname = 'order'") == '"order"'
    )


def test_unknown_regtype_is_an_error(connection):
    with raises_sqlstate("42704"):
        connection.execute("SELECT 'missing'::regtype")


def test_regclass_and_oid_are_operands_of_one_set_operation(connection):
    assert connection.execute("SELECT 'numbers'::regclass EXCEPT SELECT oid FROM pg_class").fetchall() == []


def test_pandas_through_sqlalchemy(cluster):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst@127.0.0.1:{cluster.port}/any")
    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_schema_names() == ["information_schema", "public"]
    assert sorted(inspector.get_table_names()) == ["numbers", "shipments"]
    assert inspector.get_view_names() == ["prices"]
    assert "schemata" in inspector.get_view_names("information_schema")
    columns = inspector.get_columns("schemata", "information_schema")
    assert [column["name"] for column in columns] == ["catalog_name", "schema_name", "schema_owner"]
    assert "pg_namespace" in inspector.get_view_definition("schemata", "information_schema")
    assert inspector.get_domains() == []
    assert inspector.get_view_definition("prices") == "SELECT price FROM shipments"
    table = sqlalchemy.Table("shipments", sqlalchemy.MetaData(), autoload_with=engine)
    assert (list(table.columns.keys()), table.c.price.type.scale) == (list(SHIPMENT_TYPES), 2)
    assert pd.read_sql(table.select().where(table.c.price > 10), engine)["city"].tolist() == [
        FIRST_SHIPMENT[1]
    ]
    assert pd.read_sql_table("numbers", engine)["value"].sum() == sum(range(300_000))
    engine.dispose()


def test_jdbc(cluster):
    driver, source = (
        require_program("/usr/share/java/postgresql.jar"),
        Path(__file__).with_name("JdbcClient.java"),
    )
    url = f"jdbc:postgresql://127.0.0.1:{cluster.port}/plimsoll?user=analyst"
    assert run_program(require_program("java"), "-cp", driver, source, url) == [
        "catalogs: plimsoll;",
        "schemas: information_schema; pg_catalog; public;",
        "tables: numbers TABLE; shipments TABLE; prices VIEW;",
        "columns: id int4 0; city text 0; price numeric 2; shipped_on date 0; "
        "is_fragile bool 0; weight float8 17;",
        "primary keys:",
        "foreign keys:",
        "indexes:",
        "functions:",
        "types: true",
        "session: public 2",
        *["lookup: 12.50 2026-03-01 1.5;"] * 7,
        *["replaced: 1;"] * 7,
        *["replaced: 12.5;"] * 7,
        f"sum: {sum(range(300_000))} int8",
    ]


def test_odbc(cluster):
    require_program("odbcinst")
    import pyodbc

    options = (
        f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={cluster.port};Uid=analyst;Database=plimsoll"
    )
    with pyodbc.connect(f"{options};UseDeclareFetch=1;Fetch=9000") as client:
        cursor = client.cursor()
        assert [row.table_name for row in cursor.tables(tableType="TABLE")] == ["numbers", "shipments"]
        assert [row.column_name for row in cursor.columns("shipments")] == list(SHIPMENT_TYPES)
        assert cursor.primaryKeys("shipments").fetchall() == []
        sql = "SELECT id, city, price, shipped_on FROM shipments WHERE id = ? AND shipped_on = ?"
        assert tuple(cursor.execute(sql, 1, date(2026, 3, 1)).fetchone()) == FIRST_SHIPMENT[:4]
        assert sum(value for (value,) in cursor.execute("SELECT value FROM numbers")) == sum(range(300_000))


def test_adbc_over_the_postgres_protocol(cluster):
    with adbc_postgresql.connect(cluster.get_conninfo()) as client, client.cursor() as cursor:
        cursor.execute("SELECT id, city, shipped_on FROM shipments WHERE id = 1")
        assert cursor.fetchall() == [(1, FIRST_SHIPMENT[1], FIRST_SHIPMENT[3])]


def test_adbc_lists_objects_over_the_postgres_protocol(cluster):
    with adbc_postgresql.connect(f"postgresql://analyst@127.0.0.1:{cluster.port}/plimsoll") as client:
        [catalog] = client.adbc_get_objects(table_name_filter="numbers").read_all().to_pylist()
    [table] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert [column["column_name"] for column in table["table_columns"]] == ["value"]
    assert table["table_constraints"] == []
