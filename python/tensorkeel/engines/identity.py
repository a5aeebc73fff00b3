"""Namespaces that keep a cache away from every engine that would have computed other bytes.

An engine's keys cover only tokens. A model's name or path is no identity either, since the files behind it
change, so weights are known by their contents.
"""

import hashlib
import json
import os
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from importlib import import_module
from os import ST_RDONLY, statvfs
from pathlib import Path

from tensorkeel._types import StrPath
from tensorkeel.engines import descriptions
from tensorkeel.engines.single_flight import single_flight

WEIGHT_SUFFIXES = frozenset({".bin", ".gguf", ".pt", ".pth", ".safetensors"})
# In a checkout, this file stands for the weights. It names a version, and has the digest of its contents.
CHECKOUT_MARKER = "tensorkeel.json"
# An engine's plugin ends its model's name for LMCache with this, and with its weights if it knows them.
LMCACHE_MARK = "##tensorkeel-"
LMCACHE_SPLIT = "##split-among-servers"
"""In place of that mark, it says that the engine's ranks are divided among several servers."""
# Raise it when a release may have stored wrong blocks. Every adapter then misses its stored cache once.
_GENERATION = 2
# What their classes compute follows from a model's files and settings.
_KNOWN_PACKAGES = frozenset(
    {"abc", "accelerate", "builtins", "compressed_tensors", "peft", "sglang", "tensorkeel", "timm", "torch"}
    | {"transformers", "vllm"}
)
_PROCESSOR_FILES = "*processor*.json"
# Beside the configuration, these choose the shards, or decide what is computed from them.
_SETTINGS_FILES = ("*.index*.json", "*quant*.json", "params.json", "*.py", _PROCESSOR_FILES)
_HASHING_THREADS = 8
# A file system's clock is coarse. For this long a file may change again, and keep its time of change.
_TICK_S = 2.0
# Smaller files are hashed every time, which is quicker than waiting for a tick.
_REMEMBERED_BYTES = 16 << 20
_SAMPLES, _SAMPLE_BYTES = 64, 4096
# A process that hashes more slowly than this is taken for paused, and not waited for.
_LEAST_PATIENCE_S, _SLOWEST_BYTES_PER_S = 60, 100e6
_PROCESS = os.urandom(16)


def namespace(
    engine: str,
    weights: str,
    *,
    dtype: object,
    block_tokens: int | None,
    rank: str,
    layout: object,
    model: str = "",
) -> str:
    """A readable name that ends in a digest of all arguments.

    ``layout`` is whatever else decides a block's bytes, in JSON's types or with a stable ``str``.
    ``model`` is only a name for operators, and no part of the result.
    """
    parts = [engine, weights, str(dtype).removeprefix("torch."), f"b{block_tokens or ''}", f"r{rank}"]
    name = "/".join([*(part[:64] for part in parts), digest([_GENERATION, parts, layout])])
    settings = {"engine": engine, "weights": weights, "dtype": parts[2], "block_tokens": block_tokens}
    descriptions.note(
        name, model or weights, settings | (layout if isinstance(layout, dict) else {"layout": layout})
    )
    return name


def weights_at(model: StrPath, revision: str | None = None, config: str = "config.json") -> str:
    """The identity of the weights in a folder, a file, or a repository in Hugging Face's local cache.

    It covers the file ``config`` and its like too, and not where they are. Raises `ValueError` if there are
    none. For weights that an engine has loaded, use `weights_since`.
    """
    path = Path(model)
    if not path.exists():
        path = _downloaded(str(model), revision, config)
    if path.is_file():
        return _hash_files([path])[0][:32]
    if not (files := _weight_files(path)):
        raise ValueError(f"there are no weights in {path}")
    files += _settings_files(path, config)
    return digest([[file.relative_to(path) for file in files], _hash_files(files)])


