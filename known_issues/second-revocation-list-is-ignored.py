"""docs/security.md: `ca.crl` "may be DER or PEM", and "a node that gets the new list refuses the holder".

While two authorities are trusted, or with a root and an intermediate one, a PEM file holds one list for each.
The node must obey all of them, or refuse the file. The control has the same two lists in the other order.
"""

# Seconds: 5

import base64
import re
import socket
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path

import tensorkeel as tk


def certs(*args: object) -> None:
    subprocess.run(["target/release/tensorkeel", "certs", *args], check=True, capture_output=True)


def pem(path: Path) -> bytes:
    return b"-----BEGIN X509 CRL-----\n" + base64.encodebytes(path.read_bytes()) + b"-----END X509 CRL-----\n"


with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1, secure=True) as cluster:
    first, second, log = (
        next(cluster.dir.rglob("ca.key")).parent,
        cluster.dir / "second",
        cluster.dir / "host-0.log",
    )
    own = first / "nodes/host-0"
    certs(second)
    certs(second, "--revoke", second / "node/tls.crt")
    (own / "ca.crt").write_bytes((first / "ca.crt").read_bytes() + (second / "ca.crt").read_bytes())
    lists = [pem(second / "ca.crl"), pem(own / "ca.crl")]

    def is_refused(lists: list[bytes]) -> bool:
        (own / "ca.crl").write_bytes(b"".join(lists))
        time.sleep(1.5)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(second / "node/tls.crt", second / "node/tls.key")
        host, port = re.search(r'address="(.+?):(\d+)"', log.read_text()).groups()
        with context.wrap_socket(socket.create_connection((host, int(port)), timeout=5)) as connection:
            # A member is told what is wrong with this greeting. A revoked holder is told only that it is
            # revoked.
            connection.sendall(struct.pack("<I", 4) + b"keel")
            return b"revoked" in connection.recv(1024) or "cannot reload" in log.read_text()

    try:
        control, refused = is_refused(lists), is_refused(lists[::-1])
    except ssl.SSLError:
        control = refused = "cannot reload" in log.read_text()
    if not control:
        print("the control failed")
        sys.exit(2)
print(
    f"a holder that the file's second list revokes "
    f"{'is refused' if refused else 'IS TAKEN FOR A MEMBER, with no warning'}"
)
sys.exit(0 if refused else 1)
