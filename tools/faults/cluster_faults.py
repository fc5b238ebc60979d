"""The faults of one coordinator, and those of the store."""

from collections.abc import Callable

from faults import injection
from faults.injection import Injection, hold_context
from faults.testbed import Testbed
from faults.worker_faults import RESET_VERDICT, cut_s3
from harness.process import Process

CoordinatorFault = Callable[[Testbed, Process], Injection]
StoreFault = Callable[[Testbed], Injection]


def hang_store(testbed: Testbed) -> Injection:
    if testbed.minio and testbed.store_kind == "s3":
        return injection.pause_process(testbed.minio)
    return injection.freeze_disk(testbed.store_disk, None)


def kill_store(testbed: Testbed) -> Injection:
    assert testbed.minio
    return injection.kill_minio(testbed.minio)


def lose_store_replies(testbed: Testbed) -> Injection:
    """Reset a coordinator's connection at a fifth of the replies, so that it cannot know the outcome."""
    assert testbed.minio
    marks = sum(map(testbed.network.get_mark, testbed.cluster.coordinators))
    replies = f"tcp sport {testbed.minio.port} ct mark & {marks} != 0 tcp flags & psh != 0"
    rule = f"{replies} numgen random mod 100 < 20 {RESET_VERDICT}"
    return hold_context(testbed.network.apply_rules([rule]), None)


def damage_bucket_map(testbed: Testbed) -> Injection:
    return injection.repeat_action(
        lambda: testbed.store.write_object(testbed.store.find_bucket_map_key(), b"damaged"), None, 0.2
    )


def select_coordinator_faults(store_kind: str) -> dict[str, CoordinatorFault]:
    faults: dict[str, CoordinatorFault] = {
        "kill coordinator": lambda _, coordinator: injection.kill_process(coordinator),
        "stop coordinator": lambda _, coordinator: injection.stop_process(coordinator),
        "pause coordinator": lambda _, coordinator: injection.pause_process(coordinator),
        "cut coordinator from workers": lambda testbed, coordinator: injection.cut_process(
            testbed.network, coordinator, testbed.cluster.workers
        ),
    }
    if store_kind == "s3":
        faults["cut coordinator from S3"] = lambda testbed, coordinator: cut_s3(testbed, coordinator, "drop")
    return faults


def select_store_faults(store_kind: str) -> dict[str, StoreFault]:
    faults: dict[str, StoreFault] = {
        "hang store": hang_store,
        "fill store": lambda testbed: injection.fill_disk(testbed.store_disk, None),
        "damage bucket map": damage_bucket_map,
    }
    if store_kind == "s3":
        return {**faults, "kill store": kill_store, "lose store's replies": lose_store_replies}
    faults["corrupt results"] = lambda testbed: injection.corrupt_results(
        testbed.store_disk, testbed.corrupted_query_ids
    )
    return faults
