"""Under a tenant's retention, blocks are deleted although a put of them was acknowledged a moment before.

The retention is 5 s, and an engine puts the same four keys five times a second, as one does that has them in
its own cache and so never resolves them. Every five or six seconds they are deleted all the same: a put then
wins with a new version. Had the puts stopped just before, the blocks would have gone at once instead of 5 s
later.

Likely cause: `Prefixes::winners_here` in crates/node/src/prefixes/put.rs answers from the resident chunk, and
calls neither `note_put` nor `note_hit`. So the chain's idle time goes on.

--control resolves the keys after each put.
"""

# Seconds: 25
# Needs: nothing

import time

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, output_of


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE, tenant="acme")
        output_of(cluster, "tenants", "retain", "acme", "5s")
        prompt, end, last, gaps = keys("prompt", 4), time.monotonic() + 20, None, []
        while (began := time.monotonic()) < end:
            versions = cache.put(prompt, [str(began).encode()] * 4)
            if last and versions != last[1] and (gap := time.monotonic() - last[0]) < 2.5:
                gaps.append(round(gap, 2))
            last = began, versions
            if IS_CONTROL:
                cache.resolve(prompt).release()
            time.sleep(0.2)
        print(f"at a retention of 5 s the blocks were deleted {len(gaps)} times, within {gaps} s of a put")
        return bool(gaps)


if __name__ == "__main__":
    exit_with(main)
