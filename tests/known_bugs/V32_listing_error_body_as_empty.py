"""A ListObjectsV2 response with status 200 and another XML body counts as an empty, complete listing.

The S3 reference warns that a 200 response to a listing "can contain valid or invalid XML". One such response for
`_spark_metadata/` makes a table empty, as do two for the prefix of a table with declared columns.

Exit status: 1 if a count is wrong, 0 if all pass, 2 if the set-up failed. `--control` sends the same body with status 500.
"""

import http.server
import io
import json
import sys
import tempfile
import threading
import traceback
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster, ClusterConfig

ERROR_BODY = b"<Error><Code>InternalError</Code><Message>Please try again.</Message></Error>"
objects: dict[str, bytes] = {}
pending_fault_counts: dict[str, int] = {}


class BucketHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_arguments):
        pass

    def send_body(self, status, body, headers=()):
        self.send_response(status)
        for name, value in [("Content-Length", len(body)), *headers]:
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def send_listing(self, prefix):
        if pending_fault_counts.get(prefix):
            pending_fault_counts[prefix] -= 1
            return self.send_body(500 if "--control" in sys.argv else 200, ERROR_BODY)
        names = sorted(key[len(prefix) :] for key in objects if key.startswith(prefix))
        files = "".join(
            f"<Contents><Key>{prefix}{name}</Key><LastModified>2024-01-01T00:00:00Z</LastModified>"
            f'<ETag>"1"</ETag><Size>{len(objects[prefix + name])}</Size></Contents>'
            for name in names
            if "/" not in name
        )
        directories = "".join(
            f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
            for name in sorted({name.split("/")[0] for name in names if "/" in name})
        )
        self.send_body(
            200,
            f"<ListBucketResult><IsTruncated>false</IsTruncated>{files}{directories}</ListBucketResult>".encode(),
        )

    def do_GET(self):
        url = urlsplit(self.path)
        if "list-type" in url.query:
            return self.send_listing(parse_qs(url.query).get("prefix", [""])[0])
        content = objects.get(unquote(url.path).removeprefix("/bucket/"))
        if content is None:
            return self.send_body(404, b"")
        start, end = map(int, self.headers.get("Range", f"bytes=0-{len(content) - 1}")[6:].split("-"))
        headers = [("ETag", '"1"'), ("Content-Range", f"bytes {start}-{end}/{len(content)}")]
        self.send_body(206 if "Range" in self.headers else 200, content[start : end + 1], headers)

    do_HEAD = do_GET


def run_cases(directory):
    buffer = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table({"id": range(10)}), buffer)
    objects["data/plain/a.parquet"] = objects["data/stream/a.parquet"] = buffer.getvalue()
    record = {"path": "s3://bucket/data/stream/a.parquet", "size": len(buffer.getvalue()), "action": "add"}
    objects["data/stream/_spark_metadata/0"] = f"v1\n{json.dumps(record)}".encode()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    environment = {
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
        "AWS_REGION": "us-east-1",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}",
    }
    results = []
    with Cluster(
        ClusterConfig(data="s3://bucket/data", worker_count=1, environment=environment), directory
    ) as cluster:
        for name, prefix, fault_count in [
            ("stream", "data/stream/_spark_metadata/", 1),
            ("plain", "data/plain/", 2),
        ]:
            cluster.execute(
                f"CREATE EXTERNAL TABLE declared_{name} (id bigint) LOCATION 's3://bucket/data/{name}'"
            )
            assert cluster.fetch_value(f"SELECT count(*) FROM declared_{name}") == 10
            pending_fault_counts[prefix] = fault_count
            try:
                actual = cluster.fetch_value(f"SELECT count(*) FROM declared_{name}")
            except psycopg.Error as error:
                actual = f"error {error.sqlstate}"
            results.append(actual == 10 or isinstance(actual, str))
            print(
                f"{'pass' if results[-1] else 'FAIL'} {fault_count} fault(s) on {prefix}: expected 10 or an error, got {actual}"
            )
    return all(results)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as path:
            status = 0 if run_cases(Path(path)) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
