"""A private network namespace, on whose loopback device the links between processes can be cut or slowed.

It needs root. Each process has its own group id. nftables marks a connection with one bit for each group that
has sent on it, which identifies both ends of every packet.
"""

import ctypes
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain

from harness.cluster import Cluster
from harness.process import Process, run_command

CLONE_NEWNET = 0x4000_0000
FIRST_GROUP_ID = 60_000
MARK_BIT_COUNT = 32
# Packets on loopback have up to 64 KiB.
QUEUE_BYTES = 1 << 20
TABLE = """table ip plimsoll {
    chain senders { type filter hook output priority 0; }
    chain limits { type filter hook output priority 1; }
    chain cuts { type filter hook input priority 0; }
}"""


def replace_rules(chain_name: str, rules: Iterable[str]) -> None:
    commands = [
        f"flush chain ip plimsoll {chain_name}",
        *(f"add rule ip plimsoll {chain_name} {rule}" for rule in rules),
    ]
    run_command("nft", "-f", "-", stdin="\n".join(commands) + "\n")


class PrivateNetwork:
    def __init__(self) -> None:
        """Move the calling thread, and the threads and processes that it starts later, to a new namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace, which needs root")
        run_command("ip", "link", "set", "lo", "up")
        run_command("nft", "-f", "-", stdin=TABLE)
        self.indexes: dict[Process, int] = {}
        self.rule_sets: list[list[str]] = []

    def add_cluster(self, cluster: Cluster) -> None:
        """Restart each process of `cluster` with its own group id."""
        for process in cluster.processes:
            self.indexes[process] = len(self.indexes)
        if len(self.indexes) > MARK_BIT_COUNT:
            raise ValueError(f"network faults support {MARK_BIT_COUNT} processes, got {len(self.indexes)}")
        rules = [
            f"meta skgid {FIRST_GROUP_ID + index} meta mark set {1 << index} "
            f"ct mark set ct mark | {1 << index}"
            for index in self.indexes.values()
        ]
        replace_rules("senders", rules)
        # No new coordinator may see a worker's exit, which it would count as a crash.
        for process in cluster.processes:
            process.kill()
        for process in cluster.processes:
            group_id = FIRST_GROUP_ID + self.indexes[process]
            # When a shell's exit orphans a process group with a paused member, the kernel sends it SIGHUP.
            process.command[:0] = ["setsid", "setpriv", f"--regid={group_id}", "--clear-groups"]
            process.start()
        cluster.wait_until_whole()

    def get_mark(self, process: Process) -> int:
        return 1 << self.indexes[process]

    def match_link(self, sender: Process, receiver: Process) -> str:
        return f"meta mark {self.get_mark(sender)} ct mark & {self.get_mark(receiver)} != 0 meta l4proto tcp"

    def match_port(self, sender: Process, port: int) -> str:
        return f"meta mark {self.get_mark(sender)} tcp dport {port}"

    @contextmanager
    def apply_rules(self, rules: list[str]) -> Iterator[None]:
        """Filter the received packets by the nftables `rules`, in addition to those of other callers."""
        self.rule_sets.append(rules)
        try:
            replace_rules("cuts", chain.from_iterable(self.rule_sets))
            yield
        finally:
            self.rule_sets.remove(rules)
            replace_rules("cuts", chain.from_iterable(self.rule_sets))

    @contextmanager
    def limit_rate(
        self, process: Process, bytes_per_second: float, limits_received: bool = True
    ) -> Iterator[None]:
        """Queue what `process` sends, and separately what it receives. Other packets bypass the queues."""
        run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        for class_id in ("1:1", "1:2"):
            commands = (
                f"class add dev lo parent 1: classid {class_id} "
                f"htb rate {bytes_per_second:.0f}bps quantum 65536\n"
                f"qdisc add dev lo parent {class_id} bfifo limit {QUEUE_BYTES}\n"
            )
            run_command("tc", "-batch", "-", stdin=commands)
        mark = self.get_mark(process)
        received_rules = [f"ct mark & {mark} != 0 meta priority set 1:2"] if limits_received else []
        replace_rules("limits", [*received_rules, f"meta mark {mark} meta priority set 1:1"])
        try:
            yield
        finally:
            replace_rules("limits", [])
            run_command("tc", "qdisc", "del", "dev", "lo", "root")
