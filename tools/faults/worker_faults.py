"""The faults of one worker, in each of its resources."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

from faults import injection, mounts
from faults.injection import Injection, hold_context, repeat_action
from faults.testbed import Testbed
from harness.cluster import Cluster
from harness.process import Process

WorkerFault = Callable[[Testbed, Process], Injection]
MountFault = Callable[[Process, Path], AbstractContextManager[None]]

RECURRENCE_SECONDS = 8
RESET_VERDICT = "reject with tcp reset"
# Its other end is `get_next_worker` of its target.
PAIR_FAULT = "cut two workers apart"


def get_next_worker(cluster: Cluster, worker: Process) -> Process:
    return cluster.workers[(cluster.workers.index(worker) + 1) % len(cluster.workers)]


def cut_worker(
    testbed: Testbed, worker: Process, sent: bool = True, received: bool = True, verdict: str = "drop"
) -> Injection:
    return injection.cut_process(testbed.network, worker, testbed.cluster.processes, sent, received, verdict)


def limit_link(
    testbed: Testbed, worker: Process, bytes_per_second: float, limits_received: bool
) -> Injection:
    return hold_context(testbed.network.limit_rate(worker, bytes_per_second, limits_received), worker)


def corrupt_packets(testbed: Testbed, worker: Process) -> Injection:
    """Overwrite a byte in some packets to other workers. Loopback does not verify TCP checksums."""
    verdict = "meta length > 200 numgen random mod 5 == 0 @th,1200,8 set 0x55"
    return injection.cut_process(testbed.network, worker, testbed.cluster.workers, True, False, verdict)


def repeat_fault(name: str, testbed: Testbed, worker: Process) -> Injection:
    def inject_briefly() -> None:
        for _ in COMMON_FAULTS[name](testbed, worker):
            time.sleep(RECURRENCE_SECONDS / 2)
        time.sleep(RECURRENCE_SECONDS / 2)

    return repeat_action(inject_briefly, worker)


def slow_spill_disk(testbed: Testbed, worker: Process) -> Injection:
    def stall_briefly() -> None:
        for _ in injection.freeze_disk(testbed.spill_disks[worker], worker):
            time.sleep(0.3)

    return repeat_action(stall_briefly, worker)


def corrupt_spill_files(damage: injection.Damage | None, testbed: Testbed, worker: Process) -> Injection:
    disk = testbed.spill_disks[worker]
    return repeat_action(
        lambda: injection.corrupt_files(injection.list_open_files(worker, disk), disk, damage), worker
    )


def replace_disk(change_disk: Callable[[Path], object], testbed: Testbed, worker: Process) -> Injection:
    return injection.replace_disk(worker, testbed.spill_disks[worker], change_disk)


def copy_disk(testbed: Testbed, worker: Process) -> Injection:
    """`worker` returns with the next worker's node id and pieces."""
    source = testbed.spill_disks[get_next_worker(testbed.cluster, worker)] / injection.CACHE_PATH
    return replace_disk(
        lambda disk: injection.copy_directory(source, disk / injection.CACHE_PATH), testbed, worker
    )


def corrupt_cached_pieces(testbed: Testbed, worker: Process) -> Injection:
    disk = testbed.spill_disks[worker]

    def corrupt_pieces() -> None:
        paths = (path for path in (disk / injection.CACHE_PATH).glob("*/*") if path.name != "node_id")
        injection.corrupt_files(paths, disk)

    return repeat_action(corrupt_pieces, worker)


def break_store_mount(fault: MountFault, testbed: Testbed, worker: Process) -> Injection:
    return hold_context(fault(worker, testbed.store_disk), worker)


def break_table_mount(fault: MountFault, testbed: Testbed, worker: Process) -> Injection:
    return hold_context(fault(worker, Path(str(testbed.cluster.config.data))), worker)


def cut_s3(testbed: Testbed, worker: Process, verdict: str) -> Injection:
    rule = f"{testbed.network.match_port(worker, testbed.worker_s3_port)} {verdict}"
    return hold_context(testbed.network.apply_rules([rule]), worker)


