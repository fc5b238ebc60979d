"""A role without SELECT on a table gets none of its rows, by any statement or protocol."""

import adbc_driver_flightsql.dbapi as flight_sql
import pytest

from harness.roles import PASSWORD
from harness.session import fetch_with_id, raises_sqlstate

RESTRICTION = "REVOKE ALL ON salaries FROM PUBLIC; GRANT SELECT ON salaries TO hannah"
TOTAL = [(21006,)]


@pytest.fixture(autouse=True)
def create_users(sessions):
    sessions.create_users(hannah="ROLE writer", walter="ROLE writer", rita="")


def test_queries_of_any_form_are_denied(sessions, cluster):
    assert sessions["walter"].execute("SELECT sum(amount) FROM salaries", prepare=True).fetchall() == TOTAL
    sessions["walter"].execute("CREATE VIEW earlier AS TABLE salaries; CREATE TABLE own (n bigint)")
    sessions["admin"].execute(RESTRICTION)
    with raises_sqlstate("42501", 'role "walter" lacks SELECT'):
        sessions["walter"].execute("SELECT sum(amount) FROM salaries", prepare=True)
    sessions.check_denied(
        "walter",
        'TABLE "Salaries"',
        "TABLE plimsoll.public.salaries",
        "TABLE earlier",
        "SELECT count(*) FROM salaries",
        "SELECT * FROM salaries VERSION AS OF 0",
        "SELECT * FROM offices WHERE EXISTS (SELECT FROM salaries WHERE amount > 7002)",
        "SELECT (SELECT max(amount) FROM salaries) FROM pg_class",
        "EXPLAIN SELECT * FROM salaries WHERE amount > 7002",
        "COPY salaries TO STDOUT",
        "COPY salaries TO 'copy.csv'",
        "CREATE TABLE copied AS TABLE salaries",
        "CREATE VIEW later AS TABLE salaries",
        "INSERT INTO own VALUES ((SELECT max(amount) FROM salaries))",
        "INSERT INTO own VALUES (1) RETURNING (SELECT max(amount) FROM salaries)",
        "DECLARE held CURSOR WITH HOLD FOR TABLE salaries",
        "GRANT SELECT ON salaries TO walter",
        "SET ROLE hannah",
        "ALTER VIEW earlier OWNER TO hannah",
        "ALTER VIEW earlier OWNER TO admin",
        "REASSIGN OWNED BY walter TO plimsoll",
    )
    uri = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with (
        flight_sql.connect(uri, {"username": "walter", "password": PASSWORD}, autocommit=True) as client,
        client.cursor() as cursor,
        pytest.raises(flight_sql.Error, match="42501"),
    ):
        cursor.execute("TABLE salaries")
    assert sessions.fetch_rows("hannah", "SELECT sum(amount) FROM salaries") == TOTAL
    with raises_sqlstate("2BP01", "rights of its owner"):
        sessions["admin"].execute("DROP USER walter")


def test_view_lends_its_owners_rights_only_to_its_own_text(sessions):
    sessions["admin"].execute(RESTRICTION)
    sessions["hannah"].execute("CREATE VIEW total AS SELECT sum(amount) FROM salaries")
    sessions.check_denied("rita", "TABLE total")
    sessions["hannah"].execute("GRANT SELECT ON total TO rita")
    assert sessions.fetch_rows("rita", "TABLE total") == TOTAL
    sessions.check_denied(
        "rita",
        "SELECT * FROM total, salaries",
        "SELECT * FROM total, (WITH salaries AS (SELECT 1) SELECT * FROM salaries) AS hidden, salaries",
        "WITH salaries AS (SELECT * FROM salaries) SELECT * FROM total, salaries",
    )
    sessions["admin"].execute("REVOKE SELECT ON salaries FROM hannah")
    sessions.check_denied("rita", "TABLE total")
    sessions.check_denied("admin", "TABLE total")


