"""While a store on S3 is full for over two orphan timeouts, a second coordinator collects the table of an open transaction.

A full bucket refuses every write, so the transaction's coordinator cannot be told from a lost one.

--control   there is one coordinator
It needs root.
"""

import ctypes
import shutil
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_command

IS_DETERMINISTIC = False
CLONE_NEWNS = 0x20000


def fill_disk(path, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(OSError), open(path, "ab", buffering=0) as file:
            while True:
                file.write(bytes(4096))
        # MinIO purges deleted objects only every five minutes.
        for deleted_path in path.parent.glob(".minio.sys/tmp/.trash/*"):
            shutil.rmtree(deleted_path, ignore_errors=True)
        time.sleep(0.5)
    path.unlink()


def check_bug(directory, minio):
    config = ClusterConfig(
        worker_count=1,
        store=minio.get_url("store"),
        environment=minio.client_environment,
        coordinator_arguments=["--orphan-timeout=3s"],
    )
    with (
        Cluster(config, directory, 1 if "--control" in sys.argv else 2) as cluster,
        cluster.connect() as connection,
    ):
        connection.execute(
            "BEGIN; CREATE TABLE digests AS SELECT md5(n::text) FROM generate_series(1, 100000) n"
        )
        fill_disk(directory / "objects/filler", 14)
        try:
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            print(error)
            return True
        return False


def main():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run_command("mount", "--make-rprivate", "/")
    with tempfile.TemporaryDirectory() as name:
        (disk := Path(name) / "objects").mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
        try:
            with Minio(Path(name)) as minio:
                return check_bug(Path(name), minio)
        finally:
            run_command("umount", "--lazy", disk)


if __name__ == "__main__":
    try:
        is_bug_present = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
