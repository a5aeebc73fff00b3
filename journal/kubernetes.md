# Following Kubernetes

The loose manifests had no etcd, picker, cache volume or rack, and nothing told the cluster that a machine was leaving.

| question | options | choice |
|---|---|---|
| How to read the API | `kube` with watches, or lists through the HTTP client that the binary has | Lists: no new crate, and no event to miss. The price is a list of all Nodes every 5 s, which was not measured on a large cluster |
| When to forget | When a Node is deleted, or on `out-of-service` | The taint. Forgetting is proof of death, and a deleted Node may still run |
| Which drains to undo | Any without a taint, or those whose taint was seen | The second. The first draft would have refilled a host that an operator had been told was safe to stop |
| Whether a cordon drains | | No. Every reboot has one, and a drain copies all of the drives |
| The picker's engines | A client inside the picker, or a sidecar that writes its file | The sidecar, so the picker keeps one source |
| Holding a machine until it is drained | A finalizer on the Node | Not built. It needs the right to change Nodes, and does not keep a machine running |
