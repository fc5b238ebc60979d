"""A cluster whose links can be cut, and whose spill disks and store are file systems of their own.

It needs root, in private mount and pid namespaces. Each worker has a mount namespace of its own.
"""

import os
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from faults.network import PrivateNetwork
from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_command
from harness.proxy import Proxy, SharedRateLimit
from harness.session import Store

DISK_BYTES = 8 << 30
STORE_KINDS = ("directory", "s3")
NAMESPACE_COMMAND = (sys.executable, "-m", "faults.namespaces")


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
    def __init__(
        self,
        config: ClusterConfig,
        directory: Path,
        stack: ExitStack,
        store_kind: str,
        table_limit: SharedRateLimit | None = None,
        coordinator_count: int = 2,
    ) -> None:
        """With `table_limit`, the tables are in S3, and it limits what all workers receive from there."""
        if os.getpgrp() != 1:
            raise RuntimeError("the fault check needs its own namespaces: use scripts/check-faults")
        self.network = PrivateNetwork()
        self.store_disk = mount_disk(directory / "store", stack)
        self.store_kind = store_kind
        self.corrupted_query_ids: set[str] = set()
        self.minio: Minio | None = None
        self.worker_s3_port = 0
        if store_kind == "s3" or table_limit:
            self.minio = stack.enter_context(
                Minio(self.store_disk if store_kind == "s3" else directory / "s3")
            )
            self.worker_s3_port = self.minio.port
            config = replace(config, environment=self.minio.client_environment)
            if store_kind == "s3":
                config = replace(config, store=self.minio.get_url("store"))
            if table_limit:
                config = replace(config, data=self.minio.upload_directory(Path(str(config.data)), "tables"))
                proxy = stack.enter_context(Proxy(self.minio.port))
                proxy.reply_limit, self.worker_s3_port = table_limit, proxy.port
        self.store = Store.create(self.store_disk, self.minio if store_kind == "s3" else None)
        disks = [
            mount_disk(directory / f"spill/worker-{index}", stack) for index in range(config.worker_count)
        ]
        self.cluster = stack.enter_context(Cluster(config, directory, coordinator_count))
        self.spill_disks = dict(zip(self.cluster.workers, disks, strict=True))
        for worker in self.cluster.workers:
            worker.command[:0] = ["unshare", "--mount"]
            # The node id is then on the spill disk, as it is by default.
            del worker.environment["PLIMSOLL_CACHE_DIR"]
            if self.minio:
                worker.environment["AWS_ENDPOINT"] = f"http://127.0.0.1:{self.worker_s3_port}"
        self.network.add_cluster(self.cluster)
