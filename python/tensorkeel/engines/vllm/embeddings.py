"""Completes vLLM's hashes of a prompt with embeddings.

They leave out the embeddings' dtype, and the mask that says where a token counts instead. A key of our own
would not do: vLLM's cache would still give a request another's pages, and we would save those under that key.
"""

import hashlib
from functools import cache
from typing import Any

from tensorkeel.engines.vllm import releases


@cache
def install() -> None:
    """Call it in the scheduler's process, before the first request."""
    from vllm.v1.core import kv_cache_utils

    def complete(incomplete: releases.Call, request: Any, start: int, end: int) -> list[tuple[str, bytes]]:
        if not (keys := incomplete(request, start, end)):
            return []
        mask, has_tokens = request.prompt_is_token_ids, request.prompt_token_ids is not None
        counted = bytes(map(bool, mask[start:end])) if mask else has_tokens
        rest = repr([request.prompt_embeds.dtype, counted]).encode()
        # Within the same entry, since routers read these from vLLM's events.
        return [(kind, hashlib.sha256(digest + rest).digest()) for kind, digest in keys]

    releases.replace(kv_cache_utils, "_gen_prompt_embeds_extra_hash_keys", complete)
