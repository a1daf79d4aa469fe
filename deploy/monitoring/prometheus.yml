# Give each Tidewater job a scrape job of its own: the alerts and the dashboard tell jobs apart by the label `job`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: metering
    # Every controller and every worker, at its --http address. On Kubernetes, discover the pods instead.
    # A node without --secrets answers only to addresses and to the names in --http, --advertise and --http-name.
    static_configs:
      - targets: ["ctl:8000", "host1:8001", "host2:8001"]
    # The three settings below let Prometheus scrape over TLS. Off by default, since nodes have no TLS unless they are
    # given --secrets. Turn them on when they are. No gain was measured. See journal/decisions/tls.md.
    # For nodes that run with --secrets:
    # scheme: https
    # authorization: { credentials_file: /etc/tidewater/read.token }
    # tls_config: { ca_file: /etc/tidewater/ca.crt }
