"""SGLang's server."""

import json
import re
from collections.abc import Sequence
from pathlib import Path

from harness.process import ENGINE, TIMEOUT_S, Server, free_port

PAGE_TOKENS = 32


class Sglang(Server):
    """An engine for the model in a folder, with the node at ``socket`` as its storage."""

    health_path = "/model_info"

    def __init__(
        self,
        model: Path,
        socket: Path,
        zero_copy: bool = True,
        flags: Sequence[object] = (),
        module: str = "tensorkeel.engines.sglang",
        label: str | None = None,
    ) -> None:
        backend = {
            "backend_name": "tensorkeel",
            "module_path": module,
            "class_name": "TensorkeelStorage",
            "interface_v1": int(zero_copy),
            "hicache_storage_pass_prefix_keys": True,
            "label": label,
            "timeout": TIMEOUT_S / 3,
        }
        port = free_port()
        command = [
            *(*ENGINE, "harness.sglang_on_cpu", "--model-path", model),
            *("--host", "127.0.0.1", "--port", port, "--nccl-port", free_port(), "--skip-server-warmup"),
            *("--device", "cpu", "--attention-backend", "torch_native", "--disable-overlap-schedule"),
            *("--dtype", "float32", "--page-size", PAGE_TOKENS, "--max-total-tokens", 4096),
            *("--enable-hierarchical-cache", "--hicache-ratio", 4, "--hicache-write-policy", "write_through"),
            *("--hicache-io-backend", "direct", "--hicache-mem-layout", "layer_first"),
            *("--hicache-storage-prefetch-policy", "wait_complete", "--hicache-storage-backend", "dynamic"),
            *("--hicache-storage-backend-extra-config", json.dumps(backend), *flags),
        ]
        super().__init__(command, port, {"TENSORKEEL_SOCKET": socket})

    @property
    def namespace(self) -> str:
        return re.findall(r"in the namespace (\S+)", self.log)[0]

    def generate(self, prompt: Sequence[int], tokens: int = 16, **options: object) -> tuple[list[int], int]:
        """The greedy continuation, and how many tokens of the prompt were cached."""
        sampling = {"temperature": 0, "max_new_tokens": tokens, "ignore_eos": True}
        answer = self.call("/generate", {"input_ids": prompt, "sampling_params": sampling, **options})
        return answer["output_ids"], answer["meta_info"]["cached_tokens"]
