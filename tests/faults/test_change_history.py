"""Under kills and pauses of three coordinators, each confirmed transfer takes effect exactly once.

A transfer changes two balances and adds itself to a ledger. A snapshot's ledger must explain its balances.
"""

import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from harness.process import wait_until

ACCOUNT_COUNT = 12
# The SQLSTATE classes of a lost connection, a conflict, and missing workers or storage.
FAULT_CLASSES = ["08", "40", "53", "58"]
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


@dataclass
class Transfer:
    start_time: float
    # The state is "unknown" from the sending of COMMIT until its answer.
    state: str = "failed"
    end_time: float = float("inf")


@dataclass
class Snapshot:
    start_time: float
    rows: list
    end_time: float


class History:
    def __init__(self):
        self.transfer_ids = itertools.count()
        self.transfers, self.snapshots, self.errors = {}, [], []
        self.is_finished = threading.Event()

    def count_confirmed(self):
        return sum(transfer.state == "confirmed" for transfer in list(self.transfers.values()))

    def run_client(self, coordinator, seed):
        generator = random.Random(seed)
        while not self.is_finished.is_set():
            try:
                with coordinator.connect() as connection:
                    run = self.run_transfer if generator.random() < 0.7 else self.read_snapshot
                    run(connection, generator)
            except psycopg.Error as error:
                self.errors.append(error)
                self.is_finished.wait(0.1)

    def run_transfer(self, connection, generator):
        transfer_id, amount = next(self.transfer_ids), generator.randint(1, 10**6)
        transfer = self.transfers[transfer_id] = Transfer(time.monotonic())
        payer, payee = generator.sample(range(ACCOUNT_COUNT), 2)
        connection.execute(f"BEGIN ISOLATION LEVEL {generator.choice(['READ COMMITTED', 'REPEATABLE READ'])}")
        for account, change in [(payer, -amount), (payee, amount)]:
            cursor = connection.execute(
                generator.choice(BALANCE_CHANGES).format(account=account, amount=change)
            )
            assert cursor.rowcount == 1
            if cursor.description:
                connection.execute("INSERT INTO accounts VALUES (%s, %s)", [account, *cursor.fetchone()])
        connection.execute(f"INSERT INTO ledger VALUES ({transfer_id}, {payer}, {payee}, {amount})")
        transfer.state = "unknown"
        try:
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            transfer.state = "failed"
            raise
        transfer.end_time, transfer.state = time.monotonic(), "confirmed"

    def read_snapshot(self, connection, generator):
        start_time = time.monotonic()
        if generator.random() < 0.5:
            rows = connection.execute(" UNION ALL ".join(READ_SQL)).fetchall()
        else:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            rows = [row for sql in READ_SQL for row in connection.execute(sql)]
        self.snapshots.append(Snapshot(start_time, rows, time.monotonic()))

    def check_snapshot(self, snapshot):
        ledger = [row for row in snapshot.rows if row[0] is not None]
        expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), 0)
        for _, payer, payee, amount in ledger:
            expected_balances[payer] -= amount
            expected_balances[payee] += amount
        assert sorted(row[1::2] for row in snapshot.rows if row[0] is None) == list(expected_balances.items())
        counts = Counter(row[0] for row in ledger)
        for transfer_id, transfer in self.transfers.items():
            is_possible = transfer.state != "failed" and transfer.start_time <= snapshot.end_time
            assert (transfer.end_time <= snapshot.start_time) <= counts[transfer_id] <= is_possible, transfer


def test_history_of_transfers_under_kills_and_pauses(start_cluster):
    history, generator = History(), random.Random(0)
    with (
        start_cluster("--merged-file-retention=0s", coordinator_count=3) as cluster,
        ThreadPoolExecutor(6) as executor,
    ):
        cluster.execute(f"""CREATE TABLE ledger (id int, payer int, payee int, amount bigint);
            CREATE TABLE accounts AS
            SELECT id, 0::bigint AS balance FROM generate_series(0, {ACCOUNT_COUNT - 1}) id""")
        clients = [
            executor.submit(history.run_client, coordinator, seed)
            for seed, coordinator in enumerate(cluster.coordinators * 2)
        ]

        def wait_for_transfers(min_seconds):
            expected_count, end_time = history.count_confirmed() + 5, time.monotonic() + min_seconds
            wait_until(
                lambda: (
                    [client.result() for client in clients if client.done()]
                    or (history.count_confirmed() >= expected_count and time.monotonic() >= end_time)
                ),
                "transfers are confirmed",
                120,
            )

        try:
            for process in generator.sample([*cluster.coordinators, cluster.workers[0]], 4):
                process.pause()
                try:
                    # In this time, the other coordinators take a paused one for lost and collect its files.
                    wait_for_transfers(8)
                finally:
                    process.resume()
                wait_for_transfers(1)
                process.kill()
                wait_for_transfers(0)
                process.start()
                cluster.wait_until_whole()
        finally:
            history.is_finished.set()
        for client in clients:
            client.result()
        for coordinator in cluster.coordinators:
            with coordinator.connect() as connection:
                history.read_snapshot(connection, generator)
            assert "corrupted" not in coordinator.read_log()
    for snapshot in history.snapshots:
        history.check_snapshot(snapshot)
    assert [error for error in history.errors if (error.sqlstate or "08")[:2] not in FAULT_CLASSES] == []
    print(
        Counter(transfer.state for transfer in history.transfers.values()),
        len(history.snapshots),
        "snapshots",
    )
