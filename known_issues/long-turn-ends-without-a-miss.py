"""A turn with more keys than one call takes ends early, and says that nothing was missed.

A session has 270,000 blocks, all local. Its turn's `resolve` gives all of them, and its `stream` only
262,144, with `missed == 0` and no error. Another turn, which finds them by keys, resolves 262,144 with
`missed == 0` too. Other calls with that many keys raise `ValueError`. With keys of 256 bytes the limit is
65,536.

Likely cause: `Turn::stream` (crates/client/src/turn/stream.rs) and `stretch` (turn/mod.rs) cut the keys with
`fitting`, and nothing counts those that were cut off.

--control uses 262,144 keys.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(1, "256MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        prompt, session = tk.Keys(keys("long", 262_144 if IS_CONTROL else 270_000)), cache.open("agent")
        for part in (prompt[:200_000], prompt[200_000:]):
            session.append(part, [b"block"] * len(part))

        def accounted(batches):
            try:
                batches = list(batches())
            except ValueError:
                return len(prompt)
            return sum(map(len, batches)) + batches[-1].missed

        streamed = accounted(lambda: cache.turn("agent").stream(prompt).batches())
        by_keys = accounted(lambda: [cache.turn("other").resolve(prompt)])
        print(
            f"of {len(prompt)} keys, given or counted as missed: "
            f"{streamed} by a stream, {by_keys} by a resolve"
        )
        return min(streamed, by_keys) < len(prompt)


if __name__ == "__main__":
    exit_with(main)
