"""Two trainers publish each step of a model, while two vLLM engines serve it and share their caches."""

import argparse
import os
import random
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import tensorkeel as tk
import torch
import torch.distributed as dist
from harness.models import SMOL
from harness.process import TIMEOUT_S, running
from harness.vllm_server import Answer, Vllm, connector
from tensorkeel.engines.checkout import checkout
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL, WRITERS, REPLICAS = "policy", 2, (2, 3)
FLAGS = ["--load-format", "tensorkeel", *connector()]
TEXTS = ["The keel keeps a ship upright.", "A tensor is an array of numbers."]


def train(rank: int, sockets: Sequence[Path], folder: Path, steps: int, rate: float, meeting: str) -> None:
    """One of the trainers. Each has the whole model, and publishes its share of the tensors."""
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", init_method=meeting, rank=rank, world_size=WRITERS)
    client, model = tk.connect(sockets[rank]), AutoModelForCausalLM.from_pretrained(folder)
    served, trained = model.dtype, torch.nn.parallel.DistributedDataParallel(model.float())
    optimizer = torch.optim.SGD(trained.parameters(), lr=rate)
    tokens = AutoTokenizer.from_pretrained(folder).encode(TEXTS[rank], return_tensors="pt")
    files = {file.name: file.read_bytes() for file in folder.iterdir() if ".safetensors" not in file.name}

    for step in range(steps + 1):
        if step:
            optimizer.zero_grad()
            trained(tokens, labels=tokens).loss.backward()
            optimizer.step()
        own = {name: it.to(served) for name, it in list(model.named_parameters())[rank::WRITERS]}
        base, who = str(step - 1) if step else None, {"writer": rank, "writers": WRITERS, "attempt": "run-1"}
        saved = client.publish(MODEL, str(step), own | files, base=base, timeout=TIMEOUT_S, **who)
        print(f"step {step}: trainer {rank} sent {saved['sent_bytes'] / saved['bytes']:.1%} of the model")
    dist.destroy_process_group()


@contextmanager
def trainers(cluster: tk.LocalCluster, folder: Path, steps: int, rate: float) -> Iterator[None]:
    """Runs them beside the block, on the first hosts."""
    with tempfile.TemporaryDirectory() as scratch:
        sockets = [cluster.socket(host) for host in range(WRITERS)]
        arguments = (sockets, folder, steps, rate, f"file://{scratch}/meeting")
        context = torch.multiprocessing.spawn(train, arguments, WRITERS, join=False, daemon=True)
        yield
        while not context.join():
            pass


def await_checkout(client: tk.Client, step: int) -> Path:
    """The node loads the version while it is being published."""
    with client.weights(MODEL, str(step), upcoming=True, timeout=TIMEOUT_S):
        return checkout(client, MODEL, str(step))


def engine_on(cluster: tk.LocalCluster, host: int, step: int, flags: Sequence[object] = ()) -> Vllm:
    return Vllm(await_checkout(cluster.connect(host), step), cluster.socket(host), [*FLAGS, *flags])


def follow(cluster: tk.LocalCluster, engines: Sequence[Vllm], step: int, prompt: list[int]) -> list[Answer]:
    """Switches the engines to a step, and gives them the same prompt, one after the other."""
    answers = []
    for host, engine in zip(REPLICAS, engines, strict=True):
        engine.switch_to(await_checkout(cluster.connect(host), step))
        answers.append(engine.generate(prompt))
        engine.forget()  # This waits for its saves.
    return answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--rate", type=float, default=1e-4, help="the learning rate")
    arguments, prompt = parser.parse_args(), random.choices(range(100, 40000), k=650)
    with (
        tk.LocalCluster(hosts=4, memory="1GiB") as cluster,
        trainers(cluster, SMOL, arguments.steps, arguments.rate),
        running(*(engine_on(cluster, host, 0) for host in REPLICAS)) as engines,
    ):
        for step in range(1, arguments.steps + 1):
            cached = [answer.cached_tokens for answer in follow(cluster, engines, step, prompt)]
            print(f"step {step}: the engines found {cached[0]} and {cached[1]} of {len(prompt)} tokens")


if __name__ == "__main__":
    main()
