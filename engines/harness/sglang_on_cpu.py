"""SGLang's server, with a shim for the CUDA calls that HiCache makes between its device and host pools.

Nothing between the host pool and the storage backend is touched. The processes that SGLang spawns import
this module again, which gives them the shim too.
"""

import contextlib
import functools
import runpy
from types import SimpleNamespace

import torch


class _Done:
    """A stream or an event, where everything is done as soon as it is asked for."""

    def __init__(self, *arguments, **options):
        pass

    record = wait = wait_event = wait_stream = synchronize = __init__

    def query(self):
        return True

    def elapsed_time(self, other):
        return 0.0


def _copy_tokens(src_layers, dst_layers, src_indices, dst_indices, page_size):
    for source, target in zip(src_layers, dst_layers, strict=True):
        target[dst_indices] = source[src_indices]


def _unpinned(make):
    return lambda *arguments, pin_memory=False, **options: make(*arguments, **options)


def _reading_windows(forward):
    """Attention on the CPU writes a window's pool at that pool's indices, but reads at the full one's."""

    def translated(backend, q, k, v, layer, *arguments, **options):
        requests = backend.req_to_token_pool
        if backend.use_sliding_window_kv_pool and (layer.sliding_window_size or -1) > -1:
            from sglang.srt.layers.attention.torch_native_backend import IdSpaceKind

            table = backend.runner_ids.ids_in(
                IdSpaceKind.SLIDING_WINDOW, requests.req_to_token.flatten().long()
            )
            backend.req_to_token_pool = SimpleNamespace(req_to_token=table.view_as(requests.req_to_token))
        try:
            return forward(backend, q, k, v, layer, *arguments, **options)
        finally:
            backend.req_to_token_pool = requests

    return translated


def _install():
    torch.cpu.Event = torch.cpu.Stream = _Done
    torch.cpu.current_stream = _Done
    torch.cpu.stream = lambda stream: contextlib.nullcontext()
    # The LoRA layers pin their indices, whatever the device.
    torch.tensor, torch.zeros = _unpinned(torch.tensor), _unpinned(torch.zeros)
    torch.Tensor.pin_memory = lambda tensor: tensor

    from sglang.srt.distributed.device_communicators import pynccl
    from sglang.srt.layers.attention.torch_native_backend import TorchNativeAttnBackend as Attention
    from sglang.srt.mem_cache.pool_host import mha
    from sglang.srt.utils import numa_utils

    # Several ranks would want a NUMA node each, and NCCL.
    bind = numa_utils.init_threads_binding
    numa_utils.init_threads_binding = lambda **options: bind(numa_index=0, world_size=1)
    pynccl.PyNcclCommunicator = lambda **options: None
    Attention.forward_extend = _reading_windows(Attention.forward_extend)
    Attention.forward_decode = _reading_windows(Attention.forward_decode)
    mha.transfer_kv_direct = _copy_tokens
    pool = mha.MHATokenToKVPoolHost
    pool.__init__ = functools.partialmethod(pool.__init__, pin_memory=False)


_install()
if __name__ == "__main__":
    runpy.run_module("sglang.launch_server", run_name="__main__")