def stamp(model: StrPath, revision: str | None = None, config: str = "config.json") -> str:
    """Changes whenever a file that `weights_at` reads is touched or replaced. It reads none of them."""
    path = Path(model).absolute()
    try:
        if not path.exists():
            # The engine may still have to fill a repository's folder, so each file has a line of its own.
            folder = _downloaded(str(model), revision, config)
            files = _weight_files(folder) + _settings_files(folder, config)
            return "\n".join([str(folder), *(_stamp_of([(file, file.stat())]) for file in files)])
        stats = _stats(path, config)
    except ValueError:
        return ""
    except OSError:
        return os.urandom(16).hex()  # They are changing right now.
    return _stamp_of(stats)


def weights_since(
    before: str, model: StrPath, revision: str | None = None, config: str = "config.json"
) -> str | None:
    """As `weights_at`, for files that were loaded after `stamp` gave ``before``.

    `None` if they have changed since, because nobody can then tell what was loaded.
    """

    def is_unchanged() -> bool:
        is_first_download = not before and not Path(model).exists()
        return is_first_download or set(before.split("\n")) <= set(stamp(model, revision, config).split("\n"))

    if not is_unchanged():
        return None
    try:
        weights = weights_at(model, revision, config)
    except (OSError, ValueError):
        if is_unchanged():
            raise
        return None
    return weights if is_unchanged() else None


def draft_since(before: str | None, model: str, revision: str | None) -> str | None:
    """As `weights_since`, for a draft model. Its name stands in where its files cannot be told.

    That is no reason to refuse an engine: the pages of another draft cost accepted guesses, and no token.
    """
    with suppress(OSError, ValueError):
        return weights_since(stamp(model, revision) if before is None else before, model, revision)
    return f"{model}@{revision}"


def file_of(repository: str, revision: str | None, name: str) -> str:
    """The identity of one small file of a repository that has been downloaded."""
    return digest((_downloaded(repository, revision, name) / Path(name).name).read_text())


def processor_at(model: StrPath, revision: str | None = None) -> str:
    """The identity of the files that say how a model's pictures and sounds are prepared, if it has any."""
    try:
        path = Path(model) if Path(model).exists() else _downloaded(str(model), revision, "config.json")
        return digest({file.name: file.read_text() for file in path.glob(_PROCESSOR_FILES)})
    except (OSError, ValueError):
        return ""


def settings_at(folder: StrPath, revision: str | None = None) -> str:
    """The identity of the files that say what is computed from a folder's or a repository's weights."""
    with suppress(ValueError):
        folder = folder if Path(folder).exists() else _downloaded(str(folder), revision, "config.json")
    files = [file for file in _settings_files(Path(folder), "config.json") if ".index" not in file.name]
    return digest([[file.name for file in files], _hash_files(files)])


def model_settings(config: dict[str, object]) -> dict[str, object]:
    """A Hugging Face configuration as it is in effect, less where it was read from."""
    return {
        name: model_settings(value) if isinstance(value, dict) else value
        for name, value in config.items()
        if name != "_name_or_path"
    }


def foreign(code: Iterable[type | str]) -> str | None:
    """The first of these classes or modules that is from outside the known libraries.

    It may compute from anything in its process, or change the model. Only a label can stand for that.
    """
    names = (it if isinstance(it, str) else f"{it.__module__}.{it.__qualname__}" for it in code)
    return next((it for it in names if it.partition(".")[0] not in _KNOWN_PACKAGES), None)


def present(**settings: object) -> dict[str, object]:
    """Those that are set. A layout that gains only these keeps its digest wherever none applies."""
    return {name: value for name, value in settings.items() if value}


def digest(value: object) -> str:
    """128 bits of SHA-256, in hexadecimal."""
    return hashlib.sha256(json.dumps(value, sort_keys=True, default=str).encode()).hexdigest()[:32]


