"""Emulated hosts. Their cables are pairs of Unix sockets, so they can talk only to each other."""

import ctypes
import json
import os
import select
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import image

T = TypeVar("T")
# Only a bug takes this long, even on a busy machine.
TIMEOUT = 300
BOOT_TIMEOUT = 90
CORES = len(os.sched_getaffinity(0))
PROCESSORS = min(CORES, 8)
END = "--- exit status "
PR_SET_PDEATHSIG = 1
# A packet of Soft-RoCE then carries 4 KiB.
MTU = 4200
PACKET_BYTES = 4096
# Put before a quoted command, it runs that as a user with the usual limit of 8 MiB on locked memory.
UNPRIVILEGED = "ulimit -l 8192; su nobody -c"


class Guest:
    """`eth0` is on the network that all share. Each of its `rails` is a cable with an RDMA device."""

    def __init__(
        self,
        number: int,
        initramfs: Path,
        processors: int,
        shared: list[socket.socket],
        rails: list[socket.socket],
    ) -> None:
        self.number, self.address, self.rails = number, f"192.0.2.{number}", range(1, 1 + len(rails))
        self.console = initramfs.with_name(f"console-{number}")
        command = image.unpacked(image.DEBIAN / "usr/bin/qemu-system-x86_64")
        command += ["-accel", "tcg,thread=multi", "-cpu", "Nehalem", "-smp", str(processors), "-m", "3G"]
        command += ["-nodefaults", "-no-user-config", "-display", "none", "-no-reboot"]
        command += [
            part for it in ["seabios", "qemu"] for part in ["-L", str(image.DEBIAN / "usr/share" / it)]
        ]
        command += ["-kernel", str(image.kernel()), "-initrd", str(initramfs)]
        command += ["-append", "console=ttyS0 panic=-1 mitigations=off no_timer_check tsc=reliable"]
        command += ["-serial", f"file:{self.console}", "-chardev", "stdio,id=shell"]
        command += ["-device", "virtio-serial-pci", "-device", "virtserialport,chardev=shell"]
        networks = ["hubport,id=eth0,hubid=0"]
        for index, cable in enumerate(shared):
            networks += [
                f"socket,id=s{index},fd={cable.fileno()}",
                f"hubport,id=h{index},hubid=0,netdev=s{index}",
            ]
        networks += [
            f"socket,id=eth{rail},fd={it.fileno()}" for rail, it in zip(self.rails, rails, strict=True)
        ]
        command += [part for network in networks for part in ["-netdev", network]]
        for card in [0, *self.rails]:
            command += [
                "-device",
                f"virtio-net-pci,netdev=eth{card},mac=02:00:00:00:0{card}:0{number},romfile=,speed=10000",
            ]
        self._qemu = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            pass_fds=[cable.fileno() for cable in shared + rails],
            env={"QEMU_MODULE_DIR": str(image.LIBRARIES[1] / "qemu")},
            preexec_fn=lambda: ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )

    def has_booted(self) -> bool:
        """Waits for that."""
        assert self._qemu.stdout
        is_ready = select.select([self._qemu.stdout], [], [], BOOT_TIMEOUT)[0]
        return bool(is_ready and self._read_until("ready\n"))

    def set_up(self) -> None:
        """Without rails it has no libibverbs either."""
        self.run(f"ip addr add {self.address}/24 dev eth0 && ip link set eth0 mtu {MTU} up")
        for rail in self.rails:
            self.run(f"ip addr add 198.18.{rail}.{self.number}/24 dev eth{rail}")
            self.run(
                f"ip link set eth{rail} mtu {MTU} up && rdma link add rxe{rail} type rxe netdev eth{rail}"
            )
        self.run("chmod 666 /dev/infiniband/*" if self.rails else "rm /lib/libibverbs.so.1")

    def stop(self) -> None:
        """Cuts its power."""
        self._qemu.kill()
        self._qemu.communicate()

    def attempt(self, command: str) -> tuple[int, str]:
        """Runs a line of shell, and returns its exit status and all that it printed."""
        assert self._qemu.stdin
        self._qemu.stdin.write(f"{command}\n".encode())
        output, _, status = self._read_until(" ---\n").rpartition(END)
        return int(status.split()[0]), output

    def run(self, command: str) -> str:
        """The same for a line that must succeed."""
        status, output = self.attempt(command)
        assert status == 0, f"guest {self.number}: {command}\n{output}"
        return output

    def json(self, command: str) -> Any:
        """What the line printed last."""
        return json.loads(self.run(command).splitlines()[-1])

    def spawn(self, command: str, log: str) -> int:
        """Starts a program, and returns its id in the guest."""
        return int(self.run(f"{command} >>{log} 2>&1 & echo $!"))

    def received_by_cards(self) -> list[int]:
        """An upper bound on the payload that each device has received, by its own counter of packets."""
        counters = [f"/sys/class/infiniband/rxe{rail}/ports/1/hw_counters/rcvd_pkts" for rail in self.rails]
        return [int(self.run(f"cat {counter}")) * PACKET_BYTES for counter in counters]

    def sent_by_tcp(self) -> int:
        """All bytes that it has sent on the shared network, which has no RDMA."""
        return int(self.run("cat /sys/class/net/eth0/statistics/tx_bytes"))

    def _read_until(self, end: str) -> str:
        assert self._qemu.stdout
        output, deadline = b"", time.monotonic() + TIMEOUT
        while not output.endswith(end.encode()):
            is_ready = select.select([self._qemu.stdout], [], [], max(0, deadline - time.monotonic()))[0]
            more = os.read(self._qemu.stdout.fileno(), 1 << 16) if is_ready else b""
            assert more, (
                f"guest {self.number} is silent after:\n{output.decode()}\n{self.console.read_text()[-3000:]}"
            )
            output += more
        return output.decode(errors="replace")


def boot(initramfs: Path, processors: int = PROCESSORS) -> list[Guest]:
    """Under emulation the kernel now and then hangs before it starts any program, so it gets more tries."""
    for _ in range(3):
        guests = _power_on(initramfs, processors)
        if all(guest.has_booted() for guest in guests):
            for guest in guests:
                guest.set_up()
            return guests
        for guest in guests:
            guest.stop()
    raise AssertionError(f"the guests do not boot: see the consoles in {initramfs.parent}")


def _power_on(initramfs: Path, processors: int) -> list[Guest]:
    """Two hosts with two rails between them, and a third with no device."""
    (a, to_a), (b, to_b), (a1, b1), (a2, b2) = cables = [socket.socketpair() for _ in range(4)]
    guests = [
        Guest(1, initramfs, processors, [a], [a1, a2]),
        Guest(2, initramfs, processors, [b], [b1, b2]),
        Guest(3, initramfs, processors, [to_a, to_b], []),
    ]
    for end in (end for cable in cables for end in cable):
        end.close()
    return guests


def eventually(what: str, attempt: Callable[[], T]) -> T:
    """The first result that is true."""
    deadline = time.monotonic() + TIMEOUT / 3
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"it never came true that {what}"
        time.sleep(0.2)
    return result
