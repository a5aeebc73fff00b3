"""Notes how a model's files are before vLLM reads them. It makes the connector only afterwards."""

import json
import os
import re
import socket
from functools import wraps
from pathlib import Path
from typing import Any

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import variations

# The server reads the processor's files before it starts the workers, which inherit this.
_VARIABLE = "TENSORKEEL_MODEL_STAMP"

_of_workers: dict[str, str] = {}
_settings_of_engines: dict[str, tuple[str, dict[str, object]]] = {}


def install() -> None:
    """Wraps the making of an engine's configuration, and that of a worker."""
    from vllm.engine.arg_utils import EngineArgs
    from vllm.v1.worker.worker_base import WorkerBase

    make_config, make_worker = EngineArgs.create_engine_config, WorkerBase.__init__

    @wraps(make_config)
    def create_engine_config(*arguments: Any, **options: Any) -> Any:
        config = make_config(*arguments, **options)
        if config.kv_transfer_config:
            os.environ[_VARIABLE] = json.dumps({_place(model): _stamp(model) for model in _models(config)})
            if config.kv_transfer_config.has_connector("TensorkeelConnector"):
                # Under `MultiConnector` ours gets only a copy, which the scheduler does not read.
                config.kv_transfer_config.kv_load_failure_policy = "recompute"
        return config

    @wraps(make_worker)
    def __init__(worker: Any, *arguments: Any, **options: Any) -> None:
        make_worker(worker, *arguments, **options)
        if worker.vllm_config.kv_transfer_config:
            for model in _models(worker.vllm_config):
                _of_workers[_place(model)] = _inherited().get(_place(model)) or _stamp(model)
            settings(worker.vllm_config)

    EngineArgs.create_engine_config, WorkerBase.__init__ = create_engine_config, __init__


def before_load(model: Any) -> str | None:
    """The earliest `identity.stamp` of an engine's model. `None` if `install` was not called."""
    return (_inherited() | _of_workers).get(_place(model))


def settings(config: Any) -> tuple[str, dict[str, object]]:
    """What computes a cache from the weights, and its `variations`, as at the first call.

    Loading a model changes its worker's copy of these, and the scheduler must still agree.
    """
    model = config.model_config
    # A function's text has its address, which differs among an engine's processes.
    overrides = re.sub(r" at 0x\w+", "", repr(model.hf_overrides))
    loader = [config.load_config.load_format, model.model_impl, model.code_revision]
    loader += [model.config_format, _config_at(model.hf_config_path)]
    numbers = [model.dtype, model.quantization, config.cache_config.cache_dtype]
    # It chooses some rotary embeddings. As it was asked for, since vLLM may fit it to the memory later.
    numbers.append(model.original_max_model_len)
    found = identity.digest([overrides, loader, numbers]), variations.without_pages(config)
    return _settings_of_engines.setdefault(config.instance_id, found)


def _models(config: Any) -> list[Any]:
    return list(filter(None, (config.model_config, variations.draft_model(config))))


def _config_at(path: str | None) -> object:
    """A configuration that is read from another folder than the model's."""
    if not path or not Path(path).is_dir():
        return path
    return [file.read_text() for name in ("config.json", "params.json") for file in Path(path).glob(name)]


def _inherited() -> dict[str, str]:
    return dict(json.loads(os.environ.get(_VARIABLE, "{}")))


def _place(model: Any) -> str:
    return f"{socket.gethostname()} {model.model} {model.revision}"


def _stamp(model: Any) -> str:
    return identity.stamp(model.model, model.revision)
