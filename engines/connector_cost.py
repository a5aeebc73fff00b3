"""What the connector costs vLLM, with a sleep of 15 ms in place of the GPU's step.

    engines/run engines/connector_cost.py [plain] [connector]

The model has 64 layers and 32 KiB of cache a token, in blocks of 2 MiB. All but its forward pass is real.
The cluster has one host, so nothing crosses a network. It needs about 12 GB.
vLLM's processes spin while they wait, so compare their processor times only between rows.
It exits with 1 if the connector adds over 15 ms to a short request on an idle engine.
"""

import os
import random
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import tensorkeel as tk
from harness.process import running
from harness.vllm_server import Vllm, connector

SLEEPER = """
import time, torch
from vllm.model_executor.models import llama
def forward(self, input_ids, positions, *arguments, **options):
    time.sleep(0.015)
    return torch.ones(len(positions), 128, dtype=torch.bfloat16)
llama.LlamaForCausalLM.forward = forward
class Extension: pass
"""
LENGTHS = [int(it) for it in os.environ.get("LENGTHS", "25000,100000").split(",")]


def make_model(folder):
    import torch
    import transformers
    from harness.models import SMOL

    config = transformers.LlamaConfig(
        vocab_size=1024,
        hidden_size=128,
        intermediate_size=128,
        num_hidden_layers=64,
        head_dim=128,
        num_attention_heads=1,
        num_key_value_heads=1,
        max_position_embeddings=131072,
    )
    transformers.LlamaForCausalLM(config).to(torch.bfloat16).save_pretrained(folder)
    for file in Path(os.environ.get("TOKENIZER", SMOL)).glob("tokenizer*"):
        shutil.copy(file, folder)
    (folder / "sleeper.py").write_text(SLEEPER)


def tokens(count):
    return [random.randrange(10, 1000) for _ in range(count)]


def cpu_ms(engine):
    """Of the scheduler's process and of the worker's."""
    found = {"EngineCor": 0, "Worker": 0}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, fields = stat.read_text().rsplit(")", 1)
        except OSError:
            continue
        fields = fields.split()
        if int(fields[2]) == engine._process.pid and (key := name.partition("::")[2]) in found:
            found[key] += 10 * (int(fields[11]) + int(fields[12]))
    return list(found.values())


def timed(engine, label, calls, pause):
    before, waits = cpu_ms(engine), []
    for call in calls:
        answer = call()
        waits.append(answer.first_token_s * 1e3)
        time.sleep(pause)
    core, worker = ((b - a) / len(waits) for a, b in zip(before, cpu_ms(engine), strict=True))
    print(
        f"  {label:34} first token {statistics.median(waits):7.1f} ms ({min(waits):.0f} to {max(waits):.0f}),"
        f" cached {answer.cached_tokens:6}, processor: scheduler {core:5.0f} ms, worker {worker:6.0f} ms",
        flush=True,
    )
    return statistics.median(waits)


def gaps_beside_arrivals(engine, new):
    """Between the tokens of one answer, while five short requests come each second."""
    body = {"model": "model", "prompt": tokens(100), "max_tokens": 800, "ignore_eos": True, "stream": True}
    times, pool = [], ThreadPoolExecutor(8)

    def read():
        with engine.open("/v1/completions", body | {"return_token_ids": True, "temperature": 0}) as answer:
            times.extend(time.perf_counter() for line in answer if line.startswith(b"data: {"))

    reading, others = pool.submit(read), []
    while not reading.done():
        others.append(pool.submit(engine.generate, tokens(200), new(), 1))
        time.sleep(0.2)
    gaps = sorted((b - a) * 1e3 for a, b in pairwise(times))
    waits = [it.result().first_token_s * 1e3 for it in others]
    print(
        f"  beside 5 arrivals a second: gap median {statistics.median(gaps):.1f},"
        f" p99 {gaps[-len(gaps) // 100]:.1f} ms;"
        f" their first token median {statistics.median(waits):.1f}, worst {max(waits):.0f} ms",
        flush=True,
    )


def measure(engine, is_shared):
    def new():
        return f"s{random.random()}"

    for _ in range(3):
        engine.generate(tokens(200), new(), 4)
    cost = timed(
        engine, "200 new tokens, idle engine", [lambda: engine.generate(tokens(200), new(), 1)] * 30, 0.05
    )
    for batch in (1, 64):
        before, began = cpu_ms(engine), time.perf_counter()
        list(
            ThreadPoolExecutor(batch).map(
                lambda _: engine.call(
                    "/v1/completions",
                    {
                        "model": "model",
                        "prompt": tokens(100),
                        "max_tokens": 400,
                        "ignore_eos": True,
                        "temperature": 0,
                        "session_id": new(),
                    },
                ),
                range(batch),
            )
        )
        step = (time.perf_counter() - began) / 400 * 1e3
        core, worker = ((b - a) / 400 for a, b in zip(before, cpu_ms(engine), strict=True))
        print(
            f"  decoding {batch:2} requests: {step:.2f} ms a step,"
            f" processor: scheduler {core:.2f}, worker {worker:.2f}",
            flush=True,
        )
    gaps_beside_arrivals(engine, new)
    for length in LENGTHS:
        engine.forget()
        engine.generate(tokens(10), None, 1)  # The first step after a reset reads the whole model.
        prompt, name = tokens(length), new()

        def turn(prompt=prompt, name=name):
            prompt.extend(tokens(200))
            return engine.generate(prompt, name, 1)

        def after_reset(turn=turn):
            engine.forget()
            engine.generate(tokens(10), None, 1)
            return turn()

        timed(engine, f"{length} tokens, nothing hits", [turn], 3)
        timed(engine, f"{length} tokens, vLLM has them", [turn] * 7, 0.7)
        if is_shared:
            timed(engine, f"{length} tokens, the node has them", [after_reset] * 3, 0.7)
    return cost


with (
    tempfile.TemporaryDirectory() as folder,
    tk.LocalCluster(hosts=1, memory="4GiB", metadata_members=1) as cluster,
):
    make_model(folder := Path(folder))
    costs = {}
    for kind in sys.argv[1:] or ["plain", "connector"]:
        flags = [
            "--block-size",
            64,
            "--max-num-batched-tokens",
            8192,
            "--worker-extension-cls",
            "sleeper.Extension",
        ]
        variables = {"PYTHONPATH": f"{folder}:{os.environ.get('PYTHONPATH', '')}"}
        if kind == "plain":
            variables["VLLM_PLUGINS"] = ""
        else:
            flags += connector(label="sleeper")
        engine = Vllm(
            folder, cluster.socket(0), flags, max_tokens=106496, cache_bytes=3400 << 20, environment=variables
        )
        with running(engine):
            print(kind, flush=True)
            costs[kind] = measure(engine, kind != "plain")
sys.exit(costs.get("connector", 0) > costs.get("plain", 1e9) + 15)
