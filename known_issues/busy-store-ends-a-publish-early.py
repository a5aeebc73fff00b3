"""An S3 that is busy while shards are being sent ends a publish, although it is back well within the timeout.

The store answers `503 SlowDown` for a while, from the second reading of a file on. The timeout is 300 s. - A
publisher whose node is no holder (here a transient one) fails after an outage of 25 s. The holder hangs up,
and is blamed and shunned: "cannot get 2 hosts to save the weights; host-0: it did not answer". Each such
outage costs a host. - With `--long`, any publisher fails after an outage of 130 s: "lost the node while
publishing", from a healthy node.

Likely cause: only the client waits that long. The node reads the blob with `PUBLISHER_STALL` (120 s,
crates/node/src/saves/feed.rs), and a remote holder with `REPLICA_WRITER_STALL` (20 s, saves/wire.rs). Bytes
travel bare, so nobody can say that the source is only busy. The project's test refuses reads only in the
hashing pass.

In the control the same outage falls into the hashing pass.
"""

# Seconds: 30
# Needs: nothing

import os
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tensorkeel as tk
from extra_nodes import Nodes
from scene import IS_CONTROL, NoScene, exit_with, local_cluster, until

IS_LONG = "--long" in sys.argv
OUTAGE = 130 if IS_LONG else 25
WEIGHTS = b"weights" * 1000
LISTING = (
    "<ListBucketResult><Contents><Key>model/w.bin</Key><LastModified>2020-01-01T00:00:00Z</LastModified>"
    f"<Size>{len(WEIGHTS)}</Size></Contents></ListBucketResult>"
).encode()


class Handler(BaseHTTPRequestHandler):
    reads, busy_until = 0, 0

    def do_GET(self):
        status, body = (200, LISTING) if "list-type" in self.path else (206, WEIGHTS)
        Handler.reads += status == 206
        if Handler.reads == (1 if IS_CONTROL else 2):
            Handler.busy_until = time.monotonic() + OUTAGE
        if time.monotonic() < Handler.busy_until:
            status, body = 503, b"<Error><Code>SlowDown</Code></Error>"
        self.send_response(status)
        self.send_header("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
        self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def main():
    store = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=store.serve_forever, daemon=True).start()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{store.server_port}", NO_PROXY="127.0.0.1")
    os.environ.update(AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b")
    with local_cluster(2) as cluster, Nodes(cluster) as nodes:
        nodes.start("trainer", "--transient")
        until("the trainer's node is ready", lambda: nodes.is_ready("trainer"))
        client = cluster.connect(0) if IS_LONG else tk.connect(nodes.socket("trainer"))
        began = time.monotonic()
        try:
            client.publish("m", "1", "s3://bucket/model", timeout=300)
        except tk.Unavailable as error:
            print(
                f"with a timeout of 300 s, the publish failed after {time.monotonic() - began:.0f} s: {error}"
            )
            return 1
        if not Handler.busy_until and IS_CONTROL:
            raise NoScene("the store was never busy")
        print(f"the publish outlasted a store that was busy for {OUTAGE} s")
        return 0


if __name__ == "__main__":
    exit_with(main)
