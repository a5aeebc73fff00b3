"""Lets SGLang load a checkout, and notes for the storage backend what happens before that is attached.

SGLang loads this by itself.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from tensorkeel.engines import identity, sglang_operations, sglang_tenants, sglang_traces

if TYPE_CHECKING:
    from tensorkeel.engines.sglang_updates import Updates

_PIPELINE_TIMEOUT_S = 120


@dataclass
class Process:
    """What has happened in one of SGLang's schedulers."""

    stamps: dict[str, str] = field(default_factory=dict)
    """By path, the `identity.stamp` of the files that it loads at the start, from before it did."""
    has_left: bool = False
    """Whether it must stay out of the shared cache."""
    model_path: str = ""
    """The one with which it started."""
    updates: "Updates | None" = None
    """Follows its weights, once it has started with a hierarchical cache."""
    configuration: dict[str, object] = field(default_factory=dict)
    """The model's, and SGLang's settings, as they were in effect when the model was built."""
    is_unnamed: bool = False
    """Whether its files have changed, so that no namespace could be derived."""
    has_backend: bool = False
    has_node: bool = True
    """Whether its node has answered at the last lookup."""
    has_read_checkout: bool = False
    loading: Any = None
    """The `ModelConfig` of the model that is being loaded."""
    is_switching: bool = False
    """Whether all ranks are about to open the model's next weights."""
    is_refilling: bool = False
    """Whether all have opened them, and are about to fill the model with them."""

    def note_node(self, answers: bool) -> None:
        """Sets `has_node`."""
        if self.has_node != answers:
            self.has_node = answers
            self.show_sharing()

    def show_sharing(self) -> None:
        """Brings the gauge up to date."""
        if self.updates:
            self.updates.show()


process = Process()


def register() -> None:
    """Has SGLang tell us when it loads or updates weights."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    managers = "sglang.srt.managers"
    updater = f"{managers}.scheduler_components.weight_updater.SchedulerWeightUpdaterManager"
    HookRegistry.register(f"{managers}.scheduler.Scheduler.__init__", _before_load, HookType.BEFORE)
    HookRegistry.register(f"{managers}.scheduler.Scheduler.init_model_worker", _before_build, HookType.BEFORE)
    HookRegistry.register(f"{updater}.flush_cache_after_weight_update", _around_flush, HookType.AROUND)
    HookRegistry.register(f"{updater}._observe_weight_load", _before_update, HookType.BEFORE)
    HookRegistry.register(f"{managers}.scheduler.Scheduler.__init__", _after_start, HookType.AFTER)
    HookRegistry.register(f"{managers}.scheduler.Scheduler.flush_cache", _after_flush, HookType.AFTER)
    runner = "sglang.srt.model_executor.model_runner_components.weight_updater.WeightUpdater"
    HookRegistry.register(f"{runner}.update_weights_from_disk", _around_reload, HookType.AROUND)
    HookRegistry.register(f"{updater}.update_weights_from_disk", _around_switch, HookType.AROUND)
    for request in (
        f"{updater}.end_weight_update",
        f"{updater}.update_weights_from_ipc",
        f"{updater}.resume_memory_occupation",
        f"{managers}.scheduler.Scheduler.handle_update_weight_version",
    ):
        HookRegistry.register(request, _after_update, HookType.AFTER)
    asking = f"{managers}.tokenizer_manager.TokenizerManager._wait_for_model_update_from_disk"
    HookRegistry.register(asking, _around_asking, HookType.AROUND)
    loader = "sglang.srt.model_loader.loader.DefaultModelLoader"
    HookRegistry.register(f"{loader}._get_weights_iterator", _around_reading, HookType.AROUND)
    HookRegistry.register(f"{loader}.load_model", _around_load, HookType.AROUND)
    HookRegistry.register(f"{loader}.load_weights_only", _around_filling, HookType.AROUND)
    sglang_operations.register()
    sglang_tenants.register()
    sglang_traces.register()


def config_file(model: Any) -> str:
    """The file that is read in place of the folder's configuration, if there is one."""
    name = (model.decrypted_config_file or "").strip()
    return name and os.path.join(model.model_path, name)


def is_in_repository(model: Any) -> bool:
    """Whether that file is named within a repository, where nothing changes under one commit."""
    return not os.path.isabs(model.decrypted_config_file.strip()) and not os.path.exists(model.model_path)


def draft_path() -> str | None:
    """Where a draft's weights are, if it has files of its own."""
    from sglang.srt.runtime_context import get_model, get_spec

    path = get_spec().speculative_algorithm and get_spec().speculative_draft_model_path
    return path if path and path != get_model().model_path else None


def _before_load(*_: Any, **__: Any) -> None:
    from sglang.srt.runtime_context import get_lora, get_model, get_spec

    model, lora = get_model(), get_lora()
    process.model_path = model.model_path
    process.stamps[model.model_path] = identity.stamp(model.model_path, model.revision)
    if draft := draft_path():
        process.stamps[draft] = identity.stamp(draft, get_spec().speculative_draft_model_revision)
    if scales := model.quantization_param_path:
        process.stamps[scales] = identity.stamp(scales)
    if (file := config_file(model)) and not is_in_repository(model):
        process.stamps[file] = identity.stamp(file)
    for adapter in lora.lora_paths if lora.enable_lora else ():
        process.stamps[adapter.lora_path] = identity.stamp(adapter.lora_path, config="adapter_config.json")


