# "wisp registry init --kubernetes NAME" writes these three to kubernetes-values.yaml.
name: ""
caCertificate: ""
nodes: {}

image:
  # Where you have pushed dist/wisp-image-VERSION.tar.
  repository: ""
  # The default is the chart's appVersion. Quote a tag of digits.
  tag: ""
  pullSecrets: []

# The label of Kubernetes nodes whose values are the names of the registry's zones.
zoneLabel: topology.kubernetes.io/zone

# The settings of every node.
defaults:
  # Kubernetes refuses a change of storage after the installation. Resize the PersistentVolumeClaim instead.
  storage: {size: 500Gi, className: ""}
  # The process aims to stay below half of a memory limit, and otherwise below half of the machine.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  # Each node has a Service of its own, so that a site's TCP and UDP reach the same node.
  service: {type: LoadBalancer, port: 7443, udp: true, annotations: {}, loadBalancerClass: "", loadBalancerSourceRanges: []}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  env: []
  # For example, a private CA of webhook receivers or an identity provider, as a file in /etc/ssl/certs.
  extraVolumes: []
  extraVolumeMounts: []

# What differs for edges. An entry of nodes can override any of these settings too.
edgeDefaults:
  storage: {size: 20Gi}
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}

backup:
  # s3://BUCKET/PREFIX, or a directory below /backup. Empty means no CronJob.
  location: ""
  # A PersistentVolumeClaim to mount at /backup.
  claimName: ""
  schedule: "17 2 * * *"
  # A Job that has not ended by then fails, so that it blocks no later one. The next backup continues its work.
  deadlineSeconds: 82800
  # A Secret with an admin token under the key "token".
  tokenSecret: ""
  # A Secret with variables such as AWS_ACCESS_KEY_ID, or a ServiceAccount that has a role.
  environmentSecret: ""
  serviceAccountName: ""
  resources: {}

# A PodMonitor and a PrometheusRule for the Prometheus Operator.
monitoring:
  # A Secret with a status token under the key "token", without a newline. Empty means neither resource.
  tokenSecret: ""
  # Labels by which your Prometheus selects both.
  labels: {}
