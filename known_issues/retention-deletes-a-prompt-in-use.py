"""A tenant's retention deletes a put prompt that is being resolved five times a second.

The retention is 5 s. A prompt is put, one turn finds it by its keys and so adopts it, and that session is
freed. From then on no hit counts as a use. About 5 s later the prompt is deleted between two hits on its own
host, with memory nearly empty and no fault.

Likely cause: `Sessions::note_hit` in crates/node/src/sessions/usage.rs renews only the chunk's `last_user`,
and only if that is a chain. The session's equal chunk is the same entry, so the session has become its last
user, and stays so after its free, since `touch_read` names nobody.

--control leaves the turn out.
"""

# Seconds: 10
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, output_of, require


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE, tenant="acme")
        output_of(cluster, "tenants", "retain", "acme", "5s")
        prompt = keys("prompt", 8)
        cache.put(prompt, blocks(prompt))
        if not IS_CONTROL:
            turn = cache.turn("agent")
            turn.append([b"question"], [b"block"], at=count(turn.resolve(prompt)))
            cache.free("agent")

        start = last_hit = time.monotonic()
        while (began := time.monotonic()) < start + 20:
            if count(cache.resolve(prompt)) < len(prompt):
                gap = time.monotonic() - last_hit
                require(gap < 2.5, "this script was held up")
                print(
                    f"at a retention of 5 s the prompt went after {began - start:.1f} s, "
                    f"{gap:.2f} s after a hit"
                )
                return 1
            last_hit = began
            time.sleep(0.2)
        print("the prompt stayed for 20 s of hits")
        return 0


if __name__ == "__main__":
    exit_with(main)
