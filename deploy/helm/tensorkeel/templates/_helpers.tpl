{{- define "labels" -}}
{app.kubernetes.io/name: tensorkeel, app.kubernetes.io/component: {{ . }}}
{{- end }}

{{- define "etcd.endpoints" -}}
{{ .Values.etcd.endpoints | default (list "etcd-0.etcd:2379" "etcd-1.etcd:2379" "etcd-2.etcd:2379") | join "," }}
{{- end }}

{{- define "confined" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "beside.node" -}}
nodeSelector: {{ toJson .Values.nodeSelector }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
priorityClassName: {{ .Release.Name }}
# Their variables could be taken for settings.
enableServiceLinks: false
{{- end }}
