"""A table's column has the same meaning in every clause, whatever its letter case."""

import re
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import fetch_text_or_sqlstate
from harness.session import raises_sqlstate

SQL_DIRECTORY = Path(__file__).parents[1] / "slt"
TABLES = {
    "archived": {
        "Parcel_ID": [1, 2, 3, 4],
        "Depot": ["ber", "BER", "ham", None],
        "Weight": [10, -90, 30, 40],
    },
    "current": {"weight": [5], "parcel_id": [2]},
    "imported": {"PARCEL_ID": [7], "WEIGHT": [1]},
    "orders": {"id": [1, 7], "Items": [[{"ID": 7, "Qty": 3}], []], "Totals": [{"Jan": 1, "Feb": 2}, None]},
    "volumes": {"Depot": ["BER"], "Jan": [10], "Feb": [4]},
}
QUERIES = [
    "SELECT upper(depot) AS depot, sum(weight) FROM archived GROUP BY depot",
    "SELECT sign(weight) AS weight, count(*) FROM archived GROUP BY ROLLUP (weight)",
    "SELECT sum(weight) AS weight FROM archived GROUP BY weight",
    "SELECT * REPLACE (abs(weight) AS weight) FROM archived ORDER BY weight DESC LIMIT 1",
    "SELECT DISTINCT ON (depot) * REPLACE (upper(depot) AS depot) FROM archived ORDER BY depot, parcel_id",
    "SELECT a.* FROM archived a JOIN archived b ON a.parcel_id + b.parcel_id = 5 ORDER BY weight LIMIT 1",
    "SELECT * FROM archived UNION ALL BY NAME SELECT * FROM current",
    "SELECT * FROM current UNION ALL BY NAME SELECT * FROM archived UNION ALL BY NAME SELECT * FROM imported",
    "SELECT * FROM imported UNION ALL BY NAME SELECT * FROM archived ORDER BY weight LIMIT 2",
    "SELECT * FROM archived UNION BY NAME SELECT weight, depot, parcel_id FROM archived",
    "SELECT * EXCLUDE (weight) FROM archived a JOIN archived b USING (parcel_id)",
    "SELECT * FROM archived PIVOT (sum(weight) FOR depot IN ('ber', 'ham'))",
    "SELECT * FROM volumes UNPIVOT (piece_count FOR month_name IN (Jan, feb))",
    "SELECT * FROM volumes UNPIVOT (piece_count FOR month_name IN (Jan AS January, Feb))",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for name, columns in TABLES.items():
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    pq.write_table(pa.table({"Weight": [1, 2], "weight": [2, 1]}), directory / "both_cases.parquet")
    with Cluster(ClusterConfig(data=directory, worker_count=1), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize("sql", QUERIES)
def test_rows_equal_those_of_duckdb(connection, sql):
    with duckdb.connect(config={"memory_limit": "200MB"}) as reference:
        for name, columns in TABLES.items():
            reference.register(name, pa.table(columns))
        assert Counter(connection.execute(sql)) == Counter(reference.execute(sql).fetchall())


def test_expanded_field_hides_an_outer_column(connection):
    connection.execute("CREATE TEMPORARY VIEW lines AS SELECT i.* FROM orders, unnest(items) AS i")
    for source in ["lines", "unnest(items)", "(SELECT (items[1]).* FROM orders) AS first_items"]:
        sql = f"SELECT (SELECT max(id) FROM {source}) FROM orders WHERE id = 1"
        assert connection.execute(sql).fetchall() == [(7,)], source


def test_unpivot_label_is_the_name_of_a_field(connection):
    sql = "SELECT label, total FROM orders UNPIVOT (total FOR label IN (totals.jan, totals.feb)) ORDER BY 2"
    assert connection.execute(sql).fetchall() == [("Jan", 1), ("Feb", 2)]


def test_changes_find_their_columns(connection):
    connection.execute("""CREATE TEMP TABLE copied AS TABLE archived;
        UPDATE copied SET weight = weight + 1, (depot) = (SELECT 'muc') WHERE parcel_id = 1;
        DELETE FROM copied WHERE weight < 0;
        MERGE INTO copied c USING imported i ON i.parcel_id = c.parcel_id
            WHEN NOT MATCHED THEN INSERT (parcel_id, weight) VALUES (parcel_id, weight)""")
    expected = [(1, "muc", 11), (3, "ham", 30), (4, None, 40), (7, None, 1)]
    assert sorted(connection.execute("UPDATE copied SET depot = depot RETURNING *")) == expected
    with raises_sqlstate("42601", "multiple assignments"):
        connection.execute('UPDATE copied SET weight = 1, "Weight" = 2')


def test_exact_name_comes_first(connection):
    assert connection.execute('SELECT "Weight" FROM both_cases ORDER BY weight').fetchall() == [(2,), (1,)]
    sql = "SELECT * FROM both_cases UNION ALL BY NAME SELECT * FROM current ORDER BY weight DESC LIMIT 1"
    assert connection.execute(sql).fetchall() == [(None, 5, 2)]
    with raises_sqlstate("42702"):
        connection.execute("SELECT * FROM both_cases UNION ALL BY NAME SELECT * FROM imported")


@pytest.fixture(scope="module")
def schema_connections(cluster):
    """Two sessions with the tables of the SQL test files. In the second, each column's name has capitals."""
    definitions = re.sub(r"--.*", "", (SQL_DIRECTORY / "tables.sql").read_text()).split(";")[:-1]
    with cluster.connect() as lowercase, cluster.connect() as capitalized:
        for connection, schema in [(lowercase, "lowercase"), (capitalized, "capitalized")]:
            connection.execute(f"CREATE SCHEMA {schema}")
            connection.execute(f"SET search_path = {schema}")
        for definition in definitions:
            lowercase.execute(definition)
            table = definition.split()[2]
            columns = lowercase.execute(f"SELECT * FROM {table} LIMIT 0").description
            names = ", ".join(f'"{column.name.title()}"' for column in columns)
            capitalized.execute(f"CREATE TABLE {table} ({names}) AS SELECT * FROM lowercase.{table}")
        yield lowercase, capitalized


@pytest.mark.parametrize("path", sorted(SQL_DIRECTORY.glob("postgres/*.slt")), ids=lambda path: path.stem)
def test_sql_file_has_the_same_results_with_capitals(schema_connections, path):
    statements = re.findall(r"^(?:query|statement) .*\n((?:(?!----).+\n)+)", path.read_text(), re.MULTILINE)
    assert statements
    for sql in statements:
        results = [fetch_text_or_sqlstate(connection, sql) for connection in schema_connections]
        expected, actual = (rows if isinstance(rows, str) else sorted(rows, key=repr) for rows in results)
        assert actual == expected, sql
