"""If etcd fails just as a host begins to stop, no alias opens for the whole outage.

Four of five hosts run and hear each other, and the alias has never moved.

docs/semantics.md: without etcd an alias is `Unavailable`, "unless most of those seven answer and none knows
of a move".

Cause: a juror that stops, joins or expires changes the jury. So all jurors give up their seats at the same
moment, before they have new ones (`Juror::take_seat` in crates/node/src/jury.rs). Without etcd they get
neither back. The gap lasts for a few requests. Here etcd is 50 ms away. In the control it fails 5 s later.
"""

# Seconds: 40
# Needs: nothing

import contextlib
import signal
import socket
import threading
import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with, require, until

DELAY = 0.05
SEAT_WRITTEN = threading.Event()


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def distant(endpoint):
    """The address of a proxy that delays etcd's answers."""
    server, (host, port) = socket.create_server(("127.0.0.1", 0)), endpoint.split(":")

    def relay(source, sink, delay):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sink:
            while data := source.recv(1 << 20):
                if not delay and b"weights/j/" in data:
                    SEAT_WRITTEN.set()
                time.sleep(delay)
                sink.sendall(data)

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection((host, int(port)))
            in_background(relay, near, far, 0)
            in_background(relay, far, near, DELAY)

    in_background(accept)
    return f"127.0.0.1:{server.getsockname()[1]}"


def opens(client):
    try:
        with client.weights("model", "live", timeout=8):
            return True
    except tk.Unavailable as error:
        print(error)
        return False


def main():
    cluster = Cluster(5, memory="16MiB")
    try:
        cluster.start_etcd()
        cluster.endpoint = distant(cluster.endpoint)
        cluster.start()
        clients = [node.connect() for node in cluster.nodes[:4]]
        clients[0].publish("model", "v1", {"shard": b"weights"})
        clients[0].alias("model", "live", "v1")
        until("the alias opens everywhere", lambda: all(map(opens, clients)))
        time.sleep(3)

        SEAT_WRITTEN.clear()
        cluster[4].process.send_signal(signal.SIGTERM)
        require(SEAT_WRITTEN.wait(30), "nobody has asked for a new seat")
        time.sleep(5 if IS_CONTROL else DELAY)
        cluster.etcd.send_signal(signal.SIGSTOP)
        time.sleep(5)
        opened = list(map(opens, clients))
    finally:
        cluster.__exit__()
    print(f"the alias opens on the four running hosts: {opened}")
    return int(not any(opened))


if __name__ == "__main__":
    exit_with(main)
