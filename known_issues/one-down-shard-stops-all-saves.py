"""One shard that is down makes an adapter skip its puts to all healthy shards too.

E1 and R6: only what needs the shard should be missed. `Layer.write` has one breaker for all puts, so a
put that waits in vain for its shard opens it for two timeouts, and so does each trial that meets that shard.
The engine is transformers, with a hybrid: no search precedes the put of a checkpoint. Each prompt that it
did not save is offered again through a new `Layer`. The control pauses no host.
"""

# Seconds: 60
# Needs: engines

import time

import torch
from harness.models import WINDOWED
from scene import IS_CONTROL, exit_with, local_cluster, require
from support import prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions
from transformers import AutoModelForCausalLM


def save(sessions, tokens):
    """Whether it was saved, and how long that took."""
    turn = sessions.restore(None, tokens)
    with torch.no_grad():
        sessions.model(torch.tensor([tokens[turn.cached_tokens :]]), past_key_values=turn.cache)
    began = time.monotonic()
    return turn.save(tokens), time.monotonic() - began


def main():
    torch.set_num_threads(1)
    model = AutoModelForCausalLM.from_pretrained(WINDOWED)
    with local_cluster(5) as cluster:
        sessions, skipped = Sessions(model, Layer(cluster.socket(0), 3)), []
        require(save(sessions, prompt("before", 40))[0], "nothing is saved")
        for host in () if IS_CONTROL else (3, 4):
            cluster.pause(host)
        time.sleep(3)
        for index in range(60):
            is_saved, seconds = save(sessions, tokens := prompt(str(index), 40))
            if not is_saved and seconds < 0.5:
                skipped.append(tokens)
            if len(skipped) == 5:
                break
        storable = 0
        for tokens in skipped:
            sessions.layer.close()
            sessions.layer = Layer(cluster.socket(0), 3)
            storable += save(sessions, tokens)[0]
        sessions.layer.close()
    print(f"of {index + 1} prompts {len(skipped)} were skipped, and the shards of {storable} of those are up")
    return int(storable > 1)


if __name__ == "__main__":
    exit_with(main)
