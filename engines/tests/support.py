"""What the engines' tests share."""

import mmap
import os
import random
import shutil
from collections.abc import Sequence
from pathlib import Path

import tensorkeel as tk


def prompt(seed: str | None, tokens: int = 650) -> list[int]:
    """Tokens that share no block with those of another seed. Without one, they are new."""
    return random.Random(seed).choices(range(100, 40000), k=tokens)


def cluster_of(hosts: int, disk: str | None = None) -> tk.LocalCluster:
    """Without spare copies, so that each test knows who holds a block."""
    return tk.LocalCluster(hosts, "512MiB", disk=disk, metadata_members=1, node_args=["--spare-copies=never"])


def two_readers(client, namespace):
    """The two ranks of an engine, in one request."""
    part = {"ranks": 2, "engine": tk.draw_engine_name(), "any_ranks": True}
    return [client.cache(namespace, rank=rank, **part).for_request(0) for rank in range(2)]


def altered(blocks: Sequence[tk.Block]) -> tuple[list[bytes], list[bytes]]:
    """The same keys, and plausible numbers that are wrong: each float32 has changed its sign."""
    buffers = [bytearray(block.data) for block in blocks]
    flip = bytes(byte ^ 0x80 for byte in range(256))
    for buffer in buffers:
        buffer[3::4] = buffer[3::4].translate(flip)
    return [block.key for block in blocks], [bytes(buffer) for buffer in buffers]


def rot(cluster: tk.LocalCluster, host: int, data: bytes) -> None:
    """Flips a bit wherever that node's memory has these bytes."""
    files = Path(f"/proc/{cluster.pid(host)}/fd").iterdir()
    path = next(it for it in files if "tensorkeel-arena" in os.path.realpath(it))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as arena:
        assert arena.find(data) >= 0
        while (at := arena.find(data)) >= 0:
            arena[at] ^= 1


def is_isolated() -> bool:
    """Whether `engines/run` could give us a network of our own."""
    return os.environ.get("ENGINES_ISOLATED") == "1"


def with_triton(scratch: Path) -> dict[str, object]:
    """The variables with which Triton's interpreter runs the kernels that vLLM has only for GPUs."""
    shutil.copy(Path(__file__).parents[1] / "harness/triton_on_cpu.py", scratch / "sitecustomize.py")
    return {"TRITON_INTERPRET": 1, "PYTHONPATH": f"{scratch}:{os.environ['PYTHONPATH']}"}
