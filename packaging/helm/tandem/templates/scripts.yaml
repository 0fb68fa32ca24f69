apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-scripts
data: {{- (.Files.Glob "files/start-node.sh").AsConfig | nindent 2 }}
