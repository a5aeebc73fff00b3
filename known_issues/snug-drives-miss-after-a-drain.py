"""On starved processors, a search by keys in the check ends early while a host is stopping.

docs/policies.md: "So a rolling restart, one host at a time, misses no block if the others have room."

The two seeds have each shown that, though not in every run. docs/checks.md describes the check.
"""

# Seconds: 950
# Needs: nothing

import re
import subprocess

from scene import BINARY, NoScene, exit_with


def main():
    for seed, seconds in (22029, 300), (32011, 600):
        flags = ["--memory=snug", "--disks=large", f"--seed={seed}", f"--seconds={seconds}"]
        check = subprocess.run([BINARY, "check", *flags], stderr=subprocess.PIPE, text=True)
        if found := re.search(r"\d+ violations", check.stderr):
            print(f"seed {seed} had {found[0]}")
            return 1
        if check.returncode:
            raise NoScene(check.stderr)
    print("neither seed had a violation")
    return 0


if __name__ == "__main__":
    exit_with(main)
