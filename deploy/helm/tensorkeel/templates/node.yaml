{{- $settings := dict "etcd_endpoints" (include "etcd.endpoints" . | splitList ",") "certs" "/etc/tensorkeel-certs" "http" "0.0.0.0:7421" }}
{{- range $index, $_ := .Values.node.cacheDirs }}
{{- $_ := required "node.cacheDirs needs node.settings.cache_disk, such as 14TB" $.Values.node.settings.cache_disk }}
{{- $_ := set $settings "cache_dirs" (append ($settings.cache_dirs | default list) (printf "/cache/%d" $index)) }}
{{- end }}
{{- $hasKey := and .Values.node.settings.cache_disk .Values.secrets.cacheKey (not .Values.node.settings.cache_key_file) }}
{{- if $hasKey }}
{{- $_ := set $settings "cache_key_file" "/etc/tensorkeel-cache-key/key" }}
{{- if and .Values.makeCacheKey (not (lookup "v1" "Secret" .Release.Namespace .Values.secrets.cacheKey)) }}
# With another key no node would start. So it is made once, and neither an upgrade nor an uninstall touches it.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Values.secrets.cacheKey }}
  annotations: {helm.sh/resource-policy: keep}
immutable: true
data: {key: {{ randBytes 32 | sha256sum | b64enc }}}
---
{{- end }}
{{- end }}
{{- $settings = merge $settings .Values.node.settings }}
apiVersion: v1
kind: ConfigMap
metadata: {name: settings}
data:
  node.toml: |
    {{- range $name, $value := $settings }}
    {{ $name }} = {{ toJson $value }}
    {{- end }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tensorkeel}
spec:
  selector:
    matchLabels: {{ include "labels" "node" }}
  # One host at a time, with time for it to verify its saved weights and take its shards back.
  minReadySeconds: 30
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1, maxSurge: 0}
  template:
    metadata:
      labels: {{ include "labels" "node" }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7421", checksum/settings: {{ toJson $settings | sha256sum | quote }}}
    spec:
      {{- include "beside.node" . | nindent 6 }}
      tolerations:
        {{- range .Values.tolerations }}
        - {{ toJson . }}
        {{- end }}
        # Karpenter neither evicts nor awaits a pod that tolerates its taint, so the node would get no time to stop.
        {{- range without .Values.drainTaints "karpenter.sh/disrupted" }}
        - {key: {{ quote . }}, operator: Exists}
        {{- end }}
      # Payloads move at the speed of the link, which an overlay network would cost.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      hostPID: {{ .Values.node.hostPID }}
      serviceAccountName: machines
      # SIGTERM starts a handover, which takes up to 25 s. Only the last live copy of saved weights can take longer.
      terminationGracePeriodSeconds: 600
      # Root, because the kubelet makes the host's directories for root. It has no capabilities.
      securityContext: {runAsUser: 0, supplementalGroups: [{{ int .Values.node.settings.socket_group }}, {{ int .Values.node.settings.admin_group }}]}
      initContainers:
        - name: rack
          image: {{ quote .Values.image }}
          command: [sh, -c, 'tensorkeel kubernetes rack "$NODE" --labels="$LABELS" >/rack/name']
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: LABELS, value: {{ join "," .Values.node.rackLabels | quote }}}
          {{ include "confined" . }}
          volumeMounts: [{name: rack, mountPath: /rack}]
      containers:
        - name: node
          image: {{ quote .Values.image }}
          command: [sh, -c, 'read -r rack </rack/name; exec tensorkeel node --json --config=/etc/tensorkeel/node.toml ${rack:+"--rack=$rack"}']
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: TENSORKEEL_ADVERTISE, value: "$(HOST_IP):7420"}
            - {name: TENSORKEEL_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TENSORKEEL_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: peers, containerPort: 7420}
            - {name: http, containerPort: 7421}
          resources: {{ toJson .Values.node.resources }}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 8, failureThreshold: 6}
          # An upgrade replaces every unready pod at once. So a pod waits for /readyz once, for as long as etcd may take,
          # and from then on stays ready whatever befalls its neighbours.
          startupProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 8, failureThreshold: 1000000}
          readinessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 8}
          {{ include "confined" . }}
          volumeMounts:
            - {name: rack, mountPath: /rack, readOnly: true}
            - {name: settings, mountPath: /etc/tensorkeel, readOnly: true}
            - {name: certs, mountPath: /etc/tensorkeel-certs, readOnly: true}
            {{- if $hasKey }}
            - {name: cache-key, mountPath: /etc/tensorkeel-cache-key, readOnly: true}
            {{- end }}
            - {name: data, mountPath: /var/lib/tensorkeel}
            - {name: sockets, mountPath: /run/tensorkeel}
            {{- range $index, $_ := .Values.node.cacheDirs }}
            - {name: cache-{{ $index }}, mountPath: /cache/{{ $index }}}
            {{- end }}
      volumes:
        - {name: rack, emptyDir: {}}
        - {name: settings, configMap: {name: settings}}
        # 256 is 0400. The node refuses a key that anybody can read.
        - {name: certs, secret: {secretName: {{ .Values.secrets.node }}, defaultMode: 256}}
        {{- if $hasKey }}
        - {name: cache-key, secret: {secretName: {{ .Values.secrets.cacheKey }}, defaultMode: 256}}
        {{- end }}
        - {name: data, hostPath: {path: /var/lib/tensorkeel, type: DirectoryOrCreate}}
        - {name: sockets, hostPath: {path: /run/tensorkeel, type: DirectoryOrCreate}}
        {{- range $index, $path := .Values.node.cacheDirs }}
        - {name: cache-{{ $index }}, hostPath: {path: {{ quote $path }}, type: DirectoryOrCreate}}
        {{- end }}
---
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: {{ .Release.Name }}}
value: {{ int .Values.priority }}
