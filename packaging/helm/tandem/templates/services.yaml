# The nodes' stable names. They must resolve before a node is ready, because readiness needs peers.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tandem.nodeLabels" . | nindent 4 }}
  ports:
    - { name: tandem, port: 7400 }
    - { name: https, port: 8400 }
---
# The clients' address.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "tandem.nodeLabels" . | nindent 4 }}
  ports:
    - { name: tandem, port: 7400 }
    - { name: https, port: 8400 }
