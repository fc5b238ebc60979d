"""Times the joins that have no selective equality at several sizes, on workers of 200 MB.

Each answer is compared with DuckDB's for an equivalent query that has one.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds

# `slot` is the id of the only narrow range that can have `point`. One `wide_high` covers half of the points.
TABLE_QUERIES = {
    "orders": """
        SELECT *, slot * 10 + i % 10 AS point, (slot % 5)::int AS currency, [buyer, payer] AS parties,
            (slot * 10 + i % 10)::double AS depth, printf('%09d', slot * 10 + i % 10) AS code,
            slot * 10 + i % 10 + 1 AS point_end, nullif(hash(i, 3) % 100, 0)::int AS branch
        FROM (SELECT i, (hash(i) % ({n} // 10))::bigint AS slot, (hash(i, 1) % ({n} // 5))::bigint AS buyer,
            nullif(hash(i, 2) % ({n} // 2), 0)::bigint AS payer FROM range({n}) t (i))""",
    "customers": """
        SELECT i AS id, nullif(i, 0) AS optional_id, nullif(hash(i) % 100, 0)::int AS region
        FROM range({n} // 5) t (i)""",
    "ranges": """
        SELECT *, (id % 5)::int AS currency, low::double AS low_depth, high::double AS high_depth,
            printf('%09d', low) AS low_code, printf('%09d', high) AS high_code,
            CASE WHEN id = {n} // 20 THEN 1 << 30 ELSE high END AS wide_high
        FROM (SELECT i AS id, i * 10 AS low, i * 10 + 7 AS high FROM range({n} // 10) t (i))""",
}
SELECT_PAIRS = "SELECT count(*), sum(id) FROM orders o"
COUNT_ORDERS = "SELECT count(*) FROM orders o WHERE"
RANGE_PAIRS = "SELECT count(*), sum(slot) FROM orders WHERE i % 10 < 8"
IS_IN_WIDE_RANGE = "slot >= {n} // 20"
EITHER_PAIRS = """SELECT count(*), sum(id) FROM (SELECT buyer AS id FROM orders
    UNION ALL SELECT payer FROM orders WHERE payer < {n} // 5 AND payer <> buyer)"""
SHAPES = {
    "key_and_range": (
        f"{SELECT_PAIRS} JOIN ranges r ON o.currency = r.currency AND point BETWEEN low AND high",
        RANGE_PAIRS,
    ),
    "key_and_computed_range": (
        f"{SELECT_PAIRS} JOIN ranges r ON o.currency = r.currency AND point BETWEEN low AND low + 7",
        RANGE_PAIRS,
    ),
    "float_range": (f"{SELECT_PAIRS} JOIN ranges ON depth BETWEEN low_depth AND high_depth", RANGE_PAIRS),
    "text_range": (f"{SELECT_PAIRS} JOIN ranges ON code BETWEEN low_code AND high_code", RANGE_PAIRS),
    "left_range": (
        f"{SELECT_PAIRS} LEFT JOIN ranges ON point BETWEEN low AND high",
        "SELECT count(*), sum(slot) FILTER (WHERE i % 10 < 8) FROM orders",
    ),
    "left_wide_range": (
        "SELECT count(id) FROM orders LEFT JOIN ranges ON point BETWEEN low AND wide_high",
        f"SELECT sum((i % 10 < 8 AND slot <> {{n}} // 20)::int + ({IS_IN_WIDE_RANGE})::int) FROM orders",
    ),
    "anti_wide_range": (
        f"{COUNT_ORDERS} NOT EXISTS (SELECT FROM ranges WHERE point BETWEEN low AND wide_high)",
        f"{COUNT_ORDERS} i % 10 >= 8 AND NOT {IS_IN_WIDE_RANGE}",
    ),
    "overlap": (
        "SELECT count(*) FROM orders JOIN ranges ON point <= high AND low <= point_end",
        "SELECT count(*) FROM orders WHERE i % 10 < 8 OR i % 10 = 9 AND slot + 1 < {n} // 10",
    ),
    "wide_overlap": (
        "SELECT count(id) FROM orders LEFT JOIN ranges ON point <= wide_high AND low <= point_end",
        f"""SELECT sum((i % 10 < 8 AND slot <> {{n}} // 20)::int + ({IS_IN_WIDE_RANGE})::int
            + (i % 10 = 9 AND slot + 1 < {{n}} // 10)::int) FROM orders""",
    ),
    "full_or": (
        """SELECT count(i), sum(id) FILTER (WHERE i >= 0)
            FROM orders FULL JOIN customers ON id IN (buyer, payer)""",
        EITHER_PAIRS,
    ),
    "or": (f"{SELECT_PAIRS} JOIN customers ON id = buyer OR id = payer", EITHER_PAIRS),
    "left_in": (f"{SELECT_PAIRS} LEFT JOIN customers ON id IN (buyer, payer)", EITHER_PAIRS),
    "any": (f"{SELECT_PAIRS} JOIN customers ON id = ANY (parties)", EITHER_PAIRS),
    "exists_or": (
        f"{COUNT_ORDERS} EXISTS (SELECT FROM customers WHERE (id = buyer OR id = payer) AND id % 3 = 0)",
        f"{COUNT_ORDERS} buyer % 3 = 0 OR payer < {{n}} // 5 AND payer % 3 = 0",
    ),
    "null_safe_or": (
        f"{SELECT_PAIRS} JOIN customers ON payer = optional_id OR payer IS NULL AND optional_id IS NULL",
        f"{SELECT_PAIRS} JOIN customers ON payer IS NOT DISTINCT FROM optional_id",
    ),
    "row_not_in": (
        f"{COUNT_ORDERS} (buyer, branch) NOT IN (SELECT id, region FROM customers)",
        "SELECT count(*) FROM orders JOIN customers ON id = buyer WHERE region <> branch",
    ),
}


def measure_shapes(directory: Path, row_count: int, names: list[str], timeout_seconds: int) -> bool:
    """Print a line for each of `names`, and return whether all answers were right."""
    reference = duckdb.connect(config={"memory_limit": "2GB", "threads": 4})
    (data_directory := directory / "tables").mkdir()
    for name, query in TABLE_QUERIES.items():
        path = data_directory / f"{name}.parquet"
        reference.execute(f"COPY ({query.format(n=row_count)}) TO '{path}'")
        reference.execute(f"CREATE VIEW {name} AS FROM '{path}'")
    config = ClusterConfig(data_directory, 3, 1, worker_arguments=["--spill-quota=4GB"])
    outcomes = []
    with (
        Cluster(config, directory / "state") as cluster,
        cluster.connect(
            options=f"-cpartition_cache=off -cstatement_timeout={timeout_seconds}s"
        ) as connection,
    ):
        for name in names:
            sql, reference_sql = SHAPES[name]
            expected = reference.execute(reference_sql.format(n=row_count)).fetchall()
            start_time = time.monotonic()
            start_cpu_seconds = sum(read_cpu_seconds(worker.pid) for worker in cluster.workers)
            try:
                outcomes.append("right" if connection.execute(sql).fetchall() == expected else "WRONG")
            except psycopg.Error as error:
                outcomes.append(f"{error.sqlstate}: {error}")
            seconds = time.monotonic() - start_time
            cpu_seconds = sum(read_cpu_seconds(worker.pid) for worker in cluster.workers) - start_cpu_seconds
            print(f"{name:24}{row_count:12,} rows {seconds:6.2f} s {cpu_seconds:6.2f} CPU s  {outcomes[-1]}")
        cluster.check_memory_cap()
    return set(outcomes) == {"right"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 10_000_000])
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--timeout", type=int, default=60, help="seconds for each query (default: 60)")
    options, is_right = parser.parse_args(), True
    for row_count in options.rows:
        with tempfile.TemporaryDirectory() as directory:
            is_right &= measure_shapes(Path(directory), row_count, options.shapes, options.timeout)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
