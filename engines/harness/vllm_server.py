"""vLLM's OpenAI server."""

import json
import re
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import tensorkeel as tk

from harness.process import ENGINE, Server, free_port, until

BLOCK_TOKENS = 32
MAMBA_FLAGS = ["--enable-prefix-caching", "--max-num-batched-tokens", 32, "--max-num-seqs", 4]
"""What Mamba's kernels for the CPU need."""


class Answer(NamedTuple):
    tokens: list[int]
    text: str
    cached_tokens: int
    first_token_s: float


def connector(
    name: str = "TensorkeelConnector", module: str | None = None, role: str = "kv_both", **options: object
) -> list[str]:
    """The flag for a connector."""
    config = {"kv_connector": name, "kv_role": role, "kv_connector_module_path": module}
    config["kv_connector_extra_config"] = options
    return ["--kv-transfer-config", json.dumps(config)]


class Vllm(Server):
    """An engine for the model in a folder, beside the node at ``socket``."""

    def __init__(
        self,
        model: Path,
        socket: Path | None = None,
        flags: Sequence[object] = (),
        *,
        max_tokens: int = 2048,
        cache_bytes: int = 64 << 20,
        environment: Mapping[str, object] = {},
        module: str = "vllm.entrypoints.openai.api_server",
    ) -> None:
        port = free_port()
        command = [
            *(*ENGINE, module),
            *("--model", model, "--served-model-name", "model", "--host", "127.0.0.1", "--port", port),
            *("--dtype", json.loads((model / "config.json").read_text())["dtype"], "--enforce-eager"),
            *("--block-size", BLOCK_TOKENS, "--max-model-len", max_tokens),
            *("--kv-cache-memory-bytes", cache_bytes, "--enable-prompt-tokens-details", *flags),
        ]
        variables = {"TENSORKEEL_SOCKET": socket or "", "VLLM_SERVER_DEV_MODE": 1, **environment}
        super().__init__(command, port, variables)

    @property
    def namespaces(self) -> list[str]:
        """One for each set of ranks that share their records."""
        return sorted(set(re.findall(r"in the namespace (\S+)", self.log)))

    def generate(
        self,
        prompt: Sequence[int],
        session: str | None = None,
        tokens: int = 16,
        on_first_token: Callable[[], object] = lambda: None,
        **options: object,
    ) -> Answer:
        """The greedy continuation."""
        body = {
            **{"model": "model", "prompt": prompt, "session_id": session, "max_tokens": tokens},
            **{"temperature": 0, "ignore_eos": True, "return_token_ids": True},
            **{"stream": True, "stream_options": {"include_usage": True}, **options},
        }
        generated, text, cached, first_token_s = [], "", 0, 0.0
        start = time.perf_counter()
        with self.open("/v1/completions", body) as response:
            for chunk in (json.loads(line[6:]) for line in response if line.startswith(b"data: {")):
                assert "error" not in chunk, f"{chunk}\n{self.log[-6000:]}"
                for choice in chunk["choices"]:
                    if not first_token_s:
                        first_token_s = time.perf_counter() - start
                        on_first_token()
                    generated += choice["token_ids"]
                    text += choice["text"]
                if usage := chunk.get("usage"):
                    cached = (usage.get("prompt_tokens_details") or {}).get("cached_tokens") or 0
        assert generated, self.log[-6000:]
        return Answer(generated, text, cached, first_token_s)

    def forget(self) -> None:
        """Empties vLLM's own prefix cache, once the saves under way are done and no request runs."""
        until(lambda: self.call("/reset_prefix_cache", {})["success"])

    def reload(self, folder: Path) -> None:
        body = {"method": "reload_weights", "kwargs": {"weights_path": str(folder)}}
        self.open("/collective_rpc", body).close()

    @contextmanager
    def paused(self) -> Iterator[None]:
        """Empties vLLM's own cache. Requests under way are computed again afterwards."""
        self.open("/pause?mode=keep&clear_cache=true", {}).close()
        yield
        self.open("/resume", {}).close()

    def switch_to(self, folder: Path) -> None:
        with self.paused():
            self.reload(folder)

    def metric(self, name: str) -> float:
        with self.open("/metrics") as response:
            return sum(map(float, re.findall(rf"^vllm:{name}{{.*}} (\S+)$", response.read().decode(), re.M)))

    def wait_for_session(self, client: tk.Client, session: str, tokens: int) -> None:
        """Until the session holds the whole blocks among so many tokens."""

        def is_saved(namespace: str) -> bool:
            try:
                with client.cache(namespace).read(session) as blocks:
                    return len(blocks) >= tokens // BLOCK_TOKENS and not blocks.stale
            except (tk.Miss, tk.Unavailable):
                return False

        until(lambda: all(map(is_saved, self.namespaces)))
