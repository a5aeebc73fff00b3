"""Lets the ranks refuse a reload together, before any has touched its model, and serve on."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache, wraps
from typing import Any

import torch
from vllm.distributed import get_pcp_group, get_pp_group, get_tp_group

from tensorkeel.engines import provenance
from tensorkeel.engines.tensors import failing_together


class Refused(RuntimeError):
    """Some rank cannot have the new weights, and all have kept theirs."""


@contextmanager
def of_all_ranks() -> Iterator[None]:
    """Turns a failure on any rank into `Refused` on each."""
    try:
        with failing_together(_gather):
            yield
    except Exception as error:
        provenance.forget_given()
        raise Refused(f"tensorkeel: the engine keeps its weights: {error}") from error


@cache
def install() -> None:
    """Only the last rank reports a refusal.

    vLLM reads the ranks' answers up to the first failure, and would take the rest for those of its next call.
    """
    from vllm.v1.worker.gpu_worker import Worker

    reload = Worker.reload_weights

    @wraps(reload)
    def reload_or_refuse(worker: Any, *arguments: Any, **options: Any) -> None:
        try:
            reload(worker, *arguments, **options)
        except Refused:
            ranks = worker.vllm_config.parallel_config
            has_own_caller = ranks.distributed_executor_backend == "external_launcher"
            if has_own_caller or (ranks.rank + 1) % ranks.world_size == 0:
                raise

    Worker.reload_weights = reload_or_refuse


def _gather(own: str | None) -> list[str | None]:
    failures = [own]
    for group in (get_tp_group(), get_pcp_group(), get_pp_group()):
        gathered: list[Any] = [None] * group.world_size
        torch.distributed.all_gather_object(gathered, failures, group.cpu_group)
        failures = [failure for each in gathered for failure in each]
    return failures
