"""Lets the ranks refuse a reload together, before any has touched its model, and serve on."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import torch
from vllm.distributed import get_pcp_group, get_pp_group, get_tp_group
from vllm.logger import init_logger

from tensorkeel.engines import provenance
from tensorkeel.engines.tensors import failing_together
from tensorkeel.engines.vllm import releases, reloads

logger = init_logger("vllm.tensorkeel")


class Refused(RuntimeError):
    """Some rank cannot have the new weights, and all have kept theirs."""


@contextmanager
def of_all_ranks() -> Iterator[None]:
    """Turns a failure on any rank into `Refused` on each."""
    try:
        with failing_together(_gather):
            yield
    except Exception as error:
        raise Refused(f"tensorkeel: the engine keeps its weights: {error}") from error


@cache
def install() -> None:
    """Only the last rank reports that a reload has failed, on whichever.

    vLLM reads the ranks' answers up to the first failure, and would take the rest for those of its next call.
    """
    from vllm.v1.worker.gpu_worker import Worker

    def reload_or_refuse(reload: releases.Call, worker: Any, *arguments: Any, **options: Any) -> None:
        model, ranks = worker.vllm_config.model_config, worker.vllm_config.parallel_config
        source = model.model, model.model_weights, model.revision
        try:
            with failing_together(_gather):
                reload(worker, *arguments, **options)
                reloads.repack_heads(worker.get_model())
        except Exception as error:
            provenance.forget_given()
            if isinstance(error, Refused):
                # A reload without a path reads from there.
                model.model, model.model_weights, model.revision = source
            has_own_caller = ranks.distributed_executor_backend == "external_launcher"
            if has_own_caller or (ranks.rank + 1) % ranks.world_size == 0:
                raise
            logger.exception("tensorkeel: a reload has failed")

    releases.replace(Worker, "reload_weights", reload_or_refuse)


def _gather(own: str | None) -> list[str | None]:
    failures = [own]
    for group in (get_tp_group(), get_pcp_group(), get_pp_group()):
        gathered: list[Any] = [None] * group.world_size
        torch.distributed.all_gather_object(gathered, failures, group.cpu_group)
        failures = [failure for each in gathered for failure in each]
    return failures
