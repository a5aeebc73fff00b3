"""docs/monitoring.md: /healthz answers "200 unless the node is stuck". docs/security.md: against a flood,
"the address with the most connections loses its oldest", and only one from many addresses takes a firewall.

A stranger at ONE address opens connections to the HTTP port and says nothing. A prober at another address
asks for /healthz 20 ms after it has connected, as a busy kubelet may. The shipped DaemonSet serves that port
on the host's network, and ends the node after six failed probes. The control is the same prober without the
flood.
"""

# Seconds: 15

import collections
import multiprocessing
import socket
import struct
import sys
import time

import tensorkeel as tk


def flood(address: tuple[str, int], until: float) -> None:
    held: collections.deque[socket.socket] = collections.deque()
    while time.monotonic() < until:
        caller = socket.socket()
        caller.setblocking(False)
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        caller.bind(("127.0.0.9", 0))
        caller.connect_ex(address)
        held.append(caller)
        if len(held) > 700:
            held.popleft().close()


def failed_probes(address: tuple[str, int], delay: float) -> int:
    failed = 0
    for _ in range(30):
        try:
            with socket.create_connection(address, timeout=8) as prober:
                time.sleep(delay)
                prober.sendall(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
                failed += prober.recv(12) != b"HTTP/1.1 200"
        except OSError:
            failed += 1
        time.sleep(0.11)
    return failed


with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1, http="127.0.0.1:0") as cluster:
    host, port = cluster.connect(0).status()["url"].removeprefix("http://").split(":")
    address = (host, int(port))
    if failed_probes(address, 0.02):
        print("the control failed")
        sys.exit(2)
    stranger = multiprocessing.get_context("fork").Process(
        target=flood, args=(address, time.monotonic() + 20)
    )
    stranger.start()
    time.sleep(1)
    slow, prompt = failed_probes(address, 0.02), failed_probes(address, 0)
    stranger.kill()
    stranger.join()
    print(
        f"under a flood from one other address, {slow} of 30 probes failed, and {prompt} of 30 that sent at "
        f"once"
    )
    sys.exit(1 if slow + prompt > 0 else 0)
