"""SGLang: a HiCache storage backend, loaded as the ``dynamic`` one. SGLang calls it from threads of its own.

With ``"interface_v1": 1`` bytes go between SGLang's host pool and the node's memory directly, and a page is
usually two blocks. Otherwise a block is the flat page that SGLang hands over. The pages of *companions*, such
as an indexer's pool, follow those blocks in the same chain. Windows and states are put by themselves.

With ``"hicache_storage_pass_prefix_keys": true`` SGLang names the pages before those of a call, so that
the node can keep a conversation together and find it from its start.
"""

import logging
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from importlib.metadata import version
from typing import Any, TypeVar

import torch
from sglang.srt.distributed.parallel_state import get_attn_tp_group
from sglang.srt.distributed.utils import get_pp_layer_partition
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    PoolHitPolicy,
    PoolName,
    PoolTransferResult,
    l3_page_span,
)
from sglang.srt.runtime_context import get_exec, get_lora, get_model, get_observability

import tensorkeel as tk
from tensorkeel.engines import (
    identity,
    ranks,
    sglang_operations,
    sglang_pages,
    sglang_plugin,
    sglang_tenants,
    sglang_traces,
    sglang_updates,
    sglang_variations,
    tenants,
)
from tensorkeel.engines.checkpoints import nearest
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.provenance import FIRST
from tensorkeel.engines.sglang_operations import Operation
from tensorkeel.engines.sglang_pages import FlatPage, Place, Stretches

T = TypeVar("T")

logger = logging.getLogger("tensorkeel")

# Where a page's bytes are, or are to go: one or more flat tensors of uint8.
Page = Sequence[torch.Tensor]

# The node takes 16 MiB of keys in a call, and ours have up to about 130 bytes.
_MAX_CALL_KEYS = 100_000
# The others take their weights from somewhere else than the model's folder, or may.
_FORMATS_FROM_THE_FOLDER = frozenset(
    {"auto", "mistral", "pt", "npcache", "safetensors", "fastsafetensors", "instanttensor", "gguf", "layered"}
    | {"bitsandbytes", "sharded_state", "presharded", "runai_streamer"}
)


