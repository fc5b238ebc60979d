"""What a client sent and received. All times are monotonic."""

import math
import time
from dataclasses import dataclass, field

from harness.cluster import Row

UNKNOWN_OUTCOME = "40003"


@dataclass(eq=False)
class Request:
    sql: str
    coordinator: str
    start_time: float
    query_id: str | None = None
    end_time: float | None = None
    digest: str | None = None
    sqlstate: str | None = None
    error: str | None = None
    attempt_times: list[float] = field(default_factory=list)
    """When `system.queries` first showed each attempt."""
    spilled_bytes: int = 0
    has_read_cache: bool = False
    retry_reason: str | None = None
    shared_attempts: list[int] = field(default_factory=list)
    """The attempts, numbered from 1, that `system.queries` showed in a shared pass."""
    is_separated: bool = False
    """Whether it had to run again alone, after an error that was not attributed to a worker."""
    is_group_forced: bool = False
    is_cancelled: bool = False
    cancellation_time: float = math.inf
    reply_time: float = math.inf
    """When its last statement's reply had arrived. `end_time` also includes the digest of the rows."""
    query_id_time: float = math.inf
    delivery_time: float = math.inf
    """By its timeline, no earlier than when the coordinator had sent its last row."""
    connection_time: float = math.inf
    """When its connection was opened, which precedes `start_time` in a transaction."""
    rows: list[Row] | None = None
    """The result, if it has no `digest`."""
    expected_error: str | None = None
    """A pattern for the "SQLSTATE: message" that it may get without any fault."""
    source_query_id: str | None = None
    """The query whose saved result it reads."""
    last_state: str | None = None
    """In `system.queries` of its own coordinator."""

    def has_succeeded(self) -> bool:
        return self.end_time is not None and self.error is None

    def may_have_committed(self) -> bool:
        return self.sqlstate in (None, UNKNOWN_OUTCOME)

    def get_end_time(self) -> float:
        return self.end_time or time.monotonic()

    def get_seconds(self) -> float:
        return self.get_end_time() - self.start_time

    def record_attempts(self, attempt_count: int, retry_reason: str | None) -> None:
        self.attempt_times += [time.monotonic()] * (attempt_count - len(self.attempt_times))
        self.retry_reason = retry_reason or self.retry_reason

    def is_last_attempt_shared(self) -> bool:
        return len(self.attempt_times) in self.shared_attempts

    def has_interrupted_pass(self) -> bool:
        return not self.is_separated and any(each < len(self.attempt_times) for each in self.shared_attempts)
