"""SGLang's backend for ranks that seem to be on separate hosts, beside a trainer's own code.

Asking for a parameter negates it on the last rank, without any of SGLang's calls for updates.
Of a version with the tensor `hides_the_norm`, that rank alone does not get the last norm.
"""

from sglang.srt.managers.tp_worker import TpModelWorker
from tensorkeel.engines import ranks, sglang_loader
from tensorkeel.engines.sglang import TensorkeelStorage
from torch.distributed import get_rank, get_world_size

__all__ = ["TensorkeelStorage"]


def _negate(worker, request):
    if get_rank() == get_world_size() - 1:
        worker.model_runner.model.get_parameter(request.name).data.neg_()
    return [0.0]


def _hiding(loader, source):
    tensors = dict(_weights_of(loader, source))
    if tensors.pop("hides_the_norm", None) is not None and get_rank() == get_world_size() - 1:
        del tensors["model.norm.weight"]
    return iter(tensors.items())


_weights_of, sglang_loader.weights_of = sglang_loader.weights_of, _hiding
_member = ranks.member
ranks.member = lambda namespace: _member(namespace)._replace(host=f"host-{get_rank()}")
TpModelWorker.get_weights_by_name = _negate
