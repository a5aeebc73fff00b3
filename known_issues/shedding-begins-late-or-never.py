"""If the engines are short of processor time too, turns take many seconds before any is shed.

docs/overload.md: shedding begins after two seconds, and then no call queues for over a second.

The nodes and the replayer share one core, for the burst of bench/overload.py. Cause: no node sees enough of
its sessions at once to begin, and what waits in an engine's socket is not seen at all.
"""

# Seconds: 90
# Needs: nothing

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from scene import (
    BINARY,
    exit_with,
    require,
)


def main():
    sys.path.insert(0, "bench")
    from overload import write_trace

    with tempfile.TemporaryDirectory() as folder:
        trace, file = Path(folder, "trace"), Path(folder, "turns")
        write_trace(trace, 4000, by_keys=False, seed=1)
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        done = subprocess.run(
            [BINARY, "bench", "--json", "--turns-file", file, trace], capture_output=True, timeout=150
        )
        require(done.stdout, done.stderr)
        turns = [json.loads(line) for line in file.read_text().splitlines()]
    slow = sum(it["longest_call_ms"] > 5000 and not it["shed"] for it in turns)
    shed, failed = (sum(it[what] for it in turns) for what in ("shed", "failed"))
    print(f"of {len(turns)} turns, {failed} failed and {shed} were shed. {slow} had a call of over 5 s")
    return int(slow > 0 and failed > shed)


if __name__ == "__main__":
    exit_with(main)
