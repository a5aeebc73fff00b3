"""What the scripts in this folder share. `test_known_issues.py` says how they are run."""

import ctypes
import hashlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

import tensorkeel as tk

BINARY = os.path.abspath(os.environ.get("TENSORKEEL_BINARY") or ".venv/bin/tensorkeel")
ETCD = os.path.abspath(".tools/etcd") if os.path.exists(".tools/etcd") else "etcd"
IS_CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NAMESPACE = "model@1/bf16/tp0"
KIB, MIB = 1 << 10, 1 << 20
# The scripts are their nodes' operators.
os.environ["TENSORKEEL_ADMIN_OWN_USER"] = "true"


class NoScene(Exception):
    """The steps before the one under test did not go as they should."""


def exit_with(main):
    """Exits with what `main` returns, or with 2 if it did not get as far as the step under test."""
    try:
        sys.exit(main())
    except (NoScene, tk.Error, subprocess.SubprocessError, OSError) as problem:
        print(f"could not set the scene: {problem!r}")
        sys.exit(2)


def block(name, index, size=MIB):
    return hashlib.shake_128(f"{name}/{index}".encode()).digest(size)


def append(session, name, indices, size=MIB):
    session.append([f"{name}/{i}".encode() for i in indices], [block(name, i, size) for i in indices])


def until(what, condition, seconds=60):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise NoScene(f"waited {seconds} s in vain until {what}")
        time.sleep(0.02)


def disk(cluster, host):
    return cluster.connect(host).status()["disk"]


def written(cluster, host):
    until(f"host-{host} has written its chunks", lambda: disk(cluster, host)["queued_bytes"] == 0)


def readable(cluster, host, name):
    """How many blocks of the session a read on this host gives."""
    try:
        with cluster.connect(host).cache(NAMESPACE).read(name) as blocks:
            assert all(b.data == block(name, i, len(b.data)) for i, b in enumerate(blocks)), "wrong bytes"
            return len(blocks)
    except tk.Miss:
        return 0


def push_out(cluster, host, memory_mib):
    """Fills a host's memory with one session and frees that, so that all which was idle there is evicted."""
    cache, name = cluster.connect(host).cache(NAMESPACE), f"filler-{time.monotonic_ns()}"
    session = cache.open(name)
    try:
        for index in range(memory_mib * 4):
            append(session, name, [index], MIB // 4)
    except tk.Full:
        pass
    cache.free(name)


def drain(cluster, host, via, *more):
    """Runs `tensorkeel drain`, and says whether it succeeded."""
    command = [
        BINARY,
        "drain",
        f"host-{host}",
        "--socket",
        str(cluster.socket(via)),
        "--stall-timeout=10s",
        *more,
    ]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    print(f"  drain host-{host} {' '.join(more)}:", (done.stdout or done.stderr).strip().splitlines()[-1])
    return done.returncode == 0


def terminate(cluster, host):
    """Sends SIGTERM, and waits until the node has exited."""
    pid = cluster.pid(host)
    os.kill(pid, signal.SIGTERM)

    def has_exited():
        try:
            with open(f"/proc/{pid}/stat") as stat:
                return stat.read().rsplit(")", 1)[1].split()[0] == "Z"
        except OSError:
            return True

    until(f"host-{host} has exited", has_exited, 40)


def fragments(cluster, hosts):
    return [disk(cluster, host)["fragments"] for host in hosts]


def within(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def bench(*workload):
    """Replays a workload of bench/generate.py. The report is on standard output, as JSON."""
    with tempfile.NamedTemporaryFile() as trace:
        subprocess.run([sys.executable, "-B", "bench/generate.py", *workload], stdout=trace, check=True)
        return subprocess.run([BINARY, "bench", "--json", trace.name], capture_output=True, text=True)


def forget(cluster, host):
    """Runs `tensorkeel forget` for a host that has ended."""
    endpoints = ",".join(cluster.metadata.endpoints)
    command = [BINARY, "forget", f"host-{host}", "--etcd-endpoints", endpoints]
    subprocess.run(command, check=True, capture_output=True)


def require(condition, what):
    if not condition:
        raise NoScene(what)


def local_cluster(hosts, memory="64MiB", **options):
    return tk.LocalCluster(hosts, memory, **{"metadata_members": 1, "binary": BINARY} | options)


def command(cluster, via, *words):
    """Runs a command of `tensorkeel` against a host of a `LocalCluster`."""
    line = [BINARY, *words, "--socket", str(cluster.socket(via))]
    return subprocess.run(line, capture_output=True, text=True, timeout=120)


def output_of(cluster, *words, via=0):
    """What a command prints. It must succeed."""
    done = command(cluster, via, *words)
    require(done.returncode == 0, done.stderr)
    return done.stdout


def spawn(line, log, **options):
    """Starts a process that dies with this thread."""
    prctl = ctypes.CDLL(None).prctl
    with open(log, "a") as output:
        return subprocess.Popen(
            list(map(str, line)),
            stdout=output,
            stderr=output,
            preexec_fn=lambda: prctl(1, signal.SIGKILL),
            **options,
        )


def etcd_line(folder, url, peer):
    """The command line of an etcd with one member."""
    return [
        *(ETCD, f"--data-dir={folder}/etcd", f"--initial-cluster=default={peer}"),
        *(f"--listen-client-urls={url}", f"--advertise-client-urls={url}"),
        *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
    ]


def before_being_killed(undo):
    """Undoes a fault that would outlast the script, if the runner's time is about to end."""
    if deadline := os.environ.get("KNOWN_ISSUES_DEADLINE"):
        timer = threading.Timer(float(deadline) - time.monotonic() - 5, undo)
        timer.daemon = True
        timer.start()
