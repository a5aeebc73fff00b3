"""A rank's read of a session is marked `shed`, although it has no fetch limit and nothing is overloaded.

Cause: ranks/agreement.rs cuts off a version that another rank has not got, and marks that cut as shed.

In the control no block is replaced between the ranks' reads.
"""

# Seconds: 5
# Needs: nothing

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster


def main():
    with local_cluster(1, "16MiB") as cluster:
        client = cluster.connect(0)
        ranks = [client.cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)]
        session = client.cache(NAMESPACE).open("chat")
        session.append([b"prompt", b"key"], [b"pp", b"aa"])
        with ranks[0].read("chat"):
            if not IS_CONTROL:
                session.truncate(1)
                session.append([b"key"], [b"bb"])
            with ranks[1].read("chat") as view:
                print(f"rank 1 gets {len(view)} of 2 blocks, and shed is {view.shed}")
                return int(view.shed)


if __name__ == "__main__":
    exit_with(main)
