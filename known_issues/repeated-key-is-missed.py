"""Keys that were put are found, also by a query that names one twice.

"A key is found from any host as soon as `put` returns, if it is asked for after the earlier keys of that
put", and "`prefix_len(keys)` says what `resolve` would give" (docs/semantics.md).

Steps: host 0 puts a and b. Two seconds later host 1 asks for a, b, a. The control asks for a, b on host 2.

Exits 1 if host 1 finds fewer than three, 0 if it finds all, and 2 if the control fails.
"""

# Seconds: 5

import sys
import time

import tensorkeel as tk

with tk.LocalCluster(hosts=3, memory="16MiB", metadata_members=1) as cluster:
    caches = [cluster.connect(host).cache("m") for host in range(3)]
    caches[0].put([b"a", b"b"], [b"a", b"b"])
    time.sleep(2)
    keys = [b"a", b"b", b"a"]
    counted, found = caches[1].prefix_len(keys), len(caches[1].resolve(keys))
    if len(caches[2].resolve(keys[:2])) != 2:
        print("the control failed")
        sys.exit(2)

print(f"of a, b, a: prefix_len says {counted}, and resolve gives {found}")
sys.exit(0 if counted == found == 3 else 1)
