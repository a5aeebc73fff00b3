"""Which versions a prune spares for a process that loads with transformers."""

import pytest
import transformers
from support import cluster_of
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.transformers import load


def test_a_load_that_fails_leaves_the_served_version_spared():
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=32, architectures=["LlamaForCausalLM"], **sizes)
    whole = transformers.LlamaForCausalLM(config).state_dict()
    whole["config.json"] = config.to_json_string().encode()
    broken = {name: it for name, it in whole.items() if name != "model.norm.weight"}
    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        for version, files in enumerate([whole, broken, whole, whole], 1):
            client.publish("policy", str(version), files)
        load(client, "policy", "1")

        with pytest.raises(ValueError, match="lacks the tensor"):
            load(client, "policy", "2")
        checkout(client, "policy", "3")

        assert "1" not in client.prune("policy", keep_last=1)
        assert client.weights("policy", "1").version == "1"
