"""A node that could not write its refusal of an old etcd refuses the latest too.

Once faults have ended, every call should work again. docs/runbook.md, "Restore the catalog", admits this
case. The way out is to delete that node's watermark. Only node a refuses: c shows that etcd is not spoilt.

etcd comes back from an old copy. Node a refuses it, but its connection breaks as it writes so. Then etcd's
latest state is brought back. Node b starts, which is the control. Node a should start too, and then node c.
"""

# Seconds: 30

import contextlib
import select
import socket
import socketserver
import threading

from by_hand import Cluster
from scene import NoScene, exit_with

NAMES = "abc"


class Proxy(socketserver.BaseRequestHandler):
    """Passes on everything but the refusal."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.to)) as etcd:
            other = {self.request: etcd, etcd: self.request}
            while True:
                for end in select.select(list(other), [], [])[0]:
                    data = end.recv(1 << 16)
                    if not data or b"it is at revision" in data:
                        return
                    other[end].sendall(data)


def main():
    with Cluster(len(NAMES)) as cluster, socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.to, proxy.daemon_threads = cluster.port, True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster.start_etcd("latest")
        client, *_ = (cluster.start_node(name) for name in NAMES)
        client.cache("m").open("ready")
        cluster.copy_etcd("latest", "old")
        for version in "123":
            client.publish("m", version, {"w": version.encode()})
        cluster.kill(*NAMES, "etcd")

        cluster.start_etcd("old")
        if cluster.start_node("a", proxy.server_address[1]):
            raise NoScene("the old etcd was accepted")
        cluster.kill("a", "etcd")

        cluster.start_etcd("latest")
        if not cluster.start_node("b"):
            raise NoScene("the latest etcd was refused before node a came")
        refusers = [name for name in "ac" if not cluster.start_node(name)]
    print(f"etcd's latest state was refused by {refusers}")
    return int(bool(refusers))


if __name__ == "__main__":
    exit_with(main)
