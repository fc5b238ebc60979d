"""Generates the data sets that are defined in SQL. `NAME_tables.sql` has macros, and for each table a query
over `ids(id)`.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from harness.workload import read_named_statements

ROW_COUNTS_AT_SCALE_1 = {
    "web": {"page_views": 3e8, "users": 1e7, "pages": 5e6, "purchases": 1e7},
    "payments": {"payments": 2e9, "accounts": 3e8, "holders": 4e8, "merchants": 1e8},
}
ROWS_PER_FILE = 500_000


def generate_sql_tables(data_set: str, output_directory: Path, scale: float, seed: int) -> None:
    statements = read_named_statements(Path(__file__).with_name(f"{data_set}_tables.sql"))
    macros = Path(__file__).with_name("random_macros.sql").read_text() + statements["macros"]
    row_counts = {
        name: max(1, round(count * scale)) for name, count in ROW_COUNTS_AT_SCALE_1[data_set].items()
    }
    parameters = row_counts | {"seed": seed}

    def write_file(table_name: str, start: int) -> None:
        path = output_directory / table_name / f"part-{start // ROWS_PER_FILE:05}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        end = min(start + ROWS_PER_FILE, row_counts[table_name])
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.execute(f"SET enable_progress_bar = false; {macros.format(**parameters)}")
            connection.execute(f"CREATE VIEW ids(id) AS FROM range({start}, {end})")
            connection.sql(statements[table_name].format(**parameters)).write_parquet(str(path))

    files = [(name, start) for name, count in row_counts.items() for start in range(0, count, ROWS_PER_FILE)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_file, *zip(*files, strict=True)))
