"""Which reads a history of writes permits. The functions read only the record of a run."""

from collections.abc import Iterator
from dataclasses import dataclass

from faults.record import Request


@dataclass
class Access:
    """A write of `version`, or a read that returned it. None stands for a dropped table."""

    request: Request
    version: int | None


def list_stale_reads(writes: list[Access], reads: list[Access]) -> Iterator[Access]:
    """Yield the `reads` of one register that are not linearizable. Its `writes` were sequential.

    A write whose outcome is unknown may take effect at any time after its start.
    """
    # When each confirmed write was known to be in effect, and its index.
    observations = [
        (write.request.get_end_time(), index)
        for index, write in enumerate(writes)
        if write.request.has_succeeded()
    ]
    for read in sorted(reads, key=lambda read: read.request.start_time):
        start_time, end_time = read.request.start_time, read.request.get_end_time()
        min_index = max((index for time, index in observations if time <= start_time), default=0)
        indexes = [
            index
            for index, write in enumerate(writes)
            if write.version == read.version
            and write.request.start_time <= end_time
            and (index >= min_index if write.request.has_succeeded() else write.request.may_have_committed())
        ]
        if not indexes:
            yield read
        elif all(writes[index].request.has_succeeded() for index in indexes):
            observations.append((end_time, indexes[0]))


def describe_wrong_members(
    appends: list[Access], versions: list[int], start_time: float, end_time: float
) -> str | None:
    """Return None if `versions` has what a snapshot between the two times must and may have, each once."""
    required = {
        append.version
        for append in appends
        if append.request.has_succeeded() and append.request.get_end_time() <= start_time
    }
    possible = {
        append.version
        for append in appends
        if append.request.may_have_committed() and append.request.start_time <= end_time
    }
    missing, unexpected = required.difference(versions), set(versions) - possible
    duplicate_count = len(versions) - len(set(versions))
    return (
        f"{missing=} {unexpected=} {duplicate_count=}" if missing or unexpected or duplicate_count else None
    )
