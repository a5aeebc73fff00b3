"""In SGLang's buffer mode, one request that names a tenant stops the engine from storing anybody's pages.

E23: SGLang shares pages by their keys. A write of that mode has no node of the tree, so it has no salt, and
`sglang_tenants._after_operation` leaves out all such writes once any request has named a tenant, until the
engine restarts. The control's request has a salt that names none.
"""

# Seconds: 90
# Needs: engines

from harness.models import TINY
from harness.process import running
from harness.sglang_server import Sglang
from scene import IS_CONTROL, exit_with, require, within
from support import cluster_of, prompt


def main():
    flags = ["--hicache-host-memory-mode", "buffer_only"]
    with cluster_of(1) as cluster, running(Sglang(TINY, cluster.socket(0), flags=flags)) as (engine,):
        watch = cluster.connect(0).cache(engine.namespace).watch()

        def stores(name, **options):
            engine.generate(prompt(name), **options)
            is_stored = within(watch.changes, 8)
            while within(watch.changes, 2):
                pass
            return is_stored

        require(stores("before"), "nothing is stored")
        stores("salted", cache_salt="acme" if IS_CONTROL else "tenant:acme")
        stored = sum(stores(f"after {index}") for index in range(2))
    print(f"{stored} of 2 later requests without a salt were stored")
    return int(not stored)


if __name__ == "__main__":
    exit_with(main)
