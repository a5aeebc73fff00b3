"""The Kubernetes controller, against a mock of the API server."""

import contextlib
import http.server
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import tensorkeel as tk

BINARY = str(Path(sys.executable).with_name("tensorkeel"))
TAINT = [{"key": "ToBeDeletedByClusterAutoscaler"}]


class Server(http.server.HTTPServer):
    taints: dict[str, object]
    looks: int


class Api(http.server.BaseHTTPRequestHandler):
    server: Server

    def do_GET(self) -> None:
        taints = dict(self.server.taints)
        nodes = [{"metadata": {"name": name}, "spec": {"taints": it}} for name, it in taints.items()]
        self.server.looks += 1
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"items": nodes}).encode())

    def log_message(self, format: str, *args: object) -> None:
        pass


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 50
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def command(cluster: tk.LocalCluster, *words: str) -> bytes:
    return subprocess.check_output([BINARY, *words, "--json", "--socket", cluster.socket(0)])


def drained(cluster: tk.LocalCluster) -> list[str]:
    return [it["name"] for it in json.loads(command(cluster, "status"))["members"] if it["draining"]]


@contextlib.contextmanager
def controller(cluster: tk.LocalCluster, account: Path, taints: dict[str, object]) -> Iterator[Server]:
    with Server(("127.0.0.1", 0), Api) as api:
        api.taints, api.looks = taints, 0
        threading.Thread(target=api.serve_forever, daemon=True).start()
        line = [BINARY, "kubernetes", "machines", f"--server=http://127.0.0.1:{api.server_port}"]
        line += ["--interval=100ms", f"--account={account}", f"--socket={cluster.socket(0)}"]
        with subprocess.Popen([*line, "--etcd-endpoints", cluster.metadata.endpoints[0]]) as process:
            try:
                yield api
            finally:
                process.kill()
                api.shutdown()


@pytest.fixture
def account(tmp_path: Path) -> Path:
    subprocess.run([BINARY, "certs", tmp_path / "account"], check=True)
    (tmp_path / "account/token").write_text("dummy")
    return tmp_path / "account"


@pytest.fixture
def cluster() -> Iterator[tk.LocalCluster]:
    with tk.LocalCluster(4) as cluster:
        yield cluster


def test_a_controller_undoes_the_drain_of_its_predecessor(cluster: tk.LocalCluster, account: Path) -> None:
    with controller(cluster, account, {"host-3": TAINT}):
        until(lambda: drained(cluster) == ["host-3"])

    with controller(cluster, account, {"host-3": []}):
        until(lambda: not drained(cluster))


@pytest.mark.parametrize("made", ["before", "during"])
def test_an_operators_drain_outlasts_a_taint(cluster: tk.LocalCluster, account: Path, made: str) -> None:
    if made == "before":
        command(cluster, "drain", "host-3")
    with controller(cluster, account, {"host-3": TAINT}) as api:
        until(lambda: drained(cluster) == ["host-3"] and api.looks > 2)
        if made == "during":
            command(cluster, "drain", "host-3")
        api.taints["host-3"] = []
        looks = api.looks
        until(lambda: api.looks > looks + 10)

        assert drained(cluster) == ["host-3"]
