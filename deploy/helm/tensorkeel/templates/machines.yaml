apiVersion: apps/v1
kind: Deployment
metadata: {name: machines}
spec:
  selector:
    matchLabels: {{ include "labels" "machines" }}
  template:
    metadata:
      labels: {{ include "labels" "machines" }}
    spec:
      {{- include "beside.node" . | nindent 6 }}
      tolerations: {{ toJson .Values.tolerations }}
      serviceAccountName: machines
      # The node's own user may connect, and this group may drain.
      securityContext: {runAsUser: 0, supplementalGroups: [{{ int .Values.node.settings.admin_group }}]}
      containers:
        - name: machines
          image: {{ quote .Values.image }}
          args: [kubernetes, machines, --json, "--drain-taints={{ join "," .Values.drainTaints }}"]
          env:
            - {name: TENSORKEEL_ETCD_ENDPOINTS, value: {{ include "etcd.endpoints" . | quote }}}
            - {name: TENSORKEEL_ETCD_CERTS, value: /etc/tensorkeel-certs}
            {{- with .Values.node.settings.etcd_prefix }}
            - {name: TENSORKEEL_ETCD_PREFIX, value: {{ quote . }}}
            {{- end }}
          {{ include "confined" . }}
          volumeMounts:
            - {name: certs, mountPath: /etc/tensorkeel-certs, readOnly: true}
            - {name: sockets, mountPath: /run/tensorkeel, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: {{ .Values.secrets.operator }}, defaultMode: 256}}
        - {name: sockets, hostPath: {path: /run/tensorkeel, type: Directory}}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: machines}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ .Release.Name }}-machines}
rules: [{apiGroups: [""], resources: [nodes], verbs: [list]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ .Release.Name }}-machines}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Name }}-machines}
subjects: [{kind: ServiceAccount, name: machines, namespace: {{ .Release.Namespace }}}]
