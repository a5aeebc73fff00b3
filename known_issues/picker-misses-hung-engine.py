"""The picker never notices an engine that hangs or has vanished, for as long as its file of endpoints keeps
changing.

docs/routers.md: "It leaves out engines that do not answer".

The engine at a session's home stops answering, and keeps its connections open. Meanwhile another engine is
added to the file or taken from it every 2 s, as during a rollout in a large pool. The control is the same
wait without those changes.
"""

# Seconds: 50

import http.server
import os
import re
import socket
import struct
import subprocess
import tempfile
import threading
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, free_port


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(tag, data):
    return varint(tag << 3 | 2) + varint(len(data)) + data


def frame(kind, flags, stream, data):
    return len(data).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + data


def pick(port, session):
    """Shows the picker a request over ext_proc, and gives the port of its first choice."""
    header = field(1, field(1, b"x-session-id") + field(3, session.encode()))
    message = field(2, field(1, header) + b"\x18\x01")
    headers = {":method": "POST", ":scheme": "http", ":authority": "picker"}
    headers |= {
        ":path": "/envoy.service.ext_proc.v3.ExternalProcessor/Process",
        "content-type": "application/grpc",
    }
    block = "".join(
        f"\0{chr(len(key))}{key}{chr(len(value))}{value}" for key, value in headers.items()
    ).encode()
    with socket.create_connection(("127.0.0.1", port), 5) as connection:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, block))
        connection.sendall(frame(0, 0, 1, struct.pack(">BI", 0, len(message)) + message))
        answer = b""
        while not (found := re.search(rb"127\.0\.0\.1:(\d+)\D", answer)):
            if not (more := connection.recv(65536)):
                raise NoScene("the picker hung up")
            answer += more
        return int(found[1])


def serve(answer):
    """An engine whose /metrics is `answer`. Gives its port."""
    methods = {"do_GET": answer, "log_message": lambda *_: None}
    server = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), type("Engine", (http.server.BaseHTTPRequestHandler,), methods)
    )
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def run(cluster, folder, is_changing):
    hangs = threading.Event()

    def healthy(request):
        request.send_response(200)
        request.end_headers()

    home, other, extra = (
        serve(lambda it: time.sleep(60) if hangs.is_set() else healthy(it)),
        serve(healthy),
        serve(healthy),
    )
    path, port = os.path.join(folder, "endpoints"), free_port()

    def list_engines(*more):
        with open(f"{path}.new", "w") as file:
            file.writelines(
                [f"127.0.0.1:{home} host-0\n", *(f"127.0.0.1:{it} host-1\n" for it in (other, *more))]
            )
        os.replace(f"{path}.new", path)

    list_engines()
    command = [BINARY, "picker", "--endpoints", path, f"--listen=127.0.0.1:{port}", "--namespace", NAMESPACE]
    picker = subprocess.Popen([*command, "--socket", str(cluster.socket(2))], stderr=subprocess.DEVNULL)
    try:
        time.sleep(2.5)
        if pick(port, "agent") != home:
            raise NoScene("the turn did not go home")
        hangs.set()
        for step in range(10):
            if is_changing:
                list_engines(*[extra][step % 2 :])
            time.sleep(2)
        return pick(port, "agent") == home
    finally:
        picker.kill()
        picker.wait()


def main():
    with (
        tk.LocalCluster(memory="32MiB", metadata_members=1, binary=BINARY) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        cluster.connect(0).cache(NAMESPACE).open("agent").append([b"key"], [bytes(1000)])
        if run(cluster, folder, False):
            raise NoScene("the control went to the hung engine")
        is_wrong = run(cluster, folder, True)
    print(
        f"20 s after its engine hung, with a changing file, a turn went to "
        f"{'that engine' if is_wrong else 'another'}"
    )
    return 1 if is_wrong else 0


if __name__ == "__main__":
    exit_with(main)
