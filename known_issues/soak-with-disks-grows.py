"""In the soak with disks a node's heap has grown by 4.8%, where 3% is allowed.

docs/coverage.md: nothing grows in a node under a steady load. The heap then stood still.
"""

# Seconds: 2900

import subprocess
import sys

command = [sys.executable, "-B", "bench/soak.py", "--disk=32", "--minutes=45"]
soak = subprocess.run(command, stderr=subprocess.PIPE, text=True)
verdict = (soak.stderr.strip().splitlines() or ["nothing grew"])[-1]
print(verdict)
sys.exit(0 if soak.returncode == 0 else 1 if "heap" in verdict else 2)
