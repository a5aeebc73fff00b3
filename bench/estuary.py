#!/usr/bin/env python3
"""Write one of Estuary's workloads as a trace. README.md describes them."""

import math
from random import Random
from statistics import NormalDist

from generate import (
    GIB,
    HOST_CHANGE,
    KIB,
    MIB,
    ROUTER_FILL,
    Trace,
    add_agents,
    add_recorded_agents,
    main,
    read_data,
    workday,
)

STATE_BLOCKS = 24  # 48 MiB at full size
# A median of 195,000 tokens, a p90 of 521,000, and at most a million.
MEDIAN_BLOCKS, SPREAD, LONGEST = 3050, 0.767, 15_600


def agents(
    rng: Random, load: float, hosts: int = 8, memory: int = 12 * GIB, sessions: int = 24, seconds: int = 60
) -> Trace:
    """A quarter of an agent host: 2 cores for 8, blocks of 512 KiB for 2 MiB, and 100 Gbit/s for 400."""
    trace = Trace(
        hosts,
        512 * KIB,
        memory,
        12_500_000_000,
        contents="fp8",
        ranks=8,
        host_cores=2,
        real_block_bytes=2 * MIB,
    )
    draws = (NormalDist().inv_cdf((it + 0.5) / sessions) for it in range(sessions))
    blocks = sorted(
        (min(round(MEDIAN_BLOCKS * math.exp(SPREAD * it)), LONGEST) for it in draws), reverse=True
    )
    homes: list[int] = []
    used = [0] * hosts
    for session, count in enumerate(blocks):
        homes.append(used.index(min(used)))
        used[homes[-1]] += count
        trace.add(None, "turn", session=session, host=homes[-1], append=count)
    t, last, least_pause = 0.0, [-1.0] * sessions, 0.35
    while (t := t + rng.expovariate(4 * load * hosts)) < seconds:
        rested = [it for it in range(sessions) if last[it] <= t - least_pause]
        session = rng.choice(rested) if rested else last.index(min(last))
        home, context = homes[session], blocks[session]
        used[home] -= context
        others = [
            it for it in range(hosts) if it != home and used[it] + context < ROUTER_FILL * trace.host_blocks
        ]
        if others and rng.random() < HOST_CHANGE:
            homes[session] = rng.choice(others)
        # Every other turn at home finds its context in the GPU.
        held = {"held": context} if homes[session] == home and len(trace.events) % 2 else {}
        last[session], blocks[session] = t, context + 10
        used[homes[session]] += blocks[session]
        trace.add(t, "turn", session=session, host=homes[session], append=10, **held)
    return trace


