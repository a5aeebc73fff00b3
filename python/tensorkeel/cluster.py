"""A cluster on this machine, for trying things out and for tests."""

import os
import shutil
import sysconfig
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from tensorkeel import _native
from tensorkeel._types import StrPath
from tensorkeel.client import Client, connect


class LocalCluster:
    """Real nodes and etcd, each a process with its own sockets and disk, and faults to inflict on them.

    It is ready once constructed. Nothing outlives it, even if this process is killed. Hosts are numbered from
    0 and named ``host-0`` and so on. Starting and faults time out after 120 seconds by default.

    Args:
        hosts: How many nodes.
        memory: Each node's arena, in bytes or as text such as ``"1GiB"``.
        disk: Each node's cache on disk, written as ``memory`` is. There is none by default.
        disk_rate: The most that a node reads from and writes to that cache in a second.
        write_budget: The most that a node writes to it in a second, averaged over the long run.
        link_rate: The most that a host sends or receives in a second, written as ``memory`` is.
        metadata_members: How many etcd members, one or three.
        lease: The shard owners' lease in seconds.
        secure: Gives the nodes and etcd certificates, as in production.
        http: Where the first host serves its page, such as ``"127.0.0.1:0"``. See ``url`` in its status.
        node_args: More flags for every ``tensorkeel node``.
        binary: The ``tensorkeel`` program, if not the one that came with this package.
        dir: Where to put disks and logs, if not in the temporary directory. With ``disk`` it must be on a
            drive, and ``/var/tmp`` is used if the temporary directory is in memory.
    """

    def __init__(
        self,
        hosts: int = 3,
        memory: int | str = "256MiB",
        *,
        # Gives the nodes the disk tier, which cut the tail of `workday` from 9,030 to 511 ms
        # (journal/disk-tier.md). Off because it takes space on a drive. Set it to try sessions that outgrow
        # memory.
        disk: int | str | None = None,
        # Imitates slower drives, as in journal/runs-on-separate-machines.md. Off because it only slows the
        # cache. Set it to test drives that fall behind. No gain was measured.
        disk_rate: int | str | None = None,
        # Shows what sparing the drives costs: on `workday`, 9.1 MB/s cut wear from 1.03 to 0.40, and raised
        # the tail from 511 to 5,650 ms (journal/disk-tier.md). Off for that cost. Set it to model drives that
        # bear few writes.
        write_budget: int | str | None = None,
        # Imitates a real link, which loopback is not. Off because it only slows the cluster. Set it to try
        # relays or rollouts. No gain was measured, only that the cap holds: journal/links-and-rates.md.
        link_rate: int | str | None = None,
        metadata_members: int = 3,
        lease: float | None = None,
        # Runs the cluster as in production. Off because nodes have no certificates by default. They cost 6 to
        # 9% of `p99_ms` on `harbor` (journal/security.md). Turn it on to test a secured cluster. Only that
        # cost was measured.
        secure: bool = False,
        # Serves the page and the metrics. Off, like a node's own setting. Set it to look at the cluster. The
        # gain was not measured, and journal/looking-at-a-cluster.md has the cost.
        http: str | None = None,
        node_args: Sequence[str] = (),
        binary: StrPath | None = None,
        dir: StrPath | None = None,
        timeout: float | None = None,
    ) -> None:
        options = {
            "hosts": hosts,
            "memory": str(memory),
            "disk": str(disk or 0),
            "disk_rate": None if disk_rate is None else str(disk_rate),
            "write_budget": None if write_budget is None else str(write_budget),
            "link_rate": None if link_rate is None else str(link_rate),
            "metadata_members": metadata_members,
            "lease": lease,
            "secure": secure,
            "http": http,
            "node_args": node_args,
            "binary": binary or _installed_binary(),
            "dir": dir,
            "timeout": timeout,
        }
        self._native = _native.start_cluster(options).wait()
        self._close = weakref.finalize(self, self._native.close)
        # Kept here so that a forked child, which may not control the cluster, can still connect to it.
        self._sockets = {host: self._native.socket(host) for host in range(self.hosts)}

    @property
    def hosts(self) -> int:
        """How many hosts there are, running or not."""
        return self._native.hosts()

    @property
    def dir(self) -> Path:
        """The directory that holds every disk and log."""
        return self._native.dir()

    @property
    def metadata(self) -> "Metadata":
        """The cluster's etcd."""
        return Metadata(self._native)

    def socket(self, host: int) -> Path:
        """Where engines connect to a host. It stays the same across restarts."""
        return self._sockets.get(host) or self._native.socket(host)

    def connect(self, host: int = 0, *, timeout: float | None = None) -> Client:
        """A new engine's connection to a host."""
        return connect(self.socket(host), timeout=timeout)

    def pid(self, host: int) -> int:
        """A host's current process."""
        return self._native.pid(host)

    def data_dir(self, host: int) -> Path:
        """A host's disk."""
        return self._native.data_dir(host)

    def log(self, host: int) -> str:
        """The last lines of a host's log."""
        return self._native.log(host)

    def owner_of(self, namespace: str, session: str, *, timeout: float | None = None) -> int:
        """The host that owns a session's shard of the directory."""
        return self._native.owner_of(namespace, session, timeout).wait()

    def wait_ready(self, *, timeout: float | None = None) -> None:
        """Waits until each running node knows all shards' owners, has its backups and has its drives open."""
        self._native.wait_ready(timeout).wait()

    def add_host(self, *, timeout: float | None = None) -> int:
        """Starts one more host, and returns its number."""
        host = self._native.add_host(timeout).wait()
        self._sockets[host] = self._native.socket(host)
        return host

    def kill(self, host: int, *, timeout: float | None = None) -> None:
        """Kills a node without warning."""
        self._native.kill(host, timeout).wait()

    def restart(self, host: int, wipe: bool = False, *, timeout: float | None = None) -> None:
        """Starts a node again, killing it first if it runs. ``wipe`` empties its disk, cache included."""
        self._native.restart(host, wipe, timeout).wait()

    def stop(self, *, timeout: float | None = None) -> None:
        """Sends SIGTERM to every node at once, waits for them, and then ends etcd. The disks stay."""
        self._native.stop(timeout).wait()

    def start(self, *, timeout: float | None = None) -> None:
        """After `stop`, starts etcd and every node with their disks, and waits until they are ready."""
        self._native.start(timeout).wait()

    def pause(self, host: int, *, timeout: float | None = None) -> None:
        """Stops a node, as a frozen machine would."""
        self._native.pause(host, timeout).wait()

    def resume(self, host: int, *, timeout: float | None = None) -> None:
        """Lets a paused node go on."""
        self._native.resume(host, timeout).wait()

    def isolate(self, host: int, *, timeout: float | None = None) -> None:
        """Cuts a host off from the others and from etcd. Its own engines still reach it."""
        self._native.isolate(host, timeout).wait()

    def partition(self, *sides: Sequence[int], one_way: bool = False, timeout: float | None = None) -> None:
        """Cuts sides off from each other. With ``one_way``, only what a side sends to later ones is lost."""
        self._native.partition(sides, one_way, timeout).wait()

    def heal(self, *, timeout: float | None = None) -> None:
        """Ends every isolation and partition."""
        self._native.heal(timeout).wait()

    def close(self) -> None:
        """Kills every process and removes every file, as the end of a ``with`` block does."""
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Metadata:
    """A local cluster's etcd. A fault strikes all its members unless it names one."""

    def __init__(self, native: _native.Cluster) -> None:
        self._native = native

    @property
    def endpoints(self) -> list[str]:
        """Where each member listens."""
        return self._native.endpoints()

    def pause(self, member: int | None = None, *, timeout: float | None = None) -> None:
        """Stops members, as a frozen machine would."""
        self._native.pause_metadata(member, timeout).wait()

    def resume(self, member: int | None = None, *, timeout: float | None = None) -> None:
        """Lets paused members go on."""
        self._native.resume_metadata(member, timeout).wait()

    def kill(self, member: int | None = None, *, timeout: float | None = None) -> None:
        """Kills members without warning."""
        self._native.kill_metadata(member, timeout).wait()

    def restart(self, member: int | None = None, wipe: bool = False, *, timeout: float | None = None) -> None:
        """Starts members again, in the way that loses no acknowledged write."""
        self._native.restart_metadata(member, wipe, timeout).wait()


def _installed_binary() -> str | None:
    """The program that a wheel puts beside this interpreter, whose directory need not be on PATH."""
    if os.environ.get("TENSORKEEL_BINARY"):
        return None
    return shutil.which("tensorkeel", path=sysconfig.get_path("scripts"))
