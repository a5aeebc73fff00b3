"""A node whose own certificate has expired ignores a new `ca.crl`, and goes on answering the revoked node.

Cause: `Credentials::load` fails as a whole for an expired certificate, so the reload never reviews the
admissions.

In the control its certificate has not expired.
"""

# Seconds: 25
# Needs: nothing

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with


def main():
    c = Cluster(4)
    c.endpoint, address = f"http://{c.endpoint}", c.endpoint
    certs = c.dir / "certs"
    c.command("certs", certs, "--nodes", "host-1,host-2,host-3")
    c.command("certs", certs, "--nodes", "host-0", "--valid-for", "1h" if IS_CONTROL else "15s")
    for node in c.nodes:
        node.flags += ["--certs", str(certs / "nodes" / node.name)]
        node.settings = node.settings().copy
    c.endpoint = address
    with c:
        revoked = c[1].connect()
        revoked.remains("host-0")
        time.sleep(16)
        c.command("certs", certs, "--revoke", certs / "nodes/host-1/tls.crt")
        time.sleep(5)
        answering = []
        for name in ("host-0", "host-2", "host-3"):
            try:
                revoked.remains(name, timeout=3)
                answering.append(name)
            except tk.Error:
                pass
        print("the revoked node is still answered by", answering)
        return int(bool(answering))


if __name__ == "__main__":
    exit_with(main)