def test_external_tables_do_not_reach_its_files(sessions, config):
    sessions["walter"].execute("CREATE EXTERNAL TABLE earlier LOCATION 'Salaries'")
    sessions["admin"].execute(RESTRICTION)
    path = config.data / "Salaries/part.parquet"
    locations = ["Salaries", "Salaries/", "./Salaries//part.parquet", path, f"file://{path}", config.data]
    statements = [f"CREATE EXTERNAL TABLE files LOCATION '{location}'" for location in locations]
    sessions.check_denied("walter", "TABLE earlier", *statements)
    sessions["walter"].execute("CREATE EXTERNAL TABLE unrestricted LOCATION 'offices.parquet'")
    assert sessions.fetch_rows("rita", "SELECT count(*) FROM unrestricted") == [(2,)]


def test_what_derives_from_it_is_not_granted_to_all_readers(sessions, tmp_path):
    sessions["admin"].execute(RESTRICTION)
    query_id, _ = fetch_with_id(sessions["hannah"], "TABLE salaries")
    exports = tmp_path / "store/exports"
    sessions["hannah"].execute(f"""
        CREATE TABLE copied AS TABLE salaries;
        CREATE TEMP TABLE scratch (office_id int, amount int);
        INSERT INTO scratch TABLE salaries;
        CREATE TABLE saved AS SELECT * FROM query_result('{query_id}');
        CREATE TABLE replaced AS TABLE offices;
        CREATE OR REPLACE TABLE replaced AS TABLE salaries;
        CREATE EXTERNAL TABLE files LOCATION 'Salaries';
        CREATE TABLE unrestricted AS TABLE offices;
        COPY offices TO 'offices.parquet';
        COPY (SELECT * FROM query_result('{query_id}')) TO 'saved.parquet'""")
    sessions["hannah"].execute("CREATE TABLE indirect AS TABLE scratch; ALTER TABLE copied RENAME TO renamed")
    sessions["hannah"].execute("BEGIN; COPY salaries TO 'hr/salaries.parquet'; ROLLBACK")
    for name in ["renamed", "saved", "replaced", "files", "indirect"]:
        sessions.check_denied("rita", f"TABLE {name}")
        assert sessions.fetch_rows("hannah", f"SELECT sum(amount) FROM {name}") == TOTAL
    for name in ["hr", "hr/salaries.parquet", "saved.parquet"]:
        sql = f"CREATE OR REPLACE TEMP EXTERNAL TABLE exported LOCATION '{exports}/{name}'"
        sessions.check_denied("walter", sql)
        sessions["hannah"].execute(sql)
    sessions["walter"].execute(
        f"TABLE unrestricted; CREATE EXTERNAL TABLE o LOCATION '{exports}/offices.parquet'"
    )
    sessions["hannah"].execute(f"GRANT READ ON LOCATION '{exports}/saved.parquet' TO walter")
    sessions["walter"].execute(sql)


def test_nearest_location_decides(sessions, tmp_path):
    exports = tmp_path / "store/exports"
    sessions["admin"].execute(f"REVOKE ALL ON LOCATION '{exports}' FROM PUBLIC")
    sessions["admin"].execute(f"GRANT READ, WRITE ON LOCATION '{exports}/hr/' TO hannah")
    sessions["hannah"].execute(
        f"COPY offices TO 'hr/a.parquet'; CREATE EXTERNAL TABLE a LOCATION '{exports}/hr'"
    )
    sessions.check_denied("hannah", "COPY offices TO 'hr2/a.parquet'")
    sessions.check_denied(
        "walter",
        "COPY offices TO 'hr/b.parquet'",
        f"CREATE EXTERNAL TABLE b LOCATION '{exports}/hr/a.parquet'",
    )


def test_schema_without_usage_hides_its_tables_from_earlier_views(sessions):
    sessions["hannah"].execute("CREATE SCHEMA hr; CREATE TABLE hr.reviews AS SELECT 1 AS score")
    sessions["walter"].execute("CREATE VIEW earlier AS TABLE hr.reviews; SET search_path = hr, public")
    sessions["hannah"].execute("REVOKE ALL ON SCHEMA hr FROM PUBLIC")
    sessions.check_denied("walter", "TABLE hr.reviews", "TABLE earlier", "CREATE TABLE hr.other (n int)")
    with raises_sqlstate("42P01"):
        sessions["walter"].execute("TABLE reviews")


