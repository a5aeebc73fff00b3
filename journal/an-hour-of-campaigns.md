# An hour of campaigns

**The question.** Does any seed of either simulator break a promise, now that marks, seats, branches and merges are in? No campaign has run for an hour since [whole nodes](whole-node-simulator.md) could be simulated.
Eight shared cores would give a few hundred seeds, so this takes one machine of 32.
