"""A proxy between nodes that acknowledges a connection's bytes and drops them ends that link for good.

docs/semantics.md: "Two hosts that cannot reach each other talk through a third that reaches both."

Four hosts reach each other through proxies. These stop forwarding on the connections that are open, and go
on serving new ones. Cause: a direct link counts as stalled only if TCP has unacknowledged bytes, since a
paused peer must not be dialled again and again. So nothing dials. The control closes those connections.
"""

# Seconds: 40
# Needs: nothing

import contextlib
import itertools
import socket
import threading

import tensorkeel as tk
from manual_cluster import Cluster
from scene import IS_CONTROL, exit_with, free_port, until, within

HOSTS = [f"host-{number}" for number in range(4)]
NAMES = itertools.count()


class Proxy:
    def __init__(self, port):
        self.listener, self.open, self.swallowed = socket.create_server(("127.0.0.1", 0)), [], set()
        threading.Thread(target=self.serve, args=(port,), daemon=True).start()

    def serve(self, port):
        while True:
            caller, _ = self.listener.accept()
            try:
                callee = socket.create_connection(("127.0.0.1", port))
            except OSError:
                caller.close()
                continue
            self.open += [caller, callee]
            for ends in ((caller, callee), (callee, caller)):
                threading.Thread(target=self.forward, args=ends, daemon=True).start()

    def forward(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in self.swallowed:
                    target.sendall(data)
        if source not in self.swallowed:
            close(target)

    def fail(self):
        for end in list(self.open):
            close(end) if IS_CONTROL else self.swallowed.add(end)


class ProxiedCluster(Cluster):
    def line(self, name):
        return [word for word in super().line(name) if not word.startswith("--listen")]


def close(end):
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


def serves(cluster):
    try:
        for host in HOSTS * 3:
            cluster.cache(host).open(f"chat-{next(NAMES)}", timeout=2)
    except tk.Error:
        return False
    return True


def main():
    with ProxiedCluster(f"--initial-hosts={len(HOSTS)}") as cluster:
        proxies = []
        for host in HOSTS:
            port = free_port()
            proxies.append(Proxy(port))
            advertised = proxies[-1].listener.getsockname()[1]
            cluster.start(host, f"--listen=127.0.0.1:{port}", f"--advertise=127.0.0.1:{advertised}")
        cluster.ready(*HOSTS)
        until("every host serves", lambda: serves(cluster))
        for proxy in proxies:
            proxy.fail()
        has_recovered = within(lambda: serves(cluster), 30)
    print("the cluster serves again" if has_recovered else "30 s later, calls still fail")
    return int(not has_recovered)


if __name__ == "__main__":
    exit_with(main)
