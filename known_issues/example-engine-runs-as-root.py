"""The example of an engine's pod names no user, so most images run as root, who is an administrator.

docs/security.md advises to run engines as another user. The file is only read.
"""

# Seconds: 1

import re
import sys
from pathlib import Path

pod = Path("deploy/kubernetes/engine.yaml").read_text()
has_user = re.search(r"runAsNonRoot: true|runAsUser: [1-9]", pod)
print(f"engine.yaml {'keeps its engine from running' if has_user else 'lets its engine run'} as root")
sys.exit(0 if has_user else 1)
