"""Loads a published model by transformers' own ``from_pretrained``, so that it reads all that a folder has.

That takes either a folder or tensors, and leaves the folder's other files out if it is given tensors. So it
gets a folder whose shards are hollow, and the step that would read those is handed the node's tensors.
Anything else that reads a hollow shard finds tensors of no size, and fails.
"""

import dataclasses
import os
from collections.abc import Callable
from contextvars import ContextVar
from functools import wraps
from typing import Any, NoReturn

import transformers

import tensorkeel as tk
from tensorkeel.engines.checkout import checkout, mirror, open_tensors, open_weights


@dataclasses.dataclass
class _Load:
    tensors_of: Callable[[list[str]], dict[str, Any]]
    reports: list[Any] = dataclasses.field(default_factory=list)
    """transformers completes each once it has tied the parameters."""


_under_way: ContextVar[_Load | None] = ContextVar("tensorkeel_load", default=None)


# `shared` saves each process its own copy of the parameters. Off because a change in place then ends the
# process. Turn it on where several processes only run one model (docs/transformers.md). No gain was measured,
# and no journal entry covers it.
def load(
    client: tk.Client, model: str, version: str = "latest", *, shared: bool = False, **options: Any
) -> Any:
    """A published model. ``options`` go to ``from_pretrained``, and ``name_or_path`` has its tokenizer.

    With ``shared``, parameters that need no conversion stay in the node's memory, one copy for all processes.
    That memory is read-only: changing such a parameter in place ends the process.
    Raises `ValueError` unless the version has safetensors for all parameters.
    """

    def refuse(reason: object) -> NoReturn:
        raise ValueError(f"tensorkeel cannot load {model}@{version}: {reason}")

    root, subfolder = checkout(client, model, version), options.pop("subfolder", None) or ""
    folder = root / subfolder
    config = options.get("config") or folder
    if not isinstance(config, transformers.PretrainedConfig):
        config = transformers.AutoConfig.from_pretrained(config)
    if (folder / "adapter_config.json").exists():
        refuse("it has an adapter, which would be left out")
    has_code = getattr(config, "auto_map", None) or any(
        (it / "custom_generate" / "generate.py").exists() for it in (root, folder)
    )
    if options.get("trust_remote_code") and has_code:
        refuse("its own code would not be run")
    if (architecture := _architecture(config)) is None:
        refuse(f"transformers has no class {config.architectures[0]}")

    with open_weights(client, root) as weights, mirror(root, weights) as scratch:

        def tensors_of(files: list[str]) -> dict[str, Any]:
            shards = [os.path.relpath(file, scratch) for file in files]
            if absent := [shard for shard in shards if shard not in weights.shards]:
                refuse(f"it lacks {absent[0]}")
            with open_tensors(client, root, weights, shards) as chosen:
                return {
                    name: t.torch() if shared else t.torch().clone() for name, t in chosen.tensors.items()
                }

        token = _under_way.set(this := _Load(tensors_of))
        try:
            loaded = architecture.from_pretrained(scratch, subfolder=subfolder, **options)
        except OSError as error:
            refuse(str(error).replace(scratch, str(root)))
        finally:
            _under_way.reset(token)
        if missing := [name for report in this.reports for name in report.missing_keys]:
            refuse(f"it lacks the tensor {min(missing)}")
    for part in (loaded[0] if isinstance(loaded, tuple) else loaded).modules():
        for named in (part, getattr(part, "config", None)):
            if getattr(named, "name_or_path", None) == scratch:
                named.name_or_path = str(folder)  # type: ignore[union-attr]
    return loaded


def _architecture(config: Any) -> Any:
    """Old folders name no class, one that has been renamed, or one of another type of model."""
    name = (config.architectures or [""])[0]
    named = getattr(transformers, name, None)
    if (not name or name.endswith("ForCausalLM")) and not (named and isinstance(config, named.config_class)):
        return transformers.AutoModelForCausalLM
    return named


def _install() -> None:
    read = transformers.PreTrainedModel._load_pretrained_model

    @wraps(read)
    def read_from_node(
        model: Any, state_dict: Any, checkpoint_files: Any, *arguments: Any, **options: Any
    ) -> Any:
        if (this := _under_way.get()) is None or state_dict is not None:
            return read(model, state_dict, checkpoint_files, *arguments, **options)
        # Without the files, since offloading to disk would go on reading them.
        report, offloaded = read(model, this.tensors_of(checkpoint_files), None, *arguments, **options)
        this.reports.append(report)
        # transformers says where tied parameters are on disk only if it has the files.
        for name, source in model.all_tied_weights_keys.items():
            if offloaded and source in offloaded:
                offloaded.setdefault(name, offloaded[source])
        return report, offloaded

    transformers.PreTrainedModel._load_pretrained_model = staticmethod(read_from_node)


_install()
