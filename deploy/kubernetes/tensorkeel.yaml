# One node on each labelled machine. Checked against Kubernetes' schemas. It has not been run in a cluster.
# It needs an etcd of its own, not that of Kubernetes, and an image from deploy/Dockerfile.
#
#     kubectl apply -f deploy/kubernetes/tensorkeel.yaml
#     kubectl -n tensorkeel create secret generic certs --from-file=certs/node
#     kubectl label node gpu-1 gpu-2 gpu-3 tensorkeel=node
apiVersion: v1
kind: Namespace
metadata:
  name: tensorkeel
  # For the host's network and directories.
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: settings, namespace: tensorkeel}
data:
  node.toml: |
    memory = "300GB"
    etcd_endpoints = ["etcd-0:2379", "etcd-1:2379", "etcd-2:2379"]
    initial_hosts = 3
    # These encrypt payloads too. docs/security.md says when to set encrypt_payloads = false, as RDMA needs.
    certs = "/etc/tensorkeel-certs"
    socket_group = 7420
    http = "0.0.0.0:7421"
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tensorkeel, namespace: tensorkeel}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tensorkeel}
  # One host at a time, with time for it to verify its saved weights and take its shards back.
  minReadySeconds: 30
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1, maxSurge: 0}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tensorkeel}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7421"}
    spec:
      nodeSelector: {tensorkeel: node}
      tolerations:
        - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
      # Payloads move at the speed of the link, which an overlay network would cost.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # The node must see its engines die. Before Linux 6.5 that takes hostPID: true.
      # It then lets the node reclaim a dead engine's memory (journal/engine-gateway.md). Off because it shows
      # the node all of the host's processes. No gain was measured.
      hostPID: false
      automountServiceAccountToken: false
      # Their variables could be taken for settings.
      enableServiceLinks: false
      # SIGTERM starts a handover, which takes up to 25 s. Only the last live copy of saved weights can take longer.
      terminationGracePeriodSeconds: 600
      securityContext:
        # Root, because the kubelet makes the host's directories for root. It has no capabilities.
        runAsUser: 0
        supplementalGroups: [7420]
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: tensorkeel:0.1.0
          args: [node, --json, --config=/etc/tensorkeel/node.toml]
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: TENSORKEEL_ADVERTISE, value: "$(HOST_IP):7420"}
            - {name: TENSORKEEL_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TENSORKEEL_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: peers, containerPort: 7420}
            - {name: http, containerPort: 7421}
          # The arena counts towards the limit. Processors have none: a throttled node loses its shards.
          resources:
            requests: {cpu: "4", memory: 336G}
            limits: {memory: 336G}
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 8
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            timeoutSeconds: 8
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/tensorkeel, readOnly: true}
            - {name: certs, mountPath: /etc/tensorkeel-certs, readOnly: true}
            - {name: data, mountPath: /var/lib/tensorkeel}
            - {name: sockets, mountPath: /run/tensorkeel}
      volumes:
        - {name: settings, configMap: {name: settings}}
        # 256 is 0400. The node refuses a key that anybody can read.
        - {name: certs, secret: {secretName: certs, defaultMode: 256}}
        - {name: data, hostPath: {path: /var/lib/tensorkeel, type: DirectoryOrCreate}}
        - {name: sockets, hostPath: {path: /run/tensorkeel, type: DirectoryOrCreate}}
