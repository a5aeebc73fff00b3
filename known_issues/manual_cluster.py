"""A cluster whose nodes the script starts one by one."""

import json
import os
import shutil
import subprocess
import tempfile

import tensorkeel as tk
from scene import (
    BINARY,
    NAMESPACE,
    etcd_line,
    free_port,
    spawn,
    until,
)


class Cluster:
    """`flags` go to every node. Nothing outlives the `with` block, or this process."""

    def __init__(self, *flags):
        self.flags, self.nodes, self.own_flags, self.clients = flags, {}, {}, {}
        self.dir, self.endpoint = self.prepare()
        peer = f"http://127.0.0.1:{free_port()}"
        self.etcd = spawn(etcd_line(self.dir, self.endpoint, peer), f"{self.dir}/etcd.log")

    def prepare(self):
        """Gives the cluster's folder, and etcd's address."""
        return tempfile.mkdtemp(
            prefix="tk-", dir=os.environ.get("TMPDIR", "/var/tmp")
        ), f"http://127.0.0.1:{free_port()}"

    def line(self, name):
        """The start of a node's command line, which says where it lives."""
        return [BINARY, "node", "--listen=127.0.0.1:0", f"--data-dir={self.dir}/{name}"]

    def start(self, name, *flags):
        """Starts a node, with the flags of its last start unless it is given some."""
        flags = self.own_flags[name] = flags or self.own_flags.get(name, ())
        given = {
            flag.split("=")[0]: flag for flag in (f"--host={name}", "--memory=64MiB", *self.flags, *flags)
        }
        own = f"--name={name}", f"--socket={self.socket(name)}", f"--etcd-endpoints={self.endpoint}"
        self.nodes[name] = spawn([*self.line(name), *own, *given.values()], f"{self.dir}/{name}.log")

    def socket(self, name):
        return f"{self.dir}/{name}.sock"

    def client(self, name):
        if name not in self.clients:
            self.clients[name] = tk.connect(self.socket(name), timeout=5)
        return self.clients[name]

    def cache(self, name, **options):
        return self.client(name).cache(NAMESPACE, **options)

    def is_ready(self, name):
        try:
            return self.client(name).status(timeout=2)["ready"]
        except tk.Error:
            return False

    def ready(self, *names, seconds=60):
        for name in names:
            until(f"{name} is ready", lambda name=name: self.is_ready(name), seconds)

    def signal(self, number, *names):
        for name in names:
            self.nodes[name].send_signal(number)

    def end(self, number, *names):
        """Signals the nodes at once, and returns their exit codes."""
        self.signal(number, *names)
        return [self.nodes[name].wait(60) for name in names]

    def command(self, via, *words):
        return subprocess.run(
            [BINARY, *words, "--socket", self.socket(via)], capture_output=True, text=True, timeout=150
        )

    def forget(self, name):
        subprocess.run(
            [BINARY, "forget", name, "--etcd-endpoints", self.endpoint], check=True, capture_output=True
        )

    def members(self, via):
        return {it["name"]: it for it in json.loads(self.command(via, "status", "--json").stdout)["members"]}

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as log:
            return log.read()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.nodes.values(), self.etcd]:
            process.kill()
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
