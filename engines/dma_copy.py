"""Checks and times the copies between a node's memory and a CUDA GPU, beside a plain pinned copy.

It needs only torch, NumPy and tensorkeel, and fails if a byte is wrong or a dead node's memory stays
registered. With `--device cpu` it tries itself out, and its figures mean nothing.
"""

import argparse
import os
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager

import tensorkeel as tk
import torch
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import Pages, copy_blocks
from tensorkeel.engines.staging import pinned

LAYERS = 32
TIMEOUT_S = 120


class Model:
    """Keeps a device busy with products of matrices, launched from Python as an engine's are."""

    def __init__(self, device: torch.device) -> None:
        self._runtime = torch.get_device_module(device)
        self._stream = self._runtime.Stream()
        side, dtype = (4096, torch.bfloat16) if device.type == "cuda" else (8, torch.float32)
        self._matrix = torch.randn(side, side, dtype=dtype, device=device)
        self.alone_s = statistics.median(self._step() for _ in range(50))

    @contextmanager
    def running(self) -> Iterator[list[float]]:
        """The seconds that each of its steps takes meanwhile."""
        steps, ended = [], threading.Event()

        def run() -> None:
            while not (steps and ended.is_set()):
                steps.append(self._step())

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield steps
        finally:
            ended.set()
            thread.join()

    def _step(self) -> float:
        start, done = time.perf_counter(), self._runtime.Event()
        with self._runtime.stream(self._stream):
            for _ in range(LAYERS):
                torch.mm(self._matrix, self._matrix)
            done.record()
        done.synchronize()
        return time.perf_counter() - start


class Turn:
    """Random blocks, and scattered pages for them in a cache where each layer has all its pages together."""

    def __init__(self, memory: torch.Tensor, total_bytes: int, block_bytes: int) -> None:
        count = total_bytes // block_bytes
        self.expected = torch.randint(256, (count, block_bytes), dtype=torch.uint8, device=memory.device)
        self.pinned = pinned(count * block_bytes, memory.device).view(count, -1).copy_(self.expected)
        self.keys = [os.urandom(16) for _ in range(count)]
        pages = len(memory) // block_bytes
        self.view = memory[: pages * block_bytes].view(LAYERS, pages, -1).transpose(0, 1)
        self.order = torch.randperm(pages)[:count].tolist()
        self.pages = Pages([[self.view]])

    def stored(self, client: tk.Client) -> list[tk.Block]:
        session = client.cache("dma").open(name := os.urandom(8).hex(), timeout=TIMEOUT_S)
        session.append(self.keys, list(self.pinned.numpy()), timeout=TIMEOUT_S)
        blocks = list(session.resolve(timeout=TIMEOUT_S))
        client.cache("dma").free(name, timeout=TIMEOUT_S)
        return blocks

    def load(self, blocks: list[tk.Block]) -> None:
        self.pages.load(0, blocks, self.order, self.pages.mark())

    def check_load(self, blocks: list[tk.Block]) -> None:
        self.view.zero_()  # Still under way when the load begins, which must wait for it.
        self.load(blocks)
        assert torch.equal(self.view[self.order].flatten(1), self.expected), "a load gave wrong bytes"

    def check_read(self) -> None:
        self.view.zero_()
        self.view[self.order] = self.expected.unflatten(1, (LAYERS, -1))
        read = map(torch.from_numpy, self.pages.read(0, self.order, self.pages.mark()))
        assert all(torch.equal(*pair) for pair in zip(read, self.pinned, strict=True)), "a read was wrong"

    def save(self, client: tk.Client) -> None:
        """In batches, as vLLM's worker does."""
        session = client.cache("dma").open(name := os.urandom(8).hex(), timeout=TIMEOUT_S)
        for buffers in self.pages.read_ahead(0, self.order, self.pages.mark()):
            session.append([os.urandom(16) for _ in buffers], buffers, timeout=TIMEOUT_S)
        client.cache("dma").free(name, timeout=TIMEOUT_S)

    def wait_for_registration(self, layer: Layer) -> str:
        if (registrar := self.pages.registrar) is None:
            return "nothing is registered without a GPU"
        seconds = until(lambda: registrar.refusal or registrar.registered_bytes == layer.arena.size)
        mib = registrar.registered_bytes >> 20
        return f"registered {mib} MiB in {seconds:.2f} s, refusal: {registrar.refusal}"

    def close(self) -> None:
        self.pages.close()


