"""The example configuration of Envoy, in front of stand-ins for engines that fail with a request in hand."""

import http.server
import shutil
import subprocess
import threading
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest
from harness.process import free_port, running
from harness.routers import Envoy
from support import is_isolated


@contextmanager
def gateway(fail):
    """Whichever engine gets the first request answers with what `fail` returns for its port."""
    asked = []

    class Engine(http.server.BaseHTTPRequestHandler):
        def do_GET(self, status=200):
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            asked.append(self.server.server_port)
            self.do_GET(fail(asked[0]) if len(asked) == 1 else 200)

    with ExitStack() as stack:
        engines = []
        for _ in range(2):
            server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Engine))
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            engines.append(SimpleNamespace(port=server.server_port))
        with running(Envoy(engines, free_port())) as (envoy,):
            yield envoy, asked


def test_a_request_goes_on_from_an_engine_whose_worker_has_died():
    with (
        gateway(lambda _: 500) as (envoy, asked),
        envoy.open("/v1/completions", {"prompt": "a"}, {}) as answer,
    ):
        assert (answer.status, len(set(asked))) == (200, 2)


@pytest.mark.skipif(not is_isolated() or not shutil.which("nft"), reason="needs its own network, and nft")
def test_a_request_goes_on_from_a_host_that_has_fallen_silent():
    def silence(port):
        rules = f"tcp sport {port} drop; tcp dport {port} drop;"
        table = f"table inet dead {{\n chain input {{\n type filter hook input priority 0; {rules}\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        return 200

    try:
        with gateway(silence) as (envoy, asked), envoy.open("/v1/completions", {"prompt": "a"}, {}) as answer:
            assert (answer.status, len(set(asked))) == (200, 2)
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "dead"], check=True)
