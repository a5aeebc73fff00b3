"""Keeps LoRA requests apart in LMCache, whose keys leave the adapter out.

Our adapter in LMCache's server sees only those keys. It would give one LoRA adapter's blocks to every other,
and to the plain model, on all hosts. So those requests get a salt that no other engine or adapter has.
"""

import os
import sys
from functools import cache, wraps
from typing import Any

from tensorkeel.engines import identity

_MODULES = (
    "lmcache.integration.vllm.lmcache_mp_metadata",
    "vllm.distributed.kv_transfer.kv_connector.v1.lmcache_mp_connector",
)


def install() -> None:
    """Wraps the making of connectors, since only that imports LMCache."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    make = KVConnectorFactory.create_connector

    def create_connector(*arguments: Any, **options: Any) -> Any:
        connector = make(*arguments, **options)
        for module in filter(None, map(sys.modules.get, _MODULES)):
            if tracker := getattr(module, "LMCacheMPRequestTracker", None):
                _salt(tracker)
        return connector

    KVConnectorFactory.create_connector = staticmethod(create_connector)


@cache
def _salt(tracker: Any) -> None:
    begin, engine = tracker.__init__, os.urandom(16).hex()

    @wraps(begin)
    def __init__(self: Any, request: Any) -> None:
        begin(self, request)
        if lora := request.lora_request:
            self.cache_salt = identity.digest(
                [engine, lora.adapter_id, lora.name, lora.path, request.cache_salt]
            )

    tracker.__init__ = __init__
