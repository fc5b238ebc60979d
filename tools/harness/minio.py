"""A MinIO server on loopback with one bucket. `scripts/test` installs the binary."""

import os
import secrets
from collections.abc import Collection
from pathlib import Path
from typing import Self

from pyarrow import fs

from harness.process import Process, find_free_port, wait_until

BUCKET = "plimsoll"

# Otherwise the AWS SDK in pyarrow queries the instance metadata service for defaults.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class Minio(Process):
    """Pass `client_environment` as `ClusterConfig.environment`, and `get_url(...)` as a location."""

    def __init__(self, directory: Path, cores: Collection[int] | None = None) -> None:
        self.port = find_free_port()
        access_key, secret_key = "plimsoll", secrets.token_hex(16)
        endpoint = f"http://127.0.0.1:{self.port}"
        self.client_environment = {
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": secret_key,
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT": endpoint,
            "AWS_ALLOW_HTTP": "true",
        }
        (directory / "objects").mkdir(parents=True, exist_ok=True)
        super().__init__(
            ["minio", "server", "--quiet", f"--address=127.0.0.1:{self.port}", str(directory / "objects")],
            directory / "minio.log",
            environment={
                "HOME": str(directory),
                "MINIO_ROOT_USER": access_key,
                "MINIO_ROOT_PASSWORD": secret_key,
                "MINIO_BROWSER": "off",
                "MINIO_CALLHOME_ENABLE": "off",
                "MINIO_UPDATE": "off",
            },
            cores=cores,
        )
        self.filesystem = fs.S3FileSystem(
            access_key=access_key,
            secret_key=secret_key,
            region="us-east-1",
            endpoint_override=endpoint,
            allow_bucket_creation=True,
            allow_delayed_open=True,
        )

    def get_url(self, prefix: str) -> str:
        return f"s3://{BUCKET}/{prefix}"

    def upload_directory(self, directory: Path, prefix: str) -> str:
        """Copy `directory` below `prefix` and return its URL."""
        for path in directory.rglob("*"):
            if path.is_file():
                key = f"{BUCKET}/{prefix}/{path.relative_to(directory)}"
                fs.copy_files(str(path), key, destination_filesystem=self.filesystem)
        return self.get_url(prefix)

    def try_create_bucket(self) -> bool:
        self.require_running()
        try:
            self.filesystem.create_dir(BUCKET)
        except OSError:
            return False
        return True

    def wait_until_ready(self) -> None:
        self.wait_for_port(self.port)
        wait_until(self.try_create_bucket, "MinIO has initialized")

    def __enter__(self) -> Self:
        self.wait_until_ready()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()
