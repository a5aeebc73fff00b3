"""Copies from the node's memory to a CUDA GPU, against pinned memory. It needs only torch and tensorkeel."""

import statistics
import time

import tensorkeel as tk
import torch
from tensorkeel.engines.dma import Registration
from tensorkeel.engines.pages import Pages

TOTAL_BYTES = 1 << 30
LAYERS = 32


def rate(copy) -> float:
    """GB/s, the median of nine runs after one to warm up."""
    seconds = []
    for _ in range(10):
        torch.cuda.synchronize()
        start = time.perf_counter()
        copy()
        torch.cuda.synchronize()
        seconds.append(time.perf_counter() - start)
    return TOTAL_BYTES / statistics.median(seconds[1:]) / 1e9


def measure(client: tk.Client, block_bytes: int) -> None:
    count = TOTAL_BYTES // block_bytes
    pinned = torch.randint(0, 256, (count, block_bytes), dtype=torch.uint8).pin_memory()
    expected, on_gpu = pinned.cuda(), torch.zeros_like(pinned, device="cuda")
    cache = client.cache("dma")
    session = cache.open("blocks")
    session.append([b"%d" % index for index in range(count)], list(pinned.numpy()))
    blocks = list(session.resolve())
    cache.free("blocks")

    def copy_from(sources):
        pairs = list(zip(on_gpu.zero_(), sources, strict=True))
        found = rate(lambda: [target.copy_(source, non_blocking=True) for target, source in pairs])
        assert torch.equal(on_gpu, expected)
        return found

    in_arena = [torch.from_dlpack(block) for block in blocks]
    best, staged = copy_from(pinned), copy_from(in_arena)
    print(f"blocks of {block_bytes >> 10} KiB: pinned {best:.1f} GB/s, unregistered {staged:.1f}", flush=True)
    start = time.perf_counter()
    try:
        with Registration(client.arena()):
            registering_s = time.perf_counter() - start
            direct = copy_from(in_arena)
        print(f"  registered in {registering_s:.2f} s: {direct:.1f} GB/s, {direct / best:.1%} of pinned")
    except OSError as error:
        print(f"  not registered: {error}")

    # As vLLM lays it out: each layer has all of its pages together.
    pages = Pages([[torch.zeros_like(on_gpu).view(LAYERS, count, -1).transpose(0, 1)]])
    order = torch.randperm(count).tolist()
    pages.expect_blocks_from(client.arena())
    loading = rate(lambda: pages.load(0, blocks, order, pages.mark()))
    outward = rate(lambda: pinned.copy_(expected, non_blocking=True))
    reading = rate(lambda: pages.read(0, order, pages.mark()))
    read_back = pages.read(0, order, pages.mark())
    assert all(torch.equal(torch.from_numpy(row), want) for row, want in zip(read_back, pinned, strict=True))
    pages.close()
    print(f"  into {LAYERS} layers' pages: {loading:.1f} GB/s, {loading / best:.1%} of pinned", flush=True)
    print(f"  out of them: {reading:.1f} GB/s, {reading / outward:.1%} of pinned", flush=True)


if __name__ == "__main__":
    print(torch.cuda.get_device_name())
    with tk.LocalCluster(hosts=1, memory="4GiB", metadata_members=1) as cluster:
        for size in (512 << 10, 2 << 20, 16 << 20):
            measure(cluster.connect(0), size)
