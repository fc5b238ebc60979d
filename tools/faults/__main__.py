"""The fault check's command line. The exit status is 1 if a promise was broken."""

import argparse
import json
import signal
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from faults.checker import Checker, count_reshared_answers
from faults.testbed import Testbed
from harness.cluster import ClusterConfig
from harness.process import run_plimsoll

# Fewer faults can all miss the passes, which last milliseconds at a small scale.
MIN_INTERRUPTING_FAULT_COUNT = 40
FAULTS_PER_RELEASE_CHECK = 16


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check-faults", description=sys.modules["faults"].__doc__)
    add = parser.add_argument
    add("--faults", type=int, default=208, help="every kind occurs once in each 16 (default: 208)")
    add(
        "--lasting",
        type=float,
        default=0.5,
        help="the share of faults that last until recovery (default: 0.5)",
    )
    add("--only", action="append", metavar="NAME", help="inject only this kind of fault; may be repeated")
    add("--scale", type=float, default=0.002, help="of the freight data (default: 0.002)")
    add("--refusal-probability", default="0", help="of memory growth, to spill at a small scale (default: 0)")
    add("--seed", type=int, default=1)
    add(
        "--work-dir", type=Path, help="an empty directory for logs and record.json (default: a temporary one)"
    )
    return parser.parse_args()


def run_faults(checker: Checker, options: argparse.Namespace) -> None:
    names: list[str] = []
    while len(names) < options.faults:
        kinds = options.only or list(checker.injector.faults)
        names += checker.rng.sample(kinds, len(kinds))
    for index, name in enumerate(names[: options.faults], 1):
        checker.run_fault(name, is_lasting=checker.rng.random() < options.lasting)
        if index % FAULTS_PER_RELEASE_CHECK == 0 or index == options.faults:
            checker.check_release()
    checker.check_record()
    checker.check_shared_passes(expects_interruption=options.faults >= MIN_INTERRUPTING_FAULT_COUNT)
    checker.check_saved_results()


def summarize_run(checker: Checker) -> dict[str, object]:
    requests = checker.clients.requests
    answered = [request for request in requests if request.digest]
    return {
        "fault_count": len(checker.faults),
        "answer_count": len(answered),
        "shared_answer_count": sum(request.is_last_attempt_shared() for request in answered),
        "interrupted_pass_answer_count": sum(request.has_interrupted_pass() for request in answered),
        "reshared_answer_count": count_reshared_answers(requests),
        "separated_count": sum(request.is_separated for request in requests),
        "errors": Counter(request.sqlstate or "connection" for request in requests if request.error),
        "retried_count": sum(len(request.attempt_times) > 1 for request in requests),
        "spilled_count": sum(request.spilled_bytes > 0 for request in requests),
        "spilled_bytes": sum(request.spilled_bytes for request in requests),
        "longest_attempt_seconds": round(max(map(checker.compute_longest_attempt_seconds, requests)), 1),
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
    path.write_text(json.dumps(record, default=vars))


def main() -> int:
    options = parse_options()
    # Unwind, so that no file system is left frozen.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = (options.work_dir or Path(tempfile.mkdtemp(prefix="plimsoll-faults-"))).resolve()
    print(f"Seed {options.seed}; logs and record.json are in {directory}", flush=True)
    with ExitStack() as stack:
        data_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        run_plimsoll("generate", data_directory, "--scale", options.scale)
        config = ClusterConfig(
            data=data_directory,
            worker_count=4,
            worker_arguments=[f"--refusal-probability={options.refusal_probability}"],
        )
        checker = Checker(Testbed(config, directory, stack), data_directory, options.seed)
        stack.callback(write_record, checker, directory / "record.json")
        run_faults(checker, options)
        print(json.dumps(summarize_run(checker)))
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
