"""Real nodes in the guests, and what the tests ask of them."""

import itertools
import re
from dataclasses import dataclass
from typing import Any

from guest import UNPRIVILEGED, Guest, eventually

BLOCK_BYTES = 1 << 20
PROBE_BYTES = 16 << 10
ETCD = "192.0.2.3:2379"
_PORTS = itertools.count(7420)


@dataclass
class Node:
    """One process of `tensorkeel node`."""

    guest: Guest
    name: str
    pid: int

    def cli(self, arguments: str) -> Any:
        """The report of a command."""
        return self.guest.json(f"tensorkeel --json {arguments} --socket /tmp/{self.name}.sock")

    def rdma(self) -> Any:
        """That part of its status."""
        return self.cli("status")["rdma"]

    def probe_bytes(self) -> int:
        """The most that it has sent to examine hosts or be examined, as emulated ones often are."""
        metrics = self.guest.run(f"wget -qO- http://127.0.0.1:{int(self.name[-4:]) + 1000}/metrics")
        return sum(map(int, re.findall(r'kind="Health::\w+"} (\d+)', metrics))) * PROBE_BYTES

    def log(self) -> str:
        """All that it has printed."""
        return self.guest.run(f"cat /tmp/{self.name}.log")

    def engine(self, arguments: str) -> str:
        """The command line of an engine."""
        return f"guest_engine /tmp/{self.name}.sock {arguments}"

    def turn(self, session: str, new_blocks: int = 0) -> tuple[int, int]:
        """How many blocks it found and missed. Any wrong byte fails the test."""
        report = self.guest.json(self.engine(f"turn {session} {new_blocks} {BLOCK_BYTES}"))
        return report["found"], report["missed"]

    def gets(self, session: str, blocks: int) -> None:
        """An emulated host can stand still for long enough to cause a miss, which is allowed."""
        eventually(f"{self.name} has all of {session}", lambda: self.turn(session) == (blocks, 0))

    def is_ready(self) -> bool:
        """Also if it does not listen yet."""
        return (
            '"ready":true'
            in self.guest.attempt(f"tensorkeel --json status --socket /tmp/{self.name}.sock")[1]
        )


class Cluster:
    """Starts nodes, and ends them."""

    def __init__(self) -> None:
        self.nodes: list[Node] = []

    def start(self, guests: list[Guest], flags: str = "", is_root: bool = True) -> list[Node]:
        """One node in each of `guests`. They hold only what a test asks for, so that it can count bytes."""
        ports = [next(_PORTS) for _ in guests]
        for guest, port in zip(guests, ports, strict=True):
            name = f"node-{port}"
            command = f"tensorkeel node --rdma --name {name} --host {name} --listen {guest.address}:{port}"
            command += f" --insecure --socket /tmp/{name}.sock --data-dir /tmp/{name} --memory 128MiB"
            command += " --admin-own-user"
            command += f" --etcd-endpoints {ETCD} --etcd-prefix /{ports[0]} --initial-hosts {len(guests)}"
            command += (
                f" --http 127.0.0.1:{port + 1000} --spare-copies never --lease 2s {flags.format(name=name)}"
            )
            command = command if is_root else f"{UNPRIVILEGED} 'exec {command}'"
            self.nodes.append(Node(guest, name, guest.spawn(command, f"/tmp/{name}.log")))
        for node in self.nodes:
            eventually(f"{node.name} is ready", node.is_ready)
            if node.guest.rails and is_root:
                eventually("its arena is registered", lambda node=node: "registered the arena" in node.log())
        for policy in ["sessions", "memory"]:
            self.nodes[0].cli(f"policy off {policy}")
        return self.nodes

    def stop(self) -> None:
        """Prints their logs, which pytest shows for a test that has failed."""
        for node in self.nodes:
            node.guest.attempt(f"kill -9 {node.pid}")
        for node in self.nodes:
            print(f"== {node.name} in guest {node.guest.number}\n{node.log()}")
            node.guest.run(f"rm -rf /tmp/{node.name}*")
