"""The adapters, for an engine whose model is released anew just after it has loaded it.

The model's folder is a link, and a link `draft` beside it takes its place.
"""

from pathlib import Path


def _release(model):
    Path(model).with_name("draft").replace(model)


def __getattr__(name: str):
    if name == "TensorkeelStorage":
        from sglang.srt.runtime_context import get_model
        from tensorkeel.engines.sglang import TensorkeelStorage

        class Storage(TensorkeelStorage):
            def register_mem_pool_host(self, pool):
                _release(get_model().model_path)
                super().register_mem_pool_host(pool)

        return Storage
    if name == "TensorkeelConnector":
        from tensorkeel.engines.vllm.connector import TensorkeelConnector

        class Connector(TensorkeelConnector):
            def register_kv_caches(self, kv_caches):
                _release(self._vllm_config.model_config.model)
                super().register_kv_caches(kv_caches)

        return Connector
    raise AttributeError(name)
