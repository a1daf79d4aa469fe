# The job's config file. Its keys are the options of `tidewater controller` and `tidewater worker`.
job: metering
bootstrap: kafka.kafka.svc:9093
kafka-config: /etc/tidewater/kafka/client.properties
store: s3://state/metering?region=us-east-1
secrets: /etc/tidewater/secrets
controllers: [metering-controller-0:7000, metering-controller-1:7000]
listen: 0.0.0.0:7000
http: 0.0.0.0:8000
set:
  # Pods share their machines, and a needless failover costs more than a slightly later one.
  failure-timeout: 3s

controller:
  partitions: 40
  # So the Deployment's replicas are the job's size.
  use-all-workers: true

worker:
  dir: /var/cache/tidewater
  # An emptyDir shows its node's whole disk. Keep this under the pods' request for ephemeral-storage.
  disk-bytes: 36GiB
  # Keep it under the pods' terminationGracePeriodSeconds.
  drain-timeout: 3m
