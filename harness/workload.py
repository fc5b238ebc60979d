"""The six queries over the freight data set, with their parameters."""

import random
from dataclasses import dataclass
from datetime import date, timedelta
from functools import cache

from harness.process import REPOSITORY_ROOT

QUERY_NAMES = ("route_day", "parcel_rollup", "undelivered", "top_customers", "depot_week", "depot_day")
DEPOT_COUNT = 600
FIRST_DATE, LAST_DATE = date(2026, 1, 10), date(2026, 6, 1)
# Runs until it is cancelled: it enumerates every pair of events.
ENDLESS_SQL = "SELECT sum(a.dwell_seconds % (b.dwell_seconds + 1)) FROM scan_events a, scan_events b"


@dataclass(frozen=True)
class Query:
    name: str
    sql: str

    @property
    def is_ordered(self) -> bool:
        return "ORDER BY" in self.sql


@cache
def read_template(name: str) -> str:
    return (REPOSITORY_ROOT / "workload" / f"{name}.sql").read_text().strip()


def draw_query(name: str, rng: random.Random) -> Query:
    """Return query `name` with a random depot and date."""
    scan_date = FIRST_DATE + timedelta(days=rng.randint(0, (LAST_DATE - FIRST_DATE).days))
    return Query(name, read_template(name).format(depot_id=rng.randint(1, DEPOT_COUNT), date=scan_date))
