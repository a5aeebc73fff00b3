"""Times a publish and its rollout beside a broadcast by torch.distributed, all on this machine.

Each runs from the trainer's call until the last replica has every tensor in its host's memory.
Only the publish also saves the weights on two disks, and verifies them on each replica.
"""

import argparse
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import tensorkeel as tk
import torch
import torch.distributed as dist

TENSOR_BYTES, CHANGED, TIMEOUT_S = 4 << 20, 0.02, 300


def run(rank: int, sockets: Sequence[Path], count: int, rounds: int, meeting: str) -> None:
    """Rank 0 is the trainer."""
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", init_method=meeting, rank=rank, world_size=len(sockets))
    client, seconds = tk.connect(sockets[rank]), defaultdict(list)
    flat = torch.zeros(count, TENSOR_BYTES // 2, dtype=torch.bfloat16)
    tensors = {f"layer.{index}": tensor for index, tensor in enumerate(flat)}

    @contextmanager
    def timed(what: str) -> Iterator[None]:
        dist.barrier()
        start = time.perf_counter()
        yield
        dist.barrier()
        seconds[what].append(time.perf_counter() - start)

    def roll_out(version: str, base: str | None) -> None:
        if rank:
            client.weights("policy", version, upcoming=True, timeout=TIMEOUT_S).release()
        else:
            client.publish("policy", version, tensors, base=base, timeout=TIMEOUT_S)

    for number in range(rounds):
        if not rank:
            flat.normal_()
        with timed("broadcast by gloo"):
            dist.broadcast(flat, 0)
        with timed("whole version"):
            roll_out(f"{number}", None)
        for tensor in () if rank else flat:
            tensor[torch.rand(len(tensor)) < CHANGED] *= 1.01
        with timed(f"step of {CHANGED:.0%}"):
            roll_out(f"{number}.1", f"{number}")

    for what, times in () if rank else seconds.items():
        print(f"{what:20}{statistics.median(times):6.2f} s, from {min(times):.2f} to {max(times):.2f}")
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=8)
    parser.add_argument("--tensors", type=int, default=64, help="of 4 MiB each")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    hosts, memory = arguments.replicas + 1, 3 * arguments.tensors * TENSOR_BYTES
    with tk.LocalCluster(hosts, memory) as cluster, tempfile.TemporaryDirectory() as scratch:
        sockets = [cluster.socket(host) for host in range(hosts)]
        shared = (sockets, arguments.tensors, arguments.rounds, f"file://{scratch}/meeting")
        torch.multiprocessing.spawn(run, shared, hosts)


if __name__ == "__main__":
    main()
