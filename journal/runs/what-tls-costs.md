# What TLS costs

`./tidewater bench everyday --steady 30s --window 20s --tail 5s --control 10s`, without and with `--secure`, alternately, three runs each, on 32 otherwise idle AMD EPYC
cores, at `4c49b73`. That is 100,000 meters (4.8 GB) at 75,000 events/s and 5 → 8 → 5 workers. `--secure` puts TLS on every connection: between nodes, to Kafka, the load's own,
and HTTP. Each run checked 10.6 million answers, and all were right.

| | in the clear | with TLS | medians |
| --- | --- | --- | --- |
| steady p99, ms | 36.4, 34.7, 35.6 | 38.2, 38.0, 40.5 | +2.6 ms |
| added p99 in a rescale, ms | 17.5, 15.5, 18.8 | 11.1, 25.0, 30.7 | +7.5 ms, but the ranges overlap |
| longest latency, ms | 85, 86, 78 | 81, 95, 120 | +10 ms, likewise |
| time to move 1.8 GB, s | 4.48, 4.62, 4.52 | 4.73, 4.26, 4.35 | no difference |
| workers' cores, steady | 0.90, 0.77, 0.81 | 0.91, 0.92, 1.05 | +14% |
| workers' cores, growing | 1.7, 1.6, 1.8 | 2.0, 2.1, 2.2 | +24% |
| the broker's cores | 0.86, 0.75, 0.76 | 0.98, 0.99, 1.15 | +30% |

These figures are of one machine and one broker. TLS has not been measured with replicas, at 10 GB a worker, or on hundreds of real workers.
A new controller's handshakes with 1,000 take seconds, and it allows for that: see [the decision](../decisions/tls.md).
