"""The queries of the load, and their expected answers."""

import random
from collections.abc import Iterable
from pathlib import Path

from harness.cluster import Row
from harness.digest import compute_digest
from harness.reference import connect_duckdb
from harness.variants import draw_variant
from harness.workload import draw_query

VARIANT_COUNT = 24
JOIN = "scan_events JOIN parcels USING (parcel_id)"
FAILING_SQL = f"SELECT sum(weight_grams / (depot_id - 1)) FROM {JOIN}"
# The operators that neither the workload nor its variants use.
OPERATOR_STATEMENTS = [
    """SELECT route_id, count(*), count(depot_id), min(tracking_number), sum(dwell_seconds)
    FROM (SELECT * FROM scan_events WHERE depot_id > 41) AS event FULL JOIN parcels USING (parcel_id)
    GROUP BY 1""",
    """SELECT event_type, count(*), max(label) FROM scan_events LEFT JOIN (
        SELECT parcel_id, md5(tracking_number) || repeat(tracking_number, 6) AS label FROM parcels
    ) AS parcel USING (parcel_id) WHERE depot_id % 8 = 3 GROUP BY 1""",
    """SELECT event_type, sum(position), max(position) FROM (
        SELECT event_type, rank() OVER (PARTITION BY parcel_id ORDER BY scanned_at) AS position
        FROM scan_events WHERE depot_id > 41
    ) AS ranked GROUP BY 1 ORDER BY 1""",
    f"""SELECT service_level, count(DISTINCT parcel_id), count(DISTINCT depot_id) FROM {JOIN}
    WHERE dwell_seconds > 410 GROUP BY ROLLUP (1)""",
    """SELECT depot_id, count(*) FROM scan_events
    WHERE parcel_id NOT IN (SELECT parcel_id FROM parcels WHERE weight_grams > 4100) GROUP BY 1""",
    f"SELECT tracking_number, dwell_seconds FROM {JOIN} WHERE depot_id = 61 ORDER BY 1, 2",
]


def digest_rows(rows: Iterable[Row], sql: str) -> str:
    """The digest covers the row order if `sql` defines one."""
    return compute_digest((tuple(map(str, row)) for row in rows), is_ordered="ORDER BY" in sql)


def draw_workload_statements(rng: random.Random) -> list[str]:
    """`route_day` keeps a sixteenth of its groups."""
    sample = "SELECT * FROM ({}) AS totals WHERE (route_id + scan_count) % 16 = 0"
    statements = [sample.format(draw_query("route_day", rng).sql) for _ in range(3)]
    # `depot_day` is in the scheduler's short class, which has its own queue, memory and CPU share.
    names = ("parcel_rollup", "undelivered", "top_customers", "depot_day")
    statements += [draw_query(name, rng).sql for name in names]
    return statements


def draw_variant_statements(rng: random.Random) -> list[str]:
    """A variant that groups by route or depot keeps a sixteenth of its groups."""
    sample = "SELECT * FROM ({}) AS totals WHERE (coalesce(column_0, 0) + column_2) % 16 = 0"
    variants = [draw_variant(rng) for _ in range(VARIANT_COUNT)]
    return [
        sample.format(variant.format_sql()) if variant.keys[0].endswith("_id") else variant.format_sql()
        for variant in variants
    ]


def compute_expected_digests(data_directory: Path, statements: list[str]) -> dict[str, str]:
    reference = connect_duckdb(data_directory)
    return {sql: digest_rows(reference.execute(sql).fetchall(), sql) for sql in statements}