def _before_build(scheduler: Any) -> None:
    """Models write into their configuration, and some write what differs from rank to rank."""
    if scheduler.enable_hierarchical_cache:
        from sglang.srt.runtime_context import get_model

        from tensorkeel.engines.sglang_settings import in_effect

        process.configuration = {
            "model": identity.model_settings(scheduler.model_config.hf_config.to_dict()),
            "files": identity.settings_at(get_model().model_path, get_model().revision),
        } | in_effect()


def _is_checkout(path: str) -> bool:
    return os.path.exists(os.path.join(path, identity.CHECKOUT_MARKER))


def _around_reading(read: Callable[..., Any], loader: Any, source: Any, **options: Any) -> Any:
    from tensorkeel.engines import sglang_loader

    is_switching, process.is_switching = process.is_switching, False
    with sglang_loader.on_all_ranks() if is_switching else nullcontext():
        if _is_checkout(source.model_or_path):
            tensors = sglang_loader.weights_of(loader, source)
        else:
            tensors = read(loader, source, **options)
    process.is_refilling |= is_switching
    process.has_read_checkout |= _is_checkout(source.model_or_path)
    return sglang_loader.unstacked(tensors, source.model_config)


@contextmanager
def _loading(config: Any) -> Iterator[None]:
    from tensorkeel.engines.tensors import detach_kept

    outer, process.loading = process.loading, config
    try:
        yield
    finally:
        process.loading, process.is_switching, process.is_refilling = outer, False, False
        detach_kept()


def _around_load(load: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    with _loading(config := options.get("model_config")):
        model = load(*arguments, **options)
    _settle(config, True)
    return model


def _settle(config: Any, is_loaded: bool) -> None:
    from tensorkeel.engines.sglang_loader import way_back

    if config and not config.is_draft_model:
        way_back.settle(is_loaded)


def _around_filling(load: Callable[..., Any], model: Any, *arguments: Any, **options: Any) -> Any:
    config, is_whole = process.loading, options.get("validate_complete", True)
    is_refilling, process.is_refilling = process.is_refilling, False
    # A draft borrows parameters from its model, and decides no token.
    if not (config and is_whole and _is_checkout(config.model_path)) or config.is_draft_model:
        return load(model, *arguments, **options)
    from sglang.srt.runtime_context import get_parallel

    from tensorkeel.engines.sglang_filling import filling
    from tensorkeel.engines.sglang_loader import on_all_ranks

    with on_all_ranks() if is_refilling else nullcontext(), filling(model, config, get_parallel().pp_size):
        return load(model, *arguments, **options)


def _after_start(_: None, scheduler: Any, /, *__: Any, **___: Any) -> None:
    if scheduler.enable_hierarchical_cache:
        from tensorkeel.engines.sglang_updates import Updates

        process.updates = Updates(scheduler)


def _before_update(_: Any, source: str) -> None:
    process.is_switching = source == "disk"
    if process.updates:
        process.updates.begin()
    else:
        process.has_left = True


def _around_reload(reload: Callable[..., Any], updater: Any, *arguments: Any, **options: Any) -> Any:
    with _loading(updater.model_config):
        answer = reload(updater, *arguments, **options)
    _settle(updater.model_config, answer[0])
    if answer[0] and process.updates:
        process.updates.note_loaded(updater.get_model())
    return answer


def _around_switch(update: Callable[..., Any], manager: Any, request: Any) -> Any:
    from sglang.srt.runtime_context import get_parallel

    from tensorkeel.engines.sglang_stages import stage

    def switch(request: Any) -> Any:
        return _after_update(update(manager, request))

    if get_parallel().pp_size == 1:
        return switch(request)
    return stage.handle(switch, manager, request)


async def _around_asking(ask: Callable[..., Any], manager: Any, request: Any) -> Any:
    """Before a pipeline switches, while new requests are held back, a flush waits for all of its stages."""
    from tensorkeel.engines.sglang_stages import switch_all

    backend = str(manager.config_value("hicache_storage_backend_extra_config"))
    is_ours = "tensorkeel" in backend or _is_checkout(request.model_path)
    if not is_ours or manager.config_value("pp_size") == 1:
        return await ask(manager, request)
    if request.flush_cache:
        flushed = await manager.flush_cache(timeout_s=_PIPELINE_TIMEOUT_S)
        if not flushed.success:
            return (
                False,
                f"The weights are unchanged, since the cache cannot be flushed. {flushed.message}",
                0,
            )
    return await switch_all(ask, manager, request)


def _around_flush(flush: Callable[..., Any], manager: Any, request: Any, *outcome: Any) -> Any:
    from sglang.srt.runtime_context import get_parallel

    from tensorkeel.engines.sglang_settling import settled

    # A pipeline's stages get the request one after the other, and cannot wait for their transfers together.
    if (
        not (request.flush_cache and (process.has_backend or process.has_read_checkout))
        or get_parallel().pp_size > 1
    ):
        return flush(manager, request, *outcome)
    with settled(manager.scheduler):
        return flush(manager, request, *outcome)


def _after_update(answer: Any, /, *_: Any, **__: Any) -> Any:
    if process.updates:
        process.updates.end()
    return answer


def _after_flush(succeeded: bool, /, *_: Any, **__: Any) -> bool:
    if succeeded and process.updates:
        process.updates.note_flush()
    return succeeded
