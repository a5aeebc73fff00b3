"""vLLM's second model runner, which is its default on GPUs. Triton's interpreter runs its kernels."""

from concurrent.futures import ThreadPoolExecutor

from harness.models import TINY
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt, with_triton

AGENTS = [f"agent-{index}" for index in range(4)]


def test_hits_give_the_tokens_of_a_cold_run_also_after_a_crowd_has_run_out_of_pages(tmp_path):
    variables = {"VLLM_USE_V2_MODEL_RUNNER": 1, **with_triton(tmp_path)}
    # Three prompts fit, until they need a seventh page each.
    flags = [*connector(), "--enable-prefix-caching", "--num-gpu-blocks-override", 19]
    flags += ["--max-num-seqs", 4, "--max-num-batched-tokens", 256]

    def ask(agent, **options):
        return engine.generate(prompt(agent, 188), None if options else agent, 10, **options)

    with (
        cluster_of(2) as cluster,
        running(Vllm(TINY, cluster.socket(0), flags, max_tokens=256, environment=variables)) as [engine],
    ):
        assert "Using V2 Model Runner" in engine.log
        cold = [ask(agent, cache_salt="cold").tokens for agent in AGENTS]
        with ThreadPoolExecutor(len(AGENTS)) as pool:
            crowd = [answer.tokens for answer in pool.map(ask, AGENTS)]
        engine.forget()
        warm = list(map(ask, AGENTS))

        assert cold == crowd == [answer.tokens for answer in warm]
        assert [answer.cached_tokens for answer in warm] == [160] * len(AGENTS)
        until(lambda: engine.metric("kv_cache_usage_perc") == 0)
