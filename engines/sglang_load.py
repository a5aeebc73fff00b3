"""How long SGLang's controller takes to load a context from the local node into its host pool.

    engines/run engines/sglang_load.py [PAGES [LAYERS [BYTES]]]

A page has keys and values of so many bytes in each layer. By default that is 1.6 GB in pages of 20 MiB.
"""

import gc
import sys
import time
from contextlib import closing
from unittest.mock import patch

import tensorkeel as tk
import torch
from sglang.srt.mem_cache.hicache_storage import PoolName
from sglang.srt.plugins.hook_registry import HookRegistry
from tensorkeel.engines import sglang_operations, sglang_variations
from test_sglang_pools import Engine, conversation, paged

pages, layers, size = [*map(int, sys.argv[1:]), *[77, 80, 128 << 10][len(sys.argv) - 1 :]]
torch.set_num_threads(1)
sglang_operations.register()
HookRegistry.apply_hooks()
gc.freeze()  # As SGLang does once it has started.
for layout in ("layer_first", "page_first"):
    pool, hashes = paged(pages, 2 * layers, size, layout), conversation(pages)
    with (
        tk.LocalCluster(1, "3GiB", metadata_members=1) as cluster,
        patch.object(sglang_variations, "record_of_each_token", lambda: None),
        closing(Engine(cluster.socket(0), "model", {PoolName.KV: pool})) as engine,
    ):
        start = time.perf_counter()
        engine.store(hashes)
        took = time.perf_counter() - start
        print(f"{layout}: {pages * 2 * layers * size / 1e9:.2f} GB stored in {took:.2f} s")
        for _ in range(5):
            start, used = time.perf_counter(), time.process_time()
            assert engine.count(hashes) == engine.load(hashes)[0] == pages
            took, used = time.perf_counter() - start, time.process_time() - used
            print(f"  loaded in {took:.3f} s, with {used:.3f} s of processor time")
