"""SGLang's backend for ranks that seem to be on separate hosts, beside a trainer's own code.

Asking for a parameter negates it on the last rank, without any of SGLang's calls for updates.
"""

from sglang.srt.managers.tp_worker import TpModelWorker
from tensorkeel.engines import ranks
from tensorkeel.engines.sglang import TensorkeelStorage
from torch.distributed import get_rank, get_world_size

__all__ = ["TensorkeelStorage"]


def _negate(worker, request):
    if get_rank() == get_world_size() - 1:
        worker.model_runner.model.get_parameter(request.name).data.neg_()
    return [0.0]


_member = ranks.member
ranks.member = lambda namespace: _member(namespace)._replace(host=f"host-{get_rank()}")
TpModelWorker.get_weights_by_name = _negate
