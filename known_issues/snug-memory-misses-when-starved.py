"""On starved processors, nearly full hosts lose sessions that could have moved.

docs/policies.md: no session is evicted while another host has room, and a rolling restart misses no block.

It has shown with about ten busy threads for each core, and needs such a load beside it.
"""

# Seconds: 450
# Needs: nothing

import re
import subprocess

from scene import BINARY, NoScene, exit_with


def main():
    flags = ["--memory=snug", "--rate=300", "--seed=18005", "--seconds=400"]
    check = subprocess.run([BINARY, "check", *flags], stderr=subprocess.PIPE, text=True)
    if found := re.search(r"\d+ violations", check.stderr):
        print(found[0])
        return 1
    if check.returncode:
        raise NoScene(check.stderr)
    print("it had no violation")
    return 0


if __name__ == "__main__":
    exit_with(main)
