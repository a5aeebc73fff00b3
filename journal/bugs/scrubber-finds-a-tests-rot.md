# The scrubber found the rot that a test had planted

Five tests flip bits in a node's memory, and require the replayer to count the wrong blocks. On a busy machine one of them counted none instead of 150.

| guess | result |
|---|---|
| The report does not wait for the audits | It does |
| A late node sheds the turn, or makes the set-up fall back | 60 runs with a pause of 0.6 to 6.6 s all passed |
| Something that needs the test to be slow | With 16 copies on two cores, 1 run of 400 failed |

The node's log then gave it away. The scrubber's first slice came at a random time in the node's first minute. If that fell between the flip and the turn, it quarantined the chunks, and the turn rightly missed them.
So each of those tests failed with a chance of its window over a minute.

| option | |
|---|---|
| Let the tests accept a miss | They would no longer prove that the replayer finds each block |
| A setting that turns the scrubber off | Nobody else wants one |
| **Begin to scrub after a minute** | Chosen. A node starts empty, and an empty store is otherwise left alone for a minute too. No assertion changed |

## Left

In the failed run the turn then tried to store all 151 blocks again, and got `Full` for 30 s. The session took 150 of the 256 blocks of memory, and its quarantined chunks were not given up for its own append.
That needs rot in a session of over half the memory. It has [its own entry](rot-makes-append-full.md).
