"""The sessions of a namespace cannot be listed once their records exceed 32 MiB, and there is no way to ask
for less.

docs/policies.md: a listing "has every session that exists throughout the call". docs/python.md: `ValueError`
is for bad arguments. Long names only make this quicker: with 150 bytes a session it takes about 220,000 of
them.
"""

# Seconds: 5

import sys
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk

SESSIONS = 36_000

with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
    cache = cluster.connect(0).cache("m" * 480)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda it: cache.open(f"{it:0480}") and None, range(SESSIONS)))
    try:
        outcome = len(cache.sessions())
    except (ValueError, tk.Error) as error:
        outcome = repr(error)
print(f"listing {SESSIONS} sessions gave {outcome}")
sys.exit(0 if outcome == SESSIONS else 1)
