"""The Kubernetes controller undoes a drain that an operator made, while the machine had a taint.

An autoscaler taints a host. An operator drains it too, and is told that it is safe to stop. The autoscaler
then thinks better of it. The controller lets the host take part again, and it gets shards. The
operator, who has given no `--undo`, then switches off a host that is in use.

Cause: a member's record does not say who has drained it.

The API server is a mock on loopback. In the control there is no taint.
"""

# Seconds: 15
# Needs: nothing

import http.server
import json
import subprocess
import threading
import time

from operated_cluster import Cluster
from scene import BINARY, IS_CONTROL, exit_with

TAINTS = {}


class Api(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        nodes = [
            {"metadata": {"name": name}, "spec": {"taints": [{"key": key} for key in keys]}}
            for name, keys in dict(TAINTS).items()
        ]
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"items": nodes}).encode())

    def log_message(self, *_):
        pass


def main():
    api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Api)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    with Cluster(4) as cluster:
        account = cluster.dir / "account"
        cluster.command("certs", account)
        (account / "token").write_text("dummy")
        TAINTS.update({node.name: [] for node in cluster.nodes})
        command = [
            *(
                BINARY,
                "kubernetes",
                "machines",
                f"--server=http://127.0.0.1:{api.server_port}",
                "--interval=300ms",
            ),
            *("--account", account, "--socket", cluster[0].socket, "--etcd-endpoints", cluster.endpoint),
        ]
        controller = subprocess.Popen(command)
        try:
            TAINTS["host-3"] = [] if IS_CONTROL else ["ToBeDeletedByClusterAutoscaler"]
            time.sleep(3)
            print(" ", cluster[0].run("drain", "host-3").stdout.strip())
            TAINTS["host-3"] = []
            time.sleep(10)
        finally:
            controller.kill()
        member = cluster[0].json("status")["members"][3]
    print(
        "without any --undo, "
        f"host-3 has draining={member['draining']} and owns {member['owned_shards']} shards"
    )
    return int(not member["draining"])


if __name__ == "__main__":
    exit_with(main)
