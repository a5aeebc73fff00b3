"""Every machine that an autoscaler removes stays a member for ever, and a later machine of that name serves
nobody.

The controller drains a machine that has the autoscaler's taint. The machine is then stopped, and its Node
deleted. A drained member never expires, and the controller does nothing about a Node that is gone. So:

- Each removal leaves a member in etcd and in every node's map, also for transient hosts. - `tensorkeel
restart` refuses to run until somebody has forgotten each of them by hand. - A new machine that gets the same
name (on AWS names are addresses) joins as drained, has no taint, and refuses every open, unless the
controller is still the process that saw the old taint.

Likely cause: `reconcile` in crates/tensorkeel/src/commands/kubernetes/machines.rs sets the same mark as an
operator, and `expirable` in crates/catalog/src/expiry.rs spares all that have it.

The API server is a mock on loopback. In the control the machines are removed without the taint, and expire.
"""

# Seconds: 60
# Needs: nothing

import http.server
import json
import shutil
import subprocess
import threading
import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import BINARY, IS_CONTROL, NAMESPACE, exit_with, until, within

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
    with Cluster(4, "--expire-after", "3s") as cluster:
        account = cluster.dir / "account"
        cluster.command("certs", account)
        (account / "token").write_text("dummy")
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
        leavers = [cluster.add(), cluster.add("--transient")]
        TAINTS.update({node.name: [] for node in cluster.nodes})
        controller = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            for node in leavers:
                if not IS_CONTROL:
                    TAINTS[node.name] = ["ToBeDeletedByClusterAutoscaler"]
                    until("it drains", lambda node=node: "draining" in node.get("/readyz")[1])
                time.sleep(2)
                node.stop()
                del TAINTS[node.name]
                shutil.rmtree(node.dir)
            if within(lambda: "tensorkeel_members 4\n" in cluster[0].get("/metrics")[1], 45):
                print("both machines have expired")
                return 0

            restart = cluster[0].run("restart", "--with", "false", "--step-timeout=3s", check=False)
            print("  restart:", restart.stderr.strip())
            controller.kill()
            controller = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            TAINTS[leavers[0].name] = []
            leavers[0].start()
            time.sleep(5)
            try:
                leavers[0].connect().cache(NAMESPACE).open("agent")
            except tk.Error as error:
                print(f"  a new machine of the same name, without a taint: {error!r}")
        finally:
            controller.kill()
    print("machines that the autoscaler has removed are still members after 15 times expire_after")
    return 1


if __name__ == "__main__":
    exit_with(main)
