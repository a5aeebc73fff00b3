"""Further nodes for a `LocalCluster`."""

import os
import subprocess

import tensorkeel as tk


class Nodes:
    """Nodes of a local cluster that the script starts itself, for other flags or to see how they exit."""

    def __init__(self, cluster):
        self.cluster, self.processes = cluster, []
        with open(f"/proc/{cluster.pid(0)}/cmdline") as line:
            self.line = line.read().rstrip("\0").split("\0")

    def socket(self, name):
        return self.cluster.dir / f"{name}.sock"

    def log(self, name):
        return (self.cluster.dir / f"{name}.own.log").read_text()

    def start(self, name, *flags, under=()):
        line = [*under, *(word.replace("host-0", name) for word in self.line), *flags]
        with open(self.cluster.dir / f"{name}.own.log", "a") as log:
            self.processes.append(subprocess.Popen(line, stdout=log, stderr=log, start_new_session=True))
        return self.processes[-1]

    def is_ready(self, name):
        try:
            return tk.connect(self.socket(name), timeout=2).status()["ready"]
        except tk.Error:
            return False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, 9)
            process.wait()
