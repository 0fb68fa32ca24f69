{{- if lt (int .Values.nodeCount) 3 }}
{{- fail (printf "nodeCount is %v; expected at least 3" .Values.nodeCount) }}
{{- end }}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
{{- $hosts := list .Release.Name $service (printf "%s.svc" $service) (printf "$(POD_NAME).%s" (include "tandem.nodeDomain" .)) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodeCount }}
  # No node is ready without most of the others.
  podManagementPolicy: Parallel
  # A RollingUpdate ignores the disruption budget and unready pods with lower ordinals, and so can
  # take a majority. packaging/helm/replace-pods replaces the pods instead.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{- include "tandem.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tandem.nodeLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "tandem.podSettings" . | nindent 6 }}
      # Longer than the preStop hook and stop-timeout together.
      terminationGracePeriodSeconds: 45
      {{- if .Values.requireSeparateMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tandem.nodeLabels" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "tandem.nodeLabels" . | nindent 14 }}
      containers:
        - name: tandem
          {{- include "tandem.containerSettings" . | nindent 10 }}
          command: [bash, /scripts/start-node.sh, /tmp/cluster-id]
          resources: {{ toJson .Values.resources }}
          ports:
            - { name: tandem, containerPort: 7400 }
            - { name: https, containerPort: 8400 }
          envFrom: {{ toJson .Values.envFrom }}
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: TANDEM_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- include "tandem.clientEnvironment" . | nindent 12 }}
            - { name: TANDEM_TLS_CERT, value: /etc/tandem/node.pem }
            - { name: TANDEM_TLS_KEY, value: /etc/tandem/node-key.pem }
            - { name: TANDEM_DATA_DIR, value: /var/lib/tandem }
            - { name: TANDEM_CONTINUITY_DIR, value: /run/tandem }
            - { name: TANDEM_LISTEN, value: "0.0.0.0:7400" }
            - { name: TANDEM_ADVERTISE, value: "$(POD_NAME).{{ include "tandem.nodeDomain" . }}:7400" }
            - { name: TANDEM_JOIN, value: {{ include "tandem.joinAddresses" . | quote }} }
            - { name: TANDEM_HTTP_ALLOWED_HOSTS, value: {{ concat $hosts .Values.httpAllowedHosts | join "," | quote }} }
            # By default the JVM would dial a replaced pod's old address for 30 s.
            - { name: TANDEM_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 }
            - { name: SERVER_JAVA_OPTS, value: {{ quote .Values.javaOptions }} }
            {{- with .Values.clusterId }}
            - { name: TANDEM_CLUSTER_ID, value: {{ quote . }} }
            {{- end }}
            {{- range $key, $value := .Values.settings }}
            - { name: TANDEM_{{ $key | upper | replace "-" "_" }}, value: {{ quote $value }} }
            {{- end }}
          startupProbe:
            httpGet: { path: /live, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /live, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # /ready would let an eviction pass before this node's replicas vote again.
          readinessProbe:
            httpGet: { path: /rejoined, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          lifecycle:
            # The Service stops sending new connections before the node stops accepting them.
            preStop: { exec: { command: [sleep, "5"] } }
          volumeMounts:
            {{- include "tandem.commonMounts" . | nindent 12 }}
            - { name: data, mountPath: /var/lib/tandem }
            - { name: continuity, mountPath: /run/tandem }
            - { name: scripts, mountPath: /scripts, readOnly: true }
      volumes:
        {{- include "tandem.commonVolumes" (dict "root" . "keys" (list "secret" "ca.pem" "node.pem" "node-key.pem")) | nindent 8 }}
        # This outlasts a container but not its pod, so a new pod counts as a reboot.
        - { name: continuity, emptyDir: { medium: Memory } }
        - { name: scripts, configMap: { name: {{ .Release.Name }}-scripts } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size | quote }} }
