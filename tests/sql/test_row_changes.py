"""UPDATE, DELETE and MERGE have the tags, rows, tables and SQLSTATEs of PostgreSQL."""

import asyncio
from datetime import date
from decimal import Decimal

import asyncpg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_unordered
from harness.session import raises_sqlstate
from memory_fuzz.runner import AUDIT_ARGUMENT, find_minimum_cap_bytes

SETUP_SQL = """
CREATE TABLE t (id int NOT NULL, name varchar(5) DEFAULT 'none', price numeric(6,2), day date);
INSERT INTO t VALUES (1, 'a', 1.5, '2026-01-01'), (2, 'b', NULL, NULL), (3, NULL, 3, '2026-03-01'),
    (3, NULL, 3, '2026-03-01');
CREATE TABLE s (id bigint, label text, amount float8);
INSERT INTO s VALUES (1, 'one', 0.125), (2, 'two', 0), (2, 'two', 0), (7, 'seven', 7), (NULL, 'longest', 9);
CREATE TABLE kinds (id int, span interval, document jsonb, tags text[], ratio numeric, "file hash" text);
INSERT INTO kinds VALUES (1, '1 day', '{"a": 1}', '{x,y}', 1.50, 'h'), (2, NULL, NULL, NULL, NULL, NULL);
CREATE TABLE computed AS SELECT 1 AS id, 1.5 AS rate UNION ALL SELECT 2, 2.5;
CREATE TABLE empty (id int, label text DEFAULT 'new');
"""
UNIQUE_SOURCE = "(SELECT DISTINCT * FROM s WHERE id > 0) s"
STATEMENTS = [
    "DELETE FROM t",
    "DELETE FROM ONLY public.t WHERE public.t.id = 3 RETURNING *",
    "DELETE FROM t x WHERE x.price IS DISTINCT FROM 3 RETURNING x.*, id + 1 AS next",
    "DELETE FROM t WHERE false RETURNING id",
    "DELETE FROM empty",
    "DELETE FROM t USING s WHERE s.id = t.id",
    "DELETE FROM t USING s WHERE s.id = t.id RETURNING *",
    "DELETE FROM t USING s, kinds k JOIN computed c ON c.id = k.id WHERE s.id = t.id AND k.id = s.id",
    "DELETE FROM t USING t other WHERE t.id < other.id",
    "DELETE FROM t WHERE (id) IN (SELECT DISTINCT id FROM s)",
    "DELETE FROM t WHERE id NOT IN (SELECT id FROM s)",
    "DELETE FROM t WHERE NOT EXISTS (SELECT * FROM s WHERE s.id = t.id)",
    "DELETE FROM t WHERE price > (SELECT avg(price) FROM t) RETURNING (SELECT count(*) FROM t)",
    "WITH t AS (SELECT 2 AS id) DELETE FROM t WHERE id IN (SELECT id FROM t)",
    "DELETE FROM kinds WHERE span > '1 hour' RETURNING *",
    "UPDATE t SET id = id + 1",
    "UPDATE t SET id = price, price = id WHERE price > 0 RETURNING *",
    "UPDATE t AS x SET name = DEFAULT, price = DEFAULT, day = '2026-05-05' WHERE x.id = 1",
    "UPDATE t SET price = 1.005, name = 12 RETURNING price, name",
    "UPDATE t SET name = 'äb      ' RETURNING name || '.'",
    "UPDATE t SET (name, price) = ('z', id / 2), (day) = ROW(NULL)",
    "UPDATE t SET (name, price) = (SELECT min(label), sum(amount) FROM s WHERE s.id = t.id)",
    "UPDATE t SET (name, price) = (SELECT label, amount FROM s WHERE s.id = t.id) WHERE id <> 2",
    "UPDATE t SET (name, price) = (SELECT label, amount FROM s WHERE s.id = t.id)",
    "UPDATE t SET (name, price) = (SELECT label, amount FROM s WHERE s.id = 7)",
    "UPDATE t SET price = (SELECT amount FROM s WHERE s.id = t.id) WHERE id <> 2",
    "UPDATE t SET price = (SELECT amount FROM s WHERE s.id = t.id)",
    "UPDATE t SET name = CASE WHEN price IS NOT DISTINCT FROM 3 THEN 'x' ELSE name END",
    "UPDATE t SET name = price IS DISTINCT FROM 3 FROM computed WHERE computed.id = t.id",
    "UPDATE t SET price = 6 / (id - 2) WHERE id <> 2",
    "UPDATE t SET name = label, price = amount FROM s WHERE s.id = t.id RETURNING *",
    "UPDATE t SET id = t.id + 10 FROM s",
    "UPDATE t SET name = v.name FROM (VALUES (1, 'p'), (3, 'q')) v(id, name) WHERE v.id = t.id",
    "UPDATE t SET id = n * 10 FROM generate_series(1, 2) n WHERE n = id",
    "WITH big AS (SELECT max(amount) m FROM s) UPDATE t SET price = m FROM big RETURNING big.*, t.price",
    "UPDATE t SET id = 5 -- comment\n WHERE id = 1 -- comment",
    "UPDATE kinds SET id = 9 RETURNING *",
    """UPDATE kinds SET span = span * 2, document = '[1]', tags = '{z}', ratio = 2.250, "file hash" = 1""",
    "UPDATE computed SET rate = 0.125 WHERE id = 1 RETURNING rate",
    "UPDATE empty SET id = 1",
    "UPDATE t SET id = NULL WHERE id = 2",
    "UPDATE t SET name = 'longer'",
    "UPDATE t SET price = 10000",
    "UPDATE t SET price = 6 / (id - 2)",
    "UPDATE t SET id = 0 RETURNING 1 / id",
    "UPDATE t SET day = id",
    "UPDATE t SET id = 'x'",
    "UPDATE t SET id = 1, id = 2",
    "UPDATE t SET missing = 1",
    "UPDATE t SET t.id = 1",
    "UPDATE t x SET id = t.id",
    "UPDATE t SET id = id FROM s",
    "UPDATE t SET id = 1 FROM t",
    "UPDATE t SET id = max(id)",
    "UPDATE t SET id = row_number() OVER ()",
    "UPDATE t SET id = generate_series(1, 2)",
    "UPDATE t SET id = unnest(ARRAY[1, 2])",
    "UPDATE t SET id = 1 WHERE id",
    "UPDATE t SET id = 1 RETURNING count(*)",
    "UPDATE t SET id = 1 WHERE id > 0 RETURNING generate_series(1, 2)",
    "UPDATE t SET (id, name) = (1, 'a', 2)",
    "UPDATE t SET (id, name) = (SELECT 1)",
    'UPDATE t SET id = "row position"',
    "UPDATE t SET id = 1) + (2",
    "UPDATE t SET id = SELECT 1",
    "UPDATE t SET id = 1,",
    "UPDATE t SET id = 1 WHERE",
    "UPDATE t SET id = 1 LIMIT 1",
    "UPDATE t SET id = 1 FROM s ORDER BY 1",
    "UPDATE t SET id = 1 RETURNING id WHERE id = 1",
    "UPDATE t SET id = 1 RETURNING id UNION SELECT 1, 2, 3",
    "UPDATE missing SET id = 1",
    "DELETE FROM t LIMIT 1",
    "DELETE FROM t id = 1",
    "DELETE FROM t WHERE id = 1, id = 2",
    "DELETE t",
    f"""MERGE INTO t USING {UNIQUE_SOURCE} ON s.id = t.id WHEN MATCHED THEN UPDATE SET price = amount
        WHEN NOT MATCHED THEN INSERT (id, price) VALUES (id, amount)""",
    f"""MERGE INTO t x USING {UNIQUE_SOURCE} ON s.id = x.id WHEN MATCHED AND amount = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET price = 1 / amount WHEN NOT MATCHED THEN DO NOTHING""",
    """MERGE INTO t USING s ON s.id = t.id WHEN MATCHED AND s.id = 2 THEN DO NOTHING WHEN MATCHED THEN DELETE
        WHEN NOT MATCHED AND 1 / amount > 0.125 THEN INSERT VALUES (s.id, DEFAULT, 1, '2026-07-07')
        WHEN NOT MATCHED THEN INSERT VALUES (0)""",
    """MERGE INTO t USING s JOIN computed c ON c.id = s.id ON CASE WHEN rate < 2 THEN s.id END = t.id
        WHEN MATCHED AND CASE WHEN rate > 0 THEN true END THEN UPDATE SET (name, price) = (label, rate)""",
    """MERGE INTO t USING computed c ON c.id = t.id
        WHEN MATCHED AND t.id = 1 THEN UPDATE SET price = (SELECT amount FROM s WHERE s.id = t.id)
        WHEN MATCHED THEN DELETE""",
    """MERGE INTO t USING computed c ON c.id = t.id
        WHEN MATCHED AND t.id = 1 THEN UPDATE SET (name, price) = (SELECT label, 1 FROM s WHERE s.id = t.id)
        WHEN MATCHED AND EXISTS (SELECT FROM s WHERE s.id = c.id) THEN DELETE""",
    "MERGE INTO t USING (VALUES (3)) v(id) ON v.id = t.id WHEN MATCHED THEN UPDATE SET name = 'both'",
    "MERGE INTO t USING (SELECT 8 AS id) v ON v.id < t.id WHEN NOT MATCHED THEN INSERT VALUES (v.id)",
    "MERGE INTO empty USING s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    "MERGE INTO empty e USING s ON e.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (id, label)",
    "MERGE INTO t USING s ON true WHEN MATCHED THEN DO NOTHING",
    f"""MERGE INTO kinds k USING {UNIQUE_SOURCE} ON s.id = k.id WHEN MATCHED THEN UPDATE SET id = -k.id
        WHEN NOT MATCHED THEN INSERT VALUES (id, '2 days', '{{}}', ARRAY[label], 0.10)""",
    "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED THEN DELETE",
    "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED THEN UPDATE SET price = amount",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (1, label)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (t.id)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT (id, id) VALUES (1, 2)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT (id) VALUES (1, 2)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (1), (2)",
    "MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED THEN DELETE",
    "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING",
    "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED AND amount THEN DELETE",
    "MERGE INTO t USING t ON true WHEN MATCHED THEN DELETE",
    "MERGE INTO t USING s ON s.id = t.id",
    "UPDATE t SET id = 1 RETURNING DISTINCT id",
    "UPDATE t SET id = 1 FROM s WINDOW w AS ()",
    "DELETE FROM t USING s GROUP BY 1",
    "DELETE FROM t WHERE generate_series(1, 2) = id",
    "UPDATE t SET id = 1 RETURNING row_number() OVER ()",
    "UPDATE kinds SET tags = tags || 'z'::text RETURNING tags[3], document -> 'a'",
]


