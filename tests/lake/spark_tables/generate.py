"""Write `tables.tar.xz`: Iceberg tables from Spark, each with Spark's reading of it in `expected.json`.

It needs Java, pyspark 3.5, and the path of iceberg-spark-runtime-3.5 1.10 as its argument.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

ROWS = "SELECT id, CAST(id % 3 AS int) AS part, concat('n', id) AS name FROM range({}, {}, 1, 1)"
MERGE_ON_READ = "'write.delete.mode'='merge-on-read', 'write.update.mode'='merge-on-read'"
SMALL_ROW_GROUPS = "'write.parquet.row-group-size-bytes'='1000'"
DELETES = [
    f"INSERT INTO $ {ROWS.format(900, 1200)}",
    "DELETE FROM $ WHERE id % 7 = 0",
    "UPDATE $ SET name = 'updated' WHERE id % 50 = 1",
    f"INSERT INTO $ {ROWS.format(0, 15)}",
]


def build_creation(properties):
    return (
        "CREATE TABLE $ USING iceberg PARTITIONED BY (part) "
        f"TBLPROPERTIES ({MERGE_ON_READ}, {SMALL_ROW_GROUPS}, {properties}) AS {ROWS.format(0, 900)}"
    )


STATEMENTS = {
    "file_deletes": [build_creation("'write.delete.granularity'='file'"), *DELETES],
    "partition_deletes": [build_creation("'write.delete.granularity'='partition'"), *DELETES],
    "vectors": [build_creation("'format-version'='3', 'write.metadata.compression-codec'='gzip'"), *DELETES],
    "upgraded": [
        build_creation("'write.delete.granularity'='partition'"),
        *DELETES,
        "ALTER TABLE $ SET TBLPROPERTIES ('format-version'='3')",
        "DELETE FROM $ WHERE id % 5 = 0 AND id BETWEEN 100 AND 800",
    ],
    "evolved": [
        build_creation("'write.delete.granularity'='partition'"),
        f"INSERT INTO $ {ROWS.format(900, 1200)}",
        "ALTER TABLE $ ALTER COLUMN part TYPE bigint",
        "DELETE FROM $ WHERE id % 7 = 0",
        "ALTER TABLE $ REPLACE PARTITION FIELD part WITH bucket(2, id)",
        f"INSERT INTO $ {ROWS.format(1200, 1300)}",
        "DELETE FROM $ WHERE id % 11 = 0",
        "CALL lake.system.rewrite_manifests('$')",
        "ALTER TABLE $ DROP COLUMN name",
        "ALTER TABLE $ ADD COLUMN name string",
        "ALTER TABLE $ RENAME COLUMN part TO region",
    ],
    "version_1": [
        f"CREATE TABLE $ USING iceberg PARTITIONED BY (part) "
        f"TBLPROPERTIES ('format-version'='1') AS {ROWS.format(0, 30)}",
        "ALTER TABLE $ DROP PARTITION FIELD part",
        f"INSERT INTO $ {ROWS.format(500, 530)}",
        "DELETE FROM $ WHERE id = 4",
    ],
    "version_1_to_3": [
        f"CREATE TABLE $ USING iceberg TBLPROPERTIES ('format-version'='1') AS {ROWS.format(0, 30)}",
        "ALTER TABLE $ SET TBLPROPERTIES ('format-version'='3')",
    ],
    "decimal_partitions": [
        "CREATE TABLE $ (id bigint, a decimal(9,2), b decimal(9,2)) USING iceberg PARTITIONED BY (a, b)",
        "INSERT INTO $ VALUES (1, -3.25, 12.5), (600, 0.5, NULL)",
    ],
}

with tempfile.TemporaryDirectory() as directory:
    settings = {
        "spark.jars": sys.argv[1],
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "hadoop",
        "spark.sql.catalog.lake.warehouse": directory,
    }
    spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
    with tarfile.open(Path(__file__).with_name("tables.tar.xz"), "w:xz") as archive:
        for name, statements in STATEMENTS.items():
            for statement in statements:
                spark.sql(statement.replace("$", f"lake.db.{name}"))
            table_directory = Path(directory, "db", name)
            rows = [list(row) for row in spark.table(f"lake.db.{name}").orderBy("id").collect()]
            (table_directory / "expected.json").write_text(json.dumps(rows, default=float))
            archive.add(
                table_directory, name, filter=lambda entry: None if entry.name.endswith(".crc") else entry
            )
