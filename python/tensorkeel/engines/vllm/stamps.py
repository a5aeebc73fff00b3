"""Notes how a model's files are before vLLM reads them. It makes the connector only afterwards."""

import json
import os
import socket
from typing import Any

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import media, releases, variations

# The server reads the processor's files before it starts the workers, which inherit this.
_VARIABLE = "TENSORKEEL_MODEL_STAMP"

_of_workers: dict[str, str] = {}
_settings_of_engines: dict[str, dict[str, object]] = {}


def install() -> None:
    """Wraps the making of an engine's configuration, and that of a worker."""
    from vllm.engine.arg_utils import EngineArgs
    from vllm.v1.worker.worker_base import WorkerBase

    def create_engine_config(make: releases.Call, *arguments: Any, **options: Any) -> Any:
        config = make(*arguments, **options)
        if config.kv_transfer_config:
            if config.model_config.multimodal_config or config.model_config.enable_prompt_embeds:
                media.install()
            os.environ[_VARIABLE] = json.dumps({_place(model): _stamp(model) for model in _models(config)})
            if config.kv_transfer_config.has_connector("TensorkeelConnector"):
                releases.check()
                # Under `MultiConnector` ours gets only a copy, which the scheduler does not read.
                config.kv_transfer_config.kv_load_failure_policy = "recompute"
        return config

    def make_worker(make: releases.Call, worker: Any, *arguments: Any, **options: Any) -> None:
        make(worker, *arguments, **options)
        if worker.vllm_config.kv_transfer_config:
            for model in _models(worker.vllm_config):
                _of_workers[_place(model)] = _inherited().get(_place(model)) or _stamp(model)
            settings(worker.vllm_config)

    releases.replace(EngineArgs, "create_engine_config", create_engine_config)
    releases.replace(WorkerBase, "__init__", make_worker)


def before_load(model: Any) -> str | None:
    """The earliest `identity.stamp` of an engine's model. `None` if `install` was not called."""
    return (_inherited() | _of_workers).get(_place(model))


def settings(config: Any) -> dict[str, object]:
    """What computes a cache from the weights, as at the first call.

    Loading a model changes its worker's copy of these, and the scheduler must still agree.
    """
    model = config.model_config
    # It chooses some rotary embeddings. As it was asked for, since vLLM may fit it to the memory later.
    found = variations.without_pages(config) | {"max_model_len": model.original_max_model_len}
    # A copy, since some of them change in place.
    found = json.loads(json.dumps(found, default=str))
    return _settings_of_engines.setdefault(config.instance_id, found)


def _models(config: Any) -> list[Any]:
    return list(filter(None, (config.model_config, variations.draft_model(config))))


def _inherited() -> dict[str, str]:
    return dict(json.loads(os.environ.get(_VARIABLE, "{}")))


def _place(model: Any) -> str:
    return f"{socket.gethostname()} {model.model} {model.revision}"


def _stamp(model: Any) -> str:
    return identity.stamp(model.model, model.revision)
