{{- $engines := .Values.picker.engines }}
{{- if $engines.service }}
{{- $namespace := $engines.namespace | default .Release.Namespace }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: picker}
spec:
  replicas: {{ .Values.picker.replicas }}
  selector:
    matchLabels: {{ include "labels" "picker" }}
  template:
    metadata:
      labels: {{ include "labels" "picker" }}
    spec:
      {{- include "beside.node" . | nindent 6 }}
      tolerations: {{ toJson .Values.tolerations }}
      serviceAccountName: picker
      securityContext: {runAsUser: 1000, runAsNonRoot: true, fsGroup: 1000, supplementalGroups: [{{ int .Values.node.settings.socket_group }}]}
      initContainers:
        - name: endpoints
          restartPolicy: Always
          image: {{ quote .Values.image }}
          args:
            - kubernetes
            - endpoints
            - {{ quote $engines.service }}
            - --namespace={{ $namespace }}
            - --interval=1s
            - --file=/endpoints/list
            {{- with $engines.port }}
            - --port={{ . }}
            {{- end }}
          # The picker starts once there is an engine.
          startupProbe: {exec: {command: [test, -s, /endpoints/list]}, periodSeconds: 2, failureThreshold: 1800}
          {{ include "confined" . }}
          volumeMounts: [{name: endpoints, mountPath: /endpoints}]
      containers:
        - name: picker
          image: {{ quote .Values.image }}
          args: {{ concat (list "picker" "--json" "--listen=0.0.0.0:9002" "--certs=/etc/tensorkeel-certs" "--endpoints=/endpoints/list") .Values.picker.args | toJson }}
          resources: {{ toJson .Values.picker.resources }}
          # The kubelet has no certificate.
          readinessProbe: {tcpSocket: {port: 9002}}
          {{ include "confined" . }}
          volumeMounts:
            - {name: endpoints, mountPath: /endpoints, readOnly: true}
            - {name: sockets, mountPath: /run/tensorkeel, readOnly: true}
            - {name: certs, mountPath: /etc/tensorkeel-certs, readOnly: true}
      volumes:
        # 288 is 0440.
        - {name: certs, secret: {secretName: {{ .Values.secrets.picker }}, defaultMode: 288}}
        - {name: endpoints, emptyDir: {}}
        - {name: sockets, hostPath: {path: /run/tensorkeel, type: Directory}}
---
apiVersion: v1
kind: Service
metadata: {name: picker}
spec:
  selector: {{ include "labels" "picker" }}
  ports: [{name: grpc, port: 9002}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: picker}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ .Release.Name }}-picker, namespace: {{ $namespace }}}
rules: [{apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ .Release.Name }}-picker, namespace: {{ $namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-picker}
subjects: [{kind: ServiceAccount, name: picker, namespace: {{ .Release.Namespace }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: picker}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "labels" "picker" }}
{{- end }}