@pytest.fixture(scope="module")
def clients(cluster, postgres):
    with cluster.connect() as connection:
        for client in (connection, postgres):
            client.execute(SETUP_SQL)
        yield connection, postgres


@pytest.fixture
def transaction(clients):
    with clients[0].transaction(force_rollback=True):
        yield clients[0]


@pytest.mark.parametrize("sql", STATEMENTS)
def test_statement_has_the_outcome_of_postgres(clients, sql):
    tables = [table for table in ("t", "kinds", "computed", "empty") if table == "t" or table in sql]
    statements = ["BEGIN", sql, *(f"TABLE {table}" for table in tables), "ROLLBACK"]
    actual, expected = ([run_unordered(client, statement) for statement in statements] for client in clients)
    assert actual == expected


@pytest.mark.parametrize(
    "sql",
    [
        "DELETE FROM t WHERE id = 1; TRUNCATE t; INSERT INTO t VALUES (5)",
        "DELETE FROM t WHERE price IS NULL; ALTER TABLE t ALTER price SET NOT NULL",
        "UPDATE t SET id = 5; DROP TABLE t; CREATE TABLE t AS SELECT 6 AS id",
    ],
)
def test_transaction_does_not_conflict_with_its_own_deletion(clients, sql):
    statements = ["BEGIN", *sql.split(";"), "TABLE t", "ROLLBACK"]
    actual, expected = ([run_unordered(client, statement) for statement in statements] for client in clients)
    assert actual == expected


