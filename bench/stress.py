#!/usr/bin/env python3
"""Replay one hard case with small blocks and drives, and print its course.

    stress.py agents --fault 10:kill:11:600 --fault 10:kill:17:600   # two hosts die for good
    stress.py agents --stalling 3                                    # it pauses for 0.2 s twice a second
    stress.py scan --count 300 --size 12500

Waits are without recomputing. `overload.py` and `forks.py` have two more cases.
"""

import argparse
import json
import random
import subprocess
import tempfile
from pathlib import Path

import generate

STALL_S, STALL_EVERY_S, STALLS_FROM_S = 0.2, 0.5, 5
LATE_MS = 50
SHOWN = "tail_ms p50_ms max_ms turns failed_turns miss_ratio wrong_blocks takeovers replayer_lag_ms"


def agents(rng: random.Random, args: argparse.Namespace) -> generate.Trace:
    """Harbor's agents."""
    trace = generate.Trace(args.hosts, 64, 1 << 40)
    generate.add_agents(
        rng,
        trace,
        seconds=args.seconds,
        sessions=args.sessions,
        mean_blocks=667,
        turns_per_s=args.rate,
        mean_append=16,
        prompts=18,
        prompt_blocks=32,
    )
    return trace


def long(rng: random.Random, args: argparse.Namespace) -> generate.Trace:
    """Beside agents, `count` conversations of `size` blocks take a turn every 2 s. 7% of those rewind."""
    trace = agents(rng, args)
    for _ in range(args.count):
        session, host, length, t = (
            next(trace.sessions),
            rng.randrange(args.hosts),
            args.size,
            2 * rng.random(),
        )
        trace.add(None, "turn", session=session, host=host, append=length)
        while t < args.seconds:
            host = rng.randrange(args.hosts) if rng.random() < generate.HOST_CHANGE else host
            rewind = {"keep": (length := length - 5)} if rng.random() < 0.07 else {}
            trace.add(t, "turn", session=session, host=host, append=16, **rewind)
            length, t = length + 16, t + 2
    return trace


def scan(rng: random.Random, args: argparse.Namespace) -> generate.Trace:
    """Beside agents, `count` prompts of `size` blocks are stored from 4 s to half-time, and never read."""
    trace = agents(rng, args)
    for _ in range(args.count):
        t = rng.uniform(4, args.seconds / 2)
        trace.add(t, "turn", session=next(trace.sessions), host=rng.randrange(args.hosts), append=args.size)
    return trace


def hot(rng: random.Random, args: argparse.Namespace) -> generate.Trace:
    """Every request is a new conversation on one prompt of `size` blocks."""
    trace, t = generate.Trace(args.hosts, 64, 1 << 40), 0.0
    prompt = next(trace.sessions)
    trace.add(None, "turn", session=prompt, host=0, append=args.size)
    while (t := t + rng.expovariate(args.rate)) < args.seconds:
        source = {"from": {"session": prompt, "blocks": args.size}}
        trace.add(
            t, "turn", session=next(trace.sessions), host=rng.randrange(args.hosts), append=16, **source
        )
    return trace


CASES = {make.__name__: make for make in (agents, long, scan, hot)}


def write_trace(args: argparse.Namespace, path: Path) -> None:
    trace = CASES[args.case](random.Random(args.seed), args)
    if args.by_keys:
        trace.forget_sessions()
    trace.header.update(
        host_memory_bytes=args.memory * generate.MIB, host_disk_bytes=args.disk * generate.MIB or None
    )
    for t, kind, host, seconds in (fault.split(":") for fault in args.fault):
        trace.fault(float(t), kind, {"host": int(host)}, float(seconds))
    for host in args.stalling:
        for count in range(int((args.seconds - STALLS_FROM_S) / STALL_EVERY_S)):
            trace.fault(STALLS_FROM_S + count * STALL_EVERY_S, "pause", {"host": host}, STALL_S)
    with path.open("w") as out:
        trace.write(args.case, out)


def print_course(turns: list[dict], args: argparse.Namespace) -> None:
    def wait(turn: dict) -> float:
        return turn["wait_ms"] - turn["recompute_ms"]

    print(
        f"     t  turns  p50 ms  p99 ms  max ms  over {LATE_MS}  on sound  missing   shed  fell back  failed"
    )
    for start in range(0, args.seconds, args.step):
        if some := [it for it in turns if start <= it["t"] < start + args.step]:
            waits = sorted(map(wait, some))
            p50, p99, most = (waits[int(share * (len(waits) - 1))] for share in (0.5, 0.99, 1))
            late = [it for it in some if wait(it) > LATE_MS]
            counts = [len(late), sum(it["host"] not in args.stalling for it in late)]
            counts += [
                sum(bool(it.get(name)) for it in some) for name in ("missed", "shed", "fell_back", "failed")
            ]
            shares = " ".join(f"{count / len(some):8.1%}" for count in counts)
            print(f"{start:6} {len(some):6} {p50:7.1f} {p99:7.0f} {most:7.0f} {shares}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--binary", default="target/release/tensorkeel")
    parser.add_argument("--by-keys", action="store_true")
    parser.add_argument("--fault", action="append", default=[], metavar="T:KIND:HOST:SECONDS")
    parser.add_argument("--stalling", action="append", default=[], type=int, metavar="HOST")
    parser.add_argument("--node-arg", action="append", default=[], help="a flag for every node")
    parser.add_argument("--turns-file", type=Path, help="keeps the turns")
    numbers = {
        "hosts": 24,
        "sessions": 600,
        "rate": 300,
        "seconds": 40,
        "step": 5,
        "count": 300,
        "size": 12_500,
        "seed": 1,
    }
    for name, default in (numbers | {"memory": 16, "disk": 64}).items():
        parser.add_argument(
            f"--{name}", type=int, default=default, help=None if name in numbers else "MiB on each host"
        )
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        trace, turns = Path(folder, "trace"), args.turns_file or Path(folder, "turns")
        write_trace(args, trace)
        command = [args.binary, "bench", "--json", "--turns-file", turns, "--dir", folder, trace]
        replay = subprocess.run(
            command + [f"--node-arg={it}" for it in args.node_arg], stdout=subprocess.PIPE, check=True
        )
        report = json.loads(replay.stdout)
        print(
            json.dumps(
                {name: round(report[name], 5) for name in SHOWN.split()} | {"groups": report["groups"]}
            )
        )
        print_course([json.loads(line) for line in turns.read_text().splitlines()], args)


if __name__ == "__main__":
    main()
