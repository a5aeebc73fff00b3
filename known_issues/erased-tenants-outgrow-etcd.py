"""Once about 22,000 tenants have ever been erased or had a rule, no further tenant can be erased, and nothing
makes room.

docs/tenants.md sets no limit on tenants, and says that an erasure that has failed succeeds when it is
repeated.

To save hours, the script writes into etcd the record that 22,400 erasures of tenants with names of 64
characters leave behind, and checks that the node lists them. It then erases further tenants with the real
command. In the control there are 100.

Cause: all tenants' rules are one value (`Rules`, crates/catalog/src/rules.rs), and `Rulebook::change_tenant`
keeps every tenant whose count of erasures is not zero. etcd takes at most 1.5 MiB in a request.
"""

# Seconds: 35
# Needs: nothing

import subprocess

import tensorkeel as tk
from etcd_api import etcd, text
from scene import BINARY, IS_CONTROL, NAMESPACE, exit_with, until

EARLIER, FURTHER = 100 if IS_CONTROL else 22_400, 100


def record(count):
    """Version 1, no switches and no quotas, and then each tenant's name with one erasure."""
    tenants = (b"\x0a\x40%064x\x28\x01" % number for number in range(count))
    return b"\x01\x00\x00" + b"".join(b"\x0a%c%s" % (len(it), it) for it in tenants)


def main():
    with tk.LocalCluster(3, "32MiB", metadata_members=1, binary=BINARY) as cluster:
        client, socket = cluster.connect(0), f"--socket={cluster.socket(0)}"
        etcd(cluster, "kv/put", key=text(b"/tensorkeel/map/r/all"), value=text(record(EARLIER)))
        until("the node lists the earlier tenants", lambda: len(client.tenants()) == EARLIER)
        for number in range(EARLIER, EARLIER + FURTHER):
            tenant = f"{number:064x}"
            cache = client.cache(NAMESPACE, tenant=tenant)
            cache.open("agent").append([b"key"], [b"block"])
            for _ in range(3):
                is_erased, said = command("tenants", "erase", tenant, socket)
                if is_erased:
                    break
            else:
                left = len(cache.read("agent"))
                print(
                    f"erasure {number + 1} failed three times, "
                    f"and {left} of its 1 blocks is still served: ...{said[-60:]}"
                )
                return 1
    print(f"{FURTHER} tenants were erased after {EARLIER} earlier ones")
    return 0


def command(*words):
    """Whether a command succeeded, and all that it printed."""
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=100)
    return done.returncode == 0, (done.stdout if done.returncode == 0 else done.stderr).strip()


if __name__ == "__main__":
    exit_with(main)