LINK_LIMIT_FAULTS: dict[str, WorkerFault] = {
    "slow worker's link": partial(limit_link, bytes_per_second=2e5, limits_received=True),
    "slow what a worker sends": partial(limit_link, bytes_per_second=2e4, limits_received=False),
}
SPILL_DAMAGE_FAULTS: dict[str, WorkerFault] = {
    "corrupt spill files": partial(corrupt_spill_files, injection.overwrite_bytes),
    "zero spill files": partial(corrupt_spill_files, injection.zero_bytes),
    "reorder spill files": partial(corrupt_spill_files, injection.rotate_blocks),
    "truncate spill files": partial(corrupt_spill_files, None),
}
DISK_REPLACEMENT_FAULTS: dict[str, WorkerFault] = {
    "restart worker on an empty disk": partial(replace_disk, injection.delete_files),
    "restart worker on an old disk": partial(replace_disk, injection.add_old_files),
    "restart worker on a copied disk": copy_disk,
}
COMMON_FAULTS: dict[str, WorkerFault] = {
    "kill worker": lambda _, worker: injection.kill_process(worker),
    "pause worker": lambda _, worker: injection.pause_process(worker),
    "drain worker": lambda _, worker: injection.stop_process(worker),
    "slow worker": lambda _, worker: injection.slow_process(worker),
    "cut worker off": cut_worker,
    "cut what a worker sends": partial(cut_worker, received=False),
    "cut what a worker receives": partial(cut_worker, sent=False),
    "cut worker from workers": lambda testbed, worker: injection.cut_process(
        testbed.network, worker, testbed.cluster.workers
    ),
    "cut worker from coordinators": lambda testbed, worker: injection.cut_process(
        testbed.network, worker, testbed.cluster.coordinators
    ),
    PAIR_FAULT: lambda testbed, worker: injection.cut_process(
        testbed.network, worker, [get_next_worker(testbed.cluster, worker)]
    ),
    "reset worker's connections": partial(cut_worker, verdict=RESET_VERDICT),
    "lose worker's packets": partial(cut_worker, verdict="numgen random mod 100 < 10 drop"),
    "corrupt worker's packets": corrupt_packets,
    **LINK_LIMIT_FAULTS,
    "fill spill disk": lambda testbed, worker: injection.fill_disk(testbed.spill_disks[worker], worker),
    "slow spill disk": slow_spill_disk,
    "hang spill disk": lambda testbed, worker: injection.freeze_disk(testbed.spill_disks[worker], worker),
    "corrupt cached pieces": corrupt_cached_pieces,
    **SPILL_DAMAGE_FAULTS,
    **DISK_REPLACEMENT_FAULTS,
}
RECURRING_FAULTS: dict[str, WorkerFault] = {
    f"{name} repeatedly": partial(repeat_fault, name)
    for name in ("kill worker", "pause worker", "cut worker off", "reset worker's connections")
}
STORE_FAULTS: dict[str, dict[str, WorkerFault]] = {
    "directory": {
        "unmount worker's store": partial(break_store_mount, mounts.hide_directory),
        "hang worker's store": partial(break_store_mount, mounts.hang_directory),
        "make worker's store read-only": partial(break_store_mount, mounts.make_directory_read_only),
    },
    "s3": {"drop worker's uploads": partial(cut_s3, verdict="meta length > 4096 drop")},
}
TABLE_MOUNT_FAULTS: dict[str, WorkerFault] = {
    "unmount worker's tables": partial(break_table_mount, mounts.hide_directory),
    "hang worker's tables": partial(break_table_mount, mounts.hang_directory),
}
S3_FAULTS: dict[str, WorkerFault] = {
    "cut worker from S3": partial(cut_s3, verdict="drop"),
    "reset worker's S3 connections": partial(cut_s3, verdict=RESET_VERDICT),
    "give worker wrong credentials": lambda _, worker: injection.restart_with_wrong_credentials(worker),
}


def select_worker_faults(store_kind: str, has_s3_tables: bool) -> dict[str, WorkerFault]:
    return {
        **COMMON_FAULTS,
        **STORE_FAULTS[store_kind],
        **({} if has_s3_tables else TABLE_MOUNT_FAULTS),
        **(S3_FAULTS if has_s3_tables or store_kind == "s3" else {}),
    }
