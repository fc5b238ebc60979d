"""A cluster whose links can be cut, and whose spill disks and store are file systems of their own.

It needs root, in private mount and pid namespaces.
"""

import os
from contextlib import ExitStack
from pathlib import Path

from faults.network import PrivateNetwork
from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command

DISK_BYTES = 8 << 30


def mount_disk(directory: Path, stack: ExitStack) -> Path:
    directory.mkdir(parents=True)
    image = directory.with_suffix(".image")
    run_command("truncate", f"--size={DISK_BYTES}", image)
    run_command("mkfs.ext4", "-q", "-m0", "-O^has_journal", image)
    run_command("mount", "-o", "loop,discard,noinit_itable", image, directory)
    image.unlink()
    stack.callback(run_command, "umount", "--lazy", directory)
    (directory / "lost+found").rmdir()
    return directory


class Testbed:
    def __init__(self, config: ClusterConfig, directory: Path, stack: ExitStack) -> None:
        if os.getpid() != 1:
            raise RuntimeError("the fault check needs its own namespaces: use scripts/check-faults")
        self.network = PrivateNetwork()
        self.store = mount_disk(directory / "store", stack)
        disks = [
            mount_disk(directory / f"spill/worker-{index}", stack) for index in range(config.worker_count)
        ]
        self.cluster = stack.enter_context(Cluster(config, directory, coordinator_count=2))
        self.spill_disks = dict(zip(self.cluster.workers, disks, strict=True))
        self.network.add_cluster(self.cluster)
