"""docs/security.md: only an administrator changes aliases, and running engines as another user "stops
mistakes".

Loads that name no version get `latest`. An engine's user, who is denied `alias`, publishes a *version* of
that name while the model has no such alias. An administrator must be able to undo that. Needs root.
"""

# Seconds: 5
# Needs: root

import os
import sys
import tempfile

import tensorkeel as tk

USER = 54_323
if os.geteuid() != 0:
    print("this needs root")
    sys.exit(2)

with tempfile.TemporaryDirectory() as scratch:
    os.chmod(scratch, 0o755)
    options = {"memory": "16MiB", "metadata_members": 1, "node_args": ["--socket-group", str(USER)]}
    with tk.LocalCluster(hosts=2, dir=scratch, **options) as cluster:
        os.chmod(cluster.dir, 0o755)
        admin = cluster.connect(0)
        admin.publish("m", "1", {"w": b"approved"})
        if (child := os.fork()) == 0:
            os.setgid(USER), os.setuid(USER)
            engine = cluster.connect(0)
            try:
                engine.alias("m", "latest", "1")
                os._exit(2)
            except tk.Denied:
                pass
            try:
                engine.publish("m", "latest", {"w": b"a mistake"})
            except (tk.Error, ValueError):
                os._exit(3)
            os._exit(0)
        if status := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
            print("the publish was refused" if status == 3 else "the control failed")
            sys.exit(0 if status == 3 else 2)
        with admin.weights("m") as model:
            loaded = bytes(model.shards["w"])
        admin.delete_version("m", "latest")
        try:
            admin.alias("m", "latest", "1")
        except tk.Conflict as error:
            print(f"the default load gave {loaded!r}, and the administrator CAN NEVER set the alias: {error}")
            sys.exit(1)
        print("the administrator has set the alias")
