"""A read-only S3 bucket on loopback. Unlike MinIO, it accepts any key and can intercept a listing."""

import hashlib
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape

from harness.proxy import start_thread

PAGE_LENGTH = 100


class MockBucket(ThreadingHTTPServer):
    """Serves `objects` as `s3://bucket/`. Pass `client_environment` as `ClusterConfig.environment`."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects: dict[str, bytes] = {}
        self.permit_listing: Callable[[str], bool] = lambda _prefix: True
        """It is called with the prefix before each page of a listing."""
        self.invalid_listings: dict[str, list[bytes]] = {}
        """By prefix, the bodies that the next listings return with status 200."""
        self.client_environment = {
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ALLOW_HTTP": "true",
        }

    def __enter__(self) -> Self:
        start_thread(self.serve_forever)
        return self

    def __exit__(self, *_exception: object) -> None:
        self.shutdown()
        self.server_close()


def compute_entity_tag(content: bytes) -> str:
    return f'"{hashlib.sha256(content).hexdigest()}"'


class RequestHandler(BaseHTTPRequestHandler):
    server: MockBucket

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        if "list-type" in (parameters := dict(parse_qsl(query))):
            self.send_listing(parameters)
        elif (content := self.server.objects.get(unquote(path).removeprefix("/bucket/"))) is None:
            self.send_error(HTTPStatus.NOT_FOUND)
        else:
            byte_range = self.headers.get("Range", f"0-{len(content) - 1}").removeprefix("bytes=")
            first, last = map(int, byte_range.split("-", 1))
            headers = {
                "ETag": compute_entity_tag(content),
                "Content-Range": f"bytes {byte_range}/{len(content)}",
            }
            self.send_body(HTTPStatus.PARTIAL_CONTENT, content[first : last + 1], headers)

    def do_HEAD(self) -> None:
        self.do_GET()

    def send_listing(self, parameters: dict[str, str]) -> None:
        prefix, first_key = parameters.get("prefix", ""), parameters.get("continuation-token", "")
        if not self.server.permit_listing(prefix):
            self.send_error(HTTPStatus.FORBIDDEN)
            return
        if bodies := self.server.invalid_listings.get(prefix):
            self.send_body(HTTPStatus.OK, bodies.pop(), {})
            return
        elements = {}
        for key, content in sorted(self.server.objects.items()):
            if not key.startswith(prefix) or key < first_key or key <= parameters.get("start-after", ""):
                continue
            if "delimiter" in parameters and (common_prefix := key[: key.find("/", len(prefix)) + 1]):
                elements[common_prefix] = (
                    f"<CommonPrefixes><Prefix>{escape(common_prefix)}</Prefix></CommonPrefixes>"
                )
            else:
                elements[key] = (
                    f"<Contents><Key>{escape(key)}</Key><ETag>{compute_entity_tag(content)}</ETag>"
                    f"<Size>{len(content)}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                )
        body = "".join(list(elements.values())[:PAGE_LENGTH])
        if len(elements) > PAGE_LENGTH:
            body += f"<NextContinuationToken>{escape(list(elements)[PAGE_LENGTH])}</NextContinuationToken>"
        self.send_body(HTTPStatus.OK, f"<ListBucketResult>{body}</ListBucketResult>".encode(), {})

    def send_body(self, status: HTTPStatus, body: bytes, headers: dict[str, str]) -> None:
        self.send_response(status)
        for name, value in {**headers, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    def log_message(self, format: str, *arguments: object) -> None:
        """Requests are not logged."""
