"""Servers as child processes that never outlive us, and HTTP to them on the loopback."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

# Only a failure waits this long.
TIMEOUT_S = 300

OFFLINE_ON_CPU = {
    "CUDA_VISIBLE_DEVICES": "",
    "GLOO_SOCKET_IFNAME": "lo",
    "HF_HUB_OFFLINE": "1",
    "LMCACHE_TRACK_USAGE": "false",
    "OMP_NUM_THREADS": "1",
    "SGLANG_HOST_IP": "127.0.0.1",
    "TOKENIZERS_PARALLELISM": "false",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_HOST_IP": "127.0.0.1",
    "VLLM_NO_USAGE_STATS": "1",
}

# Put before an engine's module. `engines/test` says when engines fork.
ENGINE = [sys.executable, "-m", *(["harness.forking"] if os.environ.get("ENGINES_FORK") else [])]

# Runs a command, and kills its whole process group when it ends or our end of the pipe closes.
_TETHER = 'exec 3<&0; (cat <&3; kill -KILL 0) >/dev/null & "$@" </dev/null; kill -KILL 0'
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_taken_ports: set[int] = set()


class Server:
    """A command that answers HTTP on ``port``. It starts at once; `running` waits for it."""

    health_path = "/health"

    def __init__(self, command: Sequence[object], port: int, environment: Mapping[str, object] = {}) -> None:
        self.port = port
        self._folder = tempfile.TemporaryDirectory(prefix="engine-", ignore_cleanup_errors=True)
        self._log = Path(self._folder.name) / "log"
        variables = {**os.environ, **OFFLINE_ON_CPU, "TMPDIR": self._folder.name, **environment}
        with self._log.open("wb") as log:
            self._process = subprocess.Popen(
                ["sh", "-c", _TETHER, "sh", *map(str, command)],
                env={name: str(value) for name, value in variables.items()},
                cwd=self._folder.name,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    @property
    def log(self) -> str:
        return self._log.read_text(errors="replace")

    def open(self, path: str, body: object = None, headers: Mapping[str, str] = {}) -> Any:
        """A GET, or a POST of ``body`` as JSON."""
        data = None if body is None else json.dumps(body).encode()
        url, headers = f"http://127.0.0.1:{self.port}{path}", {"Content-Type": "application/json", **headers}
        return _OPENER.open(urllib.request.Request(url, data, headers), timeout=TIMEOUT_S)

    def call(self, path: str, body: object = None) -> Any:
        with self.open(path, body) as response:
            return json.load(response)

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def is_ready(self) -> bool:
        assert not self.has_ended(), f"the server ended:\n{self.log[-6000:]}"
        try:
            self.open(self.health_path).close()
        except OSError:
            return False
        return True

    def stop(self) -> None:
        if self._process.stdin.closed:
            return
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.communicate()
        self._folder.cleanup()


@contextmanager
def running(*servers: Server) -> Iterator[Sequence[Any]]:
    """Waits for servers that start side by side, and stops them afterwards."""
    with ExitStack() as stack:
        for server in servers:
            stack.callback(server.stop)
        for server in servers:
            until(server.is_ready)
        try:
            yield servers
        except Exception:
            print(*(server.log[-4000:] for server in servers if server._log.exists()), sep="\n-----\n")
            raise


def until(condition: Callable[[], object]) -> None:
    """Waits for something that another process brings about."""
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.02)


def free_port() -> int:
    """Below the range that the kernel hands out, since an engine takes a while to bind it."""
    for port in range(20000 + os.getpid() % 200 * 50, 32768):
        with socket.socket() as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            if port not in _taken_ports:
                _taken_ports.add(port)
                return port
    raise OSError("no port is free")
