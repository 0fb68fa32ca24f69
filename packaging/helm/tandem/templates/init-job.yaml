{{- /*
Only an installation forms a cluster, so an upgrade never replaces lost volumes with an empty cluster.
This is no hook, because "helm install --wait" runs hooks only after the pods are ready.
*/}}
{{- if and .Release.IsInstall (not .Values.clusterId) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
spec:
  template:
    spec:
      {{- include "tandem.podSettings" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "tandem.containerSettings" . | nindent 10 }}
          command: [tandem, cluster, init, --expected-nodes, {{ quote .Values.nodeCount }}, --timeout, 10m]
          resources: {{ toJson .Values.jobResources }}
          env: {{- include "tandem.clientEnvironment" . | nindent 12 }}
          volumeMounts: {{- include "tandem.commonMounts" . | nindent 12 }}
      volumes: {{- include "tandem.commonVolumes" (dict "root" . "keys" (list "secret" "ca.pem")) | nindent 8 }}
{{- end }}