def test_merge_has_the_clauses_of_postgres_17(transaction):
    cursor = transaction.execute(f"""MERGE INTO t USING {UNIQUE_SOURCE} ON s.id = t.id AND s.id <> 2
        WHEN MATCHED THEN UPDATE SET name = label
        WHEN NOT MATCHED BY TARGET AND id > 2 THEN INSERT VALUES (id)
        WHEN NOT MATCHED BY SOURCE AND id = 2 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET id = -id
        RETURNING t.id, name, merge_action(), label""")
    assert sorted(cursor) == [
        (-3, None, "UPDATE", None),
        (-3, None, "UPDATE", None),
        (1, "one", "UPDATE", "one"),
        (2, "b", "DELETE", None),
        (7, "none", "INSERT", "seven"),
    ]
    assert cursor.statusmessage == "MERGE 5"
    assert [column.name for column in cursor.description] == ["id", "name", "merge_action", "label"]
    assert sorted(transaction.execute("SELECT id FROM t")) == [(-3,), (-3,), (1,), (7,)]


def test_returned_volatile_values_are_the_stored_ones(transaction):
    returned = transaction.execute("UPDATE s SET amount = random() RETURNING amount").fetchall()
    assert len(set(returned)) == 5
    assert sorted(returned) == sorted(transaction.execute("SELECT amount FROM s"))


