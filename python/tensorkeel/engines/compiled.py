"""Lets what vLLM has compiled travel as weights do, so that the replicas of a deployment compile once.

vLLM names each result by its settings and code. An alias names a set of them by all else that they depend on,
so any difference is a miss. They are code, so only an alias is followed: moving one takes an administrator.
"""

import argparse
import io
import os
import platform
import sys
import tempfile
import zipfile
from contextlib import suppress
from importlib.metadata import distributions
from pathlib import Path

import tensorkeel as tk
from tensorkeel.engines.identity import cache_dir, digest

MODEL = "compiled/vllm"
_ARCHIVE = "results.zip"
_AHEAD_OF_TIME = "torch_aot_compile"
_TIMEOUT_S = 60
# The PCI classes of display controllers and of accelerators.
_GPU_CLASSES = ("0x03", "0x12")


def publish(client: tk.Client, name: str) -> int:
    """Saves all of vLLM's results on this machine for the replicas of ``name``, and says how many."""
    root, archive, alias = _root(), io.BytesIO(), _alias(name)
    if not (results := _results(root)):
        raise ValueError(f"vLLM has compiled nothing into {root}: start it first, without --enforce-eager")
    with zipfile.ZipFile(archive, "w", strict_timestamps=False) as packed:
        for file in (file for result in results for file in result.rglob("*") if file.is_file()):
            packed.write(file, file.relative_to(root))
    saved = client.publish(MODEL, os.urandom(16).hex(), {_ARCHIVE: archive.getbuffer()}, timeout=_TIMEOUT_S)
    client.alias(MODEL, alias, saved["reference"], timeout=_TIMEOUT_S)
    return len(results)


def fetch(client: tk.Client, name: str) -> int:
    """Adds the results that this machine lacks, each whole, and says how many. It may raise `tk.Miss`."""
    root, alias, count = _root(), _alias(name), 0
    root.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=root.parent) as draft:
        with client.weights(MODEL, alias, timeout=_TIMEOUT_S) as saved:
            # Any engine may publish a version, also under the name that the alias would have.
            if saved.version == alias or saved.stale:
                raise tk.Miss("no administrator is known to vouch for them")
            zipfile.ZipFile(io.BytesIO(saved.shards[_ARCHIVE])).extractall(draft)
        for result in _results(Path(draft)):
            (target := root / result.relative_to(draft)).parent.mkdir(exist_ok=True)
            with suppress(OSError):  # This machine has its own.
                result.rename(target)
                count += 1
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description="Brings what another replica of vLLM has compiled.")
    parser.add_argument("name", help="your name for the deployment")
    parser.add_argument("--publish", action="store_true", help="saves this machine's, as an administrator")
    parser.add_argument("--socket", help="the node's socket, by default $TENSORKEEL_SOCKET")
    arguments = parser.parse_args()
    action, done = (publish, "published") if arguments.publish else (fetch, "fetched")
    try:
        count = action(tk.connect(arguments.socket, lightly=True), arguments.name)
        print(f"{done} {count} of vLLM's compiled results")
    except (tk.Error, OSError, ValueError) as error:
        if arguments.publish:
            sys.exit(f"error: {error}")
        print(f"vLLM will compile by itself: {error}", file=sys.stderr)


def _root() -> Path:
    return Path(
        os.environ.get("VLLM_CACHE_ROOT") or cache_dir().parent / "vllm", "torch_compile_cache"
    ).expanduser()


def _results(root: Path) -> list[Path]:
    folders = [*root.glob("*"), *root.glob(f"{_AHEAD_OF_TIME}/*")]
    return [it for it in folders if it.is_dir() and it.name != _AHEAD_OF_TIME]


def _alias(name: str) -> str:
    packages = {f"{it.name} {it.version}" for it in distributions()}
    features = {
        it for it in _text(Path("/proc/cpuinfo")).splitlines() if it.startswith(("flags", "Features"))
    }
    devices = [
        it for it in Path("/sys/bus/pci/devices").glob("*") if _text(it / "class").startswith(_GPU_CLASSES)
    ]
    gpus = {_text(it / "vendor") + _text(it / "device") for it in devices}
    system = [sys.version, platform.machine(), platform.libc_ver(), _text(Path("/sys/module/nvidia/version"))]
    # Results refer to each other by whole paths.
    return digest([name, _root().absolute(), system, *map(sorted, (packages, features, gpus))])


def _text(file: Path) -> str:
    try:
        return file.read_text()
    except OSError:
        return ""
