"""A session with a lifetime is freed once it has not been used for that long (docs/policies.md).

Steps, without any fault: an engine holds a view of a session whose tail is on disk. Its host is drained, the
session is freed, and the drain is undone. The same happens to the next session of that name, which has a
lifetime, and only that one's view ends. In the control both end.

Exits 1 if the second session stays, 0 if it is freed, and 2 if it stays in the control.
"""

# Seconds: 50

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, drain, exit_with, push_out, within, written


def stays(keeps_old_view):
    with tk.LocalCluster(4, "16MiB", disk="64MiB", metadata_members=1, binary=BINARY) as cluster:
        home, other = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))

        def view_of_head(tag):
            session = home.open("agent")
            for index in range(6):
                append(session, tag, [index])
            written(cluster, 0)
            push_out(cluster, 0, 16)
            return session.resolve(limit=1)

        old = view_of_head("first")
        drain(cluster, 0, 1)
        other.free("agent")
        drain(cluster, 0, 1, "--undo")
        time.sleep(1)
        new = view_of_head("second")
        home.expire("agent", 3)
        drain(cluster, 0, 1)
        time.sleep(2)
        new.release()
        if not keeps_old_view:
            old.release()
        return not within(lambda: not other.sessions(), 12)


def main():
    if stays(keeps_old_view=False):
        raise NoScene("it stays in the control too")
    has_stayed = stays(keeps_old_view=True)
    print(f"beside a view of its freed namesake, the session {'stays' if has_stayed else 'is freed'}")
    return int(has_stayed)


exit_with(main)
