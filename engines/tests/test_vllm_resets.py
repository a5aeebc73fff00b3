"""vLLM's cache can be reset whatever the connector is doing, so that new weights meet no old block."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from types import SimpleNamespace

import pytest
from harness.models import TINY, TINY_RETRAINED
from harness.process import Server, running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

# The last token of its answer completes a block, which is then being saved.
ROLLOUT = prompt("rollout", 640 + 32 - 8 + 1)
EXECUTORS = ("mp", "uni")


def train(executor):
    """Holds vLLM in its own process, where nothing makes a step between two calls."""
    from vllm import LLM, SamplingParams
    from vllm.config import KVTransferConfig

    labelled = connector("Slow", "faulty_connectors", label="trainer")
    engine = LLM(
        str(TINY),
        **{"dtype": "float32", "enforce_eager": True, "block_size": 32, "max_model_len": 2048},
        kv_cache_memory_bytes=16 << 20,
        distributed_executor_backend=executor,
        kv_transfer_config=KVTransferConfig(**json.loads(labelled[1])),
    )

    def generate(tokens, **options):
        sampling = SamplingParams(max_tokens=8, temperature=0, ignore_eos=True)
        (answer,) = engine.generate([{"prompt_token_ids": tokens, **options}], sampling, use_tqdm=False)
        return list(answer.outputs[0].token_ids), answer.num_cached_tokens

    old, _ = generate(ROLLOUT)
    assert engine.reset_prefix_cache()
    assert generate(ROLLOUT) == (old, 640)
    # It writes a row or one number, which moves no counter, and then takes that back.
    for place in (ROLLOUT[0], (ROLLOUT[0], 77)) if executor == "uni" else ():
        model = engine.llm_engine.model_executor.driver_worker.model_runner.model
        for cached in (0, 640):
            model.model.embed_tokens.weight.data[place].neg_()
            assert engine.reset_prefix_cache()
            assert generate(ROLLOUT)[1] == cached
    generate(prompt("unsaved", len(ROLLOUT)))
    assert engine.reset_prefix_cache(reset_connector=True)
    engine.sleep(level=1)
    engine.wake_up()
    engine.collective_rpc("reload_weights", kwargs={"weights_path": str(TINY_RETRAINED)})
    new, cached = generate(ROLLOUT)
    assert (new, cached) == generate(ROLLOUT, cache_salt="cold")
    assert new != old
    print("has trained", flush=True)


@pytest.fixture(scope="module")
def site():
    with cluster_of(2) as cluster:
        variables = {"TENSORKEEL_SOCKET": cluster.socket(0), "VLLM_ENABLE_V1_MULTIPROCESSING": 0}
        trainers = {it: Server([sys.executable, __file__, it], 0, variables) for it in EXECUTORS}
        nested = connector(
            "MultiConnector", connectors=[json.loads(connector("Held", "faulty_connectors")[1])]
        )
        servers = [
            Vllm(TINY, cluster.socket(1), one) for one in (connector("Slow", "faulty_connectors"), nested)
        ]
        try:
            with running(*servers) as (server, multi):
                yield SimpleNamespace(trainers=trainers, server=server, multi=multi)
        finally:
            for trainer in trainers.values():
                trainer.stop()


def test_a_server_is_reset_right_after_an_answer_and_loses_no_save(site):
    tokens = prompt("answered")
    computed = site.server.generate(tokens, tokens=1)

    assert site.server.call("/reset_prefix_cache", {})["success"]
    assert site.server.generate(tokens, tokens=1)[:3] == (computed.tokens, computed.text, 640)


def test_a_server_is_reset_under_requests_that_load_and_save(site):
    known, enough = [prompt(f"known {index}", 200) for index in range(4)], Event()
    expected = [site.server.generate(tokens).tokens for tokens in known]
    site.server.forget()
    answered = []

    def ask(index):
        while not enough.is_set():
            assert site.server.generate(known[index]).tokens == expected[index]
            site.server.generate(prompt(None, 70), tokens=1)
            answered.append(index)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(ask, index) for index in range(len(known))]
        try:
            for _ in range(5):
                count = len(answered)
                until(lambda: len(answered) > count or any(one.done() for one in clients))  # noqa: B023
                assert site.server.call("/reset_prefix_cache?reset_running_requests=true", {})["success"]
        finally:
            enough.set()
        for client in clients:
            client.result()

    site.server.forget()
    assert site.server.generate(known[0]).cached_tokens == 192


def test_a_multi_connector_is_reset_under_a_load_of_ours(site):
    tokens = prompt("nested")
    computed = site.multi.generate(tokens)
    site.multi.forget()

    with ThreadPoolExecutor() as pool:
        answer = pool.submit(site.multi.generate, tokens)
        until(lambda: "holds a load" in site.multi.log)

        assert site.multi.call("/reset_prefix_cache?reset_running_requests=true", {})["success"]
        assert answer.result().tokens == computed.tokens


@pytest.mark.parametrize("executor", EXECUTORS)
def test_a_trainer_resets_sleeps_and_gets_the_tokens_of_its_new_weights(site, executor):
    trainer = site.trainers[executor]
    until(lambda: trainer.has_ended() or "has trained" in trainer.log)

    assert "has trained" in trainer.log, trainer.log[-6000:]


if __name__ == "__main__":
    train(sys.argv[1])
