# A lookup that waits for no step

**Problem.** A find travelled with a step's orders, which vLLM hands to a connector only after the forward pass. Its answer returned with the next step.
So on a busy engine even a miss was scheduled in the third step at the earliest.

| option | trouble |
|---|---|
| The scheduler asks the node by keys, and starts a miss at once. Not built | One more search for each request. It misses what only the session knows, and a hit gains nothing |
| The worker waits for its finds at the end of the step. Not built | It still costs one step, and two where vLLM schedules ahead |
| **A socket from the scheduler to each worker** | Two ways for an order, which must not overtake each other |

The find leaves when the request arrives. The next step waits up to 4 ms in all for the answers. Without that wait every lookup would still lose a step, since vLLM schedules right after it takes in requests.
That bound is a guess: a find at home takes 1 to 2 ms of a rank's processor at a million tokens. What it costs the running requests was not measured.

- A step's orders say how many finds have been sent, and a worker begins those first. Otherwise a ticket could end before it began.
- A find whose session has saves under way goes with the steps, since its open would fence them off.
- The thread that reads finds never writes answers, so a full socket in one direction cannot block the other.
- If any worker is on another host, or its temporary folder's path is too long for a socket, all use the steps.

**Measured** as the steps in which vLLM passed a request over. Two ranks on the CPU, 31 lookups beside a running request, on a machine with a load average of 130.

| steps lost | 0 | 1 | 2 | more |
|---|---|---|---|---|
| with the steps | | | 29 | 2 |
| with the socket | 22 | 9 | | |

## From the thread that reads requests

"When the request arrives" was still after the step under way, since vLLM queues requests between steps. So each arrival held up the running requests for its lookup. The find now leaves from vLLM's thread for input, under a lock.
That replaces one more of vLLM's functions. Not waiting at all beside running requests would have been simpler, and would have cost each arrival a step.

The scene of `engines/connector_cost.py`, with three engines up at once and taking turns: five rounds of 300 tokens each, beside five arrivals a second. The machine had a load of 70.

| ms | vLLM alone | between steps | from the thread for input |
|---|---|---|---|
| gap between tokens: median; p99 | 20.3; 29.3 | 21.0; 33.2 | 20.6; 31.6 |
| p99 of each round | 26.0 to 29.8 | 30.7 to 34.2 | 28.9 to 32.5 |
| an arrival's first token, median | 41.6 | 46.3 | 43.8 |

A GPU's engine schedules a step ahead, so by reading the wait was already hidden there. Its fetches now begin up to a step sooner.

A hit still waits for its load, which is ordered with one step and reported with a later one.
