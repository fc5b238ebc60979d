"""Real clients upload rows, and files as spreadsheets save them."""

import asyncio
import csv
import gzip
import io
import struct
import subprocess
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import adbc_driver_postgresql.dbapi as adbc_postgresql
import asyncpg
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import sqlalchemy

from harness.programs import require_program
from harness.session import raises_sqlstate

ROWS = [(1, 'Zürich; "HB"\nHall €2', Decimal("1.50")), (2, None, None)]
SPREADSHEET = 'id;city;price\r\n1;"Zürich; ""HB""\nHall €2";1.5\r\n2;;\r\n'


@pytest.fixture
def cities(connection):
    connection.execute(
        "CREATE OR REPLACE TABLE cities (id int NOT NULL, city varchar(30), price numeric(6,2))"
    )
    return connection


def copy_bytes(connection, sql, content):
    with connection.cursor().copy(sql) as copy:
        copy.write(content)


def run_psql(cluster, script):
    require_program("psql")
    command = ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", cluster.get_conninfo()]
    return subprocess.run(command, input=script, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (SPREADSHEET.encode("utf-8-sig"), "HEADER match, DELIMITER ';'"),
        (SPREADSHEET.split("\r\n", 1)[1].encode("utf-8-sig"), "DELIMITER ';', ENCODING 'WIN1252'"),
        (SPREADSHEET.encode("cp1252"), "HEADER, DELIMITER ';', ENCODING 'WIN1252'"),
        (SPREADSHEET.encode("utf-16"), "HEADER, DELIMITER ';'"),
        (SPREADSHEET.encode("utf-16-be"), "HEADER, DELIMITER ';', ENCODING 'UTF16BE'"),
        (SPREADSHEET.replace("\r\n", "\r").encode(), "HEADER, DELIMITER ';'"),
        (f"sep=;\r\n{SPREADSHEET}".encode(), "HEADER"),
    ],
)
def test_spreadsheet_loads(cities, content, options):
    copy_bytes(cities, f"COPY cities FROM STDIN (FORMAT csv, {options})", content)
    assert cities.execute("TABLE cities").fetchall() == ROWS


@pytest.mark.parametrize(
    ("content", "sqlstate", "message"),
    [
        (
            SPREADSHEET.encode(),
            "22P04",
            "line 1: missing data for column \"city\"; the data seems to need DELIMITER ';'",
        ),
        (b'a,b,c\n1,"x\ny",1\n2,Z\xfcrich,1\n', "22021", 'line 4: column "city": invalid byte sequence'),
        ("a,b,c\n".encode("utf-16-le"), "22021", "UTF16LE"),
        (b'a,b,c\n1,x,"1,5"\nx,x,1\n', "22P02", 'line 2: column "price"'),
        (b'a,b,c\n1,x,1\n2,"x,1\n3,x,1\n', "22P04", "line 3: unterminated CSV quoted field"),
        (b"a,b,c\n1,x,1,\n", "22P04", "line 2: extra data"),
        (b"a,b,c\n1,x\ry,1\n", "22P04", "line 2: a value has a carriage return"),
        (b"a,b,c\n1,x,1\n\\.\n2,x,1\n", "22P04", "line 4: data follows the end-of-data marker"),
        (
            b"a,b,c\n" + b"1,x,1\n" * 200_000 + b",x,1\n" + b"1,x\n" * 200_000,
            "23502",
            "line 200002: null value",
        ),
        (b"a,b,c\n1," + b"x" * 31 + b",1\n", "22001", "line 2: value too long"),
        (b'a,b,c\n1,"' + b"x,1\n" * 5_000_000, "54000", "line 2: the row exceeds"),
        (b"a,b,c\n" + b"," * 20_000_000, "22P04", "line 2: extra data after last expected column"),
    ],
    ids=lambda value: "data" if isinstance(value, bytes) else value,
)
def test_error_names_the_line_and_loads_nothing(cities, content, sqlstate, message):
    with raises_sqlstate(sqlstate, message):
        copy_bytes(cities, "COPY cities FROM STDIN csv header", content)
    assert cities.execute("TABLE cities").fetchall() == []


