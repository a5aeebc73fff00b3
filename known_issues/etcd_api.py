"""Calls to the etcd of a `LocalCluster`."""

import base64
import json
import urllib.request

from scene import OPENER


def text(data):
    return base64.b64encode(data).decode()


def etcd(cluster, path, **body):
    request = urllib.request.Request(f"{cluster.metadata.endpoints[0]}/v3/{path}", json.dumps(body).encode())
    return json.load(OPENER.open(request, timeout=20))
