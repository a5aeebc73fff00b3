"""A request whose session's shard has lost its owner and a backup is still served from the cache."""

from contextlib import suppress
from itertools import count

import tensorkeel as tk
from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

VICTIMS = (2, 3)


def has_quorum(cache, session):
    with suppress(tk.Unavailable):
        return bool(cache.home(session, timeout=10))
    return False


def test_a_request_is_served_from_the_cache_at_home_and_on_another_host():
    with (
        cluster_of(4) as cluster,
        running(*(Vllm(TINY, cluster.socket(host), connector()) for host in (0, 1))) as (first, second),
    ):
        cache, turns = cluster.connect(0).cache(first.namespaces[0]), {}
        # On a ring of four, at least one of any two hosts has the other as a backup.
        for victim in VICTIMS:
            names = (f"agent {index}" for index in count())
            session = next(name for name in names if cluster.owner_of(cache.namespace, name) == victim)
            turns[session] = first.generate(prompt(session), session).tokens
            first.forget()
            # One backup is sent its entries in batches, and it may be the one that survives.
            for _ in range(200):
                cache.home(session)
        for victim in VICTIMS:
            cluster.pause(victim)
        session = next(name for name in turns if not has_quorum(cache, name))

        for engine in (first, second):
            answer = engine.generate(prompt(session), session)

            assert (answer.tokens, answer.cached_tokens) == (turns[session], 640)
        assert not has_quorum(cache, session)
