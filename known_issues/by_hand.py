"""A cluster whose etcd and nodes are started one by one, for the scripts that roll etcd back."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import tensorkeel as tk
from scene import BINARY, free_port, until

ETCD = shutil.which("etcd", path=f".tools{os.pathsep}{os.environ['PATH']}")


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, hosts):
        self.dir, self.running, self.hosts = Path(tempfile.mkdtemp()), {}, hosts
        self.port, self.peer_port = free_port(), free_port()

    def __exit__(self, *_):
        self.kill(*self.running)
        shutil.rmtree(self.dir)

    def spawn(self, name, *command):
        with open(self.dir / f"{name}.log", "w") as log:
            self.running[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def log(self, name):
        return (self.dir / f"{name}.log").read_text()

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def start_etcd(self, disk):
        client, peer = (f"http://127.0.0.1:{port}" for port in (self.port, self.peer_port))
        flags = [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
        flags += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
        self.spawn("etcd", ETCD, f"--data-dir={self.dir / disk}", f"--initial-cluster=default={peer}", *flags)

        def is_healthy():
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{client}/health") as answer:
                return b"true" in answer.read()

        until("etcd is up", is_healthy)

    def copy_etcd(self, disk, copy):
        self.running["etcd"].send_signal(signal.SIGSTOP)
        shutil.copytree(self.dir / disk, self.dir / copy)
        self.running["etcd"].send_signal(signal.SIGCONT)

    def start_node(self, name, port=None):
        """A client of the node, or None if it has refused etcd."""
        flags = [f"--name={name}", f"--host={name}", "--listen=127.0.0.1:0", "--memory=64MiB"]
        flags += [f"--socket={self.dir / name}.sock", f"--data-dir={self.dir / name}"]
        flags += [f"--etcd-endpoints=127.0.0.1:{port or self.port}", f"--initial-hosts={self.hosts}"]
        self.spawn(name, BINARY, "node", *flags)
        clients = []

        def has_settled():
            with contextlib.suppress(tk.Error):
                clients.append(tk.connect(self.dir / f"{name}.sock", timeout=1))
            has_ended = self.running[name].poll() is not None
            return clients or (has_ended and "refusing the metadata store" in self.log(name))

        until(f"{name} serves or has refused etcd", has_settled, 40)
        return clients[0] if clients else None
