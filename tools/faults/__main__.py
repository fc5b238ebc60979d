"""The fault check's command line. The exit status is 1 if a promise was broken."""

import argparse
import json
import random
import signal
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from faults import compound, matrix, release
from faults.checker import Checker, Ending, list_fault_names
from faults.rules import PASS_FAULT, compute_cancellation_seconds, count_reshared_answers
from faults.testbed import STORE_KINDS, Testbed
from faults.worker_faults import LINK_LIMIT_FAULTS
from harness.cluster import ClusterConfig
from harness.process import run_plimsoll

ENDINGS: tuple[Ending, ...] = ("brief", "lasting", "cancelling")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check-faults", description=sys.modules["faults"].__doc__)
    add = parser.add_argument
    add("--store", choices=STORE_KINDS, help="(default: directory, or both with --matrix)")
    add("--only", action="append", metavar="NAME", help="inject only this kind of fault; may be repeated")
    add("--seed", type=int, default=1)
    add(
        "--work-dir", type=Path, help="an empty directory for logs and record.json (default: a temporary one)"
    )

    add = parser.add_argument_group("faults under load").add_argument
    add(
        "--faults", type=int, help="how many; every kind occurs before any recurs (default: one of each kind)"
    )
    add("--lasting", type=float, default=0.4, help="the share that last until recovery (default: 0.4)")
    add("--cancelling", type=float, default=0.2, help="the share that cancel all queries (default: 0.2)")
    add("--overlapping", type=float, default=0.3, help="the share that the next overlaps (default: 0.3)")
    add("--workers", type=int, default=4, help="(default: 4)")
    add("--coordinators", type=int, default=2, help="at least 2 (default: 2)")
    add(
        "--cancellation-seconds",
        type=float,
        default=2,
        help="the limit for a cancellation, which needs idle cores (default: 2)",
    )
    add("--scale", type=float, default=0.002, help="of the freight data (default: 0.002)")
    add("--refusal-probability", default="0", help="of memory growth, to spill at a small scale (default: 0)")

    add = parser.add_argument_group("each fault of one worker on 16 workers, with long queries").add_argument
    add("--matrix", action="store_const", const=matrix, help="run these cases instead")
    add(
        "--compound",
        action="store_const",
        const=compound,
        dest="matrix",
        help="or those with two to four faulty workers, and with 80 statements in an outage of the store",
    )
    add("--query", action="append", choices=matrix.QUERIES, help="run only this query; may be repeated")
    add("--jobs", type=int, default=8, help="how many cases run at once (default: 8)")
    options = parser.parse_args()
    if options.matrix:
        store_kinds = [options.store] if options.store else list(STORE_KINDS)
        options.cases = options.matrix.list_cases(store_kinds, options.query or [], options.only or [])
        known_names = {case.fault_name for case in options.cases}
    else:
        options.store = options.store or "directory"
        known_names = set(list_fault_names(options.store))
    if unknown_names := set(options.only or []) - known_names:
        parser.error(f"--only names no fault of this mode and store: {sorted(unknown_names)}")
    return options


def run_faults(checker: Checker, options: argparse.Namespace) -> None:
    kinds = options.only or list_fault_names(options.store)
    fault_count, rng = options.faults or len(kinds), random.Random(options.seed)
    weights = (1 - options.lasting - options.cancelling, options.lasting, options.cancelling)

    def can_overlap(first_name: str, second_name: str) -> bool:
        # The network has only one rate limit.
        return second_name in checker.worker_faults and not {first_name, second_name} <= set(
            LINK_LIMIT_FAULTS
        )

    while len(checker.faults) < fault_count:
        pending = rng.sample(kinds, min(len(kinds), fault_count - len(checker.faults)))
        while pending:
            names, [ending] = [pending.pop()], rng.choices(ENDINGS, weights)
            if names == [PASS_FAULT]:
                ending = "lasting"
            elif rng.random() < options.overlapping and pending and can_overlap(names[0], pending[-1]):
                names.append(pending.pop())
            checker.run_faults(names, ending)
        checker.check_release()


