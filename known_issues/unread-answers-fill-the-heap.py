"""docs/security.md bounds a greedy engine to "128 MiB of calls", and one that reads slowly "is not read
either, once 1 MiB of answers wait".

An engine, speaking the socket's protocol itself, sends 500 calls that list the sessions, 9 KB in all, and
reads nothing. Any engine may make that call. The control sends one.
"""

# Seconds: 40

import os
import socket
import struct
import sys
import time

import tensorkeel as tk


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


with tk.LocalCluster(hosts=3, memory="16MiB", metadata_members=1) as cluster:
    clients = [cluster.connect(host) for host in range(3)]
    cache = clients[0].cache("vllm/" + "n" * 100)
    for index in range(15_000):
        cache.open(f"{index:036}")

    def growth(calls: int) -> int:
        before = clients[0].status()["heap_bytes"]
        with socket.socket(socket.AF_UNIX) as engine:
            engine.connect(str(cluster.socket(0)))
            engine.sendall(struct.pack("<I", 5) + b"TKen\x09")
            [os.close(descriptor) for descriptor in socket.recv_fds(engine, 4096, 2)[1]]
            body = b"\x01" + number(int((time.monotonic() + 30) * 1e6)) + b"\x09\x00\x00"
            engine.sendall((struct.pack("<I", len(body)) + body) * calls)
            time.sleep(2 if calls == 1 else 25)
            return clients[0].status(timeout=60)["heap_bytes"] - before

    if (grown := growth(1)) > 128 << 20:
        sys.exit(2)
    print(f"one unread call holds {grown / 1e6:.0f} MB")
    grown = growth(500)
    takeovers = sum(client.status()["takeovers"] for client in clients)
    print(f"500 unread calls hold {grown / 1e6:.0f} MB of the node's heap, and caused {takeovers} takeovers")
    sys.exit(1 if grown > 256 << 20 else 0)
