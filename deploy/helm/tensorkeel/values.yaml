# Built from deploy/Dockerfile.
image: tensorkeel:0.2.0
imagePullSecrets: []

# The machines that run a node.
nodeSelector: {tensorkeel: node}
tolerations:
  - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
# Above the engines', so that none displaces its own cache.
priority: 1000000

# Secrets with the directories of `tensorkeel certs`.
# The picker's is from an authority of its own, so that a gateway's certificate does not open etcd.
secrets:
  node: tensorkeel-node
  operator: tensorkeel-operator
  etcd: tensorkeel-etcd
  picker: tensorkeel-picker
  # Its entry `key` encrypts the cache on disk. Without a name, that stays in clear.
  cacheKey: tensorkeel-cache-key
# Makes that secret if it is missing. With `helm template`, which cannot tell, turn this off and make it yourself.
makeCacheKey: true

node:
  # Any of docs/configuration.md, except ports and paths. Engines' pods are in the first group. The nodes' own are also in the second.
  settings: {memory: 300GB, initial_hosts: 3, socket_group: 7420, admin_group: 7421}
  # Directories of the host, one on each drive. They need settings.cache_disk.
  cacheDirs: []
  # The first of these labels that a machine has is its rack.
  rackLabels: [topology.kubernetes.io/zone]
  # The arena counts towards the limit. Processors have none: a throttled node loses its shards.
  resources:
    requests: {cpu: "4", memory: 336G}
    limits: {memory: 336G}
  # Before Linux 6.5 a node needs this to reclaim a dead engine's memory (journal/engine-gateway.md). Off because
  # it shows the node all of the host's processes. No gain was measured.
  hostPID: false

# A machine with one of these taints is drained.
drainTaints: [tensorkeel/drain, ToBeDeletedByClusterAutoscaler, karpenter.sh/disrupted]

etcd:
  # Your own etcd, which must not be that of Kubernetes. Without any, the chart runs three members.
  endpoints: []
  image: registry.k8s.io/etcd:3.5.21-0
  storage: 16Gi
  storageClassName: null
  resources:
    requests: {cpu: "1", memory: 2Gi}

picker:
  # The engines' Service. The picker runs if it is named. By default it is in this namespace, and its first port counts.
  engines: {service: "", namespace: "", port: ""}
  replicas: 2
  args: []
  resources:
    requests: {cpu: "1", memory: 512Mi}

monitoring:
  # A PodMonitor and the alerts. Off because they need the Prometheus operator; turn it on if you have that.
  enabled: false
  labels: {}
