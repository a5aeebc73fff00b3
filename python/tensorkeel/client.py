"""The way in."""

from collections.abc import Iterable, Sequence
from typing import Any

from tensorkeel import _native
from tensorkeel._handles import ClientHandle
from tensorkeel._publishing import split, writer_of
from tensorkeel._types import OnProgress, Source, StrPath
from tensorkeel.cache import Cache
from tensorkeel.load import Load
from tensorkeel.proposals import Proposal, encode
from tensorkeel.weights import Weights


class Client(ClientHandle):
    """A connection to this machine's node, for any number of threads.

    While the node is down, calls raise `Unavailable`. Once it is back they work again. A forked child must
    connect for itself.
    """

    def cache(
        self,
        namespace: str,
        *,
        rank: int = 0,
        ranks: int = 1,
        engine: str = "",
        replica: bool = False,
        any_ranks: bool = False,
        tenant: str | None = None,
    ) -> Cache:
        """The caches of one namespace, which should name model, weight version, dtype and layout.

        An engine's ``ranks`` on this host share each session and each block. A block is their parts end to
        end, all of one length, and each ``rank`` gives and gets only its own. Every rank must make each
        open, turn, fork, append and put. The last two return once all have, or else raise `Unavailable`.

        All give the ``engine`` name that one of them has got from `draw_engine_name`, and find blocks through
        `Cache.for_request`. A further process that has the same rank says ``replica``, and only reads.

        Blocks of another number of ranks are missed, unless both sides give ``any_ranks``, which is for
        blocks laid out by KV head.

        A ``tenant`` shares no session and no block with another, or with calls that name none.
        """
        return Cache(self._native.cache(namespace, (rank, ranks), engine, replica, any_ranks, tenant))

    def weights(
        self,
        model: str,
        version: str = "latest",
        *,
        shards: Sequence[str] | None = None,
        wait: bool = True,
        upcoming: bool = False,
        timeout: float | None = None,
    ) -> Weights:
        """Brings a version, or only the named ``shards`` of it, into this node's memory and pins it there.

        ``version`` may be an alias. Raises `Miss` if there is no such version or shard, and `Full` if it does
        not fit. With ``wait=False`` it returns at once, and each shard can be used as soon as it has arrived;
        ``timeout`` then applies to each wait. What has arrived is kept, so a repeated call resumes.

        ``version`` may be the ``reference`` that `publish` returned. Other contents then raise `Conflict`.

        With ``upcoming=True`` it first waits until the version is saved, and loads it while it is being
        published. `Miss` then means that it was not saved within ``timeout``.
        """
        return Weights(self._native.weights(model, version, shards, wait, upcoming, timeout).wait(), timeout)

    def publish(
        self,
        model: str,
        version: str,
        source: Source,
        *,
        base: str | None = None,
        writer: int | None = None,
        writers: int | None = None,
        attempt: str | None = None,
        progress: OnProgress | None = None,
        timeout: float | None = None,
    ) -> dict[str, Any]:
        """Saves a version, and returns its figures once every shard is fsynced on two hosts.

        ``source`` is a folder, a file, an ``s3://bucket/prefix`` or a mapping from names to buffers,
        which become files, and to PyTorch's tensors, as in a ``state_dict``.
        ``progress(stage, done_bytes, total_bytes)`` is told of each advance. ``timeout`` bounds each wait for
        progress, not the whole. After any failure the same call resumes. Raises `Conflict` if the version
        holds or held other contents, and `Full` or `Unavailable` if two hosts cannot take it.

        With ``base``, an earlier version or an alias, only the values that differ from it are sent and saved.
        The version is the same either way, and outlasts its base. Raises `Miss` if there is no such base.

        ``writers`` processes can each give a part of one version, with their own ``writer`` from 0 and the
        same ``attempt``. Each returns once the whole is saved. A restarted trainer names a new attempt.
        """
        options = writer_of(writer, writers, attempt), base
        return self._native.publish(model, version, split(source), options, progress, timeout).wait()

    def models(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """Every version of every model, with its aliases. An unfinished upload has ``saved`` false.

        So has a version of which no host has a copy any more, and its ``lost`` is true.
        """
        return self._native.models(timeout).wait()

    def alias(self, model: str, alias: str, version: str | None, *, timeout: float | None = None) -> None:
        """Points ``alias``, such as ``latest``, at a saved version in one step. ``None`` removes it."""
        self._native.alias(model, alias, version, timeout).wait()

    def delete_version(self, model: str, version: str, *, timeout: float | None = None) -> None:
        """Deletes a version that no alias names, or an unfinished upload. Engines that have it keep it."""
        self._native.delete_version(model, version, timeout).wait()

    def prune(self, model: str, *, keep_last: int, timeout: float | None = None) -> list[str]:
        """Deletes the versions that were saved before the last ``keep_last``, and returns their names.

        It spares those that an alias names, and those that any node may have open or rolled out.
        Versions that are lost or out of reach are neither counted nor deleted.
        """
        return self._native.prune(model, keep_last, timeout).wait()

    def arena(self, *, timeout: float | None = None) -> _native.Arena:
        """Where blocks and weights lie in this process, for `tensorkeel.engines.dma`. A restart moves it."""
        return self._native.arena(timeout).wait()

    def status(self, *, timeout: float | None = None) -> dict[str, Any]:
        """The node's figures, such as ``used_bytes``, ``pins`` and ``fetched_bytes``."""
        return self._native.status(timeout).wait()

    def sessions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """Every session in the cluster, with its ``home``, ``owner``, ``blocks`` and ``bytes``."""
        return self._native.sessions(timeout).wait()

    def namespaces(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """Every namespace that holds memory or has a quota."""
        return self._native.namespaces(timeout).wait()

    def tenants(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """What each tenant uses, and its rules."""
        return self._native.tenants(timeout).wait()

    def drain(self, node: str, *, undo: bool = False, timeout: float | None = None) -> None:
        """Has ``node`` begin to hand over all that it holds. `remains` tells how far it is.

        If the others' drives are full, it ends only after ``tensorkeel drain --evict``.
        """
        self._native.set_draining(node, not undo, timeout).wait()

    def remains(self, node: str, *, timeout: float | None = None) -> dict[str, Any]:
        """What stopping ``node`` now would cost. It is nothing once ``drained`` is true."""
        return self._native.remains(node, timeout).wait()

    def policies(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """The policies, each with its ``name``, its ``purpose`` and whether it is ``enabled``."""
        return self._native.policies(timeout).wait()

    def switch_policy(self, policy: str, enabled: bool, *, timeout: float | None = None) -> None:
        """Turns a policy on or off in the whole cluster, until it is switched again."""
        self._native.switch_policy(policy, enabled, timeout).wait()

    def observe(self, *, timeout: float | None = None) -> Load:
        """The load that the built-in policies see. See `tensorkeel.policy`."""
        return Load.parse(self._native.observe(timeout).wait())

    def propose(
        self, policy: str, proposals: Iterable[Proposal], *, timeout: float | None = None
    ) -> list[dict[str, Any]]:
        """Carries out ``proposals`` in the name of ``policy``. Each decision has an ``error`` or None."""
        return self._native.propose(policy, encode(proposals), timeout).wait()

    def decisions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """The latest decisions of all policies, the oldest first, each with its ``reason``."""
        return self._native.decisions(timeout).wait()


# `lightly` saves mapping the whole arena. Off because an engine would then pay at its first touch of each
# page. Use it in routers and tools. The gain was not measured: journal/local-clusters.md.
def connect(socket: StrPath | None = None, *, lightly: bool = False, timeout: float | None = None) -> Client:
    """Connects to the node at ``socket``: by default ``$TENSORKEEL_SOCKET``, or else where a node listens.

    ``lightly`` is for routers, which read few blocks or none. The node's memory is then mapped only as it is
    touched, and not all at once.
    """
    return Client(_native.connect(socket, lightly, timeout).wait())


def draw_engine_name() -> str:
    """A name that no other engine has. One rank draws it at each start, and sends it to the others."""
    return _native.draw_engine_name()
