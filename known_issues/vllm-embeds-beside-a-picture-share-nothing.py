"""A chat request with a picture and a `prompt_embeds` part no longer shares its blocks from that part on with
another vLLM.

Cause: vLLM's renderers/hf.py adds the hashes of `prompt_embeds` after `_process_multimodal` has returned, so
engines/vllm/media.py has not noted them, and `identify_if_noted` mixes in the server's secret. The control
sends text instead.
"""

# Seconds: 90
# Needs: engines

import base64
import io
import json
import os
import tempfile
from pathlib import Path

import torch
from harness.process import running
from harness.vllm_server import Vllm, connector
from PIL import Image
from safetensors.torch import load_file, save_file
from scene import IS_CONTROL, exit_with
from support import cluster_of
from test_vllm_pictures import save_llava


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):

    save_llava(folder := Path(scratch) / "llava")
    # Room for the token that vLLM adds for the embeddings, as real models have.

    config = json.loads((folder / "config.json").read_text())
    size = config["text_config"]["vocab_size"]
    config["text_config"]["vocab_size"] += 63
    (folder / "config.json").write_text(json.dumps(config))
    tensors = load_file(file := folder / "model.safetensors")
    save_file(
        {name: torch.cat([it, it[:63]]) if len(it) == size else it.clone() for name, it in tensors.items()},
        file,
    )
    Image.frombytes("RGB", (64, 64), os.urandom(64 * 64 * 3)).save(picture := io.BytesIO(), "PNG")
    torch.save(torch.randn(8, 128), soft := io.BytesIO())
    first = {"type": "prompt_embeds", "data": base64.b64encode(soft.getvalue()).decode()}
    content = [
        {"type": "text", "text": "Look."} if IS_CONTROL else first,
        {
            "type": "image_url",
            "image_url": {"url": f"data:image/png;base64,{base64.b64encode(picture.getvalue()).decode()}"},
        },
        {"type": "text", "text": "What is this? " * 30},
    ]
    body, cached = {"model": "model", "messages": [{"role": "user", "content": content}], "max_tokens": 2}, []
    with cluster_of(2) as cluster:
        flags = ["--enable-prompt-embeds", "--chat-template", "{{ messages[0].content }}", *connector()]
        with running(*(Vllm(folder, cluster.socket(host), flags) for host in (0, 1))) as engines:
            for engine in engines:
                usage = engine.call("/v1/chat/completions", body)["usage"]
                cached.append((usage["prompt_tokens_details"] or {}).get("cached_tokens") or 0)
                engine.forget()
    print("cached tokens:", cached, "of", usage["prompt_tokens"])
    return int(cached[1] < usage["prompt_tokens"] - 32)


if __name__ == "__main__":
    exit_with(main)
