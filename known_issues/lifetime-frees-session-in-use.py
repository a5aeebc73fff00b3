"""A session with a lifetime is freed while an engine reads it, if its home is cut off for that long.

Cause: the shard takes a silent home for an idle one. In the control nothing is cut.
"""

# Seconds: 20
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from keyed import readable, store
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    require,
    within,
)


def main():
    with local_cluster(4, "16MiB") as cluster:
        home, other = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        store(home, "chat", 4, KIB)
        home.expire("chat", 8)
        if not IS_CONTROL:
            cluster.isolate(0)

        def is_freed():
            require(readable(home, "chat") == 4, "its home did not serve it")
            time.sleep(0.5)
            with contextlib.suppress(tk.Unavailable):
                return not other.sessions(timeout=2)

        was_freed = within(is_freed, 90)
    print("the session was freed while in use" if was_freed else "the session stayed")
    return int(was_freed)


if __name__ == "__main__":
    exit_with(main)