class TensorkeelStorage(HiCacheStorage):
    """Its options are ``socket``, ``timeout``, ``weights`` and ``label``."""

    def __init__(self, config: Any, kwargs: Any = None) -> None:
        self._config = config
        self._options = config.extra_config or {}
        self._layer = Layer.from_options(self._options)
        self._part, self._pause = ranks.Part(""), ranks.SharedPause(self._layer.timeout)
        self._weights: str | None = None
        self._namespace: str | None = None
        """That of `_weights`."""
        self._moving = threading.Lock()
        self._suffixes: dict[str, list[str]] = {}
        """For each further pool, how the keys of a page's blocks end."""
        self._like_pages: dict[str, torch.Tensor] = {}

    def register_mem_pool_host(self, pool: Any) -> None:
        super().register_mem_pool_host(pool)
        sglang_plugin.process.has_backend = True
        self._join_ranks(pool)
        # With `interface_v1`, bytes go between SGLang's pool and the node in one copy. It is SGLang's own
        # switch, and so off unless given. Set it, with a `page_first` layout (docs/sglang.md). No gain was
        # measured, and no journal entry covers it.
        self._parts = 1
        if self._options.get("interface_v1"):
            page = sglang_pages.stretches(pool, torch.arange(l3_page_span(pool)))
            self._parts = sglang_pages.count_blocks(page, self._part.max_bytes)
        if flag := sglang_variations.record_of_each_token():
            logger.warning("tensorkeel: only computing a token tells what %s reports", flag)
            self.clear()
        updates = sglang_plugin.process.updates
        foreign = identity.foreign([self._options.get("module_path", __name__)]) or (
            updates and updates.foreign_code()
        )
        if foreign and not self._options.get("label"):
            logger.warning('tensorkeel: an engine with the code of %s needs the option "label"', foreign)
            self.clear()
        self._namespace_in_use()

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: Any) -> None:
        name = str(host_pool_name)
        if name.startswith(PoolName.DRAFT):
            raise ValueError(
                f"tensorkeel cannot share this model's cache: its draft has the pool '{name}'. "
                "Start SGLang without this storage backend."
            )
        if name not in (PoolName.KV, PoolName.SWA, PoolName.MAMBA) and not self._options.get("interface_v1"):
            raise ValueError(f'tensorkeel needs the option "interface_v1": 1 to store the pool {name!r}.')
        super().register_mem_host_pool_v2(host_pool, host_pool_name)
        if name == PoolName.KV:
            return
        # Each rank has states of its own, even where all have the same KV pool.
        rank = self._config.tp_rank if name == PoolName.MAMBA else None
        formats = ("dtype", "conv_dtype", "temporal_dtype", "storage_format_tag")
        dtypes = [getattr(host_pool, it, None) for it in formats]
        layout = [type(host_pool).__name__, host_pool.layout, host_pool.size_per_token, dtypes, rank]
        # A page has a request's state for all layers, which may exceed a block.
        page = self._like_pages[name] = host_pool.get_dummy_flat_data_page()
        first, size = f"{name}/{identity.digest(layout)}", page.nbytes
        self._suffixes[name] = [
            f"{first}/{at}" if at else first for at in range(0, size, self._part.max_bytes)
        ]

    def batch_exists_v2(self, keys: list[str], pool_transfers: Any = None, extra_info: Any = None) -> Any:
        """The longest prefix after which each further pool has the pages that it needs."""
        companions, timeout = sglang_operations.companions_among(pool_transfers), self._layer.timeout
        # Groups of blocks are a second form of the KV pages, without which SGLang loads those.
        transfers = [
            it
            for it in pool_transfers or ()
            if it.name not in companions and it.hit_policy != PoolHitPolicy.BLOCK_GROUPS
        ]

        def is_stored(pages: int, cache: tk.Cache) -> bool:
            windows = (self._pool_keys(one.name, _needed(one, keys, pages)) for one in transfers)
            return all(cache.prefix_len(window, timeout=timeout) == len(window) for window in windows)

        full = self._count(keys, companions, extra_info)
        pages, _ = nearest(full, timeout, lambda pages: self._attempt(partial(is_stored, pages)))
        hits = dict.fromkeys([PoolName.KV, *companions], full) | {
            transfer.name: pages for transfer in transfers
        }
        return PoolTransferResult(pages, hits, [pages] if pages else [])

    def batch_get_v2(self, transfers: Any, extra_info: Any = None) -> dict[str, list[bool]]:
        results, others = _without_companions(transfers)
        for transfer in others:
            pool, keys = self.registered_pools[transfer.name], self._pool_keys(transfer.name, transfer.keys)
            page, loaded = pool.get_dummy_flat_data_page(), 0
            places = page.view(torch.uint8).split(self._part.max_bytes)
            blocks = self._attempt(partial(tk.Cache.resolve, keys=keys, timeout=self._layer.timeout)) or ()
            for start in _page_starts(pool, transfer.host_indices):
                parts = tk.checked(blocks[loaded * len(places) : (loaded + 1) * len(places)])
                if [part.nbytes for part in parts] != list(map(len, places)):
                    break
                for place, part in zip(places, parts, strict=True):
                    place.copy_(torch.from_dlpack(part))
                pool.set_from_flat_data_page(start, page)
                loaded += 1
            results[transfer.name] = [index < loaded for index in range(len(transfer.keys or ()))]
        return results

    def batch_set_v2(self, transfers: Any, extra_info: Any = None) -> dict[str, list[bool]]:
        results, others = _without_companions(transfers)
        for transfer in others:
            pool, keys = self.registered_pools[transfer.name], self._pool_keys(transfer.name, transfer.keys)
            parts = [
                part.numpy()
                for start in _page_starts(pool, transfer.host_indices)
                for part in pool.get_data_page(start).view(torch.uint8).flatten().split(self._part.max_bytes)
            ]
            put = partial(tk.Cache.put, keys=keys, buffers=parts, each_key=True, timeout=self._layer.timeout)
            stored = self._put(put)
            results[transfer.name] = [stored is not None] * len(transfer.keys or ())
        return results

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self._count(keys, [], extra_info)

    def batch_get_v1(self, keys: list[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        loaded = self._load(keys, self._places(host_indices), extra_info)
        return [index < loaded for index in range(len(keys))]

    def batch_set_v1(self, keys: list[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        return [self._store(keys, self._places(host_indices), extra_info)] * len(keys)

    def batch_get(self, keys: list[str], target_locations: Any = None, target_sizes: Any = None) -> list[Any]:
        loaded = self._load(keys, [Stretches([it.view(-1).view(torch.uint8)]) for it in target_locations])
        return [*target_locations[:loaded], *[None] * (len(keys) - loaded)]

    def batch_set(
        self, keys: list[str], values: Any = None, target_locations: Any = None, target_sizes: Any = None
    ) -> bool:
        return self._store(keys, [Stretches([value.flatten().view(torch.uint8)]) for value in values])

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def get(self, key: str, target_location: Any = None, target_sizes: Any = None) -> Any:
        return self.batch_get([key], [target_location])[0]

    def set(self, key: str, value: Any = None, target_location: Any = None, target_sizes: Any = None) -> bool:
        return self.batch_set([key], [value])

    def clear(self) -> None:
        """Other engines may rely on these blocks, so this one stops using them instead."""
        sglang_plugin.process.has_left = True
        self.close()
        sglang_plugin.process.show_sharing()
        logger.warning("tensorkeel: this engine no longer uses the shared cache")

    def close(self) -> None:
        self._layer.close()

    def _join_ranks(self, pool: Any) -> None:
        """The ranks on a host share their records, if each backs up its own part of every page."""
        config = self._config
        if (
            config.tp_size == 1
            or config.attn_cp_size > 1
            or config.is_rank_replicated
            or config.kv_sharded_store
            or config.storage_writer_override is not None
        ):
            return
        own, group = ranks.member(f"ranks/{config.tp_rank}"), get_attn_tp_group()
        members = [own] * group.world_size
        torch.distributed.all_gather_object(members, own, group=group.cpu_group)
        self._part = part = ranks.part_of(own, members, max(1, pool.page_size * pool.size_per_token))
        self._layer.close()
        self._layer = Layer.from_options(
            self._options, rank=part.rank, ranks=part.ranks, engine=members[0].name if part.ranks > 1 else ""
        )

    def _attempt(self, call: Callable[[tk.Cache], T]) -> T | None:
        namespace = sglang_tenants.own(self._namespace_in_use())
        if namespace is None:
            return None
        sglang_plugin.process.note_node(self._layer.arena is not None)
        return self._layer.attempt(
            namespace, lambda it: call(sglang_operations.within(sglang_traces.traced(it)))
        )

    def _put(self, call: Callable[[tk.Cache], T]) -> T | None:
        namespace = sglang_tenants.own(self._namespace_in_use())
        if namespace is None:
            return None
        put = partial(self._layer.write, namespace, call)
        return self._pause.call(put) if self._layer.has_other_ranks else put()

    def _namespace_in_use(self) -> str | None:
        with self._moving:
            if (weights := _shared_weights()) is None:
                return None
            if weights != self._weights:
                left, self._namespace, self._weights = self._namespace, self._namespace_of(weights), weights
                if left and left != self._namespace:
                    self._layer.leave(left)
                sglang_plugin.process.is_unnamed = not self._namespace
                sglang_plugin.process.show_sharing()
                if self._namespace:
                    logger.info("tensorkeel: sharing the KV cache in the namespace %s", self._namespace)
                else:
                    logger.warning(
                        "tensorkeel: files have changed since they were loaded, so nothing is shared"
                    )
            return self._namespace

    def _namespace_of(self, weights: str) -> str | None:
        if (variations := sglang_variations.of(_dtype(self._config))) is None:
            return None
        # `weights` names the weights, and so saves hashing them. Off because a name that outlives its
        # contents gives stale blocks (journal/engine-adapters.md). Set it if they come from no local
        # file, and change it with the weights. The gain was not measured.
        name = self._options.get("weights")
        if weights != FIRST:
            # That name may also stand for hooks or experts, which stay as they were.
            name = identity.digest([name, weights]) if name else weights
        variations |= identity.present(label=self._options.get("label"))
        return _namespace(self._config, self.mem_pool_host, name, self._parts, self._part, **variations)

    def _pool_keys(self, pool: str, keys: list[str] | None) -> list[bytes]:
        return [f"{key}/{suffix}".encode() for key in keys or () for suffix in self._suffixes[pool]]

    def _ends(self, companions: list[str]) -> list[str]:
        """How the keys of a page's blocks end."""
        return [*map(str, range(self._parts)), *(self._suffixes[name][0] for name in companions)]

    def _pages_in_pool(self, indices: Any) -> list[Page]:
        pool = self.mem_pool_host
        stretches, count = sglang_pages.stretches(pool, indices), len(indices) // l3_page_span(pool)
        return [it.parts for it in sglang_pages.in_blocks(stretches, count)]

    def _places(self, indices: Any) -> list[Place]:
        """Those of these pages' blocks, in the order of their keys."""
        pages = [list[Place](sglang_pages.in_blocks(it, self._parts)) for it in self._pages_in_pool(indices)]
        for name in sglang_operations.companions():
            pool = self.registered_pools[name]
            for page, start in zip(pages, _page_starts(pool, indices), strict=True):
                page.append(FlatPage(pool, start, self._like_pages[name]))
        return [place for page in pages for place in page]

    def _count(self, pages: list[str], companions: list[str], extra_info: Any) -> int:
        ends, timeout = self._ends(companions), self._layer.timeout
        earlier, wanted = _keys(sglang_operations.earlier_pages(extra_info), ends), _keys(pages, ends)

        def count(cache: tk.Cache) -> int:
            # A session's blocks, and those that were put within the last second, are found from the start.
            keys = (earlier + wanted)[:_MAX_CALL_KEYS]
            found = cache.prefix_len(keys, timeout=timeout) - len(earlier) if len(earlier) < len(keys) else -1
            may_go_on, found = found < 0 or len(earlier) + found == _MAX_CALL_KEYS, max(0, found)
            while may_go_on and found < len(wanted):
                more = cache.prefix_len(wanted[found : found + _MAX_CALL_KEYS], timeout=timeout)
                may_go_on, found = more == _MAX_CALL_KEYS, found + more
            return found

        return (self._attempt(count) or 0) // max(1, len(ends))

    def _load(self, pages: list[str], places: Sequence[Place], extra_info: Any = None) -> int:
        """Fills the places of the first pages, and says of how many."""
        operation = sglang_operations.of(pages, extra_info)
        ends = self._ends(operation.companions)
        operation.done += len(pages)

        def fill(cache: tk.Cache) -> int:
            operation.blocks = operation.blocks or self._blocks(
                cache, operation.earlier, operation.pages, ends
            )
            return sglang_pages.fill(places, operation.blocks)

        return (self._attempt(fill) or 0) // len(ends)

    def _blocks(
        self, cache: tk.Cache, earlier: list[str], pages: list[str], ends: list[str]
    ) -> Iterator[tk.Block]:
        """Those of all ``pages``. It names the ``earlier`` ones last, since that fetches them too.

        It must not refer to the operation that holds it, or its pin would last until a garbage collection.
        """
        wanted, given = _keys(pages, ends), 0

        def stream(keys: list[bytes], skipped: int = 0) -> Iterator[tk.Block]:
            nonlocal given
            for batch in cache.stream(keys[:_MAX_CALL_KEYS], timeout=self._layer.timeout).batches():
                if tenants.may_be_erased(cache.namespace, batch):
                    return
                for position in range(skipped, len(batch)):
                    given += 1
                    yield batch[position]
                skipped = max(0, skipped - len(batch))

        while (before := given) < len(wanted):
            yield from stream(wanted[given:])
            if given == before and (skipped := len(earlier) * len(ends) + given):
                yield from stream(_keys(earlier, ends) + wanted, skipped)
            if given == before:
                return

    def _store(self, pages: list[str], places: Sequence[Place], extra_info: Any = None) -> bool:
        operation = sglang_operations.of(pages, extra_info)
        ends = self._ends(operation.companions)
        return all(self._store_next(operation, ends, it) for it in sglang_pages.read(places, len(ends)))

    def _store_next(self, operation: Operation, ends: list[str], buffers: list[Any]) -> bool:
        done, timeout = operation.done, self._layer.timeout
        operation.done += len(buffers) // len(ends)
        keys = _keys(operation.pages[done : operation.done], ends)
        last = operation.pages[done - 1 : done] or operation.earlier[-1:]
        position = (len(operation.earlier) + done) * len(ends)

        def store(cache: tk.Cache) -> list[bytes]:
            if operation.session and not done:
                operation.turn = self._turn(sglang_operations.within(cache), operation, ends)
            if operation.turn:
                return operation.turn.append(keys, buffers, at=position, timeout=timeout)
            after = _keys(last, ends)[-1] if last else None
            return cache.put(keys, buffers, after=after, each_key=True, timeout=timeout)

        return len(self._put(store) or ()) == len(keys)

    def _turn(self, cache: tk.Cache, operation: Operation, ends: list[str]) -> tk.Turn | None:
        """One of its session that has all the earlier pages. Without one, the pages go by their keys."""
        if (len(operation.earlier) + len(operation.pages)) * len(ends) > _MAX_CALL_KEYS:
            return None
        try:
            turn = cache.turn(str(operation.session), branches=True, timeout=self._layer.timeout)
        except ValueError:
            return None  # Clients choose the name.
        earlier = _keys(operation.earlier, ends)
        batches = turn.stream(earlier, timeout=self._layer.timeout).batches() if earlier else ()
        return turn if sum(map(len, batches)) == len(earlier) else None


def _keys(pages: list[str], ends: list[str]) -> list[bytes]:
    return [f"{page}/{end}".encode() for page in pages for end in ends]


def _page_starts(pool: Any, indices: Any) -> list[int]:
    return list(indices[:: l3_page_span(pool)].tolist())


def _needed(transfer: Any, keys: list[str], pages: int) -> list[str]:
    """Which of a further pool's pages a hit of so many takes."""
    is_trailing = transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES
    return keys[max(0, pages - len(transfer.keys or [None])) if is_trailing else 0 : pages]


def _without_companions(transfers: Any) -> tuple[dict[str, list[bool]], list[Any]]:
    """The results for companions, and the other transfers. SGLang counts no more than it has KV pages."""
    companions = sglang_operations.companions()
    results = {it.name: [True] * len(it.keys) for it in transfers if it.name in companions}
    return results, [it for it in transfers if it.name not in results]


def _shared_weights() -> str | None:
    """It asks the process, because SGLang makes a new backend each time that one is attached."""
    process = sglang_plugin.process
    if process.has_left:
        return None
    if process.updates:
        return process.updates.shared
    return None if sglang_updates.overrides() else FIRST


def _loaded(path: str, revision: str | None = None, config: str = "config.json") -> str | None:
    """The identity of files that were loaded at the start, or `None` if they have changed since."""
    if (before := sglang_plugin.process.stamps.get(path)) is None:
        raise ValueError(
            f"tensorkeel cannot tell what was loaded from {path}: its plugin for SGLang has not run."
        )
    return identity.weights_since(before, path, revision, config)


def _config_file(model: Any) -> str | None:
    """The identity of the file that was read in place of the model's configuration, if any was."""
    if not (file := sglang_plugin.config_file(model)):
        return ""
    if sglang_plugin.is_in_repository(model):
        return identity.file_of(model.model_path, model.revision, model.decrypted_config_file.strip())
    return _loaded(file)


def _adapters() -> dict[str, str | None]:
    """The LoRA adapters of the command line, which keys know only by name and path."""
    lora = get_lora()
    return {
        adapter.lora_id: _loaded(adapter.lora_path, config="adapter_config.json")
        for adapter in (lora.lora_paths if lora.enable_lora else ())
    }


def _dtype(config: Any) -> str:
    """The pool holds every kind of 8-bit float as uint8, and only this name tells them apart."""
    return str(config.model_name.rpartition("dtype_")[2])


def _namespace(
    config: Any, pool: Any, weights: str | None, parts: int, part: ranks.Part, **variations: object
) -> str | None:
    """`None` if the engine may have other weights than any that could be named."""
    model, lora = get_model(), get_lora()
    if not sglang_plugin.process.configuration:
        raise ValueError(
            "tensorkeel cannot tell what this model computes: its plugin for SGLang has not run."
        )
    if not weights and (
        model.load_format not in _FORMATS_FROM_THE_FOLDER
        or model.weight_cache_mode == "client"
        or model.modelopt_checkpoint_restore_path
    ):
        raise ValueError(
            "tensorkeel cannot tell which weights these are: they come from no local file. "
            'Name them with the option "weights".'
        )
    if not weights and (get_observability().forward_hooks or get_exec().moe.kt_weight_path):
        raise ValueError(
            "tensorkeel cannot tell what this model computes with --forward-hooks or --kt-weight-path. "
            'Name the weights, together with those, by the option "weights".'
        )
    weights, adapters = (
        weights or _loaded(sglang_plugin.process.model_path or model.model_path, model.revision),
        _adapters(),
    )
    scales = _loaded(model.quantization_param_path) if model.quantization_param_path else ""
    settings = _config_file(model)
    if weights is None or None in (scales, settings, *adapters.values()):
        return None
    # Where all ranks have the same cache, one writes and all read.
    rank = config.dcp_rank if config.is_rank_replicated else config.tp_rank
    if part.ranks > 1:
        rank = part.namespace.rpartition("/")[2]
    layout = {
        "sglang": version("sglang"),
        "config": settings,
        # A folder may hold several saves, and the format chooses among them.
        "loader": model.load_format,
        "cache": [model.kv_cache_dtype, scales],
        "pool": [type(pool).__name__, pool.layout, pool.storage_format_tag, pool.size_per_token, parts],
        "parallel": [config.tp_size, config.pp_size, config.attn_cp_size, config.dcp_size],
        "adapters": [adapters, sorted(lora.lora_target_modules or ()) if adapters else None],
    }
    # A page's size tells which layers the first and the last stage have. A hybrid's pool counts its own.
    if 0 < config.pp_rank < config.pp_size - 1:
        layout["layers"] = [pool.start_layer, get_pp_layer_partition(config.pp_size)]
    return identity.namespace(
        "sglang",
        weights,
        dtype=_dtype(config),
        block_tokens=pool.page_size,
        rank=f"{rank}.{config.pp_rank}.{config.attn_cp_rank}",
        layout=layout | variations | sglang_plugin.process.configuration,
        model=str(model.model_path),
    )
