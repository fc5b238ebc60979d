"""An S3 server in memory, for tests that need very many objects, old objects, errors or a log of requests."""

import threading
import time
import uuid
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple, Self
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.etree import ElementTree

PAGE_LENGTH = 1000

InterceptRequest = Callable[[str, str, dict[str, str]], tuple[int, str] | None]


class StoredObject(NamedTuple):
    read_content: Callable[[], bytes]
    modified_time: float


class MemoryBucket(ThreadingHTTPServer):
    """Serves `s3://bucket` on loopback. It does not check signatures."""

    request_queue_size = 512

    def __init__(self, latency_seconds: float = 0) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.latency_seconds = latency_seconds
        self.objects: dict[str, StoredObject] = {}
        self.sorted_keys: list[str] = []
        self.requests: list[tuple[str, str]] = []
        """The method and key of each request. A listing has the method `LIST`, and its prefix as the key."""
        self.intercept_request: InterceptRequest = lambda _method, _key, _query: None
        """Returns the status and the S3 error code with which a request fails, if it does."""
        self.uploads: dict[str, dict[int, bytes]] = {}
        self.lock = threading.RLock()
        self.client_environment = {
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ALLOW_HTTP": "true",
        }

    def add_objects(self, objects: Iterable[tuple[str, StoredObject]]) -> None:
        with self.lock:
            self.objects.update(objects)
            self.sorted_keys = sorted(self.objects)

    def put_object(self, key: str, content: bytes) -> None:
        if key not in self.objects:
            insort(self.sorted_keys, key)
        self.objects[key] = StoredObject(lambda: content, time.time())

    def list_keys(self, prefix: str, offset: str = "") -> list[str]:
        with self.lock:
            keys = self.sorted_keys
            return keys[bisect_right(keys, max(prefix, offset)) : bisect_left(keys, prefix + "~")]

    def count_requests(self, method: str, prefix: str) -> int:
        return sum(used == method and key.startswith(prefix) for used, key in list(self.requests))

    def delete_object(self, key: str) -> None:
        if self.objects.pop(key, None):
            del self.sorted_keys[bisect_left(self.sorted_keys, key)]

    def build_listing(self, query: dict[str, str]) -> str:
        prefix = query.get("prefix", "")
        keys = self.list_keys(prefix, query.get("continuation-token", query.get("start-after", "")))
        contents, directories = [], set()
        for key in keys[:PAGE_LENGTH]:
            name, separator, _ = key.removeprefix(prefix).partition("/")
            if separator and "delimiter" in query:
                directories.add(f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
                continue
            stored = self.objects[key]
            modified = datetime.fromtimestamp(stored.modified_time, UTC).isoformat()
            contents.append(
                f"<Contents><Key>{key}</Key><Size>{len(stored.read_content())}</Size>"
                f"<LastModified>{modified}</LastModified><ETag>{stored.modified_time}</ETag></Contents>"
            )
        if len(keys) > PAGE_LENGTH:
            contents.append(f"<NextContinuationToken>{keys[PAGE_LENGTH - 1]}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join([*directories, *contents])}</ListBucketResult>"

    def handle_error(self, *_request: object) -> None:
        """A client that is killed resets its connections."""

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever).start()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.shutdown()
        self.server_close()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: MemoryBucket

    def serve_request(self) -> None:
        url = urlsplit(self.path)
        key = unquote(url.path).removeprefix("/bucket").lstrip("/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(self.server.latency_seconds)
        with self.server.lock:
            status, content = self.apply_request(
                key, dict(parse_qsl(url.query, keep_blank_values=True)), body
            )
            stored = self.server.objects.get(key)
        if status == 200 and "Range" in self.headers:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_response_only(206)
            self.send_header("Content-Range", f"bytes {first}-{min(last, len(content) - 1)}/{len(content)}")
            content = content[first : last + 1]
        else:
            self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", str(stored.modified_time if stored else 0))
        if stored:
            self.send_header("Last-Modified", formatdate(stored.modified_time, usegmt=True))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    def apply_request(self, key: str, query: dict[str, str], body: bytes) -> tuple[int, bytes]:
        bucket = self.server
        request = ("LIST", query.get("prefix", "")) if "list-type" in query else (self.command, key)
        bucket.requests.append(request)
        if error := bucket.intercept_request(*request, query):
            return error[0], f"<Error><Code>{error[1]}</Code></Error>".encode()
        if "uploads" in query or "uploadId" in query:
            return self.apply_multipart_request(key, query, body)
        match request[0], bucket.objects.get(key):
            case "LIST", _:
                return 200, bucket.build_listing(query).encode()
            case "PUT", StoredObject() if "If-None-Match" in self.headers:
                return 412, b""
            case "PUT", _:
                bucket.put_object(key, body)
                return 200, b""
            case "POST", _:
                keys = [element.text or "" for element in ElementTree.fromstring(body).iterfind(".//{*}Key")]
                for deleted_key in keys:
                    bucket.delete_object(deleted_key)
                deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
                return 200, f"<DeleteResult>{deleted}</DeleteResult>".encode()
            case "GET" | "HEAD", StoredObject() as stored:
                return 200, stored.read_content()
        return 404, b""

    def apply_multipart_request(self, key: str, query: dict[str, str], body: bytes) -> tuple[int, bytes]:
        bucket = self.server
        if "uploads" in query:
            bucket.uploads[upload_id := uuid.uuid4().hex] = {}
            return 200, f"<Result><UploadId>{upload_id}</UploadId></Result>".encode()
        if (parts := bucket.uploads.get(query["uploadId"])) is None:
            return 404, b""
        if self.command == "PUT":
            parts[int(query["partNumber"])] = body
            return 200, b""
        if self.command == "POST":
            if "If-None-Match" in self.headers and key in bucket.objects:
                return 412, b""
            bucket.put_object(key, b"".join(part for _, part in sorted(parts.items())))
        del bucket.uploads[query["uploadId"]]
        return 200, b"<Result><ETag>0</ETag></Result>"

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request
