"""Usage: generate.py PACKAGE_DIRECTORY SUITE SCALE OUTPUT_DIRECTORY, with PACKAGE_DIRECTORY on the path."""

import json
import sys
from pathlib import Path

import duckdb


def main() -> None:
    package_directory, suite, scale, output = sys.argv[1:]
    table_directory, database = Path(output) / "tables", Path(output) / "generator.duckdb"
    table_directory.mkdir()
    with duckdb.connect(database, config={"autoinstall_known_extensions": False}) as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.load_extension(str(next(Path(package_directory).rglob(f"{suite}.duckdb_extension"))))
        connection.execute(f"CALL {'dbgen' if suite == 'tpch' else 'dsdgen'}(sf = {float(scale)})")
        for (table,) in connection.execute("SHOW TABLES").fetchall():
            connection.table(table).write_parquet(str(table_directory / f"{table}.parquet"))
        queries = connection.execute(f"FROM {suite}_queries()").fetchall()
    (Path(output) / "queries.json").write_text(json.dumps(queries))
    database.unlink()


if __name__ == "__main__":
    main()