def test_changes_without_select_read_no_column(sessions):
    sessions["admin"].execute("CREATE TABLE pay AS TABLE salaries; REVOKE ALL ON pay FROM PUBLIC")
    sessions["admin"].execute("GRANT INSERT, UPDATE, DELETE ON pay TO rita")
    sessions.check_denied(
        "rita",
        "UPDATE pay SET office_id = 1 RETURNING amount",
        "UPDATE pay SET office_id = 1 RETURNING pay.*",
        "UPDATE pay SET office_id = 1 RETURNING (SELECT amount)",
        "UPDATE pay SET office_id = 1 WHERE pay.amount > 0",
        "UPDATE pay SET (office_id, amount) = (SELECT 1, amount)",
        "DELETE FROM pay WHERE EXISTS (SELECT FROM offices WHERE amount > 7002)",
        "MERGE INTO pay USING offices ON amount = 7001 WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    )
    assert sessions["rita"].execute("UPDATE pay SET office_id = 1").rowcount == 3


def test_open_transaction_keeps_no_access(sessions):
    sessions["admin"].execute(f"{RESTRICTION}; CREATE TABLE pay AS TABLE salaries; GRANT hannah TO walter")
    sessions["rita"].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE offices")
    sessions["walter"].execute("BEGIN; ALTER USER walter SET search_path = public; TABLE salaries")
    sessions["admin"].execute("DROP TABLE pay; REVOKE hannah FROM walter")
    sessions.check_denied("rita", "TABLE pay")
    with raises_sqlstate("40001"):
        sessions["walter"].execute("TABLE salaries")


def test_export_needs_the_privilege_and_the_ownership_of_tables_there(sessions, tmp_path):
    exports = tmp_path / "store/exports"
    sessions["admin"].execute("CREATE ROLE hr ROLE writer; GRANT hr TO hannah")
    sessions["hannah"].execute(f"""COPY offices TO 'hr/a.parquet';
        CREATE EXTERNAL TABLE a LOCATION '{exports}/hr'; ALTER TABLE a OWNER TO hr""")
    sessions["admin"].execute(f"GRANT WRITE ON LOCATION '{exports}' TO rita")
    for name in ("walter", "rita"):
        with raises_sqlstate("42501", "would change table"):
            sessions[name].execute("COPY offices TO 'hr/b.parquet'")
        sessions[name].execute(f"COPY offices TO '{name}.parquet'")
    sessions["hannah"].execute("COPY offices TO 'hr/b.parquet'")
    sessions["admin"].execute(f"REVOKE WRITE ON LOCATION '{exports}' FROM rita")
    with raises_sqlstate("42501", "lacks WRITE"):
        sessions["rita"].execute("COPY offices TO 'later.parquet'")


def test_temporary_view_and_description_need_the_current_privileges(sessions):
    sessions["hannah"].execute("CREATE TABLE pay AS TABLE salaries")
    sessions["walter"].execute("CREATE TEMP VIEW earlier (office) AS SELECT * FROM pay ORDER BY 2")
    sessions["hannah"].execute("ALTER TABLE pay RENAME TO wages; REVOKE ALL ON wages FROM PUBLIC")
    sessions.check_denied("walter", "TABLE earlier", "CREATE TABLE shape (LIKE wages)")
    connection = sessions["walter"].pgconn
    results = [connection.prepare(b"", b"TABLE earlier"), connection.describe_prepared(b"")]
    assert b"lacks SELECT" in b"".join(result.error_message for result in results)
    sessions["hannah"].execute("GRANT SELECT ON wages TO walter")
    assert sessions.fetch_rows("walter", "SELECT sum(amount) FROM earlier") == TOTAL


def test_partition_cache_neither_serves_nor_lists_it(sessions):
    sessions["admin"].execute(f"{RESTRICTION}; CREATE TABLE pay AS TABLE salaries")
    sql = "SELECT sum(a.amount) FROM {0} a JOIN {0} b USING (amount)"
    for name in ("admin", "rita"):
        sessions[name].execute("SET partition_cache = force")
    for table in ("salaries", "pay"):
        assert sessions.fetch_rows("admin", sql.format(table)) == TOTAL
        sessions.check_denied("rita", sql.format(table))
    listing_sql = "SELECT DISTINCT lower(table_name) FROM system.partition_cache ORDER BY 1"
    assert sessions.fetch_rows("admin", listing_sql) == [("pay",), ("salaries",)]
    assert sessions.fetch_rows("rita", listing_sql) == []