def test_parameters_get_the_types_of_their_columns(cluster, clients):
    async def run_statements():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        await connection.execute("BEGIN")
        sql = "UPDATE t SET price = $1, day = $2 WHERE id = ANY($3) RETURNING price, day, id + $4"
        rows = await connection.fetch(sql, Decimal("2.345"), date(2026, 9, 9), [1], 5)
        merge_sql = """MERGE INTO t USING (SELECT $1::int AS id) v ON v.id = t.id
            WHEN MATCHED THEN UPDATE SET price = $2 WHEN NOT MATCHED THEN INSERT VALUES (v.id, $3, $2)"""
        await connection.executemany(merge_sql, [(2, 4, "x"), (8, 5, "y")])
        rows += await connection.fetch("DELETE FROM t WHERE price > $1 AND name = $2 RETURNING id", 3, "y")
        await connection.close()
        return list(map(tuple, rows))

    assert asyncio.run(run_statements()) == [(Decimal("2.35"), date(2026, 9, 9), 6), (8,)]


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE t SET price = $1 WHERE id = $1",
        "UPDATE t SET id = $1 WHERE price = $1",
        "UPDATE t SET price = $1 WHERE id = $2 RETURNING $2",
        "UPDATE t SET id = $1, day = $2 WHERE day < $2 AND name <> $3",
        "UPDATE t SET price = $1 FROM s WHERE s.id = $1",
        "DELETE FROM t WHERE id = $1 RETURNING price + $1",
        "MERGE INTO t USING s ON t.id = $1 WHEN MATCHED THEN UPDATE SET price = $1",
        "MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND s.id > $1 THEN INSERT VALUES ($1)",
    ],
)
def test_parameters_have_the_types_of_postgres(clients, sql):
    def describe_parameters(client):
        assert client.pgconn.prepare(b"", sql.encode()).error_message == b""
        description = client.pgconn.describe_prepared(b"")
        return [description.param_type(index) for index in range(description.nparams)]

    actual, expected = map(describe_parameters, clients)
    assert actual == expected


@pytest.mark.parametrize(
    "change",
    [
        "DELETE FROM t",
        "UPDATE t SET id = 0 RETURNING id",
        "INSERT INTO t VALUES (0) RETURNING id",
        "MERGE INTO t USING computed c ON c.id = t.id WHEN MATCHED THEN DELETE",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "WITH c AS ({}) SELECT 1",
        "WITH c AS ({}) SELECT * FROM c",
        "WITH c AS ({}) DELETE FROM empty",
        "WITH c AS ({}) INSERT INTO empty VALUES (1)",
        "CREATE VIEW v AS WITH c AS ({}) SELECT 1",
        "EXPLAIN {}",
    ],
)
def test_nested_change_is_refused(transaction, template, change):
    with raises_sqlstate("0A000"):
        transaction.execute(template.format(change))


