"""vllm-router, and Envoy with our endpoint picker."""

import json
import os
import re
import signal
import socket
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import yaml

from harness.process import TIMEOUT_S, Server, free_port
from harness.vllm_server import BLOCK_TOKENS

ROUTERS = Path(sys.prefix) / "routers"
ENVOY_EXAMPLE = Path(__file__).parents[2] / "deploy/envoy/envoy.yaml"


class Reply(NamedTuple):
    tokens: list[int]
    cached_tokens: int
    port: int | None
    """The engine's, if the router tells."""


class Router(Server):
    """Something that passes completions on to engines."""

    def generate(
        self, prompt: Sequence[int], session: str | None = None, tokens: int = 4, **options: object
    ) -> Reply:
        """The greedy continuation. The session is named by the header."""
        body = {"model": "model", "prompt": prompt, "max_tokens": tokens, "temperature": 0}
        body |= {"ignore_eos": True, "return_token_ids": True, **options}
        with self.open("/v1/completions", body, {"X-Session-ID": session} if session else {}) as response:
            answer, engine = json.load(response), response.headers["X-Engine"]
        cached = (answer["usage"].get("prompt_tokens_details") or {}).get("cached_tokens") or 0
        return Reply(answer["choices"][0]["token_ids"], cached, engine and int(engine.rpartition(":")[2]))


class Events(NamedTuple):
    """Where an engine publishes."""

    port: int
    replay_port: int
    topic: str

    @property
    def flags(self) -> list[str]:
        """For the engine."""
        config = {"enable_kv_cache_events": True, "topic": self.topic}
        config |= {"endpoint": f"tcp://*:{self.port}", "replay_endpoint": f"tcp://*:{self.replay_port}"}
        return ["--kv-events-config", json.dumps(config), "--prefix-caching-hash-algo", "sha256_cbor"]


class VllmRouter(Router):
    """With the policy ``kv_aware``."""

    def __init__(self, engines: Sequence[Server], events: Sequence[Events]) -> None:
        port, urls = free_port(), [f"http://127.0.0.1:{engine.port}" for engine in engines]
        command = [
            *(sys.executable, "-m", "vllm_router.launch_router", "--policy", "kv_aware"),
            *("--host", "127.0.0.1", "--port", port, "--prometheus-port", free_port()),
            *("--worker-startup-check-interval", 1, "--worker-urls", *urls),
            *("--kv-event-model", "model", "--kv-event-block-size", BLOCK_TOKENS),
        ]
        for url, source in zip(urls, events, strict=True):
            command += ["--kv-event-source", f"{url}=tcp://127.0.0.1:{source.port}"]
            command += ["--kv-event-replay-source", f"{url}=tcp://127.0.0.1:{source.replay_port}"]
            command += ["--kv-event-topic", f"{url}={source.topic}"]
        super().__init__(
            command, port, {"PYTHONPATH": ROUTERS, "RUST_LOG": "info,vllm_router_rs::kv_index=debug"}
        )

    def batches_applied(self, engine: Server) -> int:
        """How many of the engine's batches of events its index has taken in. Only its log tells."""
        log = re.sub(r"\x1b\[[\d;]*m", "", self.log)
        numbers = re.findall(rf"sequence advanced source=\S*:{engine.port}\b.* seq=(\d+)", log)
        return int(numbers[-1]) + 1 if numbers else 0


class Envoy(Router):
    """The example configuration with other ports, after ``edit``. It names the engine in each response."""

    def __init__(
        self, engines: Sequence[Server], picker_port: int, edit: Callable[[Any], object] = lambda _: None
    ) -> None:
        port, text = free_port(), ENVOY_EXAMPLE.read_text().replace("0.0.0.0", "127.0.0.1")
        for old, new in {8080: port, 8001: engines[0].port, 8002: engines[1].port, 9002: picker_port}.items():
            text = text.replace(f"port_value: {old}}}", f"port_value: {new}}}")
        config = yaml.safe_load(text)
        header = {"key": "X-Engine", "value": "%UPSTREAM_REMOTE_ADDRESS%"}
        manager_of(config)["route_config"]["response_headers_to_add"] = [{"header": header}]
        edit(config)
        flags = ("--concurrency", 2, "--disable-hot-restart", "--config-yaml", json.dumps(config))
        super().__init__([ROUTERS / "envoy/_bin/envoy", *flags], port)


def manager_of(config: Any) -> Any:
    """The HTTP connection manager in Envoy's configuration."""
    return config["static_resources"]["listeners"][0]["filter_chains"][0]["filters"][0]["typed_config"]


class Picker(Server):
    """``tensorkeel picker``. A busy machine must not make it give up on a lookup, hence the timeout."""

    def __init__(
        self,
        nodes: dict[int, str],
        socket: Path,
        port: int,
        lookup_s: float = TIMEOUT_S / 3,
        stay_home: bool = False,
    ) -> None:
        self._endpoints = tempfile.NamedTemporaryFile()  # noqa: SIM115
        self.list_engines(nodes)
        command = [
            *("tensorkeel", "picker", "--endpoints", self._endpoints.name, "--socket", socket),
            *("--listen", f"127.0.0.1:{port}", "--lookup-timeout", f"{int(lookup_s * 1000)}ms"),
            *(["--stay-home"] if stay_home else []),
        ]
        super().__init__(command, port)

    def list_engines(self, nodes: dict[int, str]) -> None:
        """By port, the node beside each."""
        Path(self._endpoints.name).write_text(
            "".join(f"127.0.0.1:{at} {node}\n" for at, node in nodes.items())
        )

    def is_ready(self) -> bool:
        assert not self.has_ended(), self.log
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def pause(self) -> None:
        os.killpg(self._process.pid, signal.SIGSTOP)
