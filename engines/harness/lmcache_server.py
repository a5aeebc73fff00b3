"""LMCache's server, to which vLLM hands its blocks."""

import json
import sys
from collections.abc import Mapping
from pathlib import Path

from harness.process import TIMEOUT_S, Server, free_port

CHUNK_TOKENS = 256


def adapter(socket: Path, **options: object) -> dict[str, object]:
    """The node at ``socket`` as LMCache's second level."""
    return {
        "type": "plugin",
        "module_path": "tensorkeel.engines.lmcache",
        "class_name": "TensorkeelAdapter",
        "adapter_params": {"socket": str(socket), "timeout": TIMEOUT_S / 3, **options},
    }


class Lmcache(Server):
    """One host's server. ``vllm_flags`` attach an engine to it."""

    health_path = "/healthcheck"

    def __init__(self, second_level: Mapping[str, object] | None = None) -> None:
        port, engine_port = free_port(), free_port()
        command = [
            *(sys.executable, "-m", "lmcache.cli.main", "server", "--supported-transfer-mode", "auto"),
            *("--host", "127.0.0.1", "--port", engine_port, "--http-host", "127.0.0.1", "--http-port", port),
            *("--l1-size-gb", 2, "--eviction-policy", "LRU", "--chunk-size", CHUNK_TOKENS),
            *(("--l2-adapter", json.dumps(second_level)) if second_level else ()),
        ]
        self._engine_port = engine_port
        self.vllm_flags = self.flags()
        super().__init__(command, port)

    def flags(self, **options: object) -> list[str]:
        """Those, with further options for the connector."""
        options |= {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": self._engine_port}
        connector = {
            "kv_connector": "LMCacheMPConnector",
            "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
            "kv_role": "kv_both",
            "kv_connector_extra_config": options,
        }
        return ["--kv-transfer-config", json.dumps(connector)]
