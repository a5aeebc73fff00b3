"""A node's spans go through the OpenTelemetry Collector's own receiver, and are read off its viewer."""

import os
import pty
import re
import select
import socket
import subprocess
import termios
import time
from contextlib import contextmanager

import tensorkeel as tk

TRACE, SPAN = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
TRACEPARENT = f"00-{TRACE}-{SPAN}-01"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


class Screen:
    def __init__(self, terminal):
        self._terminal, self._drawn = terminal, b""

    def press(self, keys):
        os.write(self._terminal, keys)

    def wait_for(self, *texts):
        """Only changed cells are drawn, so it makes the viewer draw all again by changing its width."""
        deadline, width = time.monotonic() + 60, 250
        while not all(text.replace(" ", "") in self._text() for text in texts):
            assert time.monotonic() < deadline, self._text()[-8000:]
            if select.select([self._terminal], [], [], 0.3)[0]:
                self._drawn += os.read(self._terminal, 1 << 16)
            else:
                termios.tcsetwinsize(self._terminal, (70, width := width ^ 1))

    def _text(self):
        """Without spaces, since the viewer may move its cursor in their place."""
        return re.sub(rb" |\x1b(\[[0-9;?]*[a-zA-Z]|\(B)", b"", self._drawn).decode(errors="replace")


@contextmanager
def collector(port):
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(ours, (70, 250))
    command = ["setsid", "--ctty", "otel-tui", "--host=127.0.0.1", f"--http={port}", f"--grpc={free_port()}"]
    variables = os.environ | {"TERM": "xterm", "LANG": "C.UTF-8"}
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), theirs)
    with subprocess.Popen([*command, "--disable-internal-metrics"], env=variables, **streams) as process:
        try:
            deadline = time.monotonic() + 60
            while socket.socket().connect_ex(("127.0.0.1", port)):
                assert process.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.1)
            yield Screen(ours)
        finally:
            process.kill()


def test_the_collector_shows_a_request_s_calls_and_waits_in_its_trace():
    port = free_port()
    node_args = [f"--otlp-traces-endpoint=http://127.0.0.1:{port}/v1/traces", "--spare-copies=never"]
    with collector(port) as screen, tk.LocalCluster(2, "64MiB", node_args=node_args) as cluster:
        cluster.connect(0).cache("model").open("agent").append([b"a", b"b"], [bytes(1 << 20)] * 2)

        with cluster.connect(1).cache("model").traced("chatcmpl-7", TRACEPARENT).read("agent") as blocks:
            assert len(blocks) == 2

        screen.wait_for("tensorkeel read", "service.instance.id: host-1")
        screen.press(b"\r")
        screen.wait_for("tensorkeel read", "wait source", f"({TRACE})", f"parent span id: {SPAN}")
        screen.wait_for("gen_ai.request.id: chatcmpl-7", "tensorkeel.blocks.peer: 2")
