# A replaced key kept two versions

**How it showed.** A host had branched from a prompt, and was silent while that was stored again. It and two others served the earlier version for good.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** A replacement tells the holders of the chunk's own chain. Nothing told a chain that had inherited the chunk, which then announced it.

**Fix.** `prefixes::heirs` asks who owns the keys of chunks that a node has only through an heir: at once, and again in slow rounds. If the owner lists another chunk for such a key, and no owner lists this one, the node's heirs let go of it and do not fetch it again. Rewriting the heir's list was ruled out, since a chain only grows.

**Test.** `a_chain_gives_up_what_it_inherited_once_those_keys_have_been_stored_again` in `cluster/versions.rs`.

**Cost.** A lookup and a read or two when a host fetches inherited chunks. The rounds ask about at most 20 chains or 200 chunks a second on each node. A host that fetches the earlier version from one that has not heard yet, or from disk, serves it until its own question is answered.