def until(condition: Callable[[], object]) -> float:
    start = time.monotonic()
    while not condition():
        assert time.monotonic() < start + TIMEOUT_S, "waited in vain"
        time.sleep(0.005)
    return time.monotonic() - start


def describe(steps: list[float]) -> str:
    return f"steps of {statistics.median(steps) * 1e3:.1f} ms, at most {max(steps) * 1e3:.1f}"


def time_copies(turn: Turn, model: Model, layer: Layer, client: tk.Client) -> None:
    blocks, plain = turn.stored(client), torch.empty_like(turn.expected)

    def rate(copy: Callable[[], object]) -> float:
        """GB/s, the median of five runs after one to warm up."""
        seconds = []
        for _ in range(6):
            start = time.perf_counter()
            copy()
            turn.pages.mark().synchronize()
            seconds.append(time.perf_counter() - start)
        return plain.numel() / statistics.median(seconds[1:]) / 1e9

    def report(name: str, copy: Callable[[], object], best: float | None = None) -> float:
        idle = rate(copy)
        with model.running() as steps:
            busy = rate(copy)
        best = best or idle
        print(
            f"  {name:24}{idle:5.1f} GB/s {idle / best:4.0%};"
            f" beside the model {busy:5.1f} GB/s {busy / best:4.0%}, {describe(steps)}",
            flush=True,
        )
        return idle

    inward = report("plain pinned copy in", lambda: plain.copy_(turn.pinned, non_blocking=True))
    report("plain pageable copy in", lambda: copy_blocks(blocks, plain), inward)
    turn.check_load(blocks)
    report("load through the ring", lambda: turn.load(blocks), inward)
    with model.running() as steps:
        turn.pages.follow(lambda: layer.arena)
        outcome = turn.wait_for_registration(layer)
    print(f"  {outcome}; meanwhile {describe(steps)}", flush=True)
    with model.running():
        turn.check_load(blocks)
        turn.check_read()
    report("load after that", lambda: turn.load(blocks), inward)
    outward = report("plain pinned copy out", lambda: turn.pinned.copy_(turn.expected, non_blocking=True))
    report("read of pages", lambda: turn.pages.read(0, turn.order, turn.pages.mark()), outward)
    report("save into the node", lambda: turn.save(client), outward)


def check_restart(turn: Turn, layer: Layer, client: tk.Client, cluster: tk.LocalCluster) -> None:
    turn.pages.follow(lambda: layer.arena)
    turn.wait_for_registration(layer)
    blocks, registrar = turn.stored(client), turn.pages.registrar
    cluster.kill(0)

    def is_let_go() -> bool:
        turn.check_load(blocks)
        return layer.arena is None and not (registrar and registrar.registered_bytes)

    print(f"  its memory was unregistered after {until(is_let_go):.2f} s, under loads", flush=True)
    cluster.restart(0)
    until(lambda: layer.arena)
    blocks = turn.stored(client)
    turn.check_load(blocks)
    print(f"  after its restart: {turn.wait_for_registration(layer)}", flush=True)
    turn.check_load(blocks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda", choices=["cuda", "cpu"])
    parser.add_argument("--turn-mib", type=int, default=1024, help="what each copy moves")
    parser.add_argument("--cache-mib", type=int, default=16384, help="the paged cache on the device")
    parser.add_argument("--block-kib", type=int, nargs="+", default=[640, 2048, 16384])
    options = parser.parse_args()
    torch.set_num_threads(1)
    memory = torch.zeros(options.cache_mib << 20, dtype=torch.uint8, device=options.device)
    model, total_bytes = Model(memory.device), options.turn_mib << 20
    name = torch.cuda.get_device_name() if memory.is_cuda else "the CPU"
    print(f"{name}, Linux {os.uname().release}: the model alone has steps of {model.alone_s * 1e3:.1f} ms")

    # The other two hosts keep the directory while the first restarts.
    with (
        tk.LocalCluster(hosts=3, memory=4 * total_bytes, metadata_members=1) as cluster,
        closing(Layer(cluster.socket(0), TIMEOUT_S)) as layer,
    ):
        until(lambda: layer.arena)
        client = layer._client  # Each connection has a mapping of its own, and this one's is registered.
        for kib in options.block_kib:
            print(f"blocks of {kib} KiB", flush=True)
            with closing(Turn(memory, total_bytes, kib << 10)) as turn:
                time_copies(turn, model, layer, client)
        print("a node is killed", flush=True)
        with closing(Turn(memory, total_bytes, options.block_kib[0] << 10)) as turn:
            check_restart(turn, layer, client, cluster)
    print("every byte was right")


if __name__ == "__main__":
    main()
