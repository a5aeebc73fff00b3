"""The picker, which sees every prompt, speaks in clear to another machine that has shown no credentials.

It has no TLS. A node refuses to listen like that without `--insecure`. Both machines are private network
namespaces.
"""

# Seconds: 5
# Needs: root ip nsenter

import contextlib
import socket
from pathlib import Path

from networked_cluster import Cluster, exit_with
from scene import (
    BINARY,
    spawn,
    within,
)

SETTINGS = b"\x04"
HTTP2_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes(3) + SETTINGS + bytes(5)


def main():
    with Cluster("--initial-hosts=1") as cluster:
        cluster.start("h0")
        cluster.ready("h0")
        endpoints, address = Path(cluster.dir, "endpoints"), (cluster.ip["h0"], 9002)
        endpoints.write_text("127.0.0.1:8000 h0\n")
        flags = f"--endpoints={endpoints}", f"--socket={cluster.socket('h0')}", f"--listen={address[0]}:9002"
        picker = spawn([*cluster.inside("h0"), BINARY, "picker", *flags], f"{cluster.dir}/picker.log")

        def answers():
            with contextlib.suppress(OSError), socket.create_connection(address, 5) as connection:
                connection.sendall(HTTP2_GREETING)
                return connection.recv(9)[3:4] == SETTINGS

        within(lambda: picker.poll() or answers(), 30)
        is_open = bool(answers())
    print("the picker answered a stranger in clear" if is_open else cluster.log("picker"))
    return int(is_open)


if __name__ == "__main__":
    exit_with(main)
