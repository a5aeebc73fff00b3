"""Has all stages of an SGLang pipeline switch to other weights, or none.

They get a request one after the other, and only the first answers, before the second has begun. So each rank
notes its outcome in the store of their process group. The server then asks for those with further requests of
the same kind, while it still holds new prompts back, and has the switch undone if any rank has failed.
"""

import asyncio
from collections.abc import Callable
from typing import Any

import torch
from sglang.srt.managers.io_struct import UpdateWeightFromDiskReqInput, UpdateWeightFromDiskReqOutput
from sglang.srt.runtime_context import get_context

_ASK, _UNDO = {"tensorkeel": "ask"}, {"tensorkeel": "undo"}
_PENDING, _FAILED = "tensorkeel: a stage is still loading.", "tensorkeel: a stage cannot switch."
_ASKING_INTERVAL_S = 0.05


async def switch_all(send: Callable[..., Any], manager: Any, request: Any) -> Any:
    """In the server. ``send`` gives the first stage's success, message and count of paused requests."""

    async def tell(step: dict[str, str]) -> str:
        _, message, _ = await send(manager, UpdateWeightFromDiskReqInput(model_path="", manifest=step))
        return str(message)

    name, former = manager.served_model_name, (manager.model_path, manager.config_value("load_format"))
    answer = await send(manager, request)
    while _PENDING in (outcome := await tell(_ASK)):
        await asyncio.sleep(_ASKING_INTERVAL_S)
    if _FAILED not in outcome:
        return answer
    await tell(_UNDO)
    manager._update_model_path_info(*former)
    manager.served_model_name = name
    return False, outcome, answer[2]


class Stage:
    """In a scheduler."""

    def __init__(self) -> None:
        self._switches = 0
        self._way_back: Any = None

    def handle(self, switch: Callable[[Any], Any], updater: Any, request: Any) -> Any:
        """``switch`` is how the scheduler's ``updater`` loads weights on this stage alone."""
        config = updater.scheduler.tp_worker.model_runner.model_config
        if request.manifest in (_ASK, _UNDO):
            if request.manifest == _UNDO:
                self._undo(switch, config)
            # The server would take a success for another switch.
            return UpdateWeightFromDiskReqOutput(success=False, message=self._outcome())
        self._switches += 1
        self._way_back = UpdateWeightFromDiskReqInput(
            model_path=config.model_path,
            load_format=get_context().config_leaf("load_format"),
            weight_version=get_context().config_leaf("weight_version"),
            recapture_cuda_graph=request.recapture_cuda_graph,
            flush_cache=False,  # Nothing is computed in between.
        )
        answer = switch(request)
        if not answer.success and config.model_path == self._way_back.model_path:
            _store().set(self._key("failure"), answer.message)
            # Stages that have not flushed equally often never finish another write to the storage.
            updater.flush_cache_after_weight_update(request, False, answer.message)
        _store().add(self._key("ranks"), 1)
        return answer

    def _outcome(self) -> str:
        store, failure = _store(), self._key("failure")
        if store.add(self._key("ranks"), 0) < torch.distributed.get_world_size():
            return _PENDING
        return f"{_FAILED} {store.get(failure).decode()}" if store.check([failure]) else ""

    def _undo(self, switch: Callable[[Any], Any], config: Any) -> None:
        if config.model_path == self._way_back.model_path:
            return
        answer = switch(self._way_back)
        if config.model_path != self._way_back.model_path:
            raise RuntimeError(f"tensorkeel: the stages are left with different weights. {answer.message}")

    def _key(self, name: str) -> str:
        return f"tensorkeel/switches/{self._switches}/{name}"


stage = Stage()


def _store() -> Any:
    return torch.distributed.group.WORLD.get_group_store()
