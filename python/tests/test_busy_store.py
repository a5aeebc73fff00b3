"""S3 answers `503 SlowDown` while it adapts to a rate of requests, and expects its clients to keep trying."""

import math
import os
import threading
from collections import Counter
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tensorkeel as tk

WEIGHTS = b"weights"
LISTING = (
    "<ListBucketResult><Contents><Key>model/w.bin</Key><LastModified>2020-01-01T00:00:00Z</LastModified>"
    f"<Size>{len(WEIGHTS)}</Size></Contents></ListBucketResult>"
).encode()


class Store(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.refusals: dict[str, float] = {}
        self.requests: Counter[str] = Counter()


class Handler(BaseHTTPRequestHandler):
    server: Store

    def do_GET(self) -> None:
        kind = "list" if "list-type" in self.path else "read"
        self.server.requests[kind] += 1
        status, body = (200, LISTING) if kind == "list" else (206, WEIGHTS)
        if self.server.requests[kind] <= self.server.refusals.get(kind, 0):
            status, body = 503, b"<Error><Code>SlowDown</Code></Error>"
        self.send_response(status)
        self.send_header("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
        self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def store(monkeypatch: pytest.MonkeyPatch) -> Iterator[Store]:
    with Store() as store:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{store.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "a")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "b")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        threading.Thread(target=store.serve_forever, args=(0.01,)).start()
        yield store
        store.shutdown()


def test_a_publish_outlasts_a_busy_store(client: tk.Client, store: Store) -> None:
    store.refusals = {"list": 5, "read": 5}

    client.publish("busy-store", "1", "s3://bucket/model", timeout=120)

    with client.weights("busy-store", "1", timeout=120) as weights:
        assert weights.shards["w.bin"] == WEIGHTS


def test_a_store_that_stays_busy_ends_a_publish_at_its_timeout(client: tk.Client, store: Store) -> None:
    store.refusals = {"read": math.inf}

    with pytest.raises(tk.Unavailable):
        client.publish("ever-busy-store", "1", "s3://bucket/model", timeout=0.5)
