"""Where a folder cannot be locked, revocations that run at once all succeed, and some are not on the list.

strace makes `flock` fail, as some network file systems do. The control leaves it alone.

Cause: `take_turn` in crates/tensorkeel/src/commands/certs.rs goes on without the lock.
"""

# Seconds: 5
# Needs: strace openssl

import os
import subprocess
import tempfile

from scene import (
    BINARY,
    IS_CONTROL,
    exit_with,
)


def main():
    names = [f"gpu-{number}" for number in range(8)]
    fault = [] if IS_CONTROL else ["strace", "-f", "-o", os.devnull, "-e", "inject=flock:error=ENOLCK"]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([BINARY, "certs", folder, "--nodes", ",".join(names)], check=True, capture_output=True)
        lines = (
            [*fault, BINARY, "certs", folder, "--revoke", f"{folder}/nodes/{it}/tls.crt"] for it in names
        )
        commands = [subprocess.Popen(line, stdout=subprocess.DEVNULL) for line in lines]
        succeeded = sum(it.wait() == 0 for it in commands)
        show = ["openssl", "crl", "-noout", "-text", "-in", f"{folder}/ca.crl"]
        listed = succeeded and subprocess.check_output(show, text=True).count("Serial Number")
    print(f"{succeeded} revocations succeeded, and the list has {listed}")
    return int(listed < succeeded)


if __name__ == "__main__":
    exit_with(main)
