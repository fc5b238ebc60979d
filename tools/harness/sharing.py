"""Evidence that a shared pass has failed. Its members then run alone, so their outcomes do not show it."""

import re
from datetime import datetime

from harness.cluster import Cluster
from harness.logs import find_log_lines

SEPARATION_REASON = "the query could not finish in a shared pass"
"""The `retry_reason` of a member that runs again alone."""


def list_merge_failures(cluster: Cluster) -> list[str]:
    """Return the coordinators' log lines about groups that could not be planned."""
    return find_log_lines(cluster, "cannot merge queries")


def list_pass_errors(cluster: Cluster) -> list[tuple[float, str]]:
    """Return the timestamp and the text of each error after which members of a pass ran again alone."""
    pattern = re.compile(r"^(\S+) .*retrying the members of a shared pass alone .*?error=(.*)", re.MULTILINE)
    matches = [
        match for coordinator in cluster.coordinators for match in pattern.findall(coordinator.read_log())
    ]
    return [(datetime.fromisoformat(timestamp).timestamp(), error) for timestamp, error in matches]


def list_unexpected_pass_errors(cluster: Cluster, expected_pattern: str) -> list[str]:
    """Describe each error of a pass whose text does not match `expected_pattern`."""
    errors = [error for _, error in list_pass_errors(cluster) if not re.search(expected_pattern, error)]
    return [f"a shared pass failed: {error}" for error in errors]
