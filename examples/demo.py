"""A tour of tensorkeel: turns on changing hosts and from disk, a rollout, and a host that dies."""

import contextlib
import itertools
import os
import random
import socket
import statistics
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import tensorkeel as tk

HOSTS = 4
NAMESPACE = "demo@1/bf16/tp0"
MEMORY_BYTES = 192 << 20
BLOCK_BYTES = 256 << 10
BLOCKS_PER_TURN = 8
SHARDS = 16
SHARD_BYTES = 4 << 20


@dataclass
class Turn:
    """What one turn met."""

    wait_ms: float
    found: int
    missed: int


@dataclass
class Agent:
    """A conversation, and every block that its engines have computed, to check the answers against."""

    name: str
    keys: list[bytes] = field(default_factory=list)
    buffers: list[bytes] = field(default_factory=list)

    def turn(self, cache: tk.Cache) -> Turn:
        """Gets the whole cache into local memory, then stores whatever was missed and some new blocks."""
        known = len(self.keys)
        self.keys += [os.urandom(32) for _ in range(BLOCKS_PER_TURN)]
        self.buffers += [os.urandom(BLOCK_BYTES) for _ in range(BLOCKS_PER_TURN)]
        start = time.perf_counter()
        session = cache.open(self.name)
        with session.resolve() as blocks:
            found = len(blocks)
            session.append(self.keys[found:], self.buffers[found:], at=found, truncate=True)
            wait_ms = (time.perf_counter() - start) * 1000
            if [bytes(block.data) for block in blocks] != self.buffers[:found]:
                sys.exit(f"{self.name} was given wrong bytes")
        return Turn(wait_ms, found, known - found)


def report(what: str, turns: list[Turn]) -> None:
    waits = [turn.wait_ms for turn in turns]
    noun = "turn, " if len(turns) == 1 else "turns,"
    print(
        f"  {what:<34}{len(turns):>3} {noun} median {statistics.median(waits):5.1f} ms, "
        f"slowest {max(waits):5.1f} ms, {sum(turn.found for turn in turns):>4} blocks checked, "
        f"{sum(turn.missed for turn in turns)} recomputed"
    )


def serve_turns(caches: list[tk.Cache], agents: list[Agent]) -> None:
    print(
        f"\n{len(agents)} agents take turns, each adding {BLOCKS_PER_TURN * BLOCK_BYTES >> 20} MiB of cache"
    )
    for what, shift, rounds in [
        ("at home", 0, 4),
        ("on another host", 1, 1),
        ("back where they began", 0, 1),
    ]:
        homes = [(agent, caches[(i + shift) % HOSTS]) for i, agent in enumerate(agents)]
        report(what, [agent.turn(cache) for agent, cache in homes * rounds])


def come_back_from_disk(cluster: tk.LocalCluster, caches: list[tk.Cache], agent: Agent) -> None:
    print(f"\nWhile {agent.name} is idle, other work takes all of every host's memory")
    clients = [cluster.connect(host) for host in range(HOSTS)]
    while any(client.status()["disk"]["queued_bytes"] for client in clients):
        time.sleep(0.05)
    for client in clients:
        other = client.cache("other")
        keys = [os.urandom(32) for _ in range(MEMORY_BYTES // SHARD_BYTES)]
        other.open("work").append(keys, [bytes(SHARD_BYTES)] * len(keys))
        other.free("work")
    report("its next turn", [agent.turn(caches[1])])
    restored = clients[1].status()["disk"]["restored_bytes"]
    if restored == 0:
        sys.exit("nothing came back from disk")
    print(f"  {restored >> 20} MiB came back from the cluster's drives")


def survive_a_kill(cluster: tk.LocalCluster, caches: list[tk.Cache], agents: list[Agent]) -> None:
    agent = agents[0]
    victim = cluster.owner_of(NAMESPACE, agent.name)
    agent.turn(caches[victim])
    view = caches[victim].open(agent.name).resolve()[0].data

    print(f"\nKilling host-{victim}, which holds {agent.name} and owns its part of the directory")
    cluster.kill(victim)
    survivors = caches[:victim] + caches[victim + 1 :]
    report("on the other hosts", [each.turn(survivors[i % len(survivors)]) for i, each in enumerate(agents)])
    print(f"  host-{cluster.owner_of(NAMESPACE, agent.name)} has taken over that part of the directory")
    if view != agent.buffers[0]:
        sys.exit("a view lost its bytes")
    print("  a view into the dead node's memory still has its bytes")

    cluster.restart(victim)
    report(f"on host-{victim}, restarted", [each.turn(caches[victim]) for each in agents[:2]])


def roll_out(cluster: tk.LocalCluster) -> None:
    shards = {f"part-{i:02}.bin": os.urandom(SHARD_BYTES) for i in range(SHARDS)}
    clients = [cluster.connect(host) for host in range(HOSTS)]
    print(f"\nPublishing a model of {SHARDS * SHARD_BYTES >> 20} MiB, and rolling it out to {HOSTS} hosts")
    start = time.perf_counter()
    clients[0].publish("demo", "1", shards)
    print(f"  saved on two hosts' disks in {time.perf_counter() - start:.2f} s")

    sent_before = [client.status()["sent_bytes"] for client in clients]
    start = time.perf_counter()
    models = [client.weights("demo", "1", wait=False) for client in clients]
    for model in models:
        model.wait()
    seconds = time.perf_counter() - start
    sent = [client.status()["sent_bytes"] - old for client, old in zip(clients, sent_before, strict=True)]
    copies = max(sent) / (SHARDS * SHARD_BYTES)
    print(f"  in every host's memory in {seconds:.2f} s; no host sent more than {copies:.2f} copies")
    for model in models:
        with model:
            if {name: bytes(view) for name, view in model.shards.items()} != shards:
                sys.exit("a host was given wrong weights")


def stay_up(cluster: tk.LocalCluster, caches: list[tk.Cache], agents: list[Agent]) -> None:
    print(f"\nThe agents go on until Ctrl-C. Watch them at {cluster.connect(0).status()['url']}, or run:")
    print(f"  export TENSORKEEL_SOCKET={cluster.socket(0)}")
    print("  .venv/bin/tensorkeel status")
    with contextlib.suppress(KeyboardInterrupt):
        for number in itertools.count(len(agents)):
            for place, agent in enumerate(agents):
                cache = caches[place % HOSTS] if random.random() < 0.9 else random.choice(caches)
                agent.turn(cache)
                time.sleep(0.05)
            # The oldest conversation ends, so that memory stays within bounds.
            place = number % len(agents)
            caches[0].free(agents[place].name)
            agents[place] = Agent(f"agent-{number}")


@contextlib.contextmanager
def reserved_address() -> Iterator[str]:
    """Held here, so that no other socket is given it before the node starts, or while that restarts."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


def main() -> None:
    print(f"Starting etcd and {HOSTS} nodes", flush=True)
    with (
        reserved_address() as address,
        tk.LocalCluster(hosts=HOSTS, memory=MEMORY_BYTES, disk="512MiB", http=address) as cluster,
    ):
        print(f"The live page is at {cluster.connect(0).status()['url']}")
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(HOSTS)]
        agents = [Agent(f"agent-{i}") for i in range(8)]
        serve_turns(caches, agents)
        come_back_from_disk(cluster, caches, agents[0])
        roll_out(cluster)
        survive_a_kill(cluster, caches, agents)
        print("\nEvery byte that came back was right.")
        if sys.stdin.isatty() and sys.stdout.isatty():
            stay_up(cluster, caches, agents)


if __name__ == "__main__":
    main()
