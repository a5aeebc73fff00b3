#!/usr/bin/env python3
"""Replays a trace on separate machines, each of which is a rack with an equal run of the hosts.

Start an etcd, and then `play` on all machines at about the same time, by any means. Each measures bare round
trips, starts its nodes, replays their share, makes the faults and leaves one small file. Gather those files,
and `report` on them.
"""

import argparse
import itertools
import json
import lzma
import multiprocessing
import random
import re
import resource
import select
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from statistics import fmean
from typing import Any

Json = dict[str, Any]

# Ports, counted from --port. Each node has one for its peers and the next for HTTP.
PROBE, REPLAYER, NODES = 0, 1, 2
PROBES_PER_S = 25
# When it left, by the wall clock and by the steady one, the hops so far, and the machines on its way.
TRIP = struct.Struct("ddB5H")
# The machines may be told to begin this many seconds apart.
SKEW_S = 4
START_LIMIT_S = 120
SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGTERM}
ETCD_COUNTERS = {
    "messages": "grpc_server_msg_sent_total",
    "calls": "grpc_server_started_total",
    "bytes": "etcd_network_client_grpc_sent_bytes_total",
}
WINDOW_S = 5
REAL_CHUNK_BYTES = 32 << 20


def play(args: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        machine = Machine(args, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir))))
        try:
            machine.run()
        finally:
            machine.end()


