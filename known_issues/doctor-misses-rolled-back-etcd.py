"""`doctor` passes a node that cannot start, because etcd has gone backwards or because its port is taken.

docs/monitoring.md: "the command fails if the node could not serve." docs/runbook.md: "When you do not know
what is wrong, begin with `tensorkeel doctor`."

A node runs and is restarted, and etcd is put back to a copy of its disk from before that. Then `doctor` and
`node` are given the same settings. The control is the same before etcd is put back.
"""

# Seconds: 20

import os
import shutil
import socket
import subprocess
import tempfile
import time

from scene import BINARY, NoScene, exit_with, free_port


def main():
    program = os.environ.get("TENSORKEEL_ETCD") or shutil.which("etcd") or os.path.abspath(".tools/etcd")
    client, peer, port = f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}", free_port()
    with tempfile.TemporaryDirectory() as folder:
        settings = [
            "--name=node",
            f"--listen=127.0.0.1:{port}",
            "--memory=32MiB",
            f"--etcd-endpoints={client}",
        ]
        settings += [f"--socket={folder}/node.sock", f"--data-dir={folder}/node"]

        def start_etcd():
            flags = [
                f"--data-dir={folder}/etcd",
                f"--initial-cluster=default={peer}",
                f"--listen-peer-urls={peer}",
            ]
            flags += [f"--initial-advertise-peer-urls={peer}", f"--listen-client-urls={client}"]
            return subprocess.Popen(
                [program, *flags, f"--advertise-client-urls={client}"], env={}, stderr=subprocess.DEVNULL
            )

        def attempt(case):
            """Whether `doctor` passes, and whether the node then runs."""
            time.sleep(3)
            passes = (
                subprocess.run([BINARY, "doctor", *settings], capture_output=True, timeout=30).returncode == 0
            )
            try:
                outcome = subprocess.run(
                    [BINARY, "node", *settings], capture_output=True, text=True, timeout=3
                )
                ending = outcome.stderr.strip().splitlines()[-1][:150]
            except subprocess.TimeoutExpired:
                ending = None
            print(
                f"  {case}: doctor {'passes' if passes else 'fails'}; the node "
                f"{f'ends: {ending}' if ending else 'runs'}"
            )
            return passes, ending is None

        etcd = start_etcd()
        try:
            attempt("first start")
            etcd.kill(), etcd.wait()
            shutil.copytree(f"{folder}/etcd", f"{folder}/old")
            etcd = start_etcd()
            if attempt("control") != (True, True):
                raise NoScene("the control failed")
            with socket.create_server(("127.0.0.1", port)):
                seen = {"port taken": attempt("port taken")}
            etcd.kill(), etcd.wait()
            shutil.rmtree(f"{folder}/etcd")
            os.rename(f"{folder}/old", f"{folder}/etcd")
            etcd = start_etcd()
            seen["etcd went backwards"] = attempt("etcd went backwards")
        finally:
            etcd.kill(), etcd.wait()
    wrong = [case for case, it in seen.items() if it == (True, False)]
    print(f"doctor passed a node that could not start in these cases: {wrong}")
    return 1 if wrong else 0


if __name__ == "__main__":
    exit_with(main)
