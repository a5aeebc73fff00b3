"""A tenant's append gets `Full` for a minute, because another host's was refused once and then served.

The tenant has 32 MiB. An append of 20 MiB on host 0 is refused at first, and stored a second or two later.
That session is idle from then on. The same append on host 1 now gets `Full` for about a minute, where the
tenant should evict its own blocks, and a share should follow demand within seconds (N6). This is what is
left of `tenant-on-two-hosts-is-full-for-ever`.

Cause: `History::refused` in crates/node/src/steering/tenants/quotas.rs keeps a refusal for
`REFUSAL_LIFETIME`, even once the call has succeeded, and reports it as wanted.

--control stores the first session before the quota is set, so that it is never refused.
"""

# Seconds: 75
# Needs: nothing

import time

import tensorkeel as tk
from keyed import store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, local_cluster, output_of, require


def wait_to_store(cache, name):
    began = time.monotonic()
    while time.monotonic() - began < 70:
        try:
            store(cache, name, 20, MIB)
            break
        except tk.Full:
            time.sleep(0.5)
    return time.monotonic() - began


def main():
    with local_cluster(4, "128MiB") as cluster:
        first, second = (cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in (0, 1))
        if IS_CONTROL:
            store(first, "first", 20, MIB)
        output_of(cluster, "tenants", "quota", "acme", "--memory", "32MiB")
        time.sleep(2)
        if not IS_CONTROL:
            require(wait_to_store(first, "first") < 10, "the first append was not stored")
        time.sleep(3)
        seconds = wait_to_store(second, "second")
        print(f"the append on host 1 got `Full` for {seconds:.0f} s")
        return int(seconds > 20)


if __name__ == "__main__":
    exit_with(main)
