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

A hit still waits for its load, which is ordered with one step and reported with a later one.
