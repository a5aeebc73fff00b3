"""The picker goes on answering a revoked caller, on a connection that was open before.

A node cuts a revoked peer off. A gateway's connection can last for ever, and carries any number of new calls.

Cause: `Tls::greet` in crates/picker/src/tls.rs looks at the revocations only after the handshake.
"""

# Seconds: 25
# Needs: nothing

import contextlib
import shutil
import socket
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from scene import BINARY, exit_with, free_port, local_cluster, require, spawn, until

DATA, HEADERS, RESET, SETTINGS, GO_AWAY = 0, 1, 3, 4, 7
ACK, END_STREAM, END_HEADERS = 1, 1, 4
NAME = "node.tensorkeel.internal"
CALL = {
    ":method": "POST",
    ":scheme": "https",
    ":authority": NAME,
    ":path": "/envoy.service.ext_proc.v3.ExternalProcessor/Process",
    "content-type": "application/grpc",
}
# A `ProcessingRequest` with the headers of a request that has no body, in gRPC's framing.
REQUEST = bytes([0, 0, 0, 0, 6, 0x12, 4, 0x0A, 0, 0x18, 1])


class Engine(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200)
        self.end_headers()


class Caller:
    """As much of HTTP/2 as a few calls take."""

    def __init__(self, port, certs):
        context = ssl.create_default_context(cafile=certs / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(certs / "tls.crt", certs / "tls.key")
        context.set_alpn_protocols(["h2"])
        plain = socket.create_connection(("127.0.0.1", port), 10)
        self.connection, self.stream = context.wrap_socket(plain, server_hostname=NAME), -1
        self.answers = self.connection.makefile("rb")
        self.connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0)

    def send(self, kind, flags, stream, body=b""):
        self.connection.sendall(len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body)

    def is_given_an_engine(self):
        self.stream += 2
        fields = (f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in CALL.items())
        with contextlib.suppress(OSError):
            self.send(HEADERS, END_HEADERS, self.stream, "".join(fields).encode())
            self.send(DATA, END_STREAM, self.stream, REQUEST)
            while (head := self.answers.read(9)) and head[3] not in (RESET, GO_AWAY):
                body = self.answers.read(int.from_bytes(head[:3]))
                if head[3] == SETTINGS and head[4] != ACK:
                    self.send(SETTINGS, ACK, 0)
                if head[3] == DATA and int.from_bytes(head[5:]) == self.stream:
                    return b"127.0.0.1:" in body
        return False


def main():
    with local_cluster(1) as cluster, HTTPServer(("127.0.0.1", 0), Engine) as engine:
        threading.Thread(target=engine.serve_forever, daemon=True).start()
        certs, endpoints, port = cluster.dir / "picker-certs", cluster.dir / "endpoints", free_port()
        subprocess.run([BINARY, "certs", certs], check=True, capture_output=True)
        endpoints.write_text(f"127.0.0.1:{engine.server_port} host-0\n")
        gateway = shutil.copytree(certs / "operator", cluster.dir / "gateway")

        def serves_a_new_connection():
            with contextlib.suppress(OSError):
                return Caller(port, gateway).is_given_an_engine()

        line = [BINARY, "picker", f"--endpoints={endpoints}", f"--socket={cluster.socket(0)}"]
        line += [f"--listen=127.0.0.1:{port}", f"--certs={certs / 'node'}"]
        picker = spawn(line, cluster.dir / "picker.log")
        try:
            until("the picker answers", serves_a_new_connection, 20)
            caller = Caller(port, gateway)
            require(caller.is_given_an_engine(), "the caller was not served")

            revoke = [BINARY, "certs", certs, "--revoke", gateway / "tls.crt"]
            subprocess.run(revoke, check=True, capture_output=True)
            shutil.copy(certs / "ca.crl", certs / "node")
            until("new connections are refused", lambda: not serves_a_new_connection())
            time.sleep(20)
            require(picker.poll() is None, "the picker has exited")
            is_served = caller.is_given_an_engine()
        finally:
            picker.kill()
            picker.wait()
    print(f"20 s after the revocation, a new call on the old connection is served: {is_served}")
    return int(is_served)


if __name__ == "__main__":
    exit_with(main)
