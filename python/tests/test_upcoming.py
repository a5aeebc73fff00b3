"""What a node has loaded for a wait with ``upcoming`` is given up once the engine has gone."""

import subprocess
import sys
from contextlib import suppress

import pytest
import tensorkeel as tk
from support import MIB, TIMEOUT_S, until

# A host has room for one version.
SAVED, UNFINISHED = b"1" * (10 * MIB), b"2" * (10 * MIB)
HOST = 2
ENGINE = """
import sys, tensorkeel
tensorkeel.connect(sys.argv[1]).weights("policy", "2", upcoming=True, timeout=600)
"""


def interrupt_a_publish_once_it_is_loaded(cluster: tk.LocalCluster) -> None:
    trainer, observer = cluster.connect(0), cluster.connect(HOST)

    def interrupt(stage: str, *_: int) -> None:
        if stage == "committing":
            until(lambda: observer.status()["used_bytes"] >= len(UNFINISHED))
            raise InterruptedError

    trainer.publish("policy", "1", {"w": SAVED}, timeout=TIMEOUT_S)
    with pytest.raises(InterruptedError):
        trainer.publish("policy", "2", {"w": UNFINISHED}, progress=interrupt, timeout=TIMEOUT_S)


def loads_the_saved_version(cluster: tk.LocalCluster) -> bool:
    with suppress(tk.Full), cluster.connect(HOST).weights("policy", "1", timeout=TIMEOUT_S) as weights:
        return bytes(weights.shards["w"]) == SAVED
    return False


def test_a_killed_engines_wait_keeps_no_memory(small_cluster: tk.LocalCluster) -> None:
    with subprocess.Popen([sys.executable, "-c", ENGINE, small_cluster.socket(HOST)]) as engine:
        try:
            interrupt_a_publish_once_it_is_loaded(small_cluster)
        finally:
            engine.kill()

    until(lambda: loads_the_saved_version(small_cluster))