def agents_small(rng: Random, load: float) -> Trace:
    return agents(rng, load, hosts=4, memory=17 * GIB // 2, sessions=8, seconds=30)


def hybrid(rng: Random, load: float) -> Trace:
    """The working day of a hybrid model: every turn replaces the state at its session's end."""
    trace, lengths = workday(rng, load), {}
    trace.sort()
    trace.header["state_blocks"] = STATE_BLOCKS
    for turn in trace.events:
        if turn["session"] in lengths:
            turn.setdefault("keep", lengths[turn["session"]])
        lengths[turn["session"]] = turn.get("keep", 0) + turn["append"]
        turn["append"] += STATE_BLOCKS
    return trace


def forks(rng: Random, load: float) -> Trace:
    """A 256th of a host with 400 Gbit/s. Beside other agents, leaders fork long contexts onto every host."""
    trace = Trace(32, 8 * KIB, 768 * MIB, 195_312_500)
    add_agents(
        rng,
        trace,
        seconds=70,
        sessions=480,
        mean_blocks=1800,
        turns_per_s=150 * load,
        mean_append=20,
        prompts=6,
        prompt_blocks=300,
    )
    trace.header["host_memory_bytes"] += 256 * MIB  # for the leaders, beyond what the router may fill
    for t, blocks, children in (10, 5000, 250), (30, 11_000, 80), (50, 8000, 160):
        leader = next(trace.sessions)
        trace.add(None, "turn", session=leader, host=rng.randrange(trace.hosts), append=blocks)
        for _ in range(children):
            child, host, born = next(trace.sessions), rng.randrange(trace.hosts), t + 0.5 * rng.random()
            trace.add(
                born,
                "turn",
                session=child,
                host=host,
                append=8,
                **{"from": {"session": leader, "blocks": blocks}},
            )
            for step in 1, 2, 3:
                trace.add(born + 3 * step + rng.random(), "turn", session=child, host=host, append=12)
            trace.add(t + 14, "free", session=child)
        trace.add(t + 6, "free", session=leader)
    return trace


def losses(rng: Random, load: float, hosts: int = 12) -> Trace:
    """A working day at a 256th, on which a sixth of the hosts are wiped at once, three times."""
    trace = Trace(
        hosts, 8 * KIB, 224 * MIB, 195_312_500, host_disk_bytes=1400 * MIB, disk_bytes_per_s=109_375_000
    )
    add_recorded_agents(
        rng, trace, read_data("coding-sessions.jsonl.xz"), seconds=120, turns_per_s=7.5 * hosts * load
    )
    for t in 30, 60, 90:
        for host in rng.sample(range(hosts), hosts // 6):
            trace.fault(t, "wipe", {"host": host}, 12)
    return trace


def losses_of_four(rng: Random, load: float) -> Trace:
    return losses(rng, load, hosts=24)


def archive(rng: Random, load: float) -> Trace:
    """A compact model by keys. A sixth of its 27 million blocks fit in memory, and old conversations wake."""
    trace = Trace(16, 512, 1 * GIB, 390_625_000, host_disk_bytes=1536 * MIB, disk_bytes_per_s=218_750_000)
    add_recorded_agents(rng, trace, read_data("coding-sessions.jsonl.xz"), seconds=90, turns_per_s=300 * load)
    trace.header["host_memory_bytes"] = 128 * MIB
    active = {turn["session"] for turn in trace.events if "t" in turn}
    idle = [turn["session"] for turn in trace.events if turn["session"] not in active]
    for session in rng.sample(idle, min(len(idle), round(2700 * load))):
        trace.add(90 * rng.random(), "turn", session=session, host=rng.randrange(trace.hosts), append=12)
    trace.forget_sessions()
    return trace


def estuary(rng: Random, load: float, hosts: int = 1152, seconds: int = 150) -> Trace:
    """Estuary's hosts, sessions and turns, with tiny blocks."""
    trace = Trace(hosts, 64, 12 * MIB, host_disk_bytes=24 * MIB)
    add_agents(
        rng,
        trace,
        seconds=seconds,
        sessions=60_000 * hosts // 1152,
        mean_blocks=2000,
        turns_per_s=7000 * hosts / 1152 * load,
        mean_append=16,
        prompts=18,
        prompt_blocks=300,
    )
    return trace


def estuary_turnover(rng: Random, load: float) -> Trace:
    """Every 5 s a host leaves for good and a new one joins. Then an eighth is lent out at once."""
    trace = estuary(rng, load)
    hosts = rng.sample(range(trace.hosts), trace.hosts)
    for step in range(16):
        trace.fault(10 + 5 * step, "replace" if step % 2 else "retire", {"host": hosts.pop()}, 10)
    for host in hosts[: trace.hosts // 8]:
        trace.fault(100, "retire", {"host": host}, 30)
    return trace


def training(rng: Random, load: float) -> Trace:
    """A 1,024th of full size. Four trainers publish every 12 s beside turns, and a host takes a quarter."""
    trace = Trace(52, 2 * KIB, 160 * MIB, 48_828_125)
    add_agents(
        rng,
        trace,
        seconds=100,
        sessions=4000,
        mean_blocks=500,
        turns_per_s=500 * load,
        mean_append=16,
        prompts=250,
        prompt_blocks=120,
        host_change=0.5,
    )
    trace.header["host_memory_bytes"] += 768 * MIB  # for two versions, beyond what the router may fill
    trainers, replicas = list(range(4)), list(range(4, trace.hosts))
    for step in range(9):
        t = 12 * step - 8 if step else None
        version = dict(model="policy", version=str(step))
        delta = dict(base=str(step - 1), changed=0.02) if step % 4 else {}
        trace.add(t, "publish", **version, host=0, writers=trainers, shards=256, shard_bytes=4 * MIB, **delta)
        trace.add(t or 0, "load", **version, hosts=replicas, parts=4)
        if step:
            trace.add(t + 10, "unload", model="policy", version=str(step - 1), hosts=replicas)
    return trace


if __name__ == "__main__":
    main(
        (
            agents,
            agents_small,
            hybrid,
            forks,
            losses,
            losses_of_four,
            archive,
            estuary,
            estuary_turnover,
            training,
        ),
        __doc__,
    )
