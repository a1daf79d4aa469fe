# The release's name begins the name of each object, and of the secrets that you make: NAME-tls, NAME-tokens,
# NAME-kafka and, unless the service account has a role, NAME-store. See ../README.md.

# Built from deploy/Dockerfile, with your job's jars added.
image: ""

# The job's config file, whose keys are the options of `tidewater controller` and `tidewater worker`. It needs `job`,
# `bootstrap` and `store`. The chart sets addresses, directories, `disk-bytes` and `drain-timeout`. Put each value under `param` in quotes.
# With `controller.schedule` or `controller.autoscale`, a scaler sets the workers' replicas. With neither, `kubectl scale` does.
config:
  set:
    # Pods share their machines, and a needless failover costs more than a slightly later one.
    failure-timeout: 3s

# For a cloud's role on the snapshot store.
serviceAccountAnnotations: {}

controllers:
  replicas: 2
  javaOptions: -Xmx1g -XX:ActiveProcessorCount=2
  cpu: "1"
  memory: 2Gi
  nodeSelector: {}
  tolerations: []

workers:
  # The pods that the scaler keeps on top of those that the job wants.
  spares: 1
  # With no CPU limit, the JVM would size its pools for the whole machine.
  javaOptions: -XX:ErgoHeapSizeLimit=31g -XX:ActiveProcessorCount=2
  cpu: "1"
  memory: 5Gi
  # The pod's request, and the limit of its cache. The worker keeps to nine tenths of it.
  diskGiB: 40
  # How long a worker may take to hand its ranges over. Its pod gets 20 seconds more.
  drainSeconds: 180
  nodeSelector: {}
  tolerations: []

network:
  policy: true
  # Besides those in `bootstrap`: the store, a schema registry, services that the job calls, and brokers on other ports.
  egressPorts: [443]
  # Where the scaler reaches the API server. A policy sees the port behind the Service.
  apiServerPorts: [443, 6443]
