# vLLM served nobody after a load had failed or been undone

**How it showed.** A host died during a long prompt's load, or a pause emptied the cache while such a request waited. The engine then admitted no request until that client hung up. `/health` stayed 200.

**Found by.** An independent tester (a model).

**Cause.** The request had lost its pages, and stayed in vLLM's `_inflight_prefills` and at the head of `kv_holding_waiting`. Its next load had to fit beside the room that vLLM kept for itself. Several shorter prompts added up likewise.

**Fix.** Before each step, a request without pages leaves both, and goes to the head of the ordinary queue (`vllm/queues.py`). That covers LMCache's loads too.

**Test.** `engines/tests/test_vllm_queues.py`: one prompt and three, whose loads fail or meet a pause.

**Cost.** One pass over the requests that are loading, in each step.
