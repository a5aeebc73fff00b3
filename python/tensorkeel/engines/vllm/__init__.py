"""vLLM: a KV connector and a model loader, which vLLM finds through this package's entry point.

The connector has a half in the scheduler, which never calls the layer, and a half in each worker, which calls
it from threads of its own. They talk through what vLLM carries with each step (`messages`).
"""

from typing import Any


def register() -> None:
    """Makes ``TensorkeelConnector`` and ``--load-format tensorkeel`` known. vLLM calls this.

    It does so whether or not they are used. So a release that they cannot work in ends only those who do.
    """
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
    from vllm.engine.arg_utils import EngineArgs
    from vllm.model_executor.model_loader import register_model_loader

    from tensorkeel.engines.vllm import releases

    try:
        from tensorkeel.engines.vllm import lmcache_salts, stamps
        from tensorkeel.engines.vllm.loader import TensorkeelLoader
    except ImportError as error:
        reason = error

        def refuse_if_used(make: releases.Call, flags: Any, *arguments: Any, **options: Any) -> Any:
            transfer = str(flags.kv_transfer_config)
            if flags.load_format == "tensorkeel" or "TensorkeelConnector" in transfer:
                releases.refuse(reason)
            return make(flags, *arguments, **options)

        releases.replace(EngineArgs, "create_engine_config", refuse_if_used)
        return
    KVConnectorFactory.register_connector(
        "TensorkeelConnector", "tensorkeel.engines.vllm.connector", "TensorkeelConnector"
    )
    register_model_loader("tensorkeel")(TensorkeelLoader)
    stamps.install()
    lmcache_salts.install()