@pytest.mark.parametrize(
    ("options", "content", "sqlstate"),
    [
        ("FORMAT text", b"a\\.b\n", "22P04"),
        ("FORMAT text", b"a\\.\nb\n", "22P04"),
        ("FORMAT text", b"\\.b\n", "22P04"),
        ("FORMAT csv, HEADER", b"\xfd7zXZnote\na\n", "22021"),
        ("ENCODING 'WIN1252'", b"a\x81\n", "22P05"),
        ("FORMAT binary", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\1\0\0\0\2a\0\xff\xff", "22021"),
    ],
)
def test_text_that_postgres_does_not_load_is_refused(connection, options, content, sqlstate):
    connection.execute("CREATE TEMP TABLE notes (note text)")
    with raises_sqlstate(sqlstate):
        copy_bytes(connection, f"COPY notes FROM STDIN ({options})", content)


@pytest.mark.parametrize(
    ("element_oid", "lower_bound", "sqlstate"), [(20, 1, "42804"), (701, 0, "0A000"), (701, 2, "0A000")]
)
def test_binary_array_with_another_header_is_refused(connection, element_oid, lower_bound, sqlstate):
    def copy_array(element_oid, lower_bound):
        array = struct.pack("!6id", 1, 0, element_oid, 1, lower_bound, 8, 1.5)
        content = b"PGCOPY\n\xff\r\n" + bytes(9) + struct.pack("!hi", 1, len(array)) + array + b"\xff\xff"
        copy_bytes(connection, "COPY readings FROM STDIN (FORMAT binary)", content)

    connection.execute("CREATE TEMP TABLE readings (samples double precision[])")
    copy_array(701, 1)
    with raises_sqlstate(sqlstate):
        copy_array(element_oid, lower_bound)
    assert connection.execute("TABLE readings").fetchall() == [([1.5],)]


@pytest.mark.parametrize(
    "content",
    [SPREADSHEET.encode("utf-16-le"), gzip.compress(SPREADSHEET.encode(), mtime=0)],
    ids=["UTF-16", "gzip"],
)
def test_file_of_which_psql_sends_only_a_prefix_is_refused(cluster, cities, tmp_path, content):
    (path := tmp_path / "cities.csv").write_bytes(content)
    assert "incomplete header" in run_psql(cluster, f"\\copy cities FROM '{path}' csv header").stderr


def test_row_size_error_names_the_line(connection):
    connection.execute("CREATE TEMP TABLE notes (note text)")
    with raises_sqlstate("54000", "line 2: a row of"):
        copy_bytes(connection, "COPY notes FROM STDIN", b"short\n" + b"x" * 9_000_000)


def test_empty_binary_input_is_refused(cities):
    with raises_sqlstate("22P04"):
        copy_bytes(cities, "COPY cities FROM STDIN (FORMAT binary)", b"")


@pytest.mark.parametrize("prepare", [False, True])
def test_failed_delivery_of_returned_rows_inserts_nothing(cluster, cities, prepare):
    path = cluster.state_directory / "store/exports/zero_bytes.parquet"
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({"note": ["\0"]}), path)
    cities.execute(f"CREATE OR REPLACE EXTERNAL TABLE zero_bytes LOCATION '{path}'")
    with raises_sqlstate("22021", "the text format cannot hold"):
        cities.execute("INSERT INTO cities SELECT 1, note FROM zero_bytes RETURNING city", prepare=prepare)
    assert cities.execute("SELECT id FROM cities").fetchall() == []


def test_literal_with_digit_separators_is_inserted(cities):
    assert cities.execute("INSERT INTO cities VALUES (1_000) RETURNING id").fetchall() == [(1000,)]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_large_file_keeps_its_rows(connection, encoding):
    rows = [(index, '😀"\r\n,' * (index % 7 + 1)) for index in range(100_000)] + [(100_000, "x" * 7_000_000)]
    text = io.StringIO()
    csv.writer(text).writerows(rows)
    connection.execute("CREATE TEMP TABLE notes (id int, note text)")
    copy_bytes(connection, "COPY notes FROM STDIN csv", text.getvalue().encode(encoding))
    assert connection.execute("SELECT * FROM notes ORDER BY id").fetchall() == rows


