# A put replaced blocks that a healthy host had through a branch

**How it showed.** A drain spread prompts and their branches over the hosts. The home of a prompt crashed, and the prompt was put again. The hosts of its branches served the earlier version for three more seconds.

**Found by.** An independent tester (a model).

**Cause.** A put asks the holders of a chunk's own chain. A host that was handed only a branch was none of them.

**Fix.** Such a host already asks the chain's owner whether the chunk was replaced: at once, and every 3 s. The answer now also says whether it is a holder, and if not it becomes one. The put then finds the chunk there, and loses.
The chain's record also stays for as long as that host has the chunk.

**Test.** `a_put_loses_to_a_version_that_a_healthy_host_has_only_through_a_branch`.

**Cost.** One commit for each such chain and host. That comes about 100 ms after the branch has arrived.

**Wrong guesses.** [An earlier attempt](many-branches-keep-replaced-versions.md) had the put follow hints to the branches.
