{{- /*
The StatefulSet controller deletes all surplus pods at once. A rollback applies stored manifests, so
it always runs this check. An upgrade skips it if the present size is known and does not fall.
*/}}
{{- $present := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $mayShrink := or (not $present) (gt (int $present.spec.replicas) (int .Values.nodeCount)) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-check-size
  annotations:
    helm.sh/hook: pre-rollback{{ if $mayShrink }},pre-upgrade{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
  template:
    spec:
      {{- include "tandem.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: check-size
          {{- include "tandem.containerSettings" . | nindent 10 }}
          # A hook can run before the ConfigMap of the scripts exists.
          command:
            - bash
            - -c
            - {{ .Files.Get "files/check-size.sh" | quote }}
            - check-size.sh
            - {{ quote .Release.Name }}
            - {{ include "tandem.nodeDomain" . | quote }}
            - {{ quote .Values.nodeCount }}
          resources: {{ toJson .Values.jobResources }}
          env: {{- include "tandem.clientEnvironment" . | nindent 12 }}
          volumeMounts: {{- include "tandem.commonMounts" . | nindent 12 }}
      volumes: {{- include "tandem.commonVolumes" (dict "root" . "keys" (list "secret" "ca.pem")) | nindent 8 }}
