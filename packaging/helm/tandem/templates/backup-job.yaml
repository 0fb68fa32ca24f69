{{- define "tandem.backupContainer" -}}
{{ include "tandem.containerSettings" . }}
resources: {{ toJson .Values.jobResources }}
envFrom: {{ toJson .Values.backup.envFrom }}
env: {{- include "tandem.clientEnvironment" . | nindent 2 }}
volumeMounts:
  {{- include "tandem.commonMounts" . | nindent 2 }}
  {{- if .Values.backup.claimName }}
  - { name: backup, mountPath: /backup }
  {{- end }}
{{- end }}

{{- with $backup := .Values.backup }}
{{- if $backup.target }}
{{- if not (or (hasPrefix "s3://" $backup.target) (and $backup.claimName (hasPrefix "/backup/" $backup.target))) }}
{{- fail (printf "backup.target is %q; expected s3://BUCKET/PATH, or /backup/PATH with backup.claimName" $backup.target) }}
{{- end }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
spec:
  schedule: {{ quote $backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # Until a Job ends, concurrencyPolicy suppresses all later ones.
      activeDeadlineSeconds: {{ int $backup.timeoutSeconds }}
      template:
        spec:
          {{- include "tandem.podSettings" $ | nindent 10 }}
          restartPolicy: Never
          # The old backups are pruned only after the new one is complete.
          initContainers:
            - name: create
              command: [tandem, backup, create, {{ quote $backup.target }}]
              {{- include "tandem.backupContainer" $ | nindent 14 }}
          containers:
            - name: prune
              command: [tandem, backup, prune, {{ quote $backup.target }}, --keep, {{ quote $backup.keep }}]
              {{- include "tandem.backupContainer" $ | nindent 14 }}
          volumes:
            {{- include "tandem.commonVolumes" (dict "root" $ "keys" (list "secret" "ca.pem")) | nindent 12 }}
            {{- with $backup.claimName }}
            - { name: backup, persistentVolumeClaim: { claimName: {{ quote . }} } }
            {{- end }}
{{- end }}
{{- end }}
