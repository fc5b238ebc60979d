# Required: where you pushed the output of scripts/build-image, with its tag.
image: ""
imagePullSecrets: []

# Required: the S3 URL of the store.
store: ""
# The S3 URL in which each subdirectory is a table.
data: ""

# An existing Secret with the keys `cluster-secret` and `admin-password`.
secretName: plimsoll
# An existing Secret of type kubernetes.io/tls for clients. A renewal needs no restart.
tlsSecretName: plimsoll-tls

# For every container, such as AWS_REGION, or a secretRef with AWS_ACCESS_KEY_ID.
env: []
envFrom: []
# Such as eks.amazonaws.com/role-arn.
serviceAccountAnnotations: {}

service:
  type: ClusterIP
  annotations: {}

coordinator:
  # A change restarts the workers, since each lists all coordinators.
  replicas: 2
  shutdownTimeoutSeconds: 30
  # Further arguments, such as --result-retention=2h.
  arguments: []
  resources:
    requests: { cpu: "2", memory: 4Gi }
  # For the record of the store's newest version, by which a coordinator notices that the store has lost it.
  volume:
    size: 1Gi
    storageClassName: ""
  nodeSelector: {}
  tolerations: []

worker:
  replicas: 4
  # Both --memory-cap and the container's memory limit.
  memoryCapMiB: 4096
  # Both --threads and the container's CPU request.
  threads: 4
  drainTimeoutSeconds: 60
  arguments: []
  # For spill files and the cache. Choose a class of local SSDs.
  volume:
    size: 200Gi
    storageClassName: ""
  nodeSelector: {}
  tolerations: []
