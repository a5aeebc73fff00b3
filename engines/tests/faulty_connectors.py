"""Connectors whose loads go wrong half way, as a failing device's would."""

import torch
from tensorkeel.engines.vllm.connector import TensorkeelConnector


class Failing(TensorkeelConnector):
    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        pages = self._worker._pages
        load = pages.load

        def load_garbage(group, blocks, ids, after):
            load(group, [torch.randn(len(block.data) // 4).view(torch.uint8) for block in blocks], ids, after)
            raise OSError("the load failed")

        pages.load = load_garbage


class FailingSilently(Failing):
    """The control: it runs on what the failed load left, and saves the result."""

    def get_block_ids_with_load_errors(self):
        return set()
