"""The log identifies the fields of structs, at any depth."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyiceberg.types import LongType, StringType

ROWS = pa.table(
    {
        "id": [1, 2, 3],
        "address": [{"city": "Bern", "zip": 3000}, None, {"city": "Chur", "zip": None}],
        "stops": [[{"depot": 4}, {"depot": 5}], [], None],
        "tags": pa.array([[("a", 1)], None, [("a", 2), ("b", 3)]], pa.map_(pa.string(), pa.int64())),
    }
)
FIELD_SQL = "SELECT id, (address).city, address::text, (stops[2]).depot, tags['a'] FROM @ ORDER BY 1"
EXPECTED = [(1, "Bern", "(Bern,3000)", 5, 1), (2, None, None, None, None), (3, "Chur", "(Chur,)", None, 2)]


def test_nested_columns_of_deltalake(table):
    write_deltalake(table.directory, ROWS)
    assert table.fetch_rows(FIELD_SQL) == EXPECTED
    assert table.fetch_ids("(address).zip IS NULL") == [2, 3]


@pytest.mark.parametrize("mapping_mode", ["name", "id"])
def test_nested_columns_with_column_mapping_and_deletion_vectors(table, sail, mapping_mode):
    properties = f"'delta.enableDeletionVectors'='true', 'delta.columnMapping.mode'='{mapping_mode}'"
    for statement in [
        "CREATE TABLE @ (id bigint, s struct<a: bigint, b: array<struct<c: bigint>>>) USING delta "
        f"LOCATION 'file://{table.directory}' TBLPROPERTIES ({properties})",
        "INSERT INTO @ SELECT id, named_struct('a', -id, 'b', array(named_struct('c', id))) FROM range(5000)",
        "DELETE FROM @ WHERE id % 3 = 0",
    ]:
        sail.sql(statement.replace("@", table.name)).collect()
    rows = table.fetch_rows("SELECT id, (s).a, (s).b::text FROM @ ORDER BY 1")
    assert rows == [(id_, -id_, f"{{({id_})}}") for id_ in range(5000) if id_ % 3]


@pytest.mark.parametrize("has_field_ids", [True, False])
def test_renamed_and_replaced_fields_of_iceberg(table, create_iceberg, has_field_ids):
    writer = create_iceberg(ROWS if has_field_ids else ROWS.slice(0, 0))
    if not has_field_ids:
        pq.write_table(ROWS, table.directory / "imported.parquet")
        writer.add_files([str(table.directory / "imported.parquet")])
    assert table.fetch_rows(FIELD_SQL) == EXPECTED

    def count_cities_with_cache():
        with table.cluster.connect(options="-cpartition_cache=force") as connection:
            sql = f"SELECT count((a.address).city) FROM {table.name} a JOIN {table.name} b USING (id)"
            return connection.execute(sql).fetchone()[0]

    assert count_cities_with_cache() == 2
    writer.update_schema().delete_column("address.city").rename_column("address.zip", "code").commit()
    with writer.update_schema() as update:
        update.add_column(("address", "city"), StringType()).add_column(("stops", "delay"), LongType())
    sql = "SELECT (address).city, (address).code, address::text, stops[1]::text FROM @ WHERE id = 1"
    # The writer maps the name to the new field, which a file without ids therefore has.
    city = writer.scan().to_arrow()["address"][0]["city"].as_py()
    assert city == (None if has_field_ids else "Bern")
    assert table.fetch_rows(sql) == [(city, 3000, f"(3000,{city or ''})", "(4,)")]
    assert count_cities_with_cache() == (0 if has_field_ids else 2)
