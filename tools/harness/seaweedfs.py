"""A SeaweedFS server on loopback: an Iceberg REST catalog, and the S3 bucket of its tables.

Version 4.18 can confirm two simultaneous commits and keep only one, so a test must send one at a time.
"""

import json
import os
import urllib.request
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import Self

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import RESTError

from harness.process import Process, find_free_port, wait_until
from harness.programs import require_program

BUCKET = "warehouse"
ACCESS_KEY = "plimsoll"
# The requests to the catalog are not signed.
IDENTITIES = [
    {"name": "anonymous", "actions": ["Admin"]},
    {
        "name": "plimsoll",
        "actions": ["Admin"],
        "credentials": [{"accessKey": ACCESS_KEY, "secretKey": ACCESS_KEY}],
    },
]
REGION = "us-east-1"

# Otherwise the AWS SDK in pyarrow queries the instance metadata service for defaults.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class SeaweedFs(Process):
    """Pass `client_environment` as `ClusterConfig.environment`."""

    def __init__(self, directory: Path) -> None:
        services = ["master", "volume", "filer", "s3"]
        ports = {f"{name}.port{kind}": find_free_port() for name in services for kind in ["", ".grpc"]}
        self.catalog_port = ports["s3.port.iceberg"] = find_free_port()
        self.ports = list(ports.values())
        self.endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        self.client_environment = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": ACCESS_KEY,
            "AWS_REGION": REGION,
            "AWS_ENDPOINT": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
        }
        (directory / "s3.json").write_text(json.dumps({"identities": IDENTITIES}))
        options = {
            "s3.config": directory / "s3.json",
            "dir": directory,
            "ip": "127.0.0.1",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 64,
            "volume.minFreeSpace": "100MiB",
        }
        arguments = [f"-{name}={value}" for name, value in (options | ports).items()]
        super().__init__(
            [require_program("weed"), "server", "-s3", *arguments],
            directory / "seaweedfs.log",
            environment={"HOME": str(directory), "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""},
        )

    def connect_catalog(self, port: int | None = None) -> RestCatalog:
        """`port` is that of a proxy."""
        properties = {
            "uri": f"http://127.0.0.1:{port or self.catalog_port}",
            "s3.endpoint": self.endpoint,
            "s3.access-key-id": ACCESS_KEY,
            "s3.secret-access-key": ACCESS_KEY,
            "s3.region": REGION,
        }
        return RestCatalog("test", **properties)

    def try_create_bucket(self) -> bool:
        self.require_running()
        headers = {"X-Amz-Target": "S3Tables.CreateTableBucket", "Content-Type": "application/x-amz-json-1.1"}
        request = urllib.request.Request(self.endpoint, json.dumps({"name": BUCKET}).encode(), headers)
        try:
            urllib.request.urlopen(request, timeout=30).close()
        except OSError as error:
            return getattr(error, "code", None) == HTTPStatus.CONFLICT
        return True

    def try_write_table(self) -> bool:
        """The first write waits about 15 s for a volume."""
        self.require_running()
        rows = pa.table({"id": [1]})
        with suppress(OSError, RESTError), self.connect_catalog() as catalog:
            catalog.create_namespace_if_not_exists("probe")
            catalog.create_table_if_not_exists("probe.probe", rows.schema).append(rows)
            return True
        return False

    def __enter__(self) -> Self:
        try:
            self.wait_for_port(self.catalog_port)
            wait_until(self.try_create_bucket, "the table bucket exists", 120)
            wait_until(self.try_write_table, "a table can be written", 120)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()
        # No option moves these.
        for port in self.ports:
            for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                path.unlink()
