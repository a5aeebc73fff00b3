"""LMCache: an L2 adapter, loaded as a ``plugin``.

LMCache's keys say nothing of an object's layout, and an object may exceed a block. So each is stored as
parts, and a head that gives its layout and size. An object is loaded only into memory of the same layout.
A conversation's heads form one chain of keys, and its parts another, both over all the ranks of its engine.
"""

import json
import logging
import threading
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice, pairwise
from typing import Any, NamedTuple

import torch
from lmcache.lmcache_native import Bitmap
from lmcache.v1.distributed.api import MemoryResidency, MemorySegment, MemoryTags
from lmcache.v1.distributed.internal_api import L2StoreResult
from lmcache.v1.distributed.l2_adapters.base import L2AdapterInterface
from lmcache.v1.platform import create_event_notifier

import tensorkeel as tk
from tensorkeel.engines import identity, tenants
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.lmcache_ranks import Chunk, Gathering, chunk_of, keys_of, kv_ranks

PART_BYTES = 32 << 20
_THREADS = 4
_REMEMBERED_KEYS = 1 << 16
# What `lmcache bench` stores comes from no engine.
_BENCH_MODEL = "bench-model"
_FAILURE = "tensorkeel: a task failed, and its objects will be recomputed"

logger = logging.getLogger("tensorkeel")


class _Object(NamedTuple):
    head: bytes
    parts: list[tk.Block]


