# docs/operations/kubernetes.md describes the installation.

image:
  # Required: the repository to which you have pushed the image of packaging/Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# At least 3. Run "tandem node remove" for the highest ordinals before you lower it.
nodeCount: 3

# A Secret with the keys secret, ca.pem, node.pem and node-key.pem. The default is the release's name.
secretName: ""

# If this is set, the nodes accept only this cluster, and refuse "tandem cluster init".
# Otherwise a node with an empty volume gets the id from the first three nodes.
clusterId: ""

# Further keys of docs/reference/configuration.md, with strings as values, such as rebuild-delay: 30m.
settings: {}
# JVM options of the nodes. Other commands in their pods do not get them.
javaOptions: ""
# Further host names of the HTTP interface, such as that of an Ingress.
httpAllowedHosts: []
# Sources of further variables for the nodes, such as a Secret with the archive's S3 credentials.
envFrom: []

# A node sizes itself from its memory limit. A CPU limit would add throttling to the latency.
resources:
  requests: { cpu: "2", memory: 4Gi }
  limits: { memory: 4Gi }

storage:
  size: 100Gi
  className: ""

nodeSelector: {}
tolerations: []
podAnnotations: {}
# False permits several nodes on one machine, whose loss can then take all replicas of a partition.
requireSeparateMachines: true

backup:
  # s3://BUCKET/PATH, or a directory under /backup with claimName. Empty disables the CronJob.
  target: ""
  # A PersistentVolumeClaim, which is mounted at /backup.
  claimName: ""
  schedule: "0 2 * * *"
  keep: 7
  # A backup that has not finished after this time fails, and the next one continues it.
  timeoutSeconds: 82800
  # Sources of AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.
  envFrom: []

# For the containers that run the backups, and the check of nodeCount.
jobResources:
  requests: { cpu: 500m, memory: 2Gi }
  limits: { memory: 2Gi }
