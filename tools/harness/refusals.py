"""Tells the refusal of a random query from a failure, and detects a rise in the share of refusals."""

import math
import re

import psycopg

# A sample of other seeds may exceed the expected count by this many standard deviations.
MAX_DEVIATION_COUNT = 4


def is_refused_before_start(error: psycopg.Error) -> bool:
    """Return whether planning or admission has found the query too large."""
    if planning := re.search(r"cannot reserve (\d+) bytes for planning.* allows (\d+)", str(error)):
        return int(planning[1]) > int(planning[2])
    return error.sqlstate == "54001" or (
        error.sqlstate == "53000" and "a worker admits at most" in str(error)
    )


def check_refusal_count(description: str, count: int, query_count: int, expected_share: float) -> list[str]:
    """Return a failure message if `count` of `query_count` is significantly above `expected_share`."""
    expected_count = expected_share * query_count
    max_count = math.ceil(expected_count + MAX_DEVIATION_COUNT * math.sqrt(expected_count))
    if count <= max_count:
        return []
    return [f"{count} of {query_count} {description}, expected at most {max_count}"]
