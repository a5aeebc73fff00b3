"""Time to first token after a change of host, and from disk: recomputing, LMCache and tensorkeel in turn.

Each contender is two vLLM engines with SmolLM2-135M. The first serves a turn of 4,096 tokens, and the
second is timed on the next turn. All engines stay up, and the order rotates, so noise hits all alike.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import tensorkeel as tk
from harness.conversation import long_conversation
from harness.drives import leave_page_cache, push_out, restored_bytes
from harness.lmcache_server import Lmcache
from harness.models import SMOL
from harness.process import running, until
from harness.vllm_server import Answer, Vllm, connector
from transformers import AutoTokenizer

# The agent's pause, in which every contender finishes saving.
PAUSE_S = 2
HOSTS, MEMORY_BYTES = 4, 512 << 20


class Contender(NamedTuple):
    first: Vllm | None
    second: Vllm
    has_session: bool = False
    from_disk: bool = False


class Site(NamedTuple):
    contenders: dict[str, Contender]
    nodes: list[tk.Client]
    lmcache_folder: Path


def start(stack: ExitStack, threads: int, folder: str) -> Site:
    on_disk = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
    cluster = tk.LocalCluster(
        HOSTS, MEMORY_BYTES, disk="1GiB", dir=on_disk / "tensorkeel", node_args=["--spare-copies=never"]
    )
    stack.enter_context(cluster)
    # LMCache at its best: its two hosts share files, or even one server, and cross no network.
    folders = [stack.enter_context(tempfile.TemporaryDirectory(dir=base)) for base in ("/dev/shm", on_disk)]
    pairs = [[Lmcache({"type": "fs_native", "base_path": path}) for _ in "ab"] for path in folders]
    shared = Lmcache()
    stack.enter_context(running(*pairs[0], *pairs[1], shared))

    def engine(flags=(), socket=None):
        environment = {"OMP_NUM_THREADS": threads}
        return Vllm(SMOL, socket, flags, max_tokens=8192, cache_bytes=256 << 20, environment=environment)

    plain = engine()
    ours = [engine(connector(), cluster.socket(host)) for host in (0, 1)]
    apart, by_disk, together = ([engine(one.vllm_flags) for one in pair] for pair in (*pairs, [shared] * 2))
    stack.enter_context(running(plain, *ours, *apart, *by_disk, *together))
    contenders = {
        "recomputing": Contender(None, plain),
        "vLLM's own cache, same engine": Contender(plain, plain),
        "LMCache, two servers": Contender(*apart),
        "LMCache, one shared server": Contender(*together),
        "tensorkeel, keys": Contender(*ours),
        "tensorkeel, session": Contender(*ours, has_session=True),
        "LMCache, from disk": Contender(*by_disk, from_disk=True),
        "tensorkeel, keys, from disk": Contender(*ours, from_disk=True),
        "tensorkeel, session, from disk": Contender(*ours, has_session=True, from_disk=True),
    }
    return Site(contenders, [cluster.connect(host) for host in range(HOSTS)], Path(folders[1]))


def play(site: Site, tokenizer, round_: int) -> Iterator[tuple[str, Answer]]:
    """First turns, before all others those that are to leave memory. Then each second turn alone."""
    turns = []
    for seed, (name, contender) in enumerate(site.contenders.items(), round_ * 100):
        opening, question = long_conversation(tokenizer, seed)
        # Cut so that all contenders' blocks end at the same token.
        turns.append(
            (name, contender, f"chat {seed}" if contender.has_session else None, opening[:4096], question)
        )

    def first_turns(from_disk: bool) -> None:
        with ThreadPoolExecutor(len(turns)) as pool:
            answers = [
                pool.submit(contender.first.generate, opening, session, tokens=1)
                for _, contender, session, opening, _ in turns
                if contender.first and contender.from_disk == from_disk
            ]
        for answer in answers:
            answer.result()
        time.sleep(PAUSE_S)
        until(lambda: not any(node.status()["disk"]["queued_bytes"] for node in site.nodes))

    first_turns(from_disk=True)
    push_out(site.nodes, MEMORY_BYTES)
    leave_page_cache(site.lmcache_folder)
    first_turns(from_disk=False)
    start = round_ % len(turns)
    for name, contender, session, opening, question in turns[start:] + turns[:start]:
        before = restored_bytes(site.nodes[1])
        answer = contender.second.generate(opening + question, session, tokens=1)
        if name.startswith("tensorkeel"):
            assert (restored_bytes(site.nodes[1]) > before) == contender.from_disk, f"{name}: the wrong tier"
        yield name, answer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="after one to warm up")
    parser.add_argument("--threads", type=int, default=4, help="for each engine")
    parser.add_argument("--dir", default="/var/tmp", help="a folder on the drive to read from")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    tokenizer = AutoTokenizer.from_pretrained(SMOL)

    with ExitStack() as stack:
        site = start(stack, arguments.threads, arguments.dir)
        turns = {name: [] for name in site.contenders}
        for round_ in range(arguments.rounds + 1):
            for name, turn in play(site, tokenizer, round_):
                turns[name].append(turn)
                print(
                    f"round {round_}: {name}: {turn.first_token_s * 1e3:.0f} ms, {turn.cached_tokens} cached",
                    file=sys.stderr,
                )

    report = {
        name: {
            "median_ms": statistics.median(turn.first_token_s * 1e3 for turn in timed),
            "all_ms": [round(turn.first_token_s * 1e3) for turn in timed],
            "least_cached_tokens": min(turn.cached_tokens for turn in timed),
        }
        for name, (_, *timed) in turns.items()
    }
    if arguments.json:
        print(json.dumps(report))
        return
    for name, row in report.items():
        print(f"{name:32}{row['median_ms']:7.0f} ms  cached {row['least_cached_tokens']:5}  {row['all_ms']}")


if __name__ == "__main__":
    main()
