"""SGLang's backend as if it stored no windows. That lets a small model need a pool which it lacks."""

from tensorkeel.engines import sglang

sglang._CHECKPOINT_POOLS = ()
TensorkeelStorage = sglang.TensorkeelStorage
