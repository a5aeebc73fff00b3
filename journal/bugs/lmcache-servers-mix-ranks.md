# Ranks on different LMCache servers got each other's pages

**Seen** by reading, and then on vLLM with two ranks and two servers for each engine. A second engine had a hit of 512 tokens, and all 16 of its tokens were wrong.

**Cause.** With several `lmcache.mp.server_urls`, each server numbers its own ranks from 0. That is harmless while servers share nothing. Through us, the first put of a key won, and every rank loaded that one's pages.

**Fix.** The plugin marks such an engine's model, and the adapter refuses it, even with `weights`.
Sharing would need each server to know its place in the list. The scheduler sends all of them the same name, so it could only be an option, and a wrong one would mix the ranks again.

**The first fix made another wrong answer.** It left the weights out of the name, so that an earlier adapter would refuse it too. But LMCache's own memory goes by that name, and gave retrained weights the old ones' pages.

**Left.** An earlier adapter does not know the mark, so upgrade the servers too. Without the plugin, a server with `weights` and `no_lora` cannot see the split. Models with MLA are refused too, although their ranks have the same pages.
