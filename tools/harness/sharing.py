"""Evidence that a shared pass has failed. Its members then run alone, so their outcomes do not show it."""

from harness.cluster import Cluster

SEPARATION_REASON = "the query could not finish in a shared pass"
"""The `retry_reason` of a member that runs again alone."""


def list_merge_failures(cluster: Cluster) -> list[str]:
    """Return the coordinators' log lines about groups that could not be planned."""
    logs = [coordinator.log_path.read_text() for coordinator in cluster.coordinators]
    return [line for log in logs for line in log.splitlines() if "cannot merge queries" in line]