def summarize_run(checker: Checker) -> dict[str, object]:
    requests = checker.clients.requests
    answered = [request for request in checker.analysts.queries if request.digest]
    return {
        "fault_count": len(checker.faults),
        "overlapping_count": sum(
            second.start_time < first.end_time for first, second in pairwise(checker.faults)
        ),
        "answer_count": len(answered),
        "cached_answer_count": sum(request.has_read_cache for request in answered),
        "shared_answer_count": sum(request.is_last_attempt_shared() for request in answered),
        "interrupted_pass_answer_count": sum(request.has_interrupted_pass() for request in answered),
        "reshared_answer_count": count_reshared_answers(requests),
        "reread_count": sum(bool(reread.digest) for _, reread in checker.analysts.rereads),
        "confirmed_write_counts": {
            name: sum(write.request.has_succeeded() for write in load.writes if write.request.start_time)
            for name, load in checker.write_loads.items()
        },
        "longest_cancellation_seconds": round(
            max(compute_cancellation_seconds(request, checker.faults) for request in requests), 1
        ),
        "separated_count": sum(request.is_separated for request in requests),
        "errors": Counter(request.sqlstate or "connection" for request in requests if request.error),
        "retried_count": sum(len(request.attempt_times) > 1 for request in requests),
        "spilled_count": sum(request.spilled_bytes > 0 for request in requests),
        "spilled_bytes": sum(request.spilled_bytes for request in requests),
        "longest_stall_seconds": round(max(map(checker.compute_stall_seconds, requests)), 1),
        "release_seconds": round(checker.release_seconds, 1),
        "peak_rss_bytes": checker.peak_rss_bytes,
        "violation_count": len(checker.violations),
    }


def write_record(checker: Checker, path: Path) -> None:
    record = {
        "faults": checker.faults,
        "requests": checker.clients.requests,
        "violations": checker.violations,
    }
    path.write_text(json.dumps(record, default=lambda value: getattr(value, "__dict__", str(value))))


def check_under_load(options: argparse.Namespace, data_directory: Path, directory: Path) -> int:
    """Return the number of violations."""
    run_plimsoll("generate", data_directory, "--scale", options.scale)
    release.write_repeated_keys(data_directory)
    config = ClusterConfig(
        data=data_directory,
        worker_count=options.workers,
        worker_arguments=[f"--refusal-probability={options.refusal_probability}"],
    )
    with ExitStack() as stack:
        testbed = Testbed(config, directory, stack, options.store, coordinator_count=options.coordinators)
        checker = Checker(testbed, data_directory, options.seed)
        stack.callback(write_record, checker, directory / "record.json")
        try:
            release.check_member_release(checker.testbed)
        except TimeoutError as error:
            checker.report_violation(str(error))
        checker.check_release()
        with ExitStack() as monitors:
            checker.start_monitors(monitors)
            run_faults(checker, options)
        checker.check_answers()
        checker.check_record()
        checker.check_shared_passes()
        checker.check_collection()
        checker.check_bucket_map()
        checker.check_lost_queries()
        checker.check_cancellations(options.cancellation_seconds)
        print(json.dumps(summarize_run(checker)))
        return len(checker.violations)


def main() -> int:
    options = parse_options()
    # Unwind, to write the record and remove the data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = (options.work_dir or Path(tempfile.mkdtemp(prefix="plimsoll-faults-"))).resolve()
    print(f"Seed {options.seed}; the logs are in {directory}", flush=True)
    with tempfile.TemporaryDirectory() as data_directory:
        if options.matrix:
            failure_count = matrix.run_matrix(
                options.matrix.__name__,
                options.cases,
                Path(data_directory),
                directory,
                options.seed,
                options.jobs,
            )
            print(json.dumps({"case_count": len(options.cases), "failure_count": failure_count}))
        else:
            failure_count = check_under_load(options, Path(data_directory), directory)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