def cache_dir() -> Path:
    """Where the adapters keep files that can be made again."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tensorkeel"


def _stamp_of(stats: list[tuple[Path, os.stat_result]]) -> str:
    return digest([[name, it.st_dev, it.st_ino, it.st_size, it.st_ctime_ns] for name, it in stats])


def _stats(path: Path, config: str) -> list[tuple[Path, os.stat_result]]:
    files = [path] if path.is_file() else _weight_files(path) + _settings_files(path, config)
    # A link that was turned away and back leads to the same files, but is another link.
    links = [one for one in (*files, path, *path.parents) if files and one.is_symlink()]
    return [(file, file.stat()) for file in files] + [(link, link.lstat()) for link in links]


def _weight_files(folder: Path) -> list[Path]:
    files = folder.rglob("*")
    return sorted(file for file in files if file.suffix in WEIGHT_SUFFIXES or file.name == CHECKOUT_MARKER)


def _settings_files(folder: Path, config: str) -> list[Path]:
    return sorted({file for pattern in (config, *_SETTINGS_FILES) for file in folder.glob(pattern)})


def _downloaded(repository: str, revision: str | None, config: str) -> Path:
    try:
        hub = import_module("huggingface_hub")
        file = hub.hf_hub_download(repository, config, revision=revision, local_files_only=True)
    except (ImportError, OSError, ValueError) as error:
        raise ValueError(f"the weights of {repository!r} are not on this machine") from error
    return Path(file).parent


def _hash_files(files: list[Path]) -> list[str]:
    """SHA-256 of each. A large one is read only once for as long as it is not touched."""
    stats = {file: file.stat() for file in files}
    large = {file: it for file, it in stats.items() if it.st_size >= _REMEMBERED_BYTES}
    small = [file for file in files if file not in large]
    found = dict(zip(small, _hash_each(small), strict=True))
    if large:
        # The ranks of an engine start together. Two images that are mounted at once differ in their device.
        name = digest(
            [[file, it.st_dev, it.st_ino, it.st_size, it.st_ctime_ns] for file, it in large.items()]
        )
        patience_s = _LEAST_PATIENCE_S + sum(it.st_size for it in large.values()) / _SLOWEST_BYTES_PER_S
        hashes = single_flight(cache_dir() / "hashing" / name, lambda: _hash_each(list(large)), patience_s)
        found.update(zip(large, hashes, strict=True))
    return [found[file] for file in files]


def _hash_each(files: list[Path]) -> list[str]:
    notes = [_note_for(file) for file in files]
    # Timed here, since the clock that stamps the files may be another machine's.
    settled_at = time.monotonic() + _TICK_S
    with ThreadPoolExecutor(_HASHING_THREADS) as pool:
        return list(pool.map(lambda file, note: _hash_file(file, note, settled_at), files, notes))


def _hash_file(path: Path, note: Path | None, settled_at: float) -> str:
    target = path.resolve()
    if note:
        with suppress(OSError):
            if len(known := note.read_text()) == 64:
                return known
        time.sleep(max(0.0, settled_at - time.monotonic()))
    with target.open("rb") as file:
        found = hashlib.file_digest(file, "sha256").hexdigest()
    with suppress(OSError):
        if note and note == _note_for(path):
            note.parent.mkdir(parents=True, exist_ok=True)
            note.write_text(found)
    return found


def _note_for(path: Path) -> Path | None:
    """Where the hash of the file as it is now is remembered, if it is worth that."""
    target = path.resolve()
    # Opening it makes a network file system ask its server afresh.
    with target.open("rb") as file:
        stat = os.fstat(file.fileno())
        if stat.st_size < _REMEMBERED_BYTES:
            return None
        # An image's times are what its builder chose, often the same whole second for every version.
        is_whole = stat.st_ctime_ns % 10**9 == 0
        if is_whole and statvfs(target).f_flag & ST_RDONLY:
            return None
        # A writable overlay passes such times on, and the next process may have another image under it.
        samples = hashlib.sha256(_PROCESS if is_whole else b"")
        for sample in range(1, _SAMPLES + 1):
            file.seek(stat.st_size * sample // _SAMPLES - _SAMPLE_BYTES)
            samples.update(file.read(_SAMPLE_BYTES))
    # Unlike the time of modification, the time of change cannot be set back by a copying tool.
    name = digest([target, stat.st_ino, stat.st_size, stat.st_ctime_ns, samples.hexdigest()])
    return cache_dir() / "hashes" / name
