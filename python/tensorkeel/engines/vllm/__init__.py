"""vLLM: a KV connector and a model loader, which vLLM finds through this package's entry point.

The connector has a half in the scheduler, which never calls the layer, and a half in each worker, which calls
it from threads of its own. They talk through what vLLM carries with each step (`messages`).
"""


def register() -> None:
    """Makes ``TensorkeelConnector`` and ``--load-format tensorkeel`` known. vLLM calls this."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
    from vllm.model_executor.model_loader import register_model_loader

    from tensorkeel.engines.vllm import lmcache_salts, stamps
    from tensorkeel.engines.vllm.loader import TensorkeelLoader

    KVConnectorFactory.register_connector(
        "TensorkeelConnector", "tensorkeel.engines.vllm.connector", "TensorkeelConnector"
    )
    register_model_loader("tensorkeel")(TensorkeelLoader)
    stamps.install()
    lmcache_salts.install()
