"""docs/runbook.md: after `ca.crl` is copied, "`tensorkeel_revoked_certificates` rises on each node that has
it", and `tensorkeel_certificate_expiry_timestamp_seconds` "shows which nodes have the new one".
docs/security.md allows --http-certs to be the node's own directory.

A node's directory gets a certificate of a new authority before its `ca.crt` has that authority, which the
node rightly refuses. Then a peer is revoked. The node's log, its metrics and its treatment of that peer must
agree.
"""

# Seconds: 5

import re
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tensorkeel as tk

BINARY = Path("target/release/tensorkeel").resolve()


def certs(*args: object) -> None:
    subprocess.run([BINARY, "certs", *args], check=True, capture_output=True)


def ask(address: str, message: bytes, holder: Path) -> bytes:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(holder / "tls.crt", holder / "tls.key")
    host, port = address.split(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=5)) as connection:
        connection.sendall(message)
        return connection.makefile("rb").read() if message.startswith(b"GET") else connection.recv(1024)


with tempfile.TemporaryDirectory() as scratch:
    wrapper = Path(scratch, "tensorkeel")
    wrapper.write_text(
        f'#!/bin/bash\nfor it; do [[ $last == --certs ]] && dir=$it; last=$it; done\nexec {BINARY} "$@" '
        f"--http-certs $dir\n"
    )
    wrapper.chmod(0o755)
    options = {"memory": "16MiB", "metadata_members": 1, "secure": True, "http": "127.0.0.1:0"}
    with tk.LocalCluster(hosts=1, binary=wrapper, **options) as cluster:
        authority, log = next(cluster.dir.rglob("ca.key")).parent, cluster.dir / "host-0.log"
        own, lost, new = authority / "nodes/host-0", authority / "nodes/lost", Path(scratch, "new")
        certs(authority, "--nodes", "lost", "--etcd", "127.0.0.1")
        certs(new)
        for name in ("tls.key", "tls.crt"):
            shutil.copy(new / "node" / name, own)
        certs(authority, "--revoke", lost / "tls.crt")
        time.sleep(2)

        web = cluster.connect(0).status()["url"].removeprefix("https://")
        metrics = ask(web, b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n", lost).decode()
        reported = int(re.search(r"^tensorkeel_revoked_certificates (\d+)", metrics, re.M)[1])
        # A member is told what is wrong with this greeting. A revoked holder is told only that it is revoked.
        answer = ask(re.search(r'address="(.+?)"', log.read_text())[1], struct.pack("<I", 4) + b"keel", lost)
        is_refused, has_logged = b"revoked" in answer, "reloaded" in log.read_text()
print(
    f"logged `reloaded`: {has_logged}; revoked_certificates: {reported}; the revoked holder is refused: "
    f"{is_refused}"
)
sys.exit(1 if (reported or has_logged) and not is_refused else 0)
