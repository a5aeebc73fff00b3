"""Rust's tests that need a device, and those of streams and fetches that `make test` runs over TCP."""

import os
import re
import subprocess
from pathlib import Path

import image
import pytest
from guest import Guest

HEADER_TEST = "sys::tests::every_offset_and_constant_is_the_header_s"
# Nothing is packed for RDMA, and no socket holds a payload for a reader that comes too late.
ONLY_TCP = ["numbers_cross_a_slow_link_packed", "a_reader_that_outlasts_its_source_s_timeout"]


def passed(output: str) -> int:
    return int(re.findall(r"test result: ok\. (\d+) passed", output)[0])


def test_the_bindings_match_the_header(programs: dict[str, Path]) -> None:
    command = [programs["verbs_tests"], "--ignored", "--exact", HEADER_TEST]
    environment = {**os.environ, "CPATH": str(image.DEBIAN / "usr/include")}
    assert passed(subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True).stdout) == 1


@pytest.mark.parametrize(
    "suite",
    [
        "verbs_tests queue_pair::",
        "transport_tests rdma::",
        "transport_tests streams::",
        "node_tests store::peer::tests:: " + " ".join(f"--skip {name}" for name in ONLY_TCP),
    ],
    ids=["verbs", "rdma", "streams", "fetches"],
)
def test_over_verbs(guests: list[Guest], suite: str) -> None:
    before = sum(guests[0].received_by_cards())

    output = guests[0].run(f"TENSORKEEL_TEST_RDMA=1 {suite} --include-ignored --test-threads 1")

    assert passed(output) > 0
    assert sum(guests[0].received_by_cards()) > before
