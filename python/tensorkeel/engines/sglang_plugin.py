"""Lets SGLang load a checkout, and notes for the storage backend what happens before that is attached.

SGLang loads this by itself.
"""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from tensorkeel.engines import identity, sglang_tenants

if TYPE_CHECKING:
    from tensorkeel.engines.sglang_updates import Updates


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


process = Process()


def register() -> None:
    """Has SGLang tell us when it loads or updates weights."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    managers = "sglang.srt.managers"
    updater = f"{managers}.scheduler_components.weight_updater.SchedulerWeightUpdaterManager"
    HookRegistry.register(f"{managers}.scheduler.Scheduler.__init__", _before_load, HookType.BEFORE)
    HookRegistry.register(f"{updater}._observe_weight_load", _before_update, HookType.BEFORE)
    HookRegistry.register(f"{managers}.scheduler.Scheduler.__init__", _after_start, HookType.AFTER)
    HookRegistry.register(f"{managers}.scheduler.Scheduler.flush_cache", _after_flush, HookType.AFTER)
    runner = "sglang.srt.model_executor.model_runner_components.weight_updater.WeightUpdater"
    HookRegistry.register(f"{runner}.update_weights_from_disk", _after_reload, HookType.AFTER)
    for request in (
        f"{updater}.update_weights_from_disk",
        f"{updater}.end_weight_update",
        f"{updater}.update_weights_from_ipc",
        f"{updater}.resume_memory_occupation",
        f"{managers}.scheduler.Scheduler.handle_update_weight_version",
    ):
        HookRegistry.register(request, _after_update, HookType.AFTER)
    loader = "sglang.srt.model_loader.loader.DefaultModelLoader"
    HookRegistry.register(f"{loader}._get_weights_iterator", _around_reading, HookType.AROUND)
    HookRegistry.register(f"{loader}.load_model", _after_load, HookType.AFTER)
    sglang_tenants.register()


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


def _around_reading(read: Callable[..., Any], loader: Any, source: Any, **options: Any) -> Any:
    if not os.path.exists(os.path.join(source.model_or_path, identity.CHECKOUT_MARKER)):
        return read(loader, source, **options)
    from tensorkeel.engines.sglang_loader import weights_of

    return weights_of(loader, source)


def _after_load(model: Any, /, *_: Any, **__: Any) -> Any:
    from tensorkeel.engines.tensors import detach_kept

    detach_kept()
    return model


def _after_start(_: None, scheduler: Any, /, *__: Any, **___: Any) -> None:
    if scheduler.enable_hierarchical_cache:
        from tensorkeel.engines.sglang_updates import Updates

        process.updates = Updates(scheduler)


def _before_update(*_: Any, **__: Any) -> None:
    if process.updates:
        process.updates.begin()
    else:
        process.has_left = True


def _after_reload(answer: tuple[bool, str], updater: Any, /, *_: Any, **__: Any) -> tuple[bool, str]:
    if answer[0] and process.updates:
        process.updates.note_loaded(updater.get_model())
    return answer


def _after_update(answer: Any, /, *_: Any, **__: Any) -> Any:
    if process.updates:
        process.updates.end()
    return answer


def _after_flush(succeeded: bool, /, *_: Any, **__: Any) -> bool:
    if succeeded and process.updates:
        process.updates.note_flush()
    return succeeded
