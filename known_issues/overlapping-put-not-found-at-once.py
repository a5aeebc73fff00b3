"""A key "is found from any host as soon as `put` returns, if it is asked for after the earlier keys of that
put" (docs/semantics.md).

Steps, without any fault: host 0 puts a and b. Host 1 puts b and c, and does not say what they follow. Host 2
at once resolves a, b, c. In the control host 1 says that they follow a. Each is done ten times.

Exits 1 if c is ever missed, 0 if it never is, and 2 if the control misses it.
"""

# Seconds: 5

import sys

import tensorkeel as tk

with tk.LocalCluster(hosts=3, memory="16MiB", metadata_members=1) as cluster:
    clients = [cluster.connect(host) for host in range(3)]

    def misses(name, keys, after):
        count = 0
        for trial in range(10):
            first, second, reader = (client.cache(f"{name}-{trial}") for client in clients)
            first.put([b"a", b"b"], [b"a", b"b"])
            second.put(keys, keys, after=after)
            count += reader.resolve([b"a", b"b", b"c"]).missed
        return count

    control, test = misses("control", [b"b", b"c"], b"a"), misses("test", [b"b", b"c"], None)

print(f"c was missed {test} times in 10, and {control} times in the control")
sys.exit(2 if control else 1 if test else 0)
