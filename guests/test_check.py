"""`tensorkeel check` over RDMA, with a whole cluster and its etcd in one guest."""

from collections.abc import Iterator
from pathlib import Path

import image
import pytest
from guest import CORES, Guest, boot
from nodes import BLOCK_BYTES

# The command of `make build`.
OPTIMISED = image.CHECKOUT / ".venv/bin/tensorkeel"
# Eight cannot carry the load. Shards then fall silent for over a second, and the check finds no cause.
PROCESSORS = 24


@pytest.fixture
def large_guest(tmp_path: Path) -> Iterator[Guest]:
    guests = boot(image.build({"tensorkeel": OPTIMISED}, tmp_path), PROCESSORS)
    yield guests[0]
    for guest in guests:
        guest.stop()


@pytest.mark.skipif(CORES < 32, reason="it needs 32 cores")
def test_a_short_check_finds_nothing(large_guest: Guest) -> None:
    before = sum(large_guest.received_by_cards())

    print(large_guest.run("tensorkeel check --seconds 30 --rate 100 --scale 4 --node-arg=--rdma"))

    assert sum(large_guest.received_by_cards()) - before > BLOCK_BYTES