class TensorkeelAdapter(L2AdapterInterface):
    """Its options are ``socket``, ``timeout`` and ``weights``. The layer evicts for itself.

    A lookup fetches and pins what it finds, so a load that follows cannot miss. Of each model and group
    it finds the keys up to the first that is missing.
    """

    def __init__(self, options: Mapping[str, Any], l1_memory_desc: Any = None) -> None:
        super().__init__()
        self._layer = Layer.from_options(options)
        # `weights` lets engines share objects whose weights come from no local file. Off because a name that
        # outlives its contents gives one model's objects to another: journal/bugs/lmcache-names.md. Change
        # it with each release. The gain was not measured.
        self._weights = options.get("weights")
        self._stores, self._lookups, self._loads = _Tasks(), _Tasks(), _Tasks()
        self._lock = threading.Lock()
        self._pinned: dict[Any, _Object] = {}
        self._locks: Counter[Any] = Counter()
        self._order, self._gathering = _Order(), Gathering(self._layer.timeout)
        # The stores' own threads may all be waiting for the rank that comes last.
        self._writers = ThreadPoolExecutor(_THREADS, "tensorkeel-write")
        self._stored_bytes = 0
        self._refused: set[str] = set()

    def get_store_event_fd(self) -> int:
        return self._stores.fileno()

    def get_lookup_and_lock_event_fd(self) -> int:
        return self._lookups.fileno()

    def get_load_event_fd(self) -> int:
        return self._loads.fileno()

    def submit_store_task(self, keys: list[Any], objects: list[Any]) -> int:
        own, whole = self._gathering.add(dict(zip(keys, objects, strict=True)))
        self._writers.submit(self._store, whole)
        return self._stores.submit(lambda: self._await_store(own, objects), L2StoreResult(False, 0))

    def pop_completed_store_tasks(self) -> dict[int, Any]:
        return self._stores.take_all()

    def submit_lookup_and_lock_task(self, keys: list[Any], group_layout_descs: Any) -> int:
        return self._lookups.submit(lambda: self._look_up(keys), Bitmap(len(keys)))

    def query_lookup_and_lock_result(self, task_id: int) -> Any:
        return self._lookups.take(task_id)

    def submit_unlock(self, keys: list[Any]) -> None:
        with self._lock:
            for key in keys:
                self._locks[key] -= 1
                if self._locks[key] <= 0:
                    del self._locks[key]
                    self._pinned.pop(key, None)

    def submit_load_task(self, keys: list[Any], objects: list[Any]) -> int:
        return self._loads.submit(lambda: self._load(keys, objects), Bitmap(len(keys)))

    def query_load_result(self, task_id: int) -> Any:
        return self._loads.take(task_id)

    def get_memory_tags(self) -> Any:
        return MemoryTags(MemorySegment.STORAGE, MemoryResidency.REMOTE)

    def report_status(self) -> dict[str, Any]:
        # A cache that is down is no reason to restart the server.
        return {
            "is_healthy": True,
            "connected": self._layer.arena is not None,
            "locked_objects": len(self._pinned),
            "stored_bytes": self._stored_bytes,
        }

    def close(self) -> None:
        self._gathering.close()
        self._writers.shutdown()
        for tasks in (self._stores, self._lookups, self._loads):
            tasks.close()
        self._layer.close()
        self._pinned.clear()

    def _store(self, chunks: list[Chunk]) -> None:
        by_name = {chunk.name: chunk for chunk in chunks}
        objects = {key: stored for chunk in chunks for key, stored in chunk.objects.items()}
        try:
            for namespace, group in self._by_namespace(list(by_name)).items():
                for parent, stretch in self._order.stretches(group):
                    last = parent and keys_of([parent])[-1]
                    if not self._store_after(
                        namespace, last, {key: objects[key] for key in keys_of(stretch)}
                    ):
                        return
                    for name in stretch:
                        by_name.pop(name).is_stored.set_result(True)
        except Exception:
            logger.exception(_FAILURE)
        finally:
            for chunk in by_name.values():
                chunk.is_stored.set_result(False)

    def _await_store(self, chunks: list[Chunk], objects: list[Any]) -> Any:
        if not self._gathering.wait_for(chunks):
            return L2StoreResult(False, 0)
        size = sum(len(_bytes_of(stored)) for stored in objects)
        with self._lock:
            self._stored_bytes += size
        return L2StoreResult(True, size)

    def _store_after(self, namespace: str, parent: Any, objects: dict[Any, Any]) -> bool:
        parts, heads = {}, {}
        for key, stored in objects.items():
            data, head = _bytes_of(stored), _head_of(stored)
            heads[_head_key(key)] = head
            for index, part in enumerate(_part_keys(key, head)):
                parts[part] = data[index * PART_BYTES : (index + 1) * PART_BYTES]
        last_part = last_head = None
        if parent is not None:
            # The objects of one conversation have one layout.
            last_part, last_head = _part_keys(parent, head)[-1], _head_key(parent)
        # Heads last, so that an object is found only when all of it is there.
        return self._put(namespace, parts, last_part) and self._put(namespace, heads, last_head)

    def _look_up(self, keys: list[Any]) -> Any:
        for group in self._by_namespace(keys).values():
            self._order.learn(group)
        found, hits = self._fetch(keys), Bitmap(len(keys))
        with self._lock:
            for index, key in enumerate(keys):
                if key in found:
                    self._pinned.setdefault(key, found[key])
                    self._locks[key] += 1
                    hits.set(index)
        return hits

    def _load(self, keys: list[Any], objects: list[Any]) -> Any:
        with self._lock:
            found = {key: self._pinned[key] for key in keys if key in self._pinned}
        found |= self._fetch([key for key in keys if key not in found])
        loaded = Bitmap(len(keys))
        for index, (key, target) in enumerate(zip(keys, objects, strict=True)):
            if key in found and found[key].head == _head_of(target):
                places = torch.frombuffer(_bytes_of(target), dtype=torch.uint8).split(PART_BYTES)
                if len(parts := tk.checked(found[key].parts)) < len(found[key].parts):
                    continue
                for place, part in zip(places, parts, strict=True):
                    place.copy_(torch.from_dlpack(part))
                loaded.set(index)
        return loaded

    def _fetch(self, keys: list[Any]) -> dict[Any, _Object]:
        found = {}
        for namespace, chunks in self._by_namespace(keys).items():
            group = keys_of(chunks)
            heads = [
                bytes(it.data) for it in tk.checked(self._resolve(namespace, list(map(_head_key, group))))
            ]
            wanted = list(map(_part_keys, group, heads))
            blocks = iter(self._resolve(namespace, [part for parts in wanted for part in parts]))
            for key, head, parts in zip(group, heads, wanted, strict=False):
                if len(fetched := list(islice(blocks, len(parts)))) == len(parts):
                    found[key] = _Object(head, fetched)
        return found

    def _put(self, namespace: str, blocks: dict[bytes, Any], after: bytes | None) -> bool:
        def put(cache: tk.Cache) -> list[bytes]:
            return cache.put(blocks, blocks.values(), after=after, each_key=True, timeout=self._layer.timeout)

        return bool(self._layer.write(namespace, put))

    def _resolve(self, namespace: str, keys: list[bytes]) -> list[tk.Block]:
        layer = self._layer
        found = layer.attempt(namespace, lambda c: c.resolve(keys, timeout=layer.timeout)) if keys else None
        return list(found) if found and not tenants.may_be_erased(namespace, found) else []

    def _by_namespace(self, keys: list[Any]) -> dict[str, list[Any]]:
        """The names of their chunks."""
        groups = defaultdict(list)
        for key in dict.fromkeys(map(chunk_of, keys)):
            if not tenants.is_malformed(key.cache_salt):
                tenant = tenants.in_salt(key.cache_salt)
                groups[key.model_name, key.kv_rank, key.object_group_id, tenant].append(key)
        return {
            tenants.namespace_of(tenant, namespace): members
            for (*source, tenant), members in groups.items()
            if (namespace := self._namespace(*source))
        }

    def _refuse(self, model: str, unknown: str, advice: str) -> None:
        if model not in self._refused:
            self._refused.add(model)
            name = model.partition(identity.LMCACHE_MARK)[0].removesuffix(identity.LMCACHE_SPLIT)
            text = "tensorkeel cannot tell which %s compute for %s, and does not share it. %s"
            logger.warning(text, unknown, name, advice)

    def _namespace(self, model: str, rank: int, group: int) -> str | None:
        """`None` unless somebody knows what computes the model's objects. Its files do not tell."""
        name, has_plugin, loaded = model.partition(identity.LMCACHE_MARK)
        weights = self._weights or loaded
        if name.endswith(identity.LMCACHE_SPLIT):
            self._refuse(model, "ranks", 'Give each engine one server in "lmcache.mp.server_urls".')
            return None
        if not (has_plugin or model == _BENCH_MODEL):
            self._refuse(model, "weights, LoRA adapters or ranks", "Install the wheel beside vLLM.")
            return None
        if not weights:
            self._refuse(model, "weights", 'Name them with the option "weights".')
            return None
        return identity.namespace(
            "lmcache",
            weights,
            dtype="any",
            block_tokens=None,
            rank=f"{rank:x}.{group}",
            # One server may serve several models, which one option cannot tell apart. After the path comes
            # what LMCache says of the layout.
            layout=model if self._weights else name.partition("##")[2],
            model=name.partition("##")[0],
        )


