"""A model must take the 4,000 names that are documented, and must never get so large that it cannot be
edited.

docs/weights.md: "A model has up to 4,000 versions and aliases, deleted versions included." Names may have 128
bytes. crates/protocol/src/saving/edit.rs says that this limit "keeps the record under etcd's request limit".

1. One version is published, with a name of 128 bytes. Aliases of that length are added until one is refused.
   (Versions take more room each than aliases, but are slower to make.)
2. The refusal should be `Full`, at 4,000. A further publish, and then the removal of an alias, are tried.
"""

# Seconds: 85

import sys

import tensorkeel as tk


def attempt(call):
    try:
        call()
    except tk.Error as error:
        return f"{type(error).__name__}: {error}"


with tk.LocalCluster(2, "64MiB", metadata_members=1) as cluster:
    client, version = cluster.connect(0), "v" * 128
    client.publish("m", version, {"w": b"1"})
    for names in range(1, 4001):
        if refusal := attempt(lambda: client.alias("m", f"{names:0128}", version)):  # noqa: B023
            break
    print("a publish:", attempt(lambda: client.publish("m", "w" * 128, {"w": b"2"})) or "works")
    print("removing an alias:", attempt(lambda: client.alias("m", f"{1:0128}", None)) or "works")
    print(f"refused at {names} names with {refusal}")
    sys.exit(0 if names >= 4000 or refusal.startswith("Full") else 1)
