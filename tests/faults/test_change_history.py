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

from faults.transfers import ACCOUNT_COUNT, BALANCE_CHANGES, CREATION_SQL, READ_SQL, are_balances_consistent
from harness.process import wait_until

# A lost connection to a coordinator or a worker, a conflict, an unknown commit, no worker, a collected file.
FAULT_SQLSTATES = [None, "08006", "40001", "40003", "53000", "58030"]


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
        assert are_balances_consistent(snapshot.rows)
        counts = Counter(row[0] for row in snapshot.rows)
        for transfer_id, transfer in self.transfers.items():
            is_possible = transfer.state != "failed" and transfer.start_time <= snapshot.end_time
            assert (transfer.end_time <= snapshot.start_time) <= counts[transfer_id] <= is_possible, transfer


def test_history_of_transfers_under_kills_and_pauses(start_cluster):
    history, generator = History(), random.Random(0)
    with (
        start_cluster("--merged-file-retention=0s", coordinator_count=3) as cluster,
        ThreadPoolExecutor(6) as executor,
    ):
        cluster.execute(CREATION_SQL)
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
    for error in history.errors:
        assert isinstance(error, psycopg.OperationalError) and error.sqlstate in FAULT_SQLSTATES, error
    print(
        Counter(transfer.state for transfer in history.transfers.values()),
        len(history.snapshots),
        "snapshots",
        Counter(error.sqlstate for error in history.errors),
    )