def test_psql_copies_a_file_and_inline_data(cluster, cities, tmp_path):
    (tmp_path / "cities.csv").write_bytes(SPREADSHEET.encode("utf-8-sig"))
    script = f"\\copy cities FROM '{tmp_path}/cities.csv' csv header delimiter ';'\n"
    script += "COPY cities (id) FROM STDIN;\n3\n\\.\n"
    assert run_psql(cluster, script).stdout.splitlines() == ["COPY 2", "COPY 1"]
    assert cities.execute("SELECT * FROM cities ORDER BY id").fetchall() == [*ROWS, (3, None, None)]


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_utf16_that_psql_has_truncated_is_refused(cluster, cities, tmp_path, encoding):
    (tmp_path / "cities.csv").write_bytes(f"\ufeff{SPREADSHEET}".encode(encoding))
    assert (
        "iconv"
        in run_psql(cluster, f"\\copy cities FROM '{tmp_path}/cities.csv' csv header delimiter ';'").stderr
    )


@pytest.mark.parametrize("method", [None, "multi"])
def test_pandas_writes_a_frame(cluster, method):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst@127.0.0.1:{cluster.port}/any")
    columns = {
        "Tracking Number": ["KF'1", None],
        "claim": [1.5, None],
        "is_paid": [True, False],
        "filed_at": [datetime(2026, 1, 2, 3, 4, 5, 6), None],
    }
    frame = pd.DataFrame({name: values * 3000 for name, values in columns.items()})
    frame[:10].to_sql("frame", engine, if_exists="replace", method=method)
    frame[10:].to_sql("frame", engine, if_exists="append", method=method)
    stored = pd.read_sql_table("frame", engine, index_col="index").sort_index().reset_index(drop=True)
    pd.testing.assert_frame_equal(stored, frame, check_column_type=False)
    engine.dispose()


def test_sqlalchemy_reflects_what_it_has_declared(cluster):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst@127.0.0.1:{cluster.port}/any")
    column = sqlalchemy.Column(
        "code", sqlalchemy.String(5), nullable=False, server_default="new", comment="A code"
    )
    sqlalchemy.Table("declared", sqlalchemy.MetaData(), column, comment="A table").create(engine)
    [reflected] = sqlalchemy.inspect(engine).get_columns("declared")
    assert [str(reflected[key]) for key in ("type", "nullable", "default", "comment")] == [
        "VARCHAR(5)",
        "False",
        "'new'",
        "A code",
    ]
    assert sqlalchemy.inspect(engine).get_table_comment("declared") == {"text": "A table"}
    assert (
        run_psql(cluster, "\\d+ declared").stdout
        == "code|character varying(5)||not null|'new'|extended|||A code\n"
    )
    engine.dispose()


@pytest.mark.parametrize("is_temporary", [False, True])
def test_adbc_ingests_a_table(cluster, is_temporary):
    columns = {
        "id": pa.array([1, None], pa.int16()),
        "label": ["é" * 200, None],
        "weight": [float("inf"), 0.1],
        "content": [b"\0\xff", None],
        "is_paid": [True, None],
        "day": [date(1999, 12, 31), None],
        "instant": [datetime(2026, 3, 1, 12, tzinfo=UTC), None],
        "duration": [timedelta(seconds=5, microseconds=1), None],
        "price": [Decimal("-12.50"), None],
    }
    # Its messages are larger than any other kind may be.
    table = pa.concat_tables([pa.table(columns)] * 20_000).combine_chunks()
    with adbc_postgresql.connect(cluster.get_conninfo()) as client, client.cursor() as cursor:
        assert cursor.adbc_ingest("ingested", table, mode="replace", temporary=is_temporary) == 40_000
        cursor.adbc_ingest("ingested", table[:2], mode="append", temporary=is_temporary)
        keys = ", ".join(columns)
        cursor.execute(f"CREATE OR REPLACE TABLE counts AS SELECT *, count(*) FROM ingested GROUP BY {keys}")
        client.commit()
    assert cluster.fetch_rows("SELECT * FROM counts ORDER BY id") == [
        (*row.values(), 20_001) for row in table[:2].to_pylist()
    ]


