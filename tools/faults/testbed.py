"""A cluster whose links can be cut, and whose spill disks and store are file systems of their own.

It needs root, in private network and mount namespaces. Each process has its own group id. nftables marks a
connection with one bit for each group that has sent on it, which identifies both ends of every packet.
"""

import os
import subprocess
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import Process

FIRST_GROUP_ID = 60_000
DISK_BYTES = 8 << 30


def run_command(*arguments: object, stdin: str = "") -> None:
    subprocess.run(list(map(str, arguments)), input=stdin, text=True, check=True)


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
        run_command("ip", "link", "set", "lo", "up")
        self.store = mount_disk(directory / "store", stack)
        disks = [
            mount_disk(directory / f"spill/worker-{index}", stack) for index in range(config.worker_count)
        ]
        self.cluster = stack.enter_context(Cluster(config, directory, coordinator_count=2))
        self.spill_disks = dict(zip(self.cluster.workers, disks, strict=True))
        self.processes: list[Process] = [*self.cluster.coordinators, *self.cluster.workers]
        marks = [
            f"meta skgid {FIRST_GROUP_ID + index} meta mark set {1 << index} "
            f"ct mark set ct mark | {1 << index}"
            for index in range(len(self.processes))
        ]
        chains = (
            f"chain senders {{ type filter hook output priority 0; {'; '.join(marks)}; }}\n"
            "chain cuts { type filter hook input priority 0; }"
        )
        run_command("nft", "-f", "-", stdin=f"table ip plimsoll {{\n{chains}\n}}\n")
        for index, process in enumerate(self.processes):
            process.kill()
            # When a shell's exit orphans a process group with a paused member, the kernel sends it SIGHUP.
            process.command[:0] = ["setsid", "setpriv", f"--regid={FIRST_GROUP_ID + index}", "--clear-groups"]
            process.start()
        self.wait_until_whole()

    def wait_until_whole(self) -> None:
        for coordinator in self.cluster.coordinators:
            coordinator.wait_for_port(coordinator.port)
        self.cluster.wait_for_workers(self.cluster.workers)

    def cut_links(self, links: Iterable[tuple[Process, Process]]) -> None:
        """Drop the packets of each (sender, receiver), and heal all other links."""
        bits = {process: 1 << index for index, process in enumerate(self.processes)}
        rules = [
            f"add rule ip plimsoll cuts meta mark {bits[sender]} ct mark & {bits[receiver]} != 0 drop\n"
            for sender, receiver in links
        ]
        run_command("nft", "-f", "-", stdin="flush chain ip plimsoll cuts\n" + "".join(rules))
