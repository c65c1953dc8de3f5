# `cluster` is a standing cluster, which keeps its tables on volumes.
# `job` starts workers, runs the one command in `job.args`, and ends them.
mode: cluster

image:
  repository: lazyjoin
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

workers:
  count: 4
  # A worker's private memory stays within `memory` plus 64 MiB. The rest of its limit is for its code and the page cache.
  # It runs one thread for each CPU that it requests.
  memory: 8GiB
  resources:
    requests: {cpu: "4", memory: 10Gi}
    limits: {memory: 10Gi}
  # Spills may take `scratch` of the volume, and the rest is for results. With no `className`, a
  # standing cluster uses the default storage class, and a job uses the node's own disk.
  storage: {size: 500Gi, scratch: 350GiB, className: ""}
  # How long a worker that is evicted may take to hand over its work.
  drainSeconds: 300
  # Further flags of `lazyjoin worker`, such as --shared=/mnt/lake or --bandwidth=2Gbit.
  args: []
  # Credentials for object storage go here, or come with the service account.
  env: []
  envFrom: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []

# The two copies of a file never share a rack. A worker's rack is this label of its node, and an
# empty `label` means that there are no racks.
racks:
  label: topology.kubernetes.io/zone
  # From Kubernetes 1.35, a pod is given its node's zone and region. For any other label, or an older
  # version, set this. The chart then grants its service account the right to get nodes.
  readFromNode: false

serviceAccount:
  # Use this account instead of making one.
  existing: ""
  annotations: {}

# Only for `mode: cluster`.
cluster:
  # Secrets made from `lazyjoin keygen`. See deploy/README.md.
  nodeKeys: lazyjoin-node-keys
  clientKeys: lazyjoin-client-keys
  # Form the quorum at the first install. A tool that renders every sync as an install, as Argo CD
  # does, should switch this off afterwards.
  init: true
  # More workers, which may vanish at any time, as on spot machines. They keep no table. Any setting of `workers`
  # can be given here, and is otherwise the same. With no `storage.className`, they use the node's own disk.
  ephemeralWorkers:
    enabled: false
    # Set it to null to leave the number to an autoscaler.
    count: 0
    # Keep it below the notice that your machines give.
    drainSeconds: 25
  coordinators:
    count: 3
    resources:
      requests: {cpu: "1", memory: 2Gi}
    storage: {size: 10Gi, className: ""}
    nodeSelector: {}
    tolerations: []

# Only for `mode: job`.
job:
  # The arguments of `lazyjoin`, such as
  # [join, s3://lake/scans/, s3://lake/parcels/, --on=parcel_id, --into=s3://lake/enriched/, --replace]
  args: []
  # The command starts once this many workers are up, and the others join in as they come.
  # With 0, it waits for three quarters of them.
  minWorkers: 0
  startTimeout: 10m
  deadlineSeconds: 86400
  # How long the pods' logs are kept afterwards, unless the release is uninstalled first.
  keepSeconds: 86400
