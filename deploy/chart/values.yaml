image:
  # Where you have pushed Perch's image.
  repository: ""
  # The chart's own version unless set.
  tag: ""
# For the nodes' pods, as in [{name: registry}].
imagePullSecrets: []

nodes:
  # Pods are named REGION-1, REGION-2 and so on, and the cluster file must give the nodes those names.
  # Inside this Kubernetes cluster, each is at REGION-1.RELEASE.NAMESPACE.svc.
  region: ""
  # Zero makes no nodes, for a chart that only wants the edge.
  count: 1
  # The number in the first pod's name. A removed name never returns, so raise this after perch member remove.
  firstOrdinal: 1
  # The pods that Kubernetes may evict, one at a time, as in [use-2, use-3]. Name no voter, and no node of a
  # region whose voter has a share. Delete any other pod yourself, once perch status --can-stop allows it.
  evictable: []
  # The secret has cluster.toml, with certs = ".", then ca.crt, and these nodes' certificates and keys.
  secret: perch
  # As in the cluster file. Add replica and sentinel if it has those.
  ports:
    client: 6401
    peer: 7401
    admin: 8401
  # Each node's --memory. Its container gets an eighth more.
  memoryMiB: 8192
  cpu: 4
  storage: 100Gi
  # The default class unless set. Choose local NVMe.
  storageClass: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}

  # Other regions must reach each node at its addresses in the cluster file: by the machine's own, or by a service.
  # clock_source = "daemon" needs the machine's network too, for its chronyd.
  hostNetwork: false
  service:
    # LoadBalancer, or ClusterIP for a mesh to export, makes one named RELEASE-POD for each node.
    type: ""
    # Who may call a load balancer, as in [10.0.0.0/8].
    sourceRanges: []
    annotations: {}
    # By pod, as for a fixed address or a name in DNS.
    annotationsOf: {}

  # For scheduled backups. S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as by envFrom: [{secretRef: {name: s3}}].
  # A folder needs one volume that all regions share.
  env: []
  envFrom: []
  volumes: []
  volumeMounts: []

# For the template perch.edge.
edge:
  # The client addresses of two or three nodes, one of them in this region. The edge finds the others.
  nodes: []
  # The secret has only ca.crt.
  secret: perch-ca
  port: 6379
  # For /metrics and /readyz.
  adminPort: 8379
  cacheMiB: 256
