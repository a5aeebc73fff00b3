"""Without our plugin in vLLM, nothing tells LMCache's server which adapter has computed an object."""

from harness.lmcache_server import Lmcache, adapter
from harness.models import TINY
from harness.process import running, until
from harness.vllm_server import Vllm
from support import cluster_of, prompt
from test_lmcache import stored_bytes
from test_sglang_lora import train


def test_an_adapter_is_kept_apart_without_the_plugin(tmp_path):
    train(tmp_path, seed=1)
    tokens, lora = prompt("no plugin"), ["--enable-lora", "--lora-modules", f"tuned={tmp_path}"]
    with (
        cluster_of(2) as cluster,
        running(*(Lmcache(adapter(cluster.socket(host))) for host in (0, 1))) as servers,
        running(
            *(Vllm(TINY, flags=[*lora, *it.vllm_flags], environment={"VLLM_PLUGINS": ""}) for it in servers)
        ) as (first, second),
    ):
        first.generate(tokens)
        until(lambda: stored_bytes(servers[0]) >= 512 * 4096 or "tensorkeel cannot" in servers[0].log)

        assert second.generate(tokens, model="tuned").cached_tokens == 0
        assert stored_bytes(servers[0]) == 0
