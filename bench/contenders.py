#!/usr/bin/env python3
"""The systems that are compared: how each is installed, and how it replays a trace.

contenders.py NAME TRACE [FLAG ..]      installs one, replays the trace and prints the report
"""

import functools
import json
import os
import signal
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PEERS = ROOT / ".tools/peers"
PEER_STREAMS = 4  # Mooncake is slower with one, and with eight
RUN_TIMEOUT_S = 600
KVCR_VERSION = "0.1.1"
MOONCAKE_TUNING = {
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_SLICE_SIZE": "1048576",
    "MC_TCP_LANES_PER_PEER": "16",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}
# For traces with disks. With io_uring its default backend reads past the page cache.
MOONCAKE_OFFLOAD_TUNING = {
    "MOONCAKE_OFFLOAD_USE_URING": "true",
    "MOONCAKE_OFFLOAD_HEARTBEAT_INTERVAL_SECONDS": "1",  # the least, and how often it offloads and promotes
    "MOONCAKE_OFFLOAD_BUCKET_EVICTION_POLICY": "lru",
    "GLOG_minloglevel": "1",  # otherwise it logs every read
}
MOONCAKE_OFFLOAD_FLAGS = [
    "--default_kv_lease_ttl=2000",  # a block that was read cannot be evicted for this many milliseconds
    "--offloading_queue_limit=500000",
    "--offload_cap_ratio=0.8",
    "--promotion_on_hit=true",
    "--promotion_admission_threshold=1",
    "--promotion_max_per_heartbeat=8192",
    "--offload_on_evict=true",
]
# The peers cannot choose their congestion control, and BBR halves a stream's rate over loopback.
CUBIC_LOOPBACK = """set -e; PATH=$PATH:/usr/sbin:/sbin
ip link set lo up
ip route replace local 127.0.0.1 dev lo table local congctl cubic
exec "$@"
"""


@dataclass
class Contender:
    name: str
    version: str
    before_trace: list
    after_trace: list
    environment: dict = field(default_factory=dict)

    def replay(self, trace, log, *flags):
        """Returns the report, or one that holds only an `error`."""
        command = [*private_network(), *self.before_trace, trace, *self.after_trace, *flags]
        with open(log, "w") as errors:
            process = subprocess.Popen(
                command,
                env=os.environ | self.environment,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
                start_new_session=True,
            )
        try:
            output = process.communicate(timeout=RUN_TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            return {"error": f"did not finish within {RUN_TIMEOUT_S} s"}
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGTERM)
                process.wait()
        reports = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        report = reports[-1] if reports else {}
        if process.returncode or not reports:
            report.setdefault("error", f"exit status {process.returncode}, see {log.name}")
        return report


@functools.cache
def private_network():
    """What to put before a command to give it a loopback of its own, with cubic. Needs no root."""
    prefix = ["unshare", "--map-root-user", "--net", "sh", "-c", CUBIC_LOOPBACK, "sh"]
    if subprocess.run(["env", *prefix, "true"], capture_output=True).returncode == 0:
        return prefix
    print("warning: no network namespace with cubic, so the peers may be at half their best", file=sys.stderr)
    return []


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def peer(name, version, environment):
    replayer = [PEERS / "venv/bin/python", ROOT / "bench/replay_peer.py", name]
    return Contender(name, version, replayer, [str(PEER_STREAMS)], environment)


def peer_libraries():
    output_of(ROOT / "bench/install-peers")
    folders = sorted({str(library.parent) for library in (PEERS / "debian").rglob("lib*.so.*")})
    return {"LD_LIBRARY_PATH": ":".join(folders)}


def mooncake():
    """Flags in the caller's MOONCAKE_MASTER_FLAGS come last, and so override ours."""
    flags = " ".join([*MOONCAKE_OFFLOAD_FLAGS, os.environ.get("MOONCAKE_MASTER_FLAGS", "")])
    environment = (
        peer_libraries() | MOONCAKE_TUNING | MOONCAKE_OFFLOAD_TUNING | {"MOONCAKE_MASTER_FLAGS": flags}
    )
    ask = "from importlib.metadata import version; print(version('mooncake-transfer-engine-non-cuda'))"
    return peer("mooncake", output_of(PEERS / "venv/bin/python", "-c", ask), environment)


def kvcr():
    output_of(ROOT / "bench/install-peers")
    # Without their dependencies, which are gigabytes of CUDA that TCP does not need.
    packages = [f"kvcr=={KVCR_VERSION}", "nixl==1.5.0", "nixl-cu12==1.5.0", "msgspec", "pyzmq"]
    output_of(
        PEERS / "venv/bin/pip", "install", "--quiet", "--disable-pip-version-check", "--no-deps", *packages
    )
    return peer("kvcr", KVCR_VERSION, {"UCX_TLS": "tcp,self"})


def redis():
    programs = PEERS / "debian/usr/bin"
    environment = peer_libraries() | {"PATH": f"{programs}:{os.environ['PATH']}"}
    version = output_of(programs / "redis-server", "--version", env=environment).split()[2].removeprefix("v=")
    return peer("redis", version, environment)


def tensorkeel(name, version, source):
    output_of(ROOT / "tools/install-etcd")
    output_of("cargo", "build", "--release", "--package", "tensorkeel", "--target-dir", "target", cwd=source)
    binary, etcd = source / "target/release/tensorkeel", ROOT / ".tools/etcd"
    environment = {"TENSORKEEL_BINARY": str(binary)} | (
        {"TENSORKEEL_ETCD": str(etcd)} if etcd.exists() else {}
    )
    return Contender(name, version, [binary, "bench"], ["--json"], environment)


def head():
    return tensorkeel(
        "head", output_of("git", "describe", "--always", "--dirty", "--exclude=*", cwd=ROOT), ROOT
    )


def baseline():
    """The first version that did the main job, with its own replayer."""
    commit = (ROOT / "bench/BASELINE").read_text().strip()
    source = ROOT / ".tools/baseline" / commit
    if not (source / "Cargo.toml").exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, check=True, stdout=subprocess.PIPE)
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    return tensorkeel("baseline", commit[:7], source)


CONTENDERS = {make.__name__: make for make in (mooncake, kvcr, redis, baseline, head)}

if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in CONTENDERS:
        sys.exit(f"{__doc__}\nNAME is one of {', '.join(CONTENDERS)}.")
    name, trace, *flags = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that the replay is stopped too
    report = CONTENDERS[name]().replay(trace, Path(trace).with_suffix(f".{name}.log"), *flags)
    print(json.dumps(report))
    sys.exit("error" in report)
