# Example values: the metering job, with an evening peak.
image: registry.example.com/tidewater:0.2.0
config:
  job: metering
  bootstrap: kafka.kafka.svc:9093
  store: s3://state/metering?region=us-east-1
  controller:
    partitions: 40
    schedule: 17:00=32,23:00=20
    time-zone: Europe/London
