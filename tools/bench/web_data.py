"""Generates the web data set: a site's page views, with long text keys, low-cardinality text and hot keys."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from harness.workload import read_named_statements

ROW_COUNTS_AT_SCALE_1 = {"page_views": 3e8, "users": 1e7, "pages": 5e6, "purchases": 1e7}
ROWS_PER_FILE = 500_000
VIEWS_PER_SESSION = 6
# The number of sessions among which consecutive page views are spread.
CONCURRENT_SESSION_COUNT = 2000

# The macros, and for each table a query over `ids(id)`.
STATEMENTS = read_named_statements(Path(__file__).with_name("web_tables.sql"))


def generate_web_tables(output_directory: Path, scale: float, seed: int) -> None:
    row_counts = {name: max(1, round(count * scale)) for name, count in ROW_COUNTS_AT_SCALE_1.items()}
    parameters = row_counts | {
        "seed": seed,
        "views_per_session": VIEWS_PER_SESSION,
        "concurrent_sessions": CONCURRENT_SESSION_COUNT,
    }

    def write_file(table_name: str, start: int) -> None:
        path = output_directory / table_name / f"part-{start // ROWS_PER_FILE:05}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        end = min(start + ROWS_PER_FILE, row_counts[table_name])
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.execute(
                f"SET enable_progress_bar = false; {STATEMENTS['macros'].format(**parameters)}"
            )
            connection.execute(f"CREATE VIEW ids(id) AS FROM range({start}, {end})")
            connection.sql(STATEMENTS[table_name].format(**parameters)).write_parquet(str(path))

    files = [(name, start) for name, count in row_counts.items() for start in range(0, count, ROWS_PER_FILE)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_file, *zip(*files, strict=True)))
