"""Faults of several workers at once, and outages of the store with many statements, on a wide cluster."""

import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from itertools import product

from faults import injection, matrix
from faults.clients import Session
from faults.cluster_faults import hang_store
from faults.injection import Injection
from faults.matrix import QUERIES, QUERIES_PER_FAULT, Case, CaseRunner, select_faults
from faults.record import Request
from faults.rules import RECOVERY_SECONDS, STORE_ERRORS
from faults.testbed import Testbed
from faults.worker_faults import LINK_LIMIT_FAULTS, PAIR_FAULT, RECURRING_FAULTS
from harness.minio import BUCKET

MIXED_FAULT = "different faults"
GROUP_FAULTS = (
    "kill worker",
    "pause worker",
    "cut worker off",
    "cut worker from workers",
    "reset worker's connections",
    "fill spill disk",
    "hang spill disk",
    "cut worker from S3",
    "give worker wrong credentials",
    MIXED_FAULT,
)
# By the name of a case, the number of faulty workers and their fault.
GROUP_CASES = {f"{count} workers: {name}": (count, name) for name in GROUP_FAULTS for count in (2, 3, 4)}
STATEMENT_COUNT = 80
# `{0}` is the statement's index. Each write has the query that counts its rows, and the input of a `COPY`.
WAITING_STATEMENTS = [
    ("SELECT count(*) FROM appended WHERE id < 0", None, None),
    ("CREATE TABLE created_{0} AS SELECT 1 AS one", "SELECT count(*) FROM created_{0}", None),
    ("INSERT INTO appended VALUES ({0})", "SELECT count(*) FROM appended WHERE id = {0}", None),
    ("COPY appended FROM STDIN", "SELECT count(*) FROM appended WHERE id = {0}", "{0}\n"),
    ("CREATE VIEW view_{0} AS SELECT 1 AS one", "SELECT count(*) FROM view_{0}", None),
]


def remove_bucket(testbed: Testbed) -> Injection:
    """Restart MinIO on an empty directory, as when its disk is not mounted."""
    minio, directory = testbed.minio, testbed.store_disk / "objects"
    assert minio
    hidden_directory = directory.with_name("hidden")
    for _ in injection.kill_process(minio):
        minio.popen.wait()
        directory.rename(hidden_directory)
        directory.mkdir()
    minio.wait_for_port(minio.port)
    try:
        yield None
    finally:
        for _ in injection.kill_minio(minio):
            minio.popen.wait()
            assert not (directory / BUCKET).exists(), "a process has created the missing bucket"
            shutil.rmtree(directory)
            hidden_directory.rename(directory)


OUTAGE_CASES = {"hang store with waiting statements": hang_store, "remove store's bucket": remove_bucket}


class GroupRunner(CaseRunner):
    """Like a case of the matrix, but its faults begin on several workers together."""

    def run_fault(self, request: Request) -> None:
        worker_count, name = GROUP_CASES[self.case.fault_name]
        faults = select_faults(self.case.store_kind)
        # The network has only one rate limit, and the fault of a pair has a second target.
        choices = sorted(faults.keys() - {PAIR_FAULT, *LINK_LIMIT_FAULTS, *RECURRING_FAULTS})
        names = self.rng.sample(choices, worker_count) if name == MIXED_FAULT else [name] * worker_count
        self.faulty_workers = self.rng.sample(self.cluster.workers, worker_count)
        with ExitStack() as stack:
            for name, worker in zip(names, self.faulty_workers, strict=True):
                print(f"{name} targets {worker.log_path.stem}", flush=True)
                next(stack.enter_context(closing(faults[name](self.testbed, worker))))
            for index in range(QUERIES_PER_FAULT):
                self.finish_query(self.start_query() if index else request)
                self.check_release()


class OutageRunner(CaseRunner):
    """The outage lasts until each statement has ended. Afterwards, exactly the confirmed writes exist."""

    def run_statement(self, index: int, sql: str, copy_input: str | None = None) -> Request:
        coordinator = self.cluster.coordinators[index % len(self.cluster.coordinators)]
        with closing(Session(coordinator, lambda _: None)) as session:
            return session.run_statement(
                sql.format(index), copy_input=copy_input and copy_input.format(index)
            )

    def run_case(self) -> None:
        self.cluster.execute("CREATE TABLE appended (id integer)")
        statements = [WAITING_STATEMENTS[index % len(WAITING_STATEMENTS)] for index in range(STATEMENT_COUNT)]
        # The first coordinator has probably not read this commit yet.
        self.cluster.coordinators[1].execute("INSERT INTO appended VALUES (-1)")
        with (
            ThreadPoolExecutor(STATEMENT_COUNT) as executor,
            closing(OUTAGE_CASES[self.case.fault_name](self.testbed)) as outage,
        ):
            next(outage)
            futures = [
                executor.submit(self.run_statement, index, sql, copy_input)
                for index, (sql, _, copy_input) in enumerate(statements)
            ]
            if late_futures := wait(futures, RECOVERY_SECONDS).not_done:
                self.violations.append(f"{len(late_futures)} statements outlasted {RECOVERY_SECONDS} s")
        requests = [future.result() for future in futures]
        self.requests.append(max(requests, key=Request.get_seconds))
        print(Counter(request.sqlstate for request in requests), flush=True)
        # A request that was sent during the outage may still take effect.
        time.sleep(2)
        for index, (request, (_, count_sql, _)) in enumerate(zip(requests, statements, strict=True)):
            if request.error and request.sqlstate not in STORE_ERRORS:
                self.violations.append(f"a statement failed with {request.sqlstate}: {request}")
            if count_sql:
                self.check_write(request, self.run_statement(index, count_sql))
            elif request.rows not in (None, [(1,)]):
                self.violations.append(f"wrong answer: {request}")
        self.finish_query(self.start_query())
        self.check_release()
        self.cluster.check_memory_cap()

    def check_write(self, write: Request, read: Request) -> None:
        is_present, is_absent = read.rows == [(1,)], read.rows == [(0,)] or read.sqlstate == "42P01"
        if not ((is_present and write.may_have_committed()) or (is_absent and write.error)):
            self.violations.append(f"{read} contradicts {write}")


def list_cases(store_kinds: list[str], query_names: list[str], fault_names: list[str]) -> list[Case]:
    """An empty list selects all queries or all faults."""
    cases = [Case(*names) for names in product(store_kinds, query_names or QUERIES, GROUP_CASES)]
    for store_kind, (name, inject_fault) in product(store_kinds, OUTAGE_CASES.items()):
        if store_kind == "s3" or inject_fault is not remove_bucket:
            cases.append(Case(store_kind, "gather", name))
    return [case for case in cases if case.fault_name in fault_names or not fault_names]


if __name__ == "__main__":
    sys.exit(matrix.main(lambda case: OutageRunner if case.fault_name in OUTAGE_CASES else GroupRunner))
