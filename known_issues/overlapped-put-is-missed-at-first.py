"""The later keys of a put that has returned are missed, if another put overlapped it just after its miss.

Steps, without any fault: host 1 misses b and c. Host 0 puts a and b. Host 1 puts b and c, and host 2 at once
resolves a, b and c. In the control host 1 has not looked first. Each is done ten times.

Exits 1 if c is ever missed, 0 if it never is, and 2 if the control misses it.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, NoScene, exit_with


def misses(clients, looks_first):
    count = 0
    for trial in range(10):
        first, second, reader = (client.cache(f"model-{looks_first}-{trial}") for client in clients)
        if looks_first:
            second.resolve([b"b", b"c"])
        first.put([b"a", b"b"], [b"a", b"b"])
        second.put([b"b", b"c"], [b"b", b"c"])
        count += reader.resolve([b"a", b"b", b"c"]).missed > 0
    return count


def main():
    with tk.LocalCluster(3, "16MiB", metadata_members=1, binary=BINARY) as cluster:
        clients = [cluster.connect(host) for host in range(3)]
        if not IS_CONTROL and misses(clients, False):
            raise NoScene("the control missed too")
        count = misses(clients, not IS_CONTROL)
    print(f"c was missed {count} times in 10")
    return int(count > 0)


if __name__ == "__main__":
    exit_with(main)
