"""Ranks that start together read a model once, and none depends on another's survival."""

import fcntl
import hashlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import MIB, TIMEOUT_S, until
from tensorkeel.engines import identity
from tensorkeel.engines.single_flight import single_flight

RANKS = 8


@pytest.fixture
def arrived(monkeypatch: pytest.MonkeyPatch) -> set[int]:
    """The threads that have asked for a lock. Each has opened the file, so they contend as processes do."""
    threads, flock = set(), fcntl.flock

    def noted(file: Any, operation: int) -> None:
        threads.add(threading.get_ident())
        flock(file, operation)

    monkeypatch.setattr(fcntl, "flock", noted)
    return threads


@pytest.mark.parametrize("is_in_an_image", [False, True])
def test_ranks_that_start_together_read_the_model_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, arrived: set[int], is_in_an_image: bool
) -> None:
    (weights := tmp_path / "model.safetensors").write_bytes(contents := os.urandom(16 * MIB))
    reads, file_digest = [], hashlib.file_digest

    def read_slowly(file: Any, name: str) -> Any:
        reads.append(file)
        until(lambda: RANKS in (len(arrived), len(reads)))
        return file_digest(file, name)

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(hashlib, "file_digest", read_slowly)
    monkeypatch.setattr(identity, "_TICK_S", 0.0)
    if is_in_an_image:
        monkeypatch.setattr(identity, "_note_for", lambda _: None)
    with ThreadPoolExecutor(RANKS) as ranks:
        found = set(ranks.map(identity.weights_at, [weights] * RANKS))

    assert (found, len(reads)) == ({hashlib.sha256(contents).hexdigest()[:32]}, 1)


def test_whoever_comes_later_computes_again_and_no_file_is_left(tmp_path: Path) -> None:
    assert single_flight(tmp_path / "lock", lambda: ["old"], TIMEOUT_S) == ["old"]
    assert single_flight(tmp_path / "lock", lambda: ["new"], TIMEOUT_S) == ["new"]
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("holder", ["fails", "is paused"])
def test_nobody_waits_for_good(tmp_path: Path, arrived: set[int], holder: str) -> None:
    patience_s, waiters = 10 * TIMEOUT_S if holder == "fails" else 0.1, []

    def fail() -> list[str]:
        waiters.append(other.submit(single_flight, tmp_path / "lock", lambda: ["own"], patience_s))
        until(lambda: len(arrived) == 2 if holder == "fails" else waiters[0].done())
        raise MemoryError

    with ThreadPoolExecutor(1) as other, pytest.raises(MemoryError):
        single_flight(tmp_path / "lock", fail, 0)

    assert waiters[0].result() == ["own"]


def test_a_home_that_cannot_be_written_is_no_obstacle(tmp_path: Path) -> None:
    (tmp_path / "home").touch()

    assert single_flight(tmp_path / "home/cache/lock", lambda: ["own"], 0) == ["own"]
