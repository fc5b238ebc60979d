"""What happens to workers and their cache disks."""

import random
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from faults.injection import copy_directory, overwrite_bytes, pause_process, rotate_blocks, zero_bytes
from harness.cluster import Cluster
from harness.mounts import start_in_namespace
from harness.process import Process, run_command

MIN_WORKER_COUNT, MAX_WORKER_COUNT = 2, 5
COPY_TIMEOUT_SECONDS = 1.5
# Longer than a coordinator waits for a silent worker of a short query.
PAUSE_SECONDS = 3


def get_cache_directory(worker: Process) -> Path:
    return Path(worker.environment["PLIMSOLL_CACHE_DIR"])


class Workers:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.rng = cluster, rng
        self.running: list[Process] = list(cluster.workers)
        self.stopped: list[Process] = []

    def restart_worker(self, change_disk: Callable[[Path], object] = lambda _: None) -> None:
        worker = self.rng.choice(self.running)
        worker.kill()
        change_disk(get_cache_directory(worker))
        worker.start()
        self.cluster.wait_for_workers(self.running)

    def restart_two_workers(self) -> None:
        """The second may fail while the queries recover from the loss of the first."""
        workers = self.rng.sample(self.running, 2)
        for worker in workers:
            worker.kill()
            time.sleep(self.rng.uniform(0, 0.1))
        for worker in workers:
            worker.start()
        self.cluster.wait_for_workers(self.running)

    def stall_workers(self) -> None:
        """Stop one worker after another too briefly for a fault, so that their ranges move."""
        for worker in self.rng.choices(self.running, k=4):
            for _ in pause_process(worker):
                time.sleep(self.rng.uniform(0, 0.15))

    def pause_worker(self) -> None:
        """The worker then goes on with a task that has been fenced."""
        for _ in pause_process(self.rng.choice(self.running)):
            time.sleep(PAUSE_SECONDS)
        self.cluster.wait_for_workers(self.running)

    def restart_on_empty_disk(self) -> None:
        self.restart_worker(shutil.rmtree)

    def restart_on_old_disk(self) -> None:
        """The disk returns to its state at this worker's previous such event."""

        def restore_disk(directory: Path) -> None:
            backup, new_backup = directory.with_suffix(".backup"), directory.with_suffix(".new")
            copy_directory(directory, new_backup)
            if backup.exists():
                copy_directory(backup, directory)
            copy_directory(new_backup, backup)

        self.restart_worker(restore_disk)

    def restart_on_copied_disk(self) -> None:
        def copy_disk(directory: Path) -> None:
            sources = [source for source in map(get_cache_directory, self.running) if source != directory]
            copy_directory(self.rng.choice(sources), directory)

        self.restart_worker(copy_disk)

    def restart_on_full_disk(self) -> None:
        """The worker's next restart returns to its previous disk."""
        worker = self.rng.choice(self.running)
        worker.kill()
        directory, command = get_cache_directory(worker), list(worker.command)
        (image := directory.with_suffix(".image")).touch()
        run_command(
            "mkfs.ext4", "-q", "-m0", "-b4096", "-O^has_journal", image, self.rng.choice(["300K", "2M"])
        )
        start_in_namespace(worker, f"mount -o loop {image} {directory}; rm {image}")
        worker.command = command
        self.cluster.wait_for_workers(self.running)

    def damage_pieces(self) -> None:
        directory = get_cache_directory(self.rng.choice(self.running))
        damage = self.rng.choice([overwrite_bytes, zero_bytes, rotate_blocks, lambda data: data[:-100], None])
        # The files depend on timing, so they must not consume `self.rng`.
        rng = random.Random(self.rng.getrandbits(64))
        for path in sorted(directory.rglob("*")):
            with suppress(FileNotFoundError):
                if (
                    not path.is_file()
                    or path.name == "node_id"
                    or not path.stat().st_size
                    or rng.random() < 0.5
                ):
                    continue
                if damage:
                    path.write_bytes(damage(path.read_bytes()))
                else:
                    path.unlink()

    def remove_worker(self) -> None:
        if len(self.running) > MIN_WORKER_COUNT:
            self.stopped.append(self.running.pop(self.rng.randrange(len(self.running))))
            self.stopped[-1].kill()

    def wait_for_second_replicas(self) -> None:
        """It gives up after a while, since a small cache has no room for them."""
        deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
        sql = "SELECT 1 FROM system.partition_cache WHERE replica_count = 1"
        while self.cluster.fetch_rows(sql) and time.monotonic() < deadline:
            time.sleep(0.05)

    def remove_copied_worker(self) -> None:
        self.wait_for_second_replicas()
        self.remove_worker()

    def damage_copied_pieces(self) -> None:
        self.wait_for_second_replicas()
        self.damage_pieces()

    def interrupt_transfer(self) -> None:
        """Make a worker copy all its pieces, and kill it or one of its sources once it has begun."""
        self.wait_for_second_replicas()
        receiver, victim = self.rng.choices(self.running, k=2)
        directory = get_cache_directory(receiver)
        receiver.kill()
        for path in directory.rglob("pieces-*"):
            path.unlink()
        receiver.start()
        deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
        while not any(directory.rglob("pieces-*")) and time.monotonic() < deadline:
            time.sleep(0.001)
        victim.kill()
        victim.start()
        self.cluster.wait_for_workers(self.running)

    def add_worker(self) -> None:
        if self.stopped and self.rng.random() < 0.7:
            self.running.append(self.stopped.pop(0))
            self.running[-1].start()
        elif len(self.running) < MAX_WORKER_COUNT:
            self.running.append(self.cluster.add_worker())
        self.cluster.wait_for_workers(self.running)
