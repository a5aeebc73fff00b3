"""A prefix in S3 must give the same version as the folder that it was copied from.

docs/weights.md: "hidden folders are left out". The publisher also means to leave out the empty objects that
mark folders.

1. A folder has a.bin, .git/config and onnx/fp16/graph.json. A small S3 server offers the same, with a marker
   for onnx/.
2. Both are published. Their shards should have the same names.
"""

# Seconds: 5

import http.server
import os
import re
import sys
import tempfile
import threading
import urllib.parse
from pathlib import Path

import tensorkeel as tk

FILES = {"a.bin": b"1", ".git/config": b"a token", "onnx/fp16/graph.json": b"{}"}
OBJECTS = {f"m/{name}": data for name, data in {**FILES, "onnx/": b""}.items()}


class Bucket(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        url, headers = (
            urllib.parse.urlsplit(self.path),
            {"ETag": "x", "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"},
        )
        if "list-type" in url.query:
            item = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"  # noqa: E501
            items = "".join(item.format(key, len(data)) for key, data in sorted(OBJECTS.items()))
            code, body = 200, f"<ListBucketResult>{items}</ListBucketResult>".encode()
        else:
            data = OBJECTS[urllib.parse.unquote(url.path).split("/", 2)[2]]
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            code, body, headers["Content-Range"] = (
                206,
                data[first : last + 1],
                f"bytes {first}-{last}/{len(data)}",
            )
        self.send_response(code)
        for header in {**headers, "Content-Length": len(body)}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
threading.Thread(target=server.serve_forever, daemon=True).start()
endpoint = f"http://127.0.0.1:{server.server_port}"
os.environ.update(
    AWS_ENDPOINT_URL=endpoint, AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", NO_PROXY="127.0.0.1"
)

with tempfile.TemporaryDirectory() as folder, tk.LocalCluster(2, "64MiB", metadata_members=1) as cluster:
    for name, data in FILES.items():
        Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
        Path(folder, name).write_bytes(data)
    client, names = cluster.connect(0), {}
    for version, source in ("folder", folder), ("s3", "s3://bucket/m"):
        client.publish("m", version, source)
        with client.weights("m", version) as weights:
            names[version] = list(weights.shards)
    print(names)
    sys.exit(0 if names["folder"] == names["s3"] else 1)
