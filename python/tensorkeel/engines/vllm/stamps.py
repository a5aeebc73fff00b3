"""Notes how a model's files are before vLLM reads them. It makes the connector only afterwards."""

import json
import os
import socket
from functools import wraps
from typing import Any

from tensorkeel.engines import identity

# The server reads the processor's files before it starts the workers, which inherit this.
_VARIABLE = "TENSORKEEL_MODEL_STAMP"

_of_workers: dict[str, str] = {}


def install() -> None:
    """Wraps the making of an engine's configuration, and that of a worker."""
    from vllm.engine.arg_utils import EngineArgs
    from vllm.v1.worker.worker_base import WorkerBase

    make_config, make_worker = EngineArgs.create_engine_config, WorkerBase.__init__

    @wraps(make_config)
    def create_engine_config(*arguments: Any, **options: Any) -> Any:
        config = make_config(*arguments, **options)
        if config.kv_transfer_config:
            os.environ[_VARIABLE] = json.dumps({_place(config.model_config): _stamp(config.model_config)})
        return config

    @wraps(make_worker)
    def __init__(worker: Any, *arguments: Any, **options: Any) -> None:
        make_worker(worker, *arguments, **options)
        if worker.vllm_config.kv_transfer_config:
            model = worker.vllm_config.model_config
            _of_workers[_place(model)] = _inherited().get(_place(model)) or _stamp(model)

    EngineArgs.create_engine_config, WorkerBase.__init__ = create_engine_config, __init__


def before_load(model: Any) -> str | None:
    """The earliest `identity.stamp` of an engine's model. `None` if `install` was not called."""
    return (_inherited() | _of_workers).get(_place(model))


def _inherited() -> dict[str, str]:
    return dict(json.loads(os.environ.get(_VARIABLE, "{}")))


def _place(model: Any) -> str:
    return f"{socket.gethostname()} {model.model} {model.revision}"


def _stamp(model: Any) -> str:
    return identity.stamp(model.model, model.revision)