def test_copy_returns_the_changed_rows(transaction):
    with transaction.cursor().copy("COPY (DELETE FROM t WHERE id = 1 RETURNING name) TO STDOUT") as copy:
        assert list(copy.rows()) == [("a",)]
    with raises_sqlstate("0A000", "RETURNING"):
        transaction.execute("COPY (DELETE FROM t) TO STDOUT")


def test_read_only_transaction_changes_only_temporary_tables(cluster, clients):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE copied AS TABLE t; COMMIT; BEGIN READ ONLY")
        assert connection.execute("DELETE FROM copied WHERE id = 3").rowcount == 2
        with raises_sqlstate("25006"):
            connection.execute("DELETE FROM t")


@pytest.mark.parametrize(("relation", "sqlstate"), [("numbers", "42501"), ("system.queries", "3F000")])
def test_read_only_relation_is_refused(connection, relation, sqlstate):
    with raises_sqlstate(sqlstate):
        connection.execute(f"DELETE FROM {relation}")


@pytest.mark.parametrize("setting", ["force_distribution = hash", "partition_cache = force"])
def test_changes_of_many_rows_on_several_workers(freight_cluster, freight_reference, setting):
    statements = [
        "CREATE OR REPLACE TEMP TABLE copied AS SELECT parcel_id, route_id, price FROM parcels",
        "DELETE FROM copied WHERE parcel_id % 7 = 0",
        "UPDATE copied SET price = price + 1 FROM scan_events e WHERE e.parcel_id = copied.parcel_id"
        " AND e.depot_id % 9 = 0",
        """MERGE INTO copied c USING (SELECT * FROM parcels WHERE parcel_id % 3 = 0) p
            ON p.parcel_id = c.parcel_id
            WHEN MATCHED AND c.route_id % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET route_id = 0
            WHEN NOT MATCHED THEN INSERT VALUES (p.parcel_id, 1, p.price)""",
        "DELETE FROM copied USING parcels p WHERE p.parcel_id = copied.parcel_id AND p.price > 30",
    ]
    distinct_events = "SELECT DISTINCT parcel_id, 0 AS depot_id FROM scan_events WHERE depot_id % 9 = 0"
    previous_totals = None
    check_sql = "SELECT count(*), sum(parcel_id % 1000 * route_id), sum(price) FROM copied"
    with freight_cluster.connect() as connection:
        connection.execute(f"SET {setting}")
        for sql in statements:
            # DuckDB counts an updated row once for each of its matches.
            reference_sql = sql.replace("scan_events", f"({distinct_events})")
            assert (connection.execute(sql).rowcount,) == freight_reference.execute(reference_sql).fetchone()
            totals = connection.execute(check_sql).fetchone()
            assert totals == freight_reference.execute(check_sql).fetchone() != previous_totals
            previous_totals = totals


@pytest.mark.parametrize("arguments", [[], ["--refusal-probability=0.5"]])
def test_changes_stay_within_their_reservations(freight, tmp_path, arguments):
    cap_bytes, worker_arguments = find_minimum_cap_bytes(2), [AUDIT_ARGUMENT, *arguments]
    config = ClusterConfig(data=freight, memory_cap_bytes=cap_bytes, worker_arguments=worker_arguments)
    row_counts = {
        "CREATE TABLE copied AS SELECT *, row_number() OVER (ORDER BY parcel_id) n FROM parcels": 900_000,
        """UPDATE copied c SET price = p.price + 1 FROM parcels p WHERE p.tracking_number = c.tracking_number
            RETURNING c.tracking_number""": 900_000,
        """MERGE INTO copied c USING copied s ON s.n = 2 * c.n WHEN MATCHED THEN UPDATE SET price = s.price
            WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING c.*""": 900_000,
        "UPDATE copied SET tracking_number = repeat(md5(n::text), 30000) WHERE n < 9 RETURNING *": 8,
        "DELETE FROM copied WHERE n % 2 = 0 RETURNING *": 225_000,
    }
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        assert {sql: connection.execute(sql).rowcount for sql in row_counts} == row_counts
        assert not any("unreserved" in worker.read_log() for worker in cluster.workers)
