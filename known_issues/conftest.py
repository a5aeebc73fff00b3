"""Runs the chosen scripts side by side, and prints what became of each."""

import os
import shutil
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from runner import Outcome, Runner, Script, Verdict

OUTCOMES = pytest.StashKey[dict[str, Future[Outcome]]]()
GIB = 1 << 30


def pytest_addoption(parser):
    parser.addoption("--slow", action="store_true", help="also runs the scripts that take many minutes")
    parser.addoption("--jobs", type=int, help="how many scripts run at once")
    parser.addoption("--budget", type=float, help="the seconds after which all scripts are ended")


@pytest.fixture(scope="session")
def outcomes(request):
    option = request.config.getoption
    scripts: list[Script] = [
        item.callspec.params["script"] for item in request.session.items if "outcomes" in item.fixturenames
    ]
    runner = Runner(
        time.monotonic() + (option("budget") or (7200 if option("slow") else 300)), option("slow")
    )
    with ThreadPoolExecutor(option("jobs") or room_for_jobs()) as pool:
        longest_first = sorted(scripts, key=lambda script: -script.seconds)
        futures = {script.name: pool.submit(runner.run, script) for script in longest_first}
        request.config.stash[OUTCOMES] = futures
        yield futures
        runner.stop()


def pytest_terminal_summary(terminalreporter, config):
    futures = config.stash.get(OUTCOMES, {})
    outcomes = {name: futures[name].result() for name in sorted(futures) if not futures[name].exception()}
    if not outcomes:
        return
    terminalreporter.section("known issues")
    # What has not shown its bug comes last, where it is seen.
    for name, it in sorted(outcomes.items(), key=lambda pair: list(Verdict).index(pair[1].verdict)):
        terminalreporter.line(f"{it.verdict:9} {name} ({it.seconds:.0f} s): {it.last_line}")
    counts = Counter(it.verdict for it in outcomes.values())
    terminalreporter.line(", ".join(f"{verdict}: {count}" for verdict, count in counts.most_common()))


def room_for_jobs():
    """A script mostly waits. Most clusters take under 1 GiB of memory, and less of the drive."""
    memory_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
    by_size = min(memory_kib << 10, shutil.disk_usage("/var/tmp").free) // GIB
    return max(1, min(len(os.sched_getaffinity(0)) * 3 // 4, by_size))
