"""Transactions that change two balances by `UPDATE`, `DELETE` or `MERGE`, and add a row to a ledger."""

import random
from collections.abc import Iterator
from dataclasses import dataclass

from faults.clients import Session
from faults.consistency import Access, describe_wrong_members
from faults.record import Request
from faults.writers import WriteLoad, draw_timeout_ms
from harness.cluster import Row

ACCOUNT_COUNT = 12
CREATION_SQL = f"""CREATE TABLE ledger (id int, payer int, payee int, amount bigint);
    CREATE TABLE accounts AS
    SELECT id, 0::bigint AS balance FROM generate_series(0, {ACCOUNT_COUNT - 1}) id"""
# The client inserts the balance that a statement returns.
BALANCE_CHANGES = [
    "UPDATE accounts SET balance = balance + {amount} WHERE id = {account}",
    """UPDATE accounts a SET balance = balance + v.amount FROM (VALUES ({account}, {amount})) v(id, amount)
        WHERE v.id = a.id""",
    """MERGE INTO accounts a USING (VALUES ({account})) v(id) ON v.id = a.id
        WHEN MATCHED THEN UPDATE SET balance = balance + {amount}
        WHEN NOT MATCHED THEN INSERT VALUES (id, 0)""",
    "DELETE FROM accounts WHERE id = {account} RETURNING balance + {amount}",
]
READ_SQL = "SELECT NULL, id, NULL, balance FROM accounts", "SELECT id, payer, payee, amount FROM ledger"
# The same rows. The windows let the query read the partition cache.
PARTITIONED_READ_SQL = """SELECT NULL, id, NULL, max(balance) OVER (PARTITION BY id) FROM accounts
    UNION ALL SELECT id, payer, payee, max(amount) OVER (PARTITION BY id) FROM ledger"""
CONFLICT_MESSAGE = "another transaction has updated or deleted a row"


def are_balances_consistent(rows: list[Row]) -> bool:
    """Return whether the `rows` of `READ_SQL` have each account once, with the sum of its ledger rows."""
    expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), 0)
    for _, payer, payee, amount in (row for row in rows if row[0] is not None):
        expected_balances[payer] -= amount
        expected_balances[payee] += amount
    return sorted(row[1::2] for row in rows if row[0] is None) == list(expected_balances.items())


@dataclass
class Snapshot:
    start_time: float
    end_time: float
    rows: list[Row]
    query_ids: list[str | None]


class Transfers(WriteLoad):
    """A write is the `COMMIT` of a transfer, whose id is its version."""

    writer_count, reader_count, write_pause_seconds = 3, 2, 0.5

    def __init__(self) -> None:
        super().__init__()
        self.accounts: dict[int | None, set[int]] = {}
        self.conflicts: list[Access] = []
        self.snapshots: list[Snapshot] = []

    def run_write(self, session: Session, rng: random.Random) -> None:
        version, amount = next(self.versions), rng.randint(1, 10**6)
        payer, payee = rng.sample(range(ACCOUNT_COUNT), 2)
        self.accounts[version] = {payer, payee}

        def run_statement(sql: str, timeout_ms: int = 0) -> Request:
            request = session.run_statement(sql, f"^40001.*{CONFLICT_MESSAGE}", timeout_ms)
            if request.sqlstate == "40001" and CONFLICT_MESSAGE in str(request.error):
                self.conflicts.append(Access(request, version))
            return request

        if run_statement(f"BEGIN ISOLATION LEVEL {rng.choice(['READ COMMITTED', 'REPEATABLE READ'])}").error:
            return
        for account, change in [(payer, -amount), (payee, amount)]:
            request = run_statement(rng.choice(BALANCE_CHANGES).format(account=account, amount=change))
            if request.rows:
                request = run_statement(f"INSERT INTO accounts VALUES ({account}, {request.rows[0][0]})")
            if request.error:
                return
        if not run_statement(f"INSERT INTO ledger VALUES ({version}, {payer}, {payee}, {amount})").error:
            self.writes.append(Access(run_statement("COMMIT", draw_timeout_ms(rng)), version))

    def run_read(self, session: Session, rng: random.Random) -> None:
        choices = [
            [" UNION ALL ".join(READ_SQL)],
            ["SET partition_cache = force", PARTITIONED_READ_SQL],
            ["BEGIN ISOLATION LEVEL REPEATABLE READ", *READ_SQL],
        ]
        requests = []
        for sql in rng.choice(choices):
            requests.append(session.run_statement(sql))
            if requests[-1].error:
                return
        rows = [row for request in requests for row in request.rows or []]
        query_ids = [request.query_id for request in requests]
        self.snapshots.append(Snapshot(requests[0].start_time, requests[-1].get_end_time(), rows, query_ids))

    def has_conflicting_write(self, conflict: Access) -> bool:
        """A write whose outcome is unknown may take effect at any time after its start."""
        return any(
            self.accounts[write.version] & self.accounts[conflict.version]
            and write.request.may_have_committed()
            and write.request.start_time <= conflict.request.get_end_time()
            and (write.request.error or conflict.request.connection_time <= write.request.get_end_time())
            for write in self.writes
        )

    def list_violations(self) -> Iterator[str]:
        for snapshot in self.snapshots:
            versions = [row[0] for row in snapshot.rows if row[0] is not None]
            if problem := describe_wrong_members(
                self.writes, versions, snapshot.start_time, snapshot.end_time
            ):
                yield f"the queries {snapshot.query_ids} read the wrong transfers: {problem}"
            if not are_balances_consistent(snapshot.rows):
                yield f"the queries {snapshot.query_ids} read a partial or repeated transfer"
        for conflict in self.conflicts:
            if not self.has_conflicting_write(conflict):
                yield f"a transfer failed although no other changed its accounts: {conflict}"
