# docs/deployment.md says how to create the cluster and the two Secrets.
image:
  # The image of deploy/Dockerfile, in your registry.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""

broker:
  # Pod N runs the broker whose bundle is the key broker-N of the Secret.
  # docs/zones.md recommends 6 pods, two in each of three zones.
  count: 4
  secret: chunkpay-brokers
  # If true, each new pod waits for its bundle on standard input, since a Secret holds at most 1 MiB.
  restore: false
  storage: 100Gi
  storageClassName: ""
  resources:
    requests: {cpu: "2", memory: 8Gi}

staff:
  # The table [staff] and its key reach the brokers in their bundles. docs/staff-access.md has the steps.
  # If the identity provider's certificate is from a private authority, this ConfigMap has that authority in PEM.
  authorityConfigMap: ""

gateway:
  count: 2
  # The Secret has the one key "gateway".
  secret: chunkpay-gateway
  # A pod runs processes for its CPU limit.
  resources:
    limits: {cpu: "2", memory: 8Gi}
  service:
    type: LoadBalancer
    port: 443
    annotations: {}

stun:
  # With 0, the chart has no STUN server.
  count: 2
  resources:
    requests: {cpu: "1", memory: 64Mi}
  service:
    # The load balancer must keep the viewers' addresses and ports.
    type: LoadBalancer
    # These are stun.ports of chunkpay.toml.
    ports: [7400, 7401]
    annotations: {}

backup:
  # The bucket, as s3://BUCKET/PREFIX. Without one, the chart has no backup. docs/off-site-backup.md has the steps.
  bucket: ""
  # The Secret has the one key "backup".
  secret: chunkpay-backup
  # This Secret has CHUNKPAY_ADMIN_TOKEN and the AWS_* variables.
  environmentSecret: chunkpay-backup-environment
  # If true, no pod runs, and the working copy stays on its volume.
  stopped: false
  # If set, the pod first downloads its working copy, with the key "recovery.key" of this Secret.
  recoverySecret: ""
  storage: 500Gi
  storageClassName: ""
  resources:
    requests: {cpu: "2", memory: 16Gi}
