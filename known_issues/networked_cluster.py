"""A cluster whose links can be slowed or cut, and whose drives can hang."""

import hashlib
import os
import subprocess
import sys
import tempfile
import traceback

import manual_cluster
import scene
from keyed import block, readable
from scene import BINARY, before_being_killed


class Cluster(manual_cluster.Cluster):
    """Real nodes, each in a network namespace of its own, and one member of etcd."""

    def __init__(self, *flags):
        self.ip, self.frozen = {}, set()
        super().__init__("--memory=128MiB", *flags)

    def prepare(self):
        for path in (os.environ["SCENE"], "/run"):
            sh("mount", "-t", "tmpfs", "scene", path)
        ip(
            [
                "link set lo up",
                "link add lan0 type bridge",
                "addr add 10.78.0.254/24 dev lan0",
                "link set lan0 up",
            ]
        )
        return os.environ["SCENE"], "http://10.78.0.254:2379"

    def inside(self, name):
        if name not in self.ip:
            self.ip[name] = f"10.78.0.{len(self.ip) + 1}"
            ip(
                [
                    f"netns add {name}",
                    f"link add v{name} type veth peer name eth0 netns {name}",
                    f"link set v{name} master lan0 up",
                ]
            )
            ip(["link set lo up", f"addr add {self.ip[name]}/24 dev eth0", "link set eth0 up"], "-n", name)
        return ["nsenter", f"--net=/run/netns/{name}"]

    def line(self, name):
        return [
            *self.inside(name),
            BINARY,
            "node",
            f"--listen={self.ip[name]}:7420",
            "--insecure",
            f"--data-dir={self.dir}/{name}/data",
        ]

    def store(self, host, name, count, size):
        self.cache(host).open(name).append(keys(name, count), [block(key, size) for key in keys(name, count)])

    def found(self, host, name):
        return readable(self.cache(host), name, timeout=60)

    def slow(self, name, rate):
        """Limits a host's link both ways, with a short queue."""
        shape = ["root", "tbf", "rate", rate, "burst", "64k", "latency", "20ms"]
        sh(*self.inside(name), "tc", "qdisc", "replace", "dev", "eth0", *shape)
        sh("tc", "qdisc", "replace", "dev", f"v{name}", *shape)

    def drop(self, name, *rules):
        text = "".join(f"{rule} drop\n" for rule in rules)
        chain = f"chain in {{\ntype filter hook input priority 0;\n{text}}}"
        sh(*self.inside(name), "nft", "-f", "-", input=f"flush ruleset\ntable ip cut {{\n{chain}\n}}\n")

    def cut(self, one, other):
        self.drop(one, f"ip saddr {self.ip[other]}")
        self.drop(other, f"ip saddr {self.ip[one]}")

    def drive(self, name, mib=400):
        """A file system of its own, at `dir/name`."""
        path = f"{self.dir}/{name}"
        os.mkdir(path)
        sh("truncate", "-s", f"{mib}M", f"{path}.img")
        sh("mkfs.ext4", "-q", "-m0", "-b4096", f"{path}.img")
        sh("mount", "-o", "loop,discard", f"{path}.img", path)
        return path

    def freeze(self, name, on=True):
        (self.frozen.add if on else self.frozen.discard)(name)
        sh("fsfreeze", "-f" if on else "-u", f"{self.dir}/{name}")
        if on:
            before_being_killed(self.__exit__)

    def __exit__(self, *_):
        for name in list(self.frozen):
            self.freeze(name, False)


def exit_with(main):
    """Runs `main` in private network, mount and pid namespaces (it needs root), so nothing outlives it."""
    if "SCENE" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="tk-") as folder:
            env = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
            env |= {"SCENE": folder, "NO_COLOR": "1", "GOMAXPROCS": "2"}
            private = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            code = subprocess.call([*private, sys.executable, "-uB", *sys.argv], env=env)
        # `unshare` itself fails with 1, which must not be taken for the bug.
        sys.exit(code - 10 if code >= 10 else 2)
    try:
        scene.exit_with(main)
    except SystemExit as end:
        os._exit(10 + end.code)
    except BaseException:
        traceback.print_exc()
        os._exit(13)


def keys(name, count):
    return [hashlib.sha256(f"{name}/{index}".encode()).digest() for index in range(count)]


def sh(*words, **options):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True, **options).stdout


def ip(lines, *flags):
    sh("ip", *flags, "-batch", "-", input="".join(f"{line}\n" for line in lines))
