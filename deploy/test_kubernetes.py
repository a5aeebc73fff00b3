"""The chart and its commands against a real API server on loopback. No container runs."""

import base64
import json
import os
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
import tensorkeel as tk

CHART = Path(__file__).parent / "helm/tensorkeel"
BINARY = os.environ.get("TENSORKEEL_BINARY", "tensorkeel")
VALUES = (
    "picker.engines.service=vllm,picker.engines.namespace=default,picker.engines.port=http,"
    "node.cacheDirs={/nvme0,/nvme1},node.settings.cache_disk=14TB,monitoring.enabled=true,"
    "node.settings.etcd_prefix=/serving"
)
APPS = "/apis/apps/v1/namespaces/tk"


def run(*command: object) -> str:
    return subprocess.run([*map(str, command)], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def running(*command: object) -> Iterator[None]:
    with subprocess.Popen([*map(str, command)]) as process:
        try:
            yield
        finally:
            process.kill()


def until(condition: Callable[[], object]) -> None:
    """Only the test's timeout ends the wait."""
    while True:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)


class Kubernetes:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self.url, self.authority = folder, f"https://127.0.0.1:{port}", folder / "apiserver.crt"

    def call(self, path: str, body: object = None, method: str | None = None) -> Any:
        kind = "merge-patch+json" if method == "PATCH" else "json"
        headers = {"Authorization": "Bearer admin", "Content-Type": f"application/{kind}"}
        data = None if body is None else json.dumps(body).encode()
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        return json.load(opener.open(urllib.request.Request(self.url + path, data, headers, method=method)))

    def flags_of(self, account: str) -> list[str]:
        """What makes a command act as one of the chart's service accounts."""
        (folder := self.folder / account).mkdir(exist_ok=True)
        granted = self.call(f"/api/v1/namespaces/tk/serviceaccounts/{account}/token", {"spec": {}})
        (folder / "token").write_text(granted["status"]["token"])
        (folder / "ca.crt").write_text(self.authority.read_text())
        return [f"--server={self.url}", f"--account={folder}"]

    def helm(self, *command: str) -> None:
        access = [f"--kube-apiserver={self.url}", f"--kube-ca-file={self.authority}", "--kube-token=admin"]
        release = ["tk", CHART, "--namespace=tk", f"--set={VALUES}"]
        run("helm", *command, *release, "--kubeconfig=/dev/null", *access)

    def pod(self, workload: str) -> Any:
        return self.call(f"{APPS}/{workload}")["spec"]["template"]["spec"]

    def taint(self, host: int, *keys: str) -> None:
        taints = [{"key": key, "effect": "NoSchedule"} for key in keys]
        self.call(f"/api/v1/nodes/host-{host}", {"spec": {"taints": taints}}, "PATCH")

    def define(self, kind: str) -> None:
        """One of the Prometheus operator's kinds, without its schema."""
        group, plural = "monitoring.coreos.com", f"{kind.lower()}s"
        schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
        versions = [{"name": "v1", "served": True, "storage": True, "schema": schema}]
        spec = {
            "group": group,
            "scope": "Namespaced",
            "names": {"kind": kind, "plural": plural},
            "versions": versions,
        }
        body = {"metadata": {"name": f"{plural}.{group}"}, "spec": spec}
        self.call("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", body)
        until(lambda: plural in str(self.call(f"/apis/{group}/v1")))


@pytest.fixture(scope="module")
def kubernetes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Kubernetes]:
    """With the chart installed."""
    folder = tmp_path_factory.mktemp("kubernetes")
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    api, key = Kubernetes(folder, port), folder / "accounts.key"
    run("openssl", "genrsa", "-out", key, 2048)
    (folder / "tokens").write_text("admin,admin,1,system:masters\n")
    flags = (
        f"--bind-address=127.0.0.1 --advertise-address=127.0.0.1 --secure-port={port} --cert-dir={folder} "
        f"--endpoint-reconciler-type=none --authorization-mode=RBAC --token-auth-file={folder}/tokens "
        f"--service-account-key-file={key} --service-account-signing-key-file={key} "
        f"--service-account-issuer={api.url} --service-cluster-ip-range=10.96.0.0/24"
    ).split()
    with (
        tk.LocalCluster(1, "16MiB", metadata_members=1) as store,
        running("kube-apiserver", *flags, f"--etcd-servers={store.metadata.endpoints[0]}"),
    ):
        until(lambda: api.call("/api/v1/namespaces/default/services/kubernetes"))
        api.define("PodMonitor")
        api.define("PrometheusRule")
        api.helm("install", "--create-namespace")
        yield api


def test_the_controller_gets_the_nodes_prefix_in_etcd(kubernetes: Kubernetes) -> None:
    (container,) = kubernetes.call(f"{APPS}/deployments/machines")["spec"]["template"]["spec"]["containers"]

    assert {"name": "TENSORKEEL_ETCD_PREFIX", "value": "/serving"} in container["env"]


def test_a_node_takes_the_charts_settings_and_the_alerts_are_loaded(
    kubernetes: Kubernetes, tmp_path: Path
) -> None:
    settings = kubernetes.call("/api/v1/namespaces/tk/configmaps/settings")["data"]["node.toml"]
    (file := tmp_path / "node.toml").write_text(settings)

    # This setting is checked last, so the node stops there only if all the rest is right.
    node = subprocess.run(
        [BINARY, "node", "--config", file, "--abandon-after=x"], capture_output=True, text=True
    )

    assert "abandon_after cannot be" in node.stderr
    assert 'cache_dirs = ["/cache/0","/cache/1"]' in settings
    rules = kubernetes.call("/apis/monitoring.coreos.com/v1/namespaces/tk/prometheusrules/tensorkeel")
    assert "TensorkeelNodeDown" in [rule["alert"] for rule in rules["spec"]["groups"][0]["rules"]]


