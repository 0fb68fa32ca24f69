{{- define "tandem.nodeLabels" -}}
app.kubernetes.io/name: tandem
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{- define "tandem.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Independent of nodeCount, so that scaling restarts no pod. */}}
{{- define "tandem.joinAddresses" -}}
{{- range $ordinal := until 3 -}}
{{ if $ordinal }},{{ end }}{{ $.Release.Name }}-{{ $ordinal }}.{{ include "tandem.nodeDomain" $ }}:7400
{{- end -}}
{{- end }}

{{- define "tandem.podSettings" -}}
automountServiceAccountToken: false
# Service links would add variables that start with TANDEM_.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "tandem.containerSettings" -}}
image: "{{ required "image.repository is required" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "tandem.clientEnvironment" -}}
- { name: TANDEM_SERVERS, value: {{ include "tandem.joinAddresses" . | quote }} }
- { name: TANDEM_SECRET_FILE, value: /etc/tandem/secret }
- { name: TANDEM_TLS_CA, value: /etc/tandem/ca.pem }
{{- end }}

{{- define "tandem.commonMounts" -}}
- { name: credentials, mountPath: /etc/tandem, readOnly: true }
- { name: temporary, mountPath: /tmp }
{{- end }}

{{/* "keys" lists the keys of the Secret that the pod gets. */}}
{{- define "tandem.commonVolumes" -}}
- name: credentials
  secret:
    secretName: {{ .root.Values.secretName | default .root.Release.Name | quote }}
    defaultMode: 288 # 0440
    items:
      {{- range .keys }}
      - { key: {{ . }}, path: {{ . }} }
      {{- end }}
- { name: temporary, emptyDir: {} }
{{- end }}
