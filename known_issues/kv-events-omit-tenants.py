"""KV events say nothing of a tenant's blocks, so a router that follows them does not know where they are.

Cause: events need each block's tokens, and those of a request with a salt are not stored. The control names
no tenant.
"""

# Seconds: 105
# Needs: engines

import msgspec
import zmq
from harness.models import TINY
from harness.process import free_port, running
from harness.routers import Events
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from scene import (
    IS_CONTROL,
    exit_with,
    require,
    until,
    within,
)
from support import cluster_of, is_isolated, prompt
from vllm.distributed.kv_events import BlockStored, KVEventBatch


def main():
    require(is_isolated(), "the engine would listen on every address of this machine")
    events, salt = Events(free_port(), free_port(), "events"), None if IS_CONTROL else "tenant:acme"
    with (
        cluster_of(2) as cluster,
        running(Vllm(TINY, cluster.socket(0), [*connector(), *events.flags])) as (engine,),
        zmq.Context().socket(zmq.SUB) as subscriber,
    ):
        subscriber.subscribe("")
        subscriber.connect(f"tcp://127.0.0.1:{events.port}")
        announced = []

        def is_announced(tokens):
            while subscriber.poll(200):
                batch = msgspec.msgpack.decode(subscriber.recv_multipart()[-1], type=KVEventBatch)
                stored = (it for it in batch.events if isinstance(it, BlockStored) and it.medium == "CPU")
                announced.extend(it.token_ids[:BLOCK_TOKENS] for it in stored)
            return tokens[:BLOCK_TOKENS] in announced

        def is_heard():
            engine.generate(probe := prompt(None, 100))
            return within(lambda: is_announced(probe), 5)

        until("a plain prompt is announced", is_heard)
        engine.generate(tokens := prompt("tenant", 100), "chat", cache_salt=salt)
        until("it is stored", cluster.connect(0).sessions)
        until("a later prompt is announced", is_heard)
        was_announced = within(lambda: is_announced(tokens), 5)
    print(f"the tenant's blocks are stored, and were {'' if was_announced else 'not '}announced")
    return int(not was_announced)


if __name__ == "__main__":
    exit_with(main)