def test_the_chart_makes_a_key_for_the_drives_and_upgrades_keep_it(kubernetes: Kubernetes) -> None:
    def key() -> bytes:
        secret = kubernetes.call("/api/v1/namespaces/tk/secrets/tensorkeel-cache-key")
        return bytes.fromhex(base64.b64decode(secret["data"]["key"]).decode())

    first = key()
    for _ in range(2):
        kubernetes.helm("upgrade")

    assert len(first) == 32
    assert key() == first
    settings = kubernetes.call("/api/v1/namespaces/tk/configmaps/settings")["data"]["node.toml"]
    pod = kubernetes.call(f"{APPS}/daemonsets/tensorkeel")["spec"]["template"]["spec"]
    (mount,) = (it for it in pod["containers"][0]["volumeMounts"] if it["name"] == "cache-key")
    (volume,) = (it for it in pod["volumes"] if it["name"] == "cache-key")
    assert f'cache_key_file = "{mount["mountPath"]}/key"' in settings
    assert volume["secret"] == {"secretName": "tensorkeel-cache-key", "defaultMode": 0o400}


def test_an_upgrade_waits_for_a_new_pod_and_finds_no_old_one_unready_for_its_neighbours(
    kubernetes: Kubernetes,
) -> None:
    (node,) = kubernetes.pod("daemonsets/tensorkeel")["containers"]
    startup = node["startupProbe"]

    assert startup["httpGet"]["path"] == "/readyz"
    assert startup["failureThreshold"] * startup["periodSeconds"] > 30 * 86400
    assert node["readinessProbe"]["httpGet"]["path"] == "/healthz"


def test_karpenter_must_evict_a_node_and_wait_for_it(kubernetes: Kubernetes) -> None:
    tolerated = {it.get("key") for it in kubernetes.pod("daemonsets/tensorkeel")["tolerations"]}

    assert tolerated == {"nvidia.com/gpu", "tensorkeel/drain", "ToBeDeletedByClusterAutoscaler"}


def test_a_rack_comes_from_the_first_label_that_a_machine_has(kubernetes: Kubernetes) -> None:
    kubernetes.call("/api/v1/nodes", {"metadata": {"name": "gpu", "labels": {"zone": "a", "rack": "r12"}}})
    rack = [BINARY, "kubernetes", "rack", "gpu", *kubernetes.flags_of("machines"), "--labels"]

    assert [run(*rack, labels).strip() for labels in ("row,rack,zone", "row")] == ["r12", ""]


def test_taints_drain_and_only_out_of_service_forgets(kubernetes: Kubernetes) -> None:
    with tk.LocalCluster(7, "16MiB", metadata_members=1) as cluster:
        node = f"--socket={cluster.socket(0)}"

        def hosts(where: str = "name") -> list[int]:
            members = json.loads(run(BINARY, "status", "--json", node))["members"]
            return [int(it["name"].removeprefix("host-")) for it in members if it[where]]

        for host in range(7):
            kubernetes.call("/api/v1/nodes", {"metadata": {"name": f"host-{host}"}})
        run(BINARY, "drain", "host-2", node)
        cluster.kill(5)
        cluster.wait_ready()
        cluster.kill(6)
        kubernetes.taint(4, "node.kubernetes.io/out-of-service")
        kubernetes.call("/api/v1/nodes/host-5", method="DELETE")
        kubernetes.taint(6, "node.kubernetes.io/unreachable")
        args = kubernetes.pod("deployments/machines")["containers"][0]["args"]
        etcd = f"--etcd-endpoints={cluster.metadata.endpoints[0]}"

        with running(BINARY, *args, *kubernetes.flags_of("machines"), node, etcd, "--interval=100ms"):
            kubernetes.taint(1, "ToBeDeletedByClusterAutoscaler")
            until(lambda: hosts("draining") == [1, 2])
            kubernetes.taint(1)
            until(lambda: hosts("draining") == [2])
            assert hosts() == [0, 1, 2, 3, 4, 5, 6], "a running, deleted or unreachable machine was forgotten"

            kubernetes.taint(6, "node.kubernetes.io/out-of-service")
            until(lambda: hosts() == [0, 1, 2, 3, 4, 5])


def test_the_pickers_file_follows_ready_endpoints(kubernetes: Kubernetes, tmp_path: Path) -> None:
    def endpoints(*ready: bool) -> list[object]:
        return [
            {"addresses": [f"192.0.2.{host}"], "nodeName": f"gpu-{host}", "conditions": {"ready": it}}
            for host, it in enumerate(ready, 1)
        ]

    slices, file = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices", tmp_path / "list"
    for name, port in ("vllm", 8000), ("other", 9000):
        metadata = {"name": name, "labels": {"kubernetes.io/service-name": name}}
        ports = [{"name": "metrics", "port": 1}, {"name": "http", "port": port}]
        kubernetes.call(
            slices,
            {
                "metadata": metadata,
                "addressType": "IPv4",
                "ports": ports,
                "endpoints": endpoints(True, False),
            },
        )
    args = kubernetes.pod("deployments/picker")["initContainers"][0]["args"]
    args = [it.replace("/endpoints/list", str(file)) for it in args]

    with running(BINARY, *args, *kubernetes.flags_of("picker")):
        until(lambda: file.read_text() == "192.0.2.1:8000 gpu-1\n")
        kubernetes.call(f"{slices}/vllm", {"endpoints": endpoints(False, True, True)}, "PATCH")
        until(lambda: file.read_text() == "192.0.2.2:8000 gpu-2\n192.0.2.3:8000 gpu-3\n")
