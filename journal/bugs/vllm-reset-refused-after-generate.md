# vLLM's reset was refused while saves held pages

**How it showed.** In a trainer's process a reset returned false and `sleep` raised, and new weights then met vLLM's own old blocks. A server's reset failed now and then.

**Found by.** The independent audit of the engines' adapters.

**Cause.** Only a later step's report freed a save's pages, and vLLM refuses a reset while any page is held.

**Fix.** `vllm/resets.py` wraps the reset. It has the workers finish all loads and saves, frees their pages, and turns loads whose requests have not run into failed ones. Abandoning the saves instead would let them read pages that a sleep has discarded.

Under `MultiConnector` it first left all loads alone, and a quarter of the resets under load raised. It now tells ours from another connector's, which may still make vLLM refuse.
That is vLLM's own limit. With a connector whose load is held, and no tensorkeel at all, a reset returns false and a forced one raises "not supported yet". With ours beside it the outcomes are the same, and the reset succeeds once that load has ended. Only that connector could say when its copy has stopped, so we cannot take its pages.

**Test.** `engines/tests/test_vllm_resets.py`.

**Cost.** A reset blocks the engine until the transfers under way have ended. It relies on fields of vLLM's scheduler.
