"""The stores that replay_peer.py can drive, each as one host's engine sees it.

A block is its number and the host that made it. Every view lies in `buffer`, and `disk` is the host's own
directory if the trace has disks. `former` is the host that served the session last.
"""

import collections
import concurrent.futures
import itertools
import mmap
import os
import socket
import threading
import time

import numpy as np

TIMEOUT_S = 30
STAGING_BYTES = 64 << 20  # given on top of the trace's memory


def faulted_in(words):
    memory = mmap.mmap(-1, words * 8, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    array = np.frombuffer(memory, np.uint64)
    array[:] = 0
    return array


class Mooncake:
    """Mooncake Store, with SSD offload if there are disks. MOONCAKE_MASTER_FLAGS goes to its master."""

    NOT_FOUND = -704

    @staticmethod
    def servers(header):
        import mooncake

        master = os.path.join(mooncake.__path__[0], "mooncake_master")
        flags = ["--rpc_address=127.0.0.1", "--metrics_host=127.0.0.1", "--rpc_port=50051"]
        if header.get("host_disk_bytes"):
            flags += ["--enable_offload=true", *os.environ.get("MOONCAKE_MASTER_FLAGS", "").split()]
        return [[master, *flags]]

    def __init__(self, host, header, buffer, disk):
        from mooncake.store import MooncakeDistributedStore, ReplicateConfig

        self.size, self.store, self.config = (
            header["block_bytes"],
            MooncakeDistributedStore(),
            ReplicateConfig(),
        )
        if disk:
            os.environ["MOONCAKE_OFFLOAD_TOTAL_SIZE_LIMIT_BYTES"] = str(header["host_disk_bytes"])
            os.environ["MOONCAKE_OFFLOAD_BUCKET_MAX_TOTAL_SIZE"] = str(header["host_disk_bytes"])
            os.environ["MOONCAKE_OFFLOAD_LOCAL_BUFFER_SIZE_BYTES"] = str(STAGING_BYTES)
        assert not self.store.setup(
            f"127.0.0.1:{21000 + host}",
            "P2PHANDSHAKE",
            header["host_memory_bytes"],
            STAGING_BYTES,
            "tcp",
            "",
            "127.0.0.1:50051",
            enable_ssd_offload=bool(disk),
            ssd_offload_path=disk or "",
        )
        assert not self.store.register_buffer(buffer.ctypes.data, buffer.nbytes)
        self.config.preferred_segment = self.store.get_hostname()

    def persist(self, call, blocks, views):
        """Repeats `call` for blocks that fail, as they do while memory waits for offload. Gives codes."""
        codes, left, deadline = {}, range(len(blocks)), time.monotonic() + TIMEOUT_S
        for attempt in itertools.count():
            keys, addresses = [str(blocks[i][0]) for i in left], [views[i].ctypes.data for i in left]
            codes.update(zip(left, call(keys, addresses, [self.size] * len(left)), strict=True))
            left = [i for i in left if codes[i] < 0 and codes[i] != self.NOT_FOUND]
            if not left or time.monotonic() > deadline:
                return list(codes.values())
            time.sleep(min(0.001 * attempt, 0.02))

    def put(self, blocks, views):
        self.persist(lambda *batch: self.store.batch_put_from(*batch, self.config), blocks, views)

    def get(self, blocks, views, former):
        return [code == self.size for code in self.persist(self.store.batch_get_into, blocks, views)]

    def remove(self, blocks):
        self.store.batch_remove([str(b) for b, _ in blocks], True)


class Kvcr:
    """NVIDIA's KVCR, a library in each engine. The router names the former host, and a copy is kept here."""

    ALIGNED = True  # it addresses registered memory in whole blocks

    @staticmethod
    def servers(header):
        return []

    def __init__(self, host, header, buffer, disk):
        from kvcr import config, types
        from kvcr.api import KVCR, KVCRBindings
        from kvcr.control_channels import ZmqPeerControlChannel

        self.host, self.size, self.base, self.types = host, header["block_bytes"], buffer.ctypes.data, types
        self.memory = faulted_in(header["host_memory_bytes"] // 8)
        self.requests, self.refusals = itertools.count(), collections.deque()
        self.lock, self.waiters = threading.Lock(), {}
        self.store = KVCR(
            config.KVCRConfig(
                f"host-{host}",
                [("", self.size)],
                operation_timeout_ms=TIMEOUT_S * 1000,
                abandon_timeout_ms=2 * TIMEOUT_S * 1000,
                nixl_listen_port=22000 + host,
            ),
            KVCRBindings(
                self.refuse_pin,
                lambda: [self.refusals.popleft() for _ in range(len(self.refusals))],
                lambda pin: True,
                framework_control=ZmqPeerControlChannel("127.0.0.1", 21000 + host, "127.0.0.1"),
                key_adapter=self,
            ),
            config.KVCRBackendConfigs(
                [types.RegionDescriptor(addr=self.base, size=self.size, count=buffer.nbytes // self.size)],
                config.LocalDramOptions([("", self.memory.ctypes.data, self.memory.nbytes)]),
                disk
                and config.G3Options(
                    paths=(f"{disk}/blocks",),
                    capacity_bytes_per_file=header["host_disk_bytes"],
                    backend="POSIX",
                ),
            ),
        )
        threading.Thread(target=self.poll, daemon=True).start()

    def encode(self, block):
        return block.to_bytes(8)

    def decode(self, key):
        return int.from_bytes(key)

    def refuse_pin(self, keys):
        """A peer has asked for blocks that are not in KVCR's memory. The engine has none to lend either."""
        self.refusals.append((request := next(self.requests), None))
        return request

    def poll(self):
        while True:
            with self.lock:
                for operation, results in self.store.poll_completed():
                    self.waiters.pop(operation).set_result(results)
            time.sleep(0.0002)

    def run(self, call, blocks, views, *more):
        def place(view):
            index = (view.ctypes.data - self.base) // self.size
            return [self.types.MemoryRef(end_point_name=f"host-{self.host}", element_index=index)]

        places = {self.encode(block): place(view) for (block, _), view in zip(blocks, views, strict=True)}
        with self.lock:
            self.waiters[call(places, *more)] = done = concurrent.futures.Future()
        results = done.result()
        return [results[key].success for key in places]

    def put(self, blocks, views):
        self.run(self.store.deposit, blocks, views)

    def get(self, blocks, views, former):
        if former == self.host:
            return self.run(self.store.deliver, blocks, views)
        request = str(next(self.requests))
        source = {
            "source_control_endpoint": f"tcp://127.0.0.1:{21000 + former}",
            "block_hashes": [b for b, _ in blocks],
        }
        fetch = {"action_type": "kv.fetch", "action_version": "1.0", "payload": source}
        with self.lock:
            self.store.submit_hint({"protocol_version": "0.1", "actions": [fetch]}, request)
        found = self.run(self.store.deliver, blocks, views, request)
        with self.lock:
            self.store.discard_hint(request)
        self.put(list(itertools.compress(blocks, found)), list(itertools.compress(views, found)))
        return found

    def remove(self, blocks):
        """It has no such call."""


class Redis:
    """One server a host, no memory limit, and a client that reads straight into the engine's buffer."""

    @staticmethod
    def servers(header):
        return [
            [
                "redis-server",
                "--bind",
                "127.0.0.1",
                "--port",
                str(6400 + host),
                "--save",
                "",
                "--appendonly",
                "no",
            ]
            for host in range(header["hosts"])
        ]

    def __init__(self, host, header, buffer, disk):
        self.prefix, self.links = b"$%d\r\n" % header["block_bytes"], {}

    def link(self, host):
        key = threading.get_ident(), host
        if key not in self.links:
            self.links[key] = socket.create_connection(("127.0.0.1", 6400 + host))
            self.links[key].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.links[key]

    @staticmethod
    def command(verb, block, more=0):
        return b"*%d\r\n$3\r\n%s\r\n$16\r\n%016d\r\n" % (2 + more, verb, block)

    def put(self, blocks, views):
        link = self.link(blocks[0][1])
        for (block, _), view in zip(blocks, views, strict=True):
            link.sendmsg([self.command(b"SET", block, 1), self.prefix, view, b"\r\n"])
        assert link.recv(5 * len(blocks), socket.MSG_WAITALL) == b"+OK\r\n" * len(blocks)

    def get(self, blocks, views, former):
        ahead = 2  # deeper pipelines of large values are slower
        for i in range(len(blocks) + ahead - 1):
            if i < len(blocks):
                self.link(blocks[i][1]).sendall(self.command(b"GET", blocks[i][0]))
            if (done := i - ahead + 1) >= 0:
                parts = [bytearray(len(self.prefix)), views[done], bytearray(2)]
                self.link(blocks[done][1]).recvmsg_into(parts, 0, socket.MSG_WAITALL)
        return [True] * len(blocks)

    def remove(self, blocks):
        for block, host in blocks:
            self.link(host).sendall(self.command(b"DEL", block))
            self.link(host).recv(4, socket.MSG_WAITALL)


STORES = {"mooncake": Mooncake, "kvcr": Kvcr, "redis": Redis}
