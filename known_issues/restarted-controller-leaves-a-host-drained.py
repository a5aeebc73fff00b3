"""A host stays drained for good if the Kubernetes controller has restarted while it had a passing taint.

An autoscaler taints a host, and the controller drains it. The controller's pod is replaced, as by an upgrade
or that very scale-down. The new one sees the taint, and then sees it go, but the host never takes part again.

Cause: `must_mark` in crates/tensorkeel/src/commands/kubernetes/machines.rs claims only a drain that this
process has begun, and a member's record does not say who has drained it.

The API server is a mock on loopback. In the control the controller does not restart.
"""

# Seconds: 15
# Needs: nothing

import http.server
import json
import subprocess
import threading
import time

from operated_cluster import Cluster
from scene import BINARY, IS_CONTROL, exit_with, until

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
            TAINTS["host-3"] = ["ToBeDeletedByClusterAutoscaler"]
            until("it is drained", lambda: cluster[0].json("status")["members"][3]["draining"])
            if not IS_CONTROL:
                controller.terminate()
                controller.wait()
                controller = subprocess.Popen(command)
            time.sleep(3)
            TAINTS["host-3"] = []
            time.sleep(10)
        finally:
            controller.kill()
        member = cluster[0].json("status")["members"][3]
    print(f"10 s after its taint has gone, host-3 has draining={member['draining']}")
    return int(member["draining"])


if __name__ == "__main__":
    exit_with(main)
