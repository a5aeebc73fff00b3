# Compiled results that travel as weights do

**The problem.** Once weights come from peers, a replica's start is mostly compiling. The goal was that a second replica spends a fifth of the first one's time on that. **It spent two fifths.**

| question | chosen | instead of |
|---|---|---|
| Who publishes? | An administrator, by a command | The first engine by itself. These are code, and any engine may publish a version |
| How is that enforced? | Only an alias is followed, and moving one is administrative | Signatures, which need keys of their own. A version that has the alias's name is refused |
| What names them? | The alias is a digest of the packages, hardware and path. vLLM's own folders name the settings | Computing vLLM's hash before it starts, which needs its whole configuration |
| When are they fetched? | By a command before the start | A hook in vLLM, which would be one more replaced function |
| A machine that has some | Each of vLLM's folders is renamed into place if it is absent | Merging files, which could mix two compilations |

An engine that sets out to can still change its own node's memory, and so these too. That is the known issue `engine-can-rewrite-others-blocks`.

## One run

vLLM 0.32 served the tests' Llama of four layers on the CPU, with Inductor, on two hosts in turn. Its cache and its temporary folder were emptied in between. The machine had a load of 30.

| | warm-up, s | the worker's processor time, s | that of its compilers, s |
|---|---|---|---|
| first replica | 79 | 45 | 37 |
| second, after a fetch of 2.5 MB in 0.3 s | 31 | 36 | 11 |

Both gave the same tokens. The processor times are of the whole start.

**What is left.** On the CPU, vLLM finds its traced function, and then fails to load it (`'function' object has no attribute 'finalize_loading'`). It traces the model again, and finds only Inductor's kernels.
Inductor also builds a precompiled header of 156 MB in the temporary folder, which is probably the compilers' 11 s. GPUs use vLLM's own backend, which has that method, but that has not been run.

The same run followed [the guide](../docs/first-cluster.md) on one machine, with three members of etcd, certificates, the picker and Envoy. The second engine loaded 512 of 521 tokens from the first host.
