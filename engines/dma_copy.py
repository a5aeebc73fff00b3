"""Checks and times the copies between a node's memory and a CUDA GPU, beside a plain pinned copy.

It needs only torch, Triton, NumPy and tensorkeel. It fails if a byte is wrong, a wrong copy goes unnoticed, a
graph's capture is spoilt, or a dead node's memory stays registered. Loads include their check.
With `--device cpu` and `TRITON_INTERPRET=1` it tries itself out, and its figures mean nothing.
"""

import argparse
import os
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from unittest import mock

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

    def capture(self) -> None:
        """As vLLM does at its start, in the global mode."""
        if self._matrix.is_cuda:
            with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
                product = torch.mm(self._matrix, self._matrix)
                time.sleep(0.05)
            graph.replay()
            assert torch.equal(product, torch.mm(self._matrix, self._matrix)), "a graph gave other numbers"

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

    def stored(self, layer: Layer, ranks: int = 1) -> list[tk.Block]:
        """Unchecked, and in the layer's own mapping. With several ranks, no two of them are neighbours."""
        client, name = layer._client, os.urandom(8).hex()
        engine = tk.draw_engine_name() if ranks > 1 else ""

        def store(rank: int) -> list[tk.Block]:
            cache = client.cache("dma", rank=rank, ranks=ranks, engine=engine).checked_on_load()
            session = cache.for_request(0).open(name, timeout=TIMEOUT_S)
            session.append(self.keys, list(self.pinned.numpy()), timeout=TIMEOUT_S)
            return list(session.resolve(timeout=TIMEOUT_S))

        with ThreadPoolExecutor(ranks) as threads:
            blocks, *_ = threads.map(store, range(ranks))
        client.cache("dma").free(name, timeout=TIMEOUT_S)
        return blocks

    def load(self, blocks: list[tk.Block]) -> None:
        self.pages.load(0, blocks, self.order, self.pages.mark())

    def check_load(self, blocks: list[tk.Block]) -> None:
        self.view.zero_()  # Still under way when the load begins, which must wait for it.
        self.load(blocks)
        assert torch.equal(self.view[self.order].flatten(1), self.expected), "a load gave wrong bytes"

    def check_detection(self, blocks: list[tk.Block]) -> None:
        """Flips a bit of each copy on the device."""
        stage = self.pages._stage

        def spoilt(batch: object, rows: torch.Tensor, share: object) -> None:
            stage(batch, rows, share)
            rows[-1, -1] ^= 1

        with mock.patch.object(self.pages, "_stage", spoilt), suppress(tk.Miss):
            self.load(blocks)
            raise AssertionError("the device's check missed a wrong copy")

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


def time_copies(turn: Turn, model: Model, layer: Layer, ranks: int) -> None:
    blocks, plain = turn.stored(layer, ranks), torch.empty_like(turn.expected)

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
        began = time.process_time()
        idle = rate(copy)
        cost = (time.process_time() - began) / (6 * plain.numel() / 1e9)
        with model.running() as steps:
            busy = rate(copy)
        best = best or idle
        print(
            f"  {name:24}{idle:5.1f} GB/s {idle / best:4.0%}, {cost:.3f} s/GB;"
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
    print(f"  refusal of batched copies: {turn.pages.copier.refusal}", flush=True)
    outward = report("plain pinned copy out", lambda: turn.pinned.copy_(turn.expected, non_blocking=True))
    report("read of pages", lambda: turn.pages.read(0, turn.order, turn.pages.mark()), outward)
    report("save into the node", lambda: turn.save(layer._client), outward)

    turn.close()
    turn.pages = Pages([[turn.view]], check_on_device=True)
    turn.check_load(blocks)
    report("ring, GPU's check", lambda: turn.load(blocks), inward)
    turn.pages.follow(lambda: layer.arena)
    turn.wait_for_registration(layer)
    with model.running():
        turn.check_load(blocks)
    turn.check_detection(blocks)
    report("load, GPU's check", lambda: turn.load(blocks), inward)


def check_capture(turn: Turn, model: Model, layer: Layer) -> None:
    turn.pages.follow(lambda: layer.arena)
    with ThreadPoolExecutor(1) as waiter:
        outcome, graphs = waiter.submit(turn.wait_for_registration, layer), 0
        while not outcome.done():
            model.capture()
            graphs += 1
    print(f"  {outcome.result()}; meanwhile {graphs} graphs", flush=True)


def check_restart(turn: Turn, layer: Layer, cluster: tk.LocalCluster) -> None:
    turn.pages.follow(lambda: layer.arena)
    turn.wait_for_registration(layer)
    blocks, registrar = turn.stored(layer), turn.pages.registrar
    cluster.kill(0)

    def is_let_go() -> bool:
        turn.check_load(blocks)
        return layer.arena is None and not (registrar and registrar.registered_bytes)

    print(f"  its memory was unregistered after {until(is_let_go):.2f} s, under loads", flush=True)
    cluster.restart(0)
    until(lambda: layer.arena)
    blocks = turn.stored(layer)
    turn.check_load(blocks)
    print(f"  after its restart: {turn.wait_for_registration(layer)}", flush=True)
    turn.check_load(blocks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda", choices=["cuda", "cpu"])
    parser.add_argument("--turn-mib", type=float, default=1024, help="what each copy moves")
    parser.add_argument("--cache-mib", type=int, default=16384, help="the paged cache on the device")
    parser.add_argument(
        "--blocks", nargs="+", default=["256x8", "640x2", "2048x1"], help="a rank's KiB, times the ranks"
    )
    options = parser.parse_args()
    shapes = [tuple(map(int, shape.split("x"))) for shape in options.blocks]
    torch.set_num_threads(1)
    memory = torch.zeros(options.cache_mib << 20, dtype=torch.uint8, device=options.device)
    model, total_bytes = Model(memory.device), int(options.turn_mib * 2**20)
    name = torch.cuda.get_device_name() if memory.is_cuda else "the CPU"
    print(f"{name}, Linux {os.uname().release}: the model alone has steps of {model.alone_s * 1e3:.1f} ms")

    arena_bytes = max(16 << 20, (3 + max(ranks for _, ranks in shapes)) * total_bytes)
    # The other two hosts keep the directory while the first restarts.
    with (
        tk.LocalCluster(hosts=3, memory=arena_bytes, metadata_members=1) as cluster,
        closing(Layer(cluster.socket(0), TIMEOUT_S)) as layer,
    ):
        until(lambda: layer.arena)
        print("graphs are captured", flush=True)
        with closing(Turn(memory, total_bytes, shapes[0][0] << 10)) as turn:
            check_capture(turn, model, layer)
        for kib, ranks in shapes:
            print(f"parts of {kib} KiB, with {ranks} in a block", flush=True)
            with closing(Turn(memory, total_bytes, kib << 10)) as turn:
                time_copies(turn, model, layer, ranks)
        print("a node is killed", flush=True)
        with closing(Turn(memory, total_bytes, shapes[0][0] << 10)) as turn:
            check_restart(turn, layer, cluster)
    print("every byte was right")


if __name__ == "__main__":
    main()
