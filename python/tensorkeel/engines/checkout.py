"""Folders that stand for a published model, since engines read configuration and tokenizer from disk.

A checkout has a version's small files and a marker in place of its weights. An alias is looked up once, when
the checkout is made, so the ranks of one engine cannot load different versions.

vLLM also looks at weight files outside its loader, and takes their absence for an answer. So a checkout has
the shards' headers, and the weights that lie beside the model's own.
"""

import argparse
import hashlib
import json
import logging
import os
import shutil
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path, PurePosixPath
from typing import Any

import tensorkeel as tk
from tensorkeel._types import StrPath
from tensorkeel.engines import checkout_pruning
from tensorkeel.engines.identity import CHECKOUT_MARKER, WEIGHT_SUFFIXES, cache_dir, digest

# One shard of a large model, on a slow link.
SHARD_TIMEOUT_S = 600
# vLLM learns the tensors' names and dtypes from any `*.safetensors`. No loader can take this one for weights.
_HEADERS = "tensorkeel.headers.safetensors"
_METADATA = "__metadata__"
# A larger file that nothing names is taken for another save of the model.
_SIDE_FILE_BYTES = 64 << 20
_COMPARED_BYTES = 1 << 20


def checkout(client: tk.Client, model: str, version: str = "latest") -> Path:
    """Returns the folder of a version, and has all of that version brought into this node's memory."""
    with _not_served(client.weights(model, version, wait=False, timeout=SHARD_TIMEOUT_S)) as weights:
        _warn_if_stale(model, weights)
        is_stale = weights.stale
        files = {
            name: bytes(weights.shards[name])
            for name in weights.shards
            if Path(name).suffix not in WEIGHT_SUFFIXES
        }
        marker = {"model": model, "version": weights.version, "digest": weights.digest}
        files[CHECKOUT_MARKER] = json.dumps(marker).encode()
        weights.wait(timeout=SHARD_TIMEOUT_S)
        files |= _side_files(weights) | _headers(weights)

    # Named by its contents, because another or a restored cluster may mean something else by a version.
    hashes = {name: hashlib.sha256(data).hexdigest() for name, data in files.items()}
    folder = cache_dir() / "models" / digest(hashes)
    if not folder.exists():
        _write_whole(folder, files)
        if not is_stale:
            checkout_pruning.prune(client, model, folder.parent)
    checkout_pruning.hold(model, folder)
    return folder


def open_weights(client: tk.Client, folder: StrPath) -> tk.Weights:
    """The weights that a checkout stands for. Each tensor can be used as soon as its shard is here."""
    try:
        marker = json.loads((Path(folder) / CHECKOUT_MARKER).read_text())
    except FileNotFoundError:
        raise ValueError(f"{folder} is no checkout: pass what `tensorkeel-checkout MODEL` prints") from None
    checkout_pruning.hold(marker["model"], Path(folder))
    weights = client.weights(marker["model"], marker["version"], wait=False, timeout=SHARD_TIMEOUT_S)
    version = f"{marker['model']}@{weights.version}"
    with ExitStack() as unless_refused:
        unless_refused.enter_context(weights)
        if weights.digest != marker.get("digest"):
            raise ValueError(f"{version} has other contents than {folder}: check it out again")
        if own := next(_own_weights(Path(folder), weights), None):
            raise ValueError(
                f"{folder} has weights of its own, such as {own}, but its {CHECKOUT_MARKER} stands for "
                f"{version}: keep them in a folder without that file and without {_HEADERS}"
            )
        unless_refused.pop_all()
    _warn_if_stale(marker["model"], weights)
    return weights


def indexed_shards(weights: tk.Weights, index: str) -> list[str]:
    """The shards that an index such as ``model.safetensors.index.json`` names."""
    names = json.loads(bytes(weights.shards[index]))["weight_map"].values()
    shards = sorted({str(PurePosixPath(index).parent / name) for name in names})
    if absent := [shard for shard in shards if shard not in weights.shards]:
        raise ValueError(f"tensorkeel cannot load version {weights.version}: it lacks {absent[0]}")
    return shards


def open_tensors(
    client: tk.Client, folder: StrPath, weights: tk.Weights, shards: Sequence[str]
) -> AbstractContextManager[tk.Weights]:
    """Only these ``shards`` of what `open_weights` gave, since a folder may also hold earlier saves."""
    check_shards(weights, shards)
    model = json.loads((Path(folder) / CHECKOUT_MARKER).read_text())["model"]
    reference = f"{weights.version}:{weights.digest}"
    return _not_served(client.weights(model, reference, shards=shards, timeout=SHARD_TIMEOUT_S))