class _Order:
    """Which key follows which. LMCache's stores do not say, but a lookup lists a prompt in order."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._parents: OrderedDict[Any, Any] = OrderedDict()

    def learn(self, prompt: list[Any]) -> None:
        with self._lock:
            for parent, key in pairwise([None, *prompt]):
                # A lookup may leave out what the engine holds itself, so its first key may have a parent.
                self._parents[key] = parent or self._parents.get(key)
                self._parents.move_to_end(key)
            while len(self._parents) > _REMEMBERED_KEYS:
                self._parents.popitem(last=False)

    def stretches(self, keys: list[Any]) -> list[tuple[Any, list[Any]]]:
        """``keys`` by conversation, each with the key that it follows. Unknown ones stay in their order."""
        stretches: list[tuple[Any, list[Any]]] = []
        ending_in: dict[Any, list[Any]] = {}
        with self._lock:
            for before, key in pairwise([None, *keys]):
                parent = self._parents.get(key, before)
                if not (stretch := ending_in.pop(parent, [])):
                    stretches.append((parent, stretch))
                stretch.append(key)
                ending_in[key] = stretch
        return stretches


class _Tasks:
    """One kind of task: its threads, its results, and the descriptor that says when there are some."""

    def __init__(self) -> None:
        self._pool = ThreadPoolExecutor(_THREADS, "tensorkeel")
        self._notifier = create_event_notifier()
        self._ids = count()
        self._results: dict[int, Any] = {}

    def fileno(self) -> int:
        return int(self._notifier.fileno())

    def submit(self, work: Callable[[], Any], failure: Any) -> int:
        task = next(self._ids)

        def run() -> None:
            try:
                self._results[task] = work()
            except Exception:
                logger.exception(_FAILURE)
                self._results[task] = failure
            self._notifier.notify()

        self._pool.submit(run)
        return task

    def take(self, task: int) -> Any:
        return self._results.pop(task, None)

    def take_all(self) -> dict[int, Any]:
        return {task: self._results.pop(task) for task in list(self._results)}

    def close(self) -> None:
        self._pool.shutdown()
        self._notifier.close()


def _bytes_of(stored: Any) -> memoryview:
    return memoryview(stored.byte_array).cast("B")


def _head_of(stored: Any) -> bytes:
    about = stored.metadata
    shapes, dtypes = about.shapes or [about.shape], about.dtypes or [about.dtype]
    layout = [list(map(list, shapes)), list(map(str, dtypes))]
    return json.dumps({"bytes": len(_bytes_of(stored)), "layout": layout}).encode()


def _head_key(key: Any) -> bytes:
    """The namespace is that of the first rank, so the others' keys name theirs."""
    rank = kv_ranks(key).index(key.kv_rank)
    return identity.digest([key.chunk_hash.hex(), key.cache_salt, *([rank] if rank else [])]).encode()


def _part_keys(key: Any, head: bytes) -> list[bytes]:
    stem = b"%s/%s" % (_head_key(key), identity.digest(head.decode()).encode())
    return [b"%s/%d" % (stem, start) for start in range(0, json.loads(head)["bytes"], PART_BYTES)]
