"""With MLA all ranks have the same cache, so it is stored and fetched once.

Without AMX, vLLM's kernel for the CPU gives other tokens after any hit. So this compares the pages' bytes.
"""

import re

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
        yield [cluster.connect(host) for host in (0, 1)], engines


@pytest.mark.parametrize("session", [None, "chat"])
def test_two_ranks_store_one_copy_and_two_others_both_load_it(site, session):
    (here, there), (first, second) = site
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


def digests(engine, rank, what):
    return re.findall(rf"rank {rank} {what} (\w+)", engine.log)[-BLOCKS:]
