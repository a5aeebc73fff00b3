"""The systemd unit makes the folders read-only that node.toml beside it suggests for `cache_dirs`.

`ProtectSystem=strict` leaves only the state and runtime directories writable, and `ReadWritePaths`. The files
are only read.
"""

# Seconds: 1

import json
import re
import sys
from pathlib import Path

unit = Path("deploy/systemd/tensorkeel.service").read_text()
suggested = json.loads(re.search(r"cache_dirs = (\[.*\])", Path("deploy/systemd/node.toml").read_text())[1])
listed = " ".join(re.findall(r"^ReadWritePaths=(.*)", unit, re.MULTILINE)).split()
writable = ["/var/lib/tensorkeel", *(path.lstrip("-+") for path in listed)]
forbidden = [it for it in suggested if not any(Path(it).is_relative_to(path) for path in writable)]
forbidden = forbidden if "\nProtectSystem=strict" in unit else []
print(f"of the suggested cache_dirs, the unit forbids writing to {forbidden}")
sys.exit(1 if forbidden else 0)