class Machine:
    """One machine's part in a replay."""

    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.addresses = [socket.gethostbyname(name) for name in args.machines.split(",")]
        self.probe = multiprocessing.Process(target=probe, args=(args, self.addresses, folder / "trips"))
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.replayer: subprocess.Popen[bytes] | None = None
        self.notes: Json = {"machine": args.index, "began": time.time(), "etcd": {}}

    def run(self) -> None:
        self.probe.start()
        header, faulty = self.copy_trace()
        homes = [host * len(self.addresses) // header["hosts"] for host in range(header["hosts"])]
        self.notes["hosts"] = own = [host for host, home in enumerate(homes) if home == self.args.index]
        flags = limits(header)
        sleep_until(self.notes["began"] + 2 * SKEW_S + self.args.idle)

        self.note("launched")
        self.nodes = {host: self.start_node(place, host, flags) for place, host in enumerate(own)}
        for place, node in enumerate(self.nodes.values()):
            while not fetch(f"http://{self.args.listen}:{self.node_port(place) + 1}/readyz"):
                if node.poll() is not None or time.time() > self.notes["launched"] + START_LIMIT_S:
                    raise RuntimeError(f"host {own[place]} did not become ready")
                time.sleep(0.2)
        self.note("ready")

        self.replayer = self.start_replayer(own, homes)
        log = self.folder / "replayer.log"
        while not (found := re.search(r"timed part begins ([\d.]+) s", log.read_text())):
            if self.replayer.poll() is not None:
                raise RuntimeError(log.read_text())
            time.sleep(0.1)
        self.note("origin", float(found[1]))
        if faulty[own[0]]:
            kind, at, _ = self.args.fault
            sleep_until(self.notes["origin"] + float(at))
            for node in self.nodes.values():
                node.send_signal(SIGNALS[kind])
        self.replayer.wait()
        self.note("ended")
        # Or the others, which may still be reading their nodes, would see faults.
        time.sleep(SKEW_S)

    def copy_trace(self) -> tuple[Json, list[bool]]:
        """Cuts the trace short and adds the faults. Gives its header, and whether each host has one."""
        kind, at, every = self.args.fault or ("", "inf", "0")
        opener = lzma.open if self.args.trace.endswith(".xz") else open
        with opener(self.args.trace, "rt") as lines, open(self.folder / "trace", "w") as copy:
            header = json.loads(next(lines))
            homes = (host * len(self.addresses) // header["hosts"] for host in range(header["hosts"]))
            faulty = [bool(kind) and (home + 1) % int(every) == 0 for home in homes]
            faults = [
                {"t": float(at), "op": "fault", "kind": kind, "target": {"host": host}, "for": 3600}
                for host in itertools.compress(itertools.count(), faulty)
            ]
            print(json.dumps(header), file=copy)
            for line in lines:
                t = float(found[1]) if (found := re.search(r'"t": ?([\d.e-]+)', line)) else -1
                if t >= self.args.seconds:
                    break
                while faults and t >= float(at):
                    print(json.dumps(faults.pop()), file=copy)
                copy.write(line)
        return header, faulty

    def start_node(self, place: int, host: int, flags: list[str]) -> subprocess.Popen[bytes]:
        args, port = self.args, self.node_port(place)
        settings = {
            "name": f"host-{host}",
            "host": f"host-{host}",
            "rack": f"rack-{args.index}",
            "listen": f"{args.listen}:{port}",
            "advertise": f"{self.addresses[args.index]}:{port}",
            "http": f"{args.listen}:{port + 1}",
            "socket": self.folder / f"{host}.sock",
            "data-dir": self.folder / str(host),
            "etcd-endpoints": args.etcd,
            "etcd-prefix": f"/{args.name}",
            # Or the replayer is not given the node's records of calls.
            "admin-own-user": "true",
        }
        own = (f"--{name}={value}" for name, value in settings.items())
        return self.start(f"{host}.log", "node", "--insecure", *own, *flags, *args.node_arg)

    def start_replayer(self, own: list[int], homes: list[int]) -> subprocess.Popen[bytes]:
        settings = {
            "host": ",".join(map(str, own)),
            "machines": ",".join(self.addresses[home] for home in homes),
            "nodes": ",".join(f"host-{host}" for host in range(len(homes))),
            "listen": f"{self.args.listen}:{self.args.port + REPLAYER}",
            "salt": random.Random(self.args.name).getrandbits(48),
            "socket": self.folder / "{}.sock",
            "part": self.folder / "part",
        }
        flags = (f"--{name}={value}" for name, value in settings.items())
        return self.start(
            "replayer.log", "bench-share", str(self.folder / "trace"), *flags, *self.args.share_arg
        )

    def start(self, log: str, *words: str) -> subprocess.Popen[bytes]:
        with open(self.folder / log, "w") as file:
            return subprocess.Popen([self.args.binary, *words], stdout=file, stderr=file)

    def node_port(self, place: int) -> int:
        return int(self.args.port + NODES + 2 * place)

    def note(self, milestone: str, at: float | None = None) -> None:
        self.notes[milestone] = at or time.time()
        if self.args.index == 0:
            self.notes["etcd"][milestone] = etcd_counters(self.args.etcd)

    def end(self) -> None:
        """Ends all that it started, and leaves its file, however far it came."""
        self.notes["exits"] = {host: node.poll() for host, node in self.nodes.items() if node.poll()}
        for child in filter(None, [self.replayer, *self.nodes.values()]):
            child.kill()
            child.wait()
        self.probe.kill()
        self.probe.join()
        lines = [line for log in self.folder.glob("*.log") for line in log.read_text().splitlines()]
        kinds: defaultdict[str, list[str]] = defaultdict(list)
        for line in lines:
            kinds[re.sub(r"\d+", "N", re.split(r" \w+=", line.partition("Z ")[2] or line)[0])].append(line)
        part, trips = self.folder / "part", (self.folder / "trips").read_text().splitlines()[:-1]
        self.notes |= {
            "logs": {kind: [len(alike), *alike[:3], *alike[3:][-3:]] for kind, alike in kinds.items()},
            "trips": [json.loads(trip) for trip in trips],
            "part": part.read_text() if part.exists() else None,
        }
        self.args.out.mkdir(parents=True, exist_ok=True)
        with lzma.open(self.args.out / f"{self.args.name}.{self.args.index}.json.xz", "wt") as file:
            json.dump(self.notes, file)


def limits(header: Json) -> list[str]:
    """The flags that fit a node to a trace."""
    if header.get("host_cores") or (header.get("links") or 1) > 1:
        raise SystemExit("hosts with their own cores or several links must be started by hand")
    real = header.get("real_block_bytes")
    settings = {
        "initial-hosts": header["hosts"],
        "memory": header["host_memory_bytes"],
        "link-rate": header["link_bytes_per_s"],
        "cache-disk": header.get("host_disk_bytes"),
        "cache-disk-rate": header.get("disk_bytes_per_s"),
        "chunk-size": real and max(1, REAL_CHUNK_BYTES * header["block_bytes"] // real),
    }
    return [f"--{name}={value}" for name, value in settings.items() if value]


def probe(args: argparse.Namespace, addresses: list[str], path: Path) -> None:
    """Sends datagrams the way of a commit: to one machine, on to another, and back."""
    with socket.socket(type=socket.SOCK_DGRAM) as link, open(path, "w", buffering=1) as file:
        link.bind((args.listen, args.port + PROBE))

        def forward(left: float, steady: float, hops: int, *way: int) -> None:
            if hops == len(way) - 1:
                print([round(left, 2), round((time.monotonic() - steady) * 1e3, 2), *way[1:3]], file=file)
            else:
                link.sendto(
                    TRIP.pack(left, steady, hops + 1, *way), (addresses[way[hops + 1]], args.port + PROBE)
                )

        due = time.monotonic()
        while True:
            if select.select([link], [], [], max(0, due - time.monotonic()))[0]:
                forward(*TRIP.unpack(link.recv(TRIP.size)))
            if time.monotonic() >= due:
                due += random.expovariate(PROBES_PER_S)
                owner, backup = random.sample(range(len(addresses)), 2)
                forward(time.time(), time.monotonic(), 0, args.index, owner, backup, owner, args.index)


def etcd_counters(endpoints: str) -> dict[str, float]:
    rows = [row for it in endpoints.split(",") for row in (fetch(f"{it}/metrics") or "").splitlines()]
    return {
        name: sum(float(row.split()[-1]) for row in rows if row.startswith(metric))
        for name, metric in ETCD_COUNTERS.items()
    }


def fetch(url: str) -> str | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as answer:
            return str(answer.read().decode()) or " "
    except OSError:
        return None


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.time()))


def report(args: argparse.Namespace) -> None:
    machines = [json.loads(lzma.decompress(path.read_bytes())) for path in args.files]
    machines.sort(key=lambda it: it["machine"])
    logs: Counter[str] = Counter()
    for machine in machines:
        logs.update({kind: count for kind, (count, *_) in machine["logs"].items()})
    table(["lines", "of the logs"], ([count, kind.strip()] for kind, count in logs.most_common(20)))
    machines = [it for it in machines if it["part"]]
    with tempfile.TemporaryDirectory() as folder:
        parts, turns_file = [Path(folder, str(it["machine"])) for it in machines], Path(folder, "turns")
        for path, machine in zip(parts, machines, strict=True):
            path.write_text(machine["part"])
        merge = [args.binary, "bench-merge", *parts]
        merged = json.loads(subprocess.run([*merge, "--json"], stdout=subprocess.PIPE, check=False).stdout)
        print(subprocess.run([*merge, "--turns-file", turns_file], stdout=subprocess.PIPE, text=True).stdout)
        turns = [json.loads(line) for line in turns_file.read_text().splitlines()]
        if args.turns_file:
            shutil.copy(turns_file, args.turns_file)
    report_start(machines)
    report_trips(machines, merged)
    report_windows(turns)


def report_start(machines: list[Json]) -> None:
    launched = max(it["launched"] for it in machines)
    ready = spread([it["ready"] - launched for it in machines])
    table(["s after the last launch", "half", "90%", "last"], [["a machine's nodes are ready", *ready]])
    if etcd := machines[0]["etcd"]:
        phases = [("start and set-up", "launched", "origin"), ("timed part", "origin", "ended")]
        rows = (
            [name, *(round(etcd[to][it] - etcd[at][it]) for it in ETCD_COUNTERS)] for name, at, to in phases
        )
        table(["etcd sent", *ETCD_COUNTERS], rows)


def report_trips(machines: list[Json], merged: Json) -> None:
    """The limit, and whether the machines that turns waited for are slow for bare datagrams too."""

    def between(first: str, skip: float, seconds: float) -> Iterator[tuple[float, set[int]]]:
        for it in machines:
            start = it[first] + skip
            yield from (
                (ms, {it["machine"], *way}) for t, ms, *way in it["trips"] if 0 <= t - start < seconds
            )

    idle_s = min(it["launched"] - it["began"] for it in machines) - 2 * SKEW_S
    phases = {
        "idle": list(between("began", SKEW_S, idle_s)),
        "timed": list(between("origin", 0, merged["seconds"])),
    }
    rows = ([name, len(trips), *waits([ms for ms, _ in trips])] for name, trips in phases.items())
    table(["two bare round trips", "count", "median, ms", "p99", "slowest 1%"], rows)

    home = {f"host-{host}": it["machine"] for it in machines for host in it["hosts"]}
    waited: defaultdict[int, float] = defaultdict(float)
    for wait in merged["breakdown"]["waited_for"]:
        if wait["node"] in home:
            waited[home[wait["node"]]] += wait["ms"]
    slowest = sorted(phases["timed"], key=lambda trip: -trip[0])[: len(phases["timed"]) // 100 + 1]
    table(
        ["machine", "the slowest 1% waited for it, ms", "in the slowest 1% of bare trips"],
        (
            [machine, waited[machine], f"{fmean(machine in way for _, way in slowest):.0%}"]
            for machine in sorted(waited, key=lambda it: -waited[it])[:8]
        ),
    )


def report_windows(turns: list[Json]) -> None:
    def row(start: int, turns: list[Json]) -> list[Any]:
        bystanders = [turn["wait_ms"] for turn in turns if turn["bystander"]]
        counts = (sum(turn[it] for turn in turns) for it in ("failed", "fell_back", "shed", "missed"))
        return [start, len(turns), *waits([turn["wait_ms"] for turn in turns]), waits(bystanders)[2], *counts]

    windows = itertools.groupby(turns, lambda turn: int(turn["t"] // WINDOW_S * WINDOW_S))
    head = "from, s|turns|median, ms|p99|slowest 1%|of bystanders|failed|fell back|shed|missed blocks"
    table(head.split("|"), (row(start, list(own)) for start, own in windows))


def waits(values: list[float]) -> list[float]:
    """The median, the 99th percentile, and the mean of the slowest 1%."""
    values = sorted(values) or [0.0]
    return [
        values[len(values) // 2],
        values[len(values) * 99 // 100],
        fmean(values[len(values) * 99 // 100 :]),
    ]


def spread(values: list[float]) -> list[float]:
    return [sorted(values)[(len(values) - 1) * percent // 100] for percent in (50, 90, 100)]


def table(head: Sequence[str], rows: Iterable[Sequence[Any]]) -> None:
    for row in [head, ["---"] * len(head), *rows]:
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="tensorkeel")
    commands = parser.add_subparsers(required=True)
    it = commands.add_parser("play", help="one machine's part")
    it.set_defaults(run=play)
    it.add_argument("name", help="the same on all machines, and new for each replay")
    it.add_argument("trace", help="a file, which may be compressed with xz")
    it.add_argument("--machines", required=True, help="the names of all, with commas between them")
    it.add_argument("--index", type=int, required=True, help="this machine's place among them")
    it.add_argument("--etcd", required=True, metavar="URLS")
    it.add_argument("--out", type=Path, required=True, help="the folder for this machine's file")
    it.add_argument("--dir", help="where the nodes' drives are made (default: the temporary directory)")
    it.add_argument("--listen", default="0.0.0.0", metavar="IP", help="nothing there is authenticated")
    it.add_argument("--port", type=int, default=7000, help="the first of two, and two more for each host")
    it.add_argument(
        "--idle", type=float, default=5, help="seconds of bare round trips before the nodes start"
    )
    it.add_argument("--seconds", type=float, default=float("inf"), help="cuts the trace short")
    it.add_argument(
        "--fault", nargs=3, metavar=("{kill,stop}", "T", "N"), help="ends the nodes of every Nth machine at T"
    )
    it.add_argument("--node-arg", action="append", default=[], metavar="FLAG", help="one more for each node")
    it.add_argument(
        "--share-arg", action="append", default=[], metavar="FLAG", help="one more for bench-share"
    )
    it = commands.add_parser("report", help="on all machines' files")
    it.set_defaults(run=report)
    it.add_argument("files", type=Path, nargs="+")
    it.add_argument("--turns-file", help="as for bench-merge")
    args = parser.parse_args()
    if getattr(args, "fault", None) and args.fault[0] not in SIGNALS:
        parser.error("a fault is kill or stop")
    args.run(args)


if __name__ == "__main__":
    main()
