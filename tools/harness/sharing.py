"""Evidence that a shared pass has failed. Its members then run alone, so their outcomes do not show it."""

import re
from datetime import datetime

from harness.cluster import Cluster

SEPARATION_REASON = "the query could not finish in a shared pass"
"""The `retry_reason` of a member that runs again alone."""


def list_merge_failures(cluster: Cluster) -> list[str]:
    """Return the coordinators' log lines about groups that could not be planned."""
    logs = [coordinator.log_path.read_text() for coordinator in cluster.coordinators]
    return [line for log in logs for line in log.splitlines() if "cannot merge queries" in line]


def list_pass_errors(cluster: Cluster) -> list[tuple[float, str]]:
    """Return the timestamp and the text of each error after which members of a pass ran again alone."""
    pattern = re.compile(r"^(\S+) .*retrying the members of a shared pass alone .*?error=(.*)", re.MULTILINE)
    matches = [
        match for coordinator in cluster.coordinators for match in pattern.findall(coordinator.read_log())
    ]
    return [(datetime.fromisoformat(timestamp).timestamp(), error) for timestamp, error in matches]
