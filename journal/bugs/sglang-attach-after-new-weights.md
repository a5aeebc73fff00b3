# SGLang forgot a change of weights when the backend was attached again

**How it showed.** After an update, a detach and an attach, the engine saved blocks of the new weights in the old namespace.

**Found by.** The independent audit of the engines' adapters.

**Cause.** Each backend compared the weights with those at its own creation. It also noted a change before it closed, so that a second thread could slip through.

**Fix.** Each call asks the process: SGLang's log of overrides, and a flag that the plugin sets before any update. So an update without a new `weight_version` counts too.

**Test.** `test_sglang_identity.py`.

**Cost.** An engine that gets its first weights by an update shares nothing.
