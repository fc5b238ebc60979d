"""The six queries over the freight data set and the benchmarks' other queries, with their parameters."""

import random
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import date, timedelta
from functools import cache
from pathlib import Path

from harness.process import REPOSITORY_ROOT
from harness.variants import DEPOT_COUNT, draw_variant

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "tools/bench/workload"
QUERY_NAMES = ("route_day", "parcel_rollup", "undelivered", "top_customers", "depot_week", "depot_day")
# Queries with other keys and payloads, for the tables that `bench.data.rewrite_tables` writes.
SHAPE_NAMES = ("string_join", "composite_join", "wide_join", "string_rollup", "duplicate_scans")
# Cheap queries that are timed beside a load. `parcel_lookup` needs the parameter `parcel_id`.
OCCASIONAL_NAMES = ("parcel_lookup", "week_join")
VARIANT = "variant"
FIRST_DATE, LAST_DATE = date(2026, 1, 10), date(2026, 6, 1)
# Runs until it is cancelled: it enumerates every pair of events.
ENDLESS_SQL = "SELECT sum(a.dwell_seconds % (b.dwell_seconds + 1)) FROM scan_events a, scan_events b"


@dataclass(frozen=True)
class Query:
    name: str
    sql: str
    parameters: Mapping[str, object] = field(default_factory=dict, compare=False)

    @property
    def is_ordered(self) -> bool:
        return "ORDER BY" in self.sql


def read_named_statements(path: Path) -> dict[str, str]:
    """Read a file in which each statement follows a line `-- NAME`."""
    entries = path.read_text().removeprefix("-- ").split("\n-- ")
    return {name: sql.strip() for name, _, sql in (entry.partition("\n") for entry in entries)}


# The queries over each data set of `bench.sql_data`.
QUERIES_BY_DATA_SET = {
    name: read_named_statements(WORKLOAD_DIRECTORY / f"{name}.sql") for name in ("web", "payments")
}


def find_data_set(query_name: str) -> str:
    return next((name for name, queries in QUERIES_BY_DATA_SET.items() if query_name in queries), "freight")


@cache
def read_template(name: str) -> str:
    if queries := QUERIES_BY_DATA_SET.get(find_data_set(name)):
        return queries[name]
    directory = WORKLOAD_DIRECTORY / ("shapes" if name in SHAPE_NAMES else "")
    return (directory / f"{name}.sql").read_text().strip()


def draw_query(name: str, rng: random.Random, **fixed_parameters: object) -> Query:
    """Return query `name` with a random depot and date, or for `VARIANT` a random join."""
    if name == VARIANT:
        variant = draw_variant(rng)
        return Query(name, variant.format_sql(), {VARIANT: variant})
    scan_date = FIRST_DATE + timedelta(days=rng.randint(0, (LAST_DATE - FIRST_DATE).days))
    parameters = {"depot_id": rng.randint(1, DEPOT_COUNT), "date": scan_date, **fixed_parameters}
    return Query(name, read_template(name).format(**parameters), parameters)
