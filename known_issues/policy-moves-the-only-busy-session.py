"""The `sessions` policy moves a node's only busy session, which relieves nobody and costs its engine a
`Moved`.

One conversation follows another, and each is freed before the next begins. In the control that policy is off.
"""

# Seconds: 15
# Needs: nothing

import os
import time

import tensorkeel as tk
from scene import (
    IS_CONTROL,
    NAMESPACE,
    exit_with,
    local_cluster,
)


def main():
    with local_cluster(4) as cluster:
        client = cluster.connect(0)
        client.switch_policy("sessions", not IS_CONTROL)
        for number in range(8):
            session, end = client.cache(NAMESPACE).open(f"chat-{number}"), time.monotonic() + 7
            try:
                while time.monotonic() < end:
                    session.append([os.urandom(16)], [b"block"])
                    time.sleep(0.005)
            except tk.Moved:
                print(f"the cluster's only session was moved: {client.decisions()[-1:]}")
                return 1
            client.cache(NAMESPACE).free(f"chat-{number}")
    print("no session was moved")
    return 0


if __name__ == "__main__":
    exit_with(main)
