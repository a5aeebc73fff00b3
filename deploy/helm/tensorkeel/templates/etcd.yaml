{{- if not .Values.etcd.endpoints }}
apiVersion: v1
kind: Service
metadata: {name: etcd}
spec:
  clusterIP: None
  # Members must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{ include "labels" "etcd" }}
  ports: [{name: client, port: 2379}, {name: peer, port: 2380}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: etcd}
spec:
  serviceName: etcd
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "labels" "etcd" }}
  template:
    metadata:
      labels: {{ include "labels" "etcd" }}
    spec:
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: {{ .Release.Name }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      tolerations: {{ toJson .Values.tolerations }}
      securityContext: {runAsUser: 1000, runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ include "labels" "etcd" }}}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ include "labels" "etcd" }}}}
      containers:
        - name: etcd
          image: {{ quote .Values.etcd.image }}
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          command:
            - etcd
            - --name=$(POD)
            - --data-dir=/data/etcd
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(POD).etcd:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --initial-advertise-peer-urls=https://$(POD).etcd:2380
            - --initial-cluster=etcd-0=https://etcd-0.etcd:2380,etcd-1=https://etcd-1.etcd:2380,etcd-2=https://etcd-2.etcd:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- range list "" "peer-" }}
            - --{{ . }}client-cert-auth
            - --{{ . }}trusted-ca-file=/certs/ca.crt
            - --{{ . }}cert-file=/certs/tls.crt
            - --{{ . }}key-file=/certs/tls.key
            {{- end }}
            - --client-crl-file=/certs/ca.crl
            - --peer-crl-file=/certs/ca.crl
            - --peer-cert-allowed-cn=tensorkeel-etcd
            - --pre-vote
            - --auto-compaction-mode=periodic
            - --auto-compaction-retention=1m
          resources: {{ toJson .Values.etcd.resources }}
          readinessProbe: {httpGet: {path: /health, port: 2381}, timeoutSeconds: 5}
          {{ include "confined" . }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes: [{name: certs, secret: {secretName: {{ .Values.secrets.etcd }}, defaultMode: 288}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson .Values.etcd.storageClassName }}
        resources: {requests: {storage: {{ .Values.etcd.storage }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: etcd}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "labels" "etcd" }}
{{- end }}