def test_asyncpg_pool_writes_rows(cluster, cities):
    async def write_rows():
        async with asyncpg.create_pool(
            host="127.0.0.1", port=cluster.port, user="analyst", min_size=1, max_size=1
        ) as pool:
            await pool.executemany("INSERT INTO cities VALUES ($1, $2, $3)", ROWS)
            await pool.copy_records_to_table("cities", records=ROWS)
            assert await pool.fetchval("INSERT INTO cities (id) VALUES ($1) RETURNING id + 1", 3) == 4
            return [tuple(row) for row in await pool.fetch("SELECT * FROM cities ORDER BY id")]

    assert asyncio.run(write_rows()) == [ROWS[0], ROWS[0], ROWS[1], ROWS[1], (3, None, None)]


def test_copy_in_the_extended_protocol(cities):
    for content, status in [(b"x\n", None), (b"1\n", b"COPY 1")]:
        cities.pgconn.exec_params(b"COPY cities (id) FROM STDIN", [])
        cities.pgconn.put_copy_data(content)
        cities.pgconn.put_copy_end()
        assert (cities.pgconn.get_result().command_status or None) == status
        assert cities.pgconn.get_result() is None
    assert cities.execute("SELECT id FROM cities").fetchall() == [(1,)]


def test_long_values_list(cities):
    rows = [(index, f"city {index}", Decimal(index % 1000) / 4) for index in range(25_000)]
    cities.execute("INSERT INTO cities VALUES " + ", ".join("({}, '{}', {})".format(*row) for row in rows))
    assert cities.execute("SELECT * FROM cities ORDER BY id").fetchall() == rows


def test_volatile_default_may_have_several_kilobytes(connection):
    connection.execute("CREATE TEMP TABLE padded (id int, pad text DEFAULT repeat(md5(random()::text), 100))")
    with connection.cursor().copy("COPY padded (id) FROM STDIN") as copy:
        copy.write(b"1\n" * 10_000)
    connection.execute("INSERT INTO padded (id) VALUES " + ", ".join(["(2)"] * 10_000))
    connection.execute("INSERT INTO padded VALUES " + ", ".join(["(3, DEFAULT)"] * 10_000))
    sql = "SELECT count(DISTINCT left(pad, 32)), min(length(pad)) FROM padded"
    assert connection.execute(sql).fetchall() == [(30_000, 3200)]


def test_read_only_transaction_adds_rows_only_to_a_temporary_table(connection, cities):
    connection.execute("CREATE TEMP TABLE notes (id int); SET default_transaction_read_only = on")
    connection.execute("INSERT INTO notes VALUES (1); INSERT INTO notes SELECT id FROM shipments")
    with connection.cursor().copy("COPY notes FROM STDIN") as copy:
        copy.write(b"4\n")
    assert connection.execute("SELECT sum(id) FROM notes").fetchall() == [(8,)]
    for sql in [
        "INSERT INTO cities DEFAULT VALUES",
        "COPY (INSERT INTO cities DEFAULT VALUES RETURNING 1) TO STDOUT",
        "TRUNCATE notes",
    ]:
        with raises_sqlstate("25006"):
            connection.execute(sql)
    connection.execute("RESET ALL")


def test_adbc_runs_statements_that_it_wraps_in_copy(cluster):
    url = f"postgresql://analyst@127.0.0.1:{cluster.port}/plimsoll"
    with adbc_postgresql.connect(url) as client, client.cursor() as cursor:
        cursor.execute("CREATE TEMP TABLE parcels (weight int)")
        cursor.execute("INSERT INTO parcels VALUES (1), (2) RETURNING weight + 1")
        assert sorted(cursor.fetchall()) == [(2,), (3,)]
        cursor.execute("SELECT set_config('application_name', 'scale', false)")
        assert cursor.fetchall() == [("scale",)]
        cursor.execute("SELECT sum(weight)::int, current_setting('application_name') FROM parcels")
        assert cursor.fetchall() == [(3, "scale")]


def test_insert_in_a_copy_needs_returning_and_stdout(connection):
    connection.execute("CREATE TEMP TABLE notes (note text)")
    with connection.cursor().copy("COPY (INSERT INTO notes VALUES ('a') RETURNING note) TO STDOUT") as copy:
        assert list(copy.rows()) == [("a",)]
    for sql in [
        "COPY (INSERT INTO notes VALUES ('b')) TO STDOUT",
        "COPY (INSERT INTO notes VALUES ('b') RETURNING note) TO 'a.csv'",
    ]:
        with raises_sqlstate("0A000"):
            connection.execute(sql)
    assert connection.execute("TABLE notes").fetchall() == [("a",)]


