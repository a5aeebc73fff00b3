"""With nearly full drives, the check misses blocks that it is owed, just after a drained host is wiped.

docs/semantics.md: "Once `tensorkeel drain` has returned, stopping that node costs no miss."

The two seeds have each shown that, though not in every run. docs/checks.md describes the check.
"""

# Seconds: 950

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