@contextmanager
def _not_served(weights: tk.Weights) -> Iterator[tk.Weights]:
    """Reading them does not make theirs the version that this process has loaded last, which prunes spare."""
    try:
        yield weights
    finally:
        weights._native.release(has_failed=True)


def check_shards(weights: tk.Weights, shards: Sequence[str]) -> None:
    """Raises `ValueError` unless they are safetensors, and agree in the tensors that several have."""
    if not shards or not all(shard.endswith(".safetensors") for shard in shards):
        raise ValueError(f"tensorkeel cannot load version {weights.version}: its model is not in safetensors")
    left_out = {name for name in _top_shards(weights) if name.startswith("tensor-")} - set(shards)
    if left_out and "/" not in shards[0]:
        raise ValueError(
            f"tensorkeel cannot load version {weights.version}: {shards[0]} would hide {min(left_out)}"
        )
    seen: dict[str, tuple[str, object]] = {}
    for shard in shards:
        for name, tensor in _tensors_in(weights.shards[shard]).items():
            other, same = seen.setdefault(name, (shard, tensor))
            if other != shard and same != tensor:
                raise ValueError(
                    f"tensorkeel cannot load version {weights.version}: {other} and {shard} differ in {name}"
                )


@contextmanager
def mirror(folder: Path, weights: tk.Weights) -> Iterator[str]:
    """A temporary folder like the one that was published, in which an engine's own code can choose shards."""
    with tempfile.TemporaryDirectory() as scratch:
        _fill_mirror(folder, weights, Path(scratch))
        yield scratch


def tensor_entries(shard: memoryview) -> tuple[dict[str, Any], memoryview]:
    """What its header says of each tensor, and the bytes that their offsets refer to."""
    header, data = _split(shard)
    header.pop(_METADATA, None)
    return header, data


def hollow(shard: memoryview) -> bytes:
    """A valid file with the metadata of a shard, and with its tensors' names and dtypes. They are empty."""
    header, _ = _split(shard)
    empty = {"shape": [0], "data_offsets": [0, 0]}
    return _as_file({name: it if name == _METADATA else it | empty for name, it in header.items()})


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints a folder that engines accept as a published model.")
    parser.add_argument("model", metavar="MODEL[@VERSION]", help="the version or alias, latest by default")
    parser.add_argument("--socket", help="the node's socket, by default $TENSORKEEL_SOCKET")
    arguments = parser.parse_args()
    model, _, version = arguments.model.partition("@")
    try:
        print(checkout(tk.connect(arguments.socket), model, version or "latest"))
    except (tk.Error, ValueError) as error:
        sys.exit(f"error: {error}")


def _warn_if_stale(model: str, weights: tk.Weights) -> None:
    if weights.stale:
        logging.getLogger("tensorkeel").warning(
            "tensorkeel: etcd did not answer, so %s@%s is what the node last knew. "
            "It may have been deleted, and an alias may have moved on.",
            model,
            weights.version,
        )


def _own_weights(folder: Path, weights: tk.Weights) -> Iterator[str]:
    """The files of weights that are not the version's, as where a trainer has copied a checkout's JSON."""
    for file in sorted(folder.rglob("*")):
        if file.suffix in WEIGHT_SUFFIXES and file.is_file() and not file.name.endswith(_HEADERS):
            name = file.relative_to(folder).as_posix()
            if name not in weights.shards or not _holds(file, weights.shards[name]):
                yield name


def _holds(file: Path, shard: memoryview) -> bool:
    with file.open("rb") as opened:
        pieces = (shard[at : at + _COMPARED_BYTES] for at in range(0, len(shard), _COMPARED_BYTES))
        return all(opened.read(len(piece)) == bytes(piece) for piece in pieces) and not opened.read(1)


