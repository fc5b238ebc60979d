"""Failures that only the logs show, because a retry hides them from the client."""

import re

from harness.cluster import Cluster


def find_log_lines(cluster: Cluster, fragment: str) -> list[str]:
    """Return the lines of the coordinators' logs that contain `fragment`."""
    logs = [coordinator.read_log() for coordinator in cluster.coordinators]
    return [line for log in logs for line in log.splitlines() if fragment in line]


def list_retries(cluster: Cluster) -> list[str]:
    """Return a log line for each retry after a fault or for lack of memory."""
    return find_log_lines(cluster, "retrying a query")


def list_process_failures(cluster: Cluster) -> list[str]:
    """Describe each panic, each report of the memory audit, and each process that has exited."""
    failures = []
    for process in cluster.processes:
        log = process.read_log()
        failures += re.findall(r"^unreserved memory: .*|^thread .* panicked .*", log, re.MULTILINE)
        if not process.is_running():
            failures.append(f"{process.log_path.stem} aborted: {log[-300:]}")
    return failures
