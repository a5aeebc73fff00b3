"""With MLA all ranks have the same cache, so it is stored and fetched once.

Without AMX, vLLM's kernel for the CPU gives other tokens after any hit. So this compares the pages' bytes.
"""

import os
import re
from pathlib import Path

import pytest
from harness.models import MLA
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

BLOCKS = 12
# Sixteen tokens of four layers, each with 512 + 64 numbers in float32.
BLOCK_BYTES = 16 * 4 * 576 * 4


@pytest.fixture(scope="module")
def site():
    flags = ["--tensor-parallel-size", 2, "--attention-backend", "CPU_MLA"]
    flags += connector("Inspected", "faulty_connectors")
    with (
        cluster_of(2) as cluster,
        running(*(Vllm(MLA, cluster.socket(host), flags) for host in (0, 1))) as engines,
    ):
        yield [cluster.connect(host) for host in (0, 1)], engines, cluster.pid(0)


@pytest.mark.parametrize("session", [None, "chat"])
def test_two_ranks_store_one_copy_and_two_others_both_load_it(site, session):
    (here, there), (first, second), _ = site
    tokens = prompt(f"mla {session}", BLOCKS * 16 + 5)
    stored, fetched = here.status()["blocks"], there.status()["fetched_bytes"]

    first.generate(tokens, session, 1)
    first.forget()
    assert here.status()["blocks"] - stored == BLOCKS
    assert second.generate(tokens, session, 1).cached_tokens == BLOCKS * 16

    assert there.status()["fetched_bytes"] - fetched == BLOCKS * BLOCK_BYTES
    computed = digests(first, 0, "computed")
    assert len(set(computed)) == BLOCKS
    assert digests(first, 1, "computed") == computed
    assert digests(second, 0, "loaded") == digests(second, 1, "loaded") == computed


@pytest.mark.parametrize("position", range(0, BLOCKS, 3))
def test_a_rotten_block_fails_the_load_of_both_whichever_checks_it(site, position):
    (client, _), (engine, _), node = site
    tokens, name = prompt(f"rot {position}", BLOCKS * 16 + 5), f"rot {position}"
    failures = engine.log.count("a transfer failed")
    engine.generate(tokens, name, 1)
    engine.forget()
    block = bytes(client.cache(engine.namespaces[0]).read(name)[position].data)
    arena = next(
        it for it in Path(f"/proc/{node}/fd").iterdir() if "tensorkeel-arena" in os.path.realpath(it)
    )
    with arena.open("r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([block[0] ^ 1]), file.read().index(block))

    assert engine.generate(tokens, name, 1).cached_tokens <= position * 16
    assert engine.log.count("a transfer failed") > failures


def digests(engine, rank, what):
    return re.findall(rf"rank {rank} {what} (\w+)", engine.log)[-BLOCKS:]
