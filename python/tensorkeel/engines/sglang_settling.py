"""Makes the flush that follows an update of SGLang's weights succeed.

SGLang loads first, and then refuses to flush while a batch is listed or a page is in transit. Both are still
so just after a request has ended. It would then serve the new weights over the old weights' pages.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from sglang.srt.managers.io_struct import ContinueGenerationReqInput, PauseGenerationReqInput

# Ranks poll together, so they give up by count and not by their clocks. It is well before SGLang's watchdog.
_POLLS, _POLL_INTERVAL_S = 12_000, 0.01


@contextmanager
def settled(scheduler: Any) -> Iterator[None]:
    """Within it no request holds a page, unless the caller has paused the engine so as to keep them."""
    if is_running := not scheduler.pause_state.paused:
        scheduler.pause_generation(PauseGenerationReqInput(mode="retract"))
    try:
        if scheduler.enable_hierarchical_cache:
            _end_transfers(scheduler.tree_cache)
        yield
    finally:
        if is_running:
            scheduler.continue_generation(ContinueGenerationReqInput(torch_empty_cache=False))


def _end_transfers(cache: Any) -> None:
    for _ in range(_POLLS):
        cache.check_hicache_events()
        for request in list(cache.ongoing_prefetch):
            cache.check_prefetch_progress(request)
        if not cache.transfers_in_flight():
            return
        time.sleep(_POLL_INTERVAL_S)
