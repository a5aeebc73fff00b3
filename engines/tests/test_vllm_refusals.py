"""What vLLM will not cache, the connector does not either."""

from harness.models import MLA
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt


def test_nothing_is_shared_where_vllm_has_turned_prefix_caching_off():
    # vLLM does that for this backend, although it is asked for prefix caching.
    flags = ["--attention-backend", "CPU_MLA", "--enable-prefix-caching", *connector()]
    with cluster_of(2) as cluster, running(Vllm(MLA, cluster.socket(0), flags)) as (engine,):
        tokens = prompt("refused", 100)
        engine.generate(tokens, tokens=2)
        engine.forget()

        assert engine.generate(tokens, tokens=2).cached_tokens == 0
        assert cluster.connect(0).status()["blocks"] == 0
        assert "tensorkeel: prefix caching is off" in engine.log