@pytest.mark.parametrize("encoding", ["BIG5", "GB18030", "GBK", "EUC_JP", "SJIS", "EUC_KR", "UHC"])
def test_upload_decodes_every_character_as_postgres_does(connection, postgres, encoding):
    pairs = [bytes([first, second]) for first in range(0x81, 0xFF) for second in range(0x40, 0xFF)]
    codes = pairs + [b"\x8f" + pair for pair in pairs if encoding == "EUC_JP"] + [b"\x81\x35\xf4\x37"]
    postgres.execute(
        """CREATE OR REPLACE FUNCTION pg_temp.decode_code(code bytea, encoding name) RETURNS text
        LANGUAGE plpgsql AS
        'BEGIN RETURN convert_from(code, encoding); EXCEPTION WHEN data_exception THEN RETURN NULL; END'"""
    )
    rows = postgres.execute("SELECT c, pg_temp.decode_code(c, %s) FROM unnest(%s) c", [encoding, codes])
    # PostgreSQL loses seven characters of Big5.
    expected = [(code, text) for code, text in rows if text not in (None, "\ufffd")]
    content = b"".join(b'%d,"%b"\n' % (index, code) for index, (code, _) in enumerate(expected))
    connection.execute("CREATE OR REPLACE TABLE characters (position int, text text)")
    with connection.cursor().copy(f"COPY characters FROM STDIN (FORMAT csv, ENCODING '{encoding}')") as copy:
        # The pieces also end within codes.
        for start in range(0, len(content), 7):
            copy.write(content[start : start + 7])
    texts = connection.execute("SELECT text FROM characters ORDER BY position").fetchall()
    assert texts == [(text,) for _, text in expected]


def test_utf16_of_one_column_of_which_psql_sends_a_letter_is_refused(cluster, cities, tmp_path):
    (path := tmp_path / "ids.csv").write_bytes("id\n1\n2\n".encode("utf-16-le"))
    assert "incomplete header" in run_psql(cluster, f"\\copy cities (id) FROM '{path}' csv header").stderr
    copy_bytes(cities, "COPY cities (id) FROM STDIN (FORMAT csv, HEADER)", b"number")


@pytest.mark.parametrize(
    ("options", "severity"),
    [("csv header", "ERROR"), ("csv encoding 'UTF16BE'", "ERROR"), ("csv", "WARNING")],
)
def test_big_endian_utf16_of_which_psql_sends_nothing_is_reported(
    cluster, cities, tmp_path, options, severity
):
    (path := tmp_path / "cities.csv").write_bytes("id,city,price\n1,Bern,2\n".encode("utf-16-be"))
    stderr = run_psql(cluster, f"\\copy cities FROM '{path}' {options}").stderr
    assert severity in stderr
    assert "iconv" in stderr


def test_empty_upload_loads_no_rows(cluster, cities):
    copy_bytes(cities, "COPY cities FROM STDIN (FORMAT csv, HEADER)", b"")
    for script in [
        "COPY cities FROM STDIN;\n\\.\n",
        "\\copy cities FROM PROGRAM 'echo id,city,price' csv header",
    ]:
        result = run_psql(cluster, script)
        assert (result.stdout, "WARNING" in result.stderr) == ("COPY 0\n", False)


def test_adbc_reports_the_failed_commit_of_returned_rows(cluster):
    """The rows exceed the connection's buffers, so the commit waits for the client."""
    cluster.execute("CREATE OR REPLACE TABLE returned (note text)")
    url = f"postgresql://analyst@127.0.0.1:{cluster.port}/plimsoll"
    with adbc_postgresql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.execute("INSERT INTO returned SELECT repeat(md5(value::text), 8) FROM numbers RETURNING note")
        cluster.execute("ALTER TABLE returned ADD COLUMN priority int DEFAULT 3")
        with pytest.raises((adbc_postgresql.Error, OSError, pa.ArrowException), match="returned"):
            cursor.fetch_arrow_table()
    with adbc_postgresql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.execute("INSERT INTO returned VALUES ('a') RETURNING priority")
        assert cursor.fetchall() == [(3,)]
        assert cluster.fetch_rows("TABLE returned") == [("a", 3)]
