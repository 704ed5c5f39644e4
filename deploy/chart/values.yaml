image:
  # Where you have pushed Perch's image.
  repository: ""
  # The chart's own version unless set.
  tag: ""

nodes:
  # Pods are named REGION-1, REGION-2 and so on, and the cluster file must give the nodes those names.
  # Inside this Kubernetes cluster, each is at REGION-1.RELEASE.NAMESPACE.svc.
  region: ""
  # Zero makes no nodes, for a chart that only wants the edge.
  count: 1
  # The secret has cluster.toml, with certs = ".", then ca.crt, and these nodes' certificates and keys.
  secret: perch
  # As in the cluster file.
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

# For the template perch.edge.
edge:
  # The client addresses of two or three nodes, one of them in this region. The edge finds the others.
  nodes: []
  # The secret has only ca.crt.
  secret: perch-ca
  port: 6379
  cacheMiB: 256