def _fill_mirror(root: Path, weights: tk.Weights, scratch: Path) -> None:
    """Links to the checkout's files, and a hollow file for each shard that it lacks."""
    headers = shutil.ignore_patterns(f"*{_HEADERS}")
    shutil.copytree(root.absolute(), scratch, ignore=headers, copy_function=os.symlink, dirs_exist_ok=True)
    for name in weights.shards:
        if name.endswith(".safetensors") and not (file := scratch / name).exists():
            file.parent.mkdir(parents=True, exist_ok=True)
            with suppress(ValueError):  # It is missed if it is needed.
                file.write_bytes(hollow(weights.shards[name]))
    # Tensors that were published by name have a shard each, which transformers finds only through an index.
    named = {file.stem.removeprefix("tensor-"): file.name for file in scratch.glob("tensor-*.safetensors")}
    if named and not (file := scratch / "model.safetensors.index.json").exists():
        file.write_text(json.dumps({"weight_map": named}))
    # vLLM takes an index without metadata, and transformers would not.
    for file in scratch.rglob("*.safetensors.index*.json"):
        with suppress(ValueError, TypeError):
            index = {"metadata": {}} | json.loads(file.read_text())
            file.unlink()
            file.write_text(json.dumps(index))


def _top_shards(weights: tk.Weights) -> list[str]:
    return sorted(name for name in weights.shards if "/" not in name and name.endswith(".safetensors"))


def _side_files(weights: tk.Weights) -> dict[str, bytes]:
    """Weights that an engine reads by itself, such as a Sentence-Transformers module or a task's adapter."""
    named, top = {"adapters"} | _module_folders(weights), _top_shards(weights)

    def is_wanted(path: PurePosixPath) -> bool:
        # These are another save of the model, in Mistral's format.
        if path.suffix not in WEIGHT_SUFFIXES or str(path) in top or path.name.startswith("consolidated"):
            return False
        is_small = len(weights.shards[str(path)]) <= _SIDE_FILE_BYTES
        if len(path.parts) == 1:
            return is_small and bool(top)
        return is_small or any(path.is_relative_to(folder) for folder in named if PurePosixPath(folder).parts)

    return {name: bytes(weights.shards[name]) for name in weights.shards if is_wanted(PurePosixPath(name))}


def _module_folders(weights: tk.Weights) -> set[str]:
    """Those that ``modules.json`` names. The file may be another program's, so what is odd is skipped."""
    if "modules.json" not in weights.shards:
        return set()
    try:
        modules = json.loads(bytes(weights.shards["modules.json"]))
    except ValueError:
        return set()
    modules = modules.get("modules") if isinstance(modules, dict) else modules
    return {
        one["path"]
        for one in (modules if isinstance(modules, list) else [])
        if isinstance(one, dict) and isinstance(one.get("path"), str)
        if not str(one.get("type")).endswith("Transformer")
    }


def _headers(weights: tk.Weights) -> dict[str, bytes]:
    """A file with the headers of all shards at the top, and none of their tensors."""
    tensors: dict[str, Any] = {}
    for name in _top_shards(weights):
        with suppress(ValueError):  # It is refused if it is loaded.
            tensors |= _split(weights.shards[name])[0]
    tensors.pop(_METADATA, None)
    # By such a name vLLM knows to read Mistral's configuration and tokenizer.
    is_mistrals = any(name.startswith("consolidated") for name in _top_shards(weights))
    return {("consolidated." if is_mistrals else "") + _HEADERS: _as_file(tensors)} if tensors else {}


def _as_file(header: dict[str, Any]) -> bytes:
    text = json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text


def _split(shard: memoryview) -> tuple[dict[str, Any], memoryview]:
    """Its header, and its tensors' bytes."""
    start = 8 + int.from_bytes(shard[:8], "little")
    if start > len(shard):
        raise ValueError("tensorkeel cannot load a shard that ends within its header")
    return json.loads(bytes(shard[8:start])), shard[start:]


def _tensors_in(shard: memoryview) -> dict[str, object]:
    """The dtype, shape and bytes of each."""
    header, data = tensor_entries(shard)
    return {name: (it["dtype"], it["shape"], data[slice(*it["data_offsets"])]) for name, it in header.items()}


def _write_whole(folder: Path, files: dict[str, bytes]) -> None:
    folder.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=folder.parent) as private:
        # Unlike the temporary folder, this one has the permissions that the umask gives.
        (draft := Path(private).resolve() / "draft").mkdir()
        for name, data in files.items():
            path = (draft / name).resolve()
            if not path.is_relative_to(draft):
                raise ValueError(f"the shard {name!r} would lie outside its folder")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
        try:
            draft.rename(folder)
        except OSError:
            if not folder.exists():  # Otherwise another process was quicker.
                raise
