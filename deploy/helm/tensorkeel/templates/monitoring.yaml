{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: tensorkeel, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  # The alerts expect the job "tensorkeel".
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{ include "labels" "node" }}
  podMetricsEndpoints: [{port: http}]
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: tensorkeel, labels: {{ toJson .Values.monitoring.labels }}}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
