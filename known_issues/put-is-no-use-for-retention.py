"""Under a tenant's retention, a prompt is deleted although a put of it was acknowledged a moment before.

The retention is 5 s. An engine puts a conversation of eight keys, and then its first four five times a
second, as one does that has them in its own cache and so never resolves them. They are deleted with the
rest all the same: a put then wins with a new version.

Cause: a retention goes by whole chains, so `Sessions::note_put_again` in crates/node/src/sessions/usage.rs
counts a repeated put only if it reaches its chain's end, at that chain's home. It would otherwise keep the
rest too, as in `shared-prompt-defeats-retention`.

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
        conversation = keys("prompt", 8)
        cache.put(conversation, [b"first"] * 8)
        prompt, end, last, gaps = conversation[:4], time.monotonic() + 20, None, []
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
