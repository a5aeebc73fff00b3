"""Times one rank of eight as it takes its part of 1 GiB of weights, by vLLM's own loader and by ours.

vLLM's reads a file in the page cache. The two take turns, on one thread, and the median counts.
"""

import os
import statistics
import tempfile
import time
from pathlib import Path

import tensorkeel as tk
import torch
from safetensors.torch import save_file
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.tensors import detach_kept
from tensorkeel.engines.vllm.loader import TensorkeelLoader
from vllm.config.load import LoadConfig
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader

RANKS, RUNS, ELEMENTS = 8, 15, 1 << 29


def seconds(kind: type, folder: Path, target: torch.Tensor, axis: int) -> float:
    def load() -> None:
        loader = kind(LoadConfig(use_tqdm_on_load=False))
        for _, tensor in loader._get_weights_iterator(kind.Source(str(folder), None)):
            target.copy_(tensor.narrow(axis, 0, target.shape[axis]))

    start = time.perf_counter()
    load()
    detach_kept()
    return time.perf_counter() - start


def compare(client: tk.Client, model: Path, side: int) -> None:
    model.mkdir()
    count = ELEMENTS // side**2
    tensors = {f"w{at}": torch.full((side, side), at, dtype=torch.bfloat16) for at in range(count)}
    save_file(tensors, model / "model.safetensors")
    client.publish(model.name, "1", model, timeout=120)
    loaders = (DefaultModelLoader, model), (TensorkeelLoader, checkout(client, model.name, "1"))
    for axis, part in enumerate(["rows", "columns"]):
        target = tensors["w0"].narrow(axis, 0, side // RANKS).clone()
        runs = [[seconds(*loader, target, axis) for loader in loaders] for _ in range(RUNS)]
        theirs, ours = (statistics.median(times) * 1e3 for times in zip(*runs, strict=True))
        print(f"{count} tensors by {part}: vLLM {theirs:.1f} ms, ours {ours:.1f}, {ours / theirs:.2f} times")


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as root, tk.LocalCluster(2, "1280MiB", metadata_members=1) as cluster:
        os.environ.update(XDG_CACHE_HOME=root, TENSORKEEL_SOCKET=str(cluster.socket(0)))
        for side in (4096, 1024):
            compare(cluster.connect(0), Path(root, f"model-{side}"), side)
