"""Marks and checks for the tests here. Only `BugReproduced` is expected, so a failed set-up fails its test."""

import psycopg
import pytest

from harness.process import wait_until


class BugReproduced(Exception):
    pass


deterministic_issue = pytest.mark.xfail(raises=BugReproduced, strict=True, reason="a known issue")
intermittent_issue = pytest.mark.xfail(
    raises=BugReproduced, strict=False, reason="a known issue that depends on timing"
)


def check_equal(actual, expected):
    if actual != expected:
        raise BugReproduced(f"expected {expected!r}, got {actual!r}")


def check_at_most(actual, limit):
    if actual > limit:
        raise BugReproduced(f"expected at most {limit!r}, got {actual!r}")


def check_within(condition, description, timeout_seconds):
    try:
        wait_until(condition, description, timeout_seconds)
    except TimeoutError as error:
        raise BugReproduced(error) from error


def fetch_rows_or_sqlstate(connection, sql, parameters=None):
    """Return None for a statement without rows. A lost connection raises its error."""
    try:
        cursor = connection.execute(sql, parameters)
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    return cursor.fetchall() if cursor.description else None
