# Each alert is shown both a time when it must stay quiet and one when it must fire. Samples are a minute apart.
rule_files:
  - alerts.yml

tests:
  - name: "TidewaterNotRunning: a failover of a few seconds pages nobody, and one that does not end does"
    interval: 1m
    input_series:
      - { series: 'tidewater_job_running{job="metering", instance="c1"}', values: 1 0 1x3 0x5 }
    alert_rule_test:
      - { alertname: TidewaterNotRunning, eval_time: 3m }
      - alertname: TidewaterNotRunning
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: metering, severity: page }
            exp_annotations:
              summary: "Some ranges of metering have no owner at work."
              runbook: docs/monitoring.md#tidewaternotrunning

  - name: "TidewaterLagging: one slow worker is enough, but not a burst that it works off"
    interval: 1m
    input_series:
      - { series: 'tidewater_behind_seconds{job="metering", instance="w1"}', values: 0 90 0 0 90x5 }
      - { series: 'tidewater_behind_seconds{job="metering", instance="w2"}', values: 0x9 }
    alert_rule_test:
      - { alertname: TidewaterLagging, eval_time: 3m }
      - alertname: TidewaterLagging
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: metering, severity: page }
            exp_annotations:
              summary: "metering is 1m 30s behind its input."
              runbook: docs/monitoring.md#tidewaterlagging

  - name: "TidewaterRangeBlocked: it names the range and the worker"
    interval: 1m
    input_series:
      - { series: 'tidewater_range_blocked{job="metering", instance="w1", range="p7"}', values: 0 1 0 0 1x5 }
      - { series: 'tidewater_range_blocked{job="metering", instance="w1", range="p8"}', values: 0x9 }
    alert_rule_test:
      - { alertname: TidewaterRangeBlocked, eval_time: 3m }
      - alertname: TidewaterRangeBlocked
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: metering, instance: w1, range: p7, severity: page }
            exp_annotations:
              summary: "Range p7 of metering is blocked on w1."
              runbook: docs/monitoring.md#tidewaterrangeblocked

  - name: "TidewaterLagging: with every worker dead, the controller still knows"
    interval: 1m
    input_series:
      - { series: 'tidewater_job_behind_seconds{job="metering", instance="c1"}', values: 0 0 90x5 }
    alert_rule_test:
      - alertname: TidewaterLagging
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: metering, severity: page }
            exp_annotations:
              summary: "metering is 1m 30s behind its input."
              runbook: docs/monitoring.md#tidewaterlagging

  - name: "TidewaterRangesStalled: it says what they wait for"
    interval: 1m
    input_series:
      - { series: 'tidewater_job_stalled_ranges{job="metering", instance="c1", waits_for="store"}', values: 0 4 0 0 4x5 }
      - { series: 'tidewater_job_stalled_ranges{job="metering", instance="c1", waits_for="commit"}', values: 0x9 }
    alert_rule_test:
      - { alertname: TidewaterRangesStalled, eval_time: 3m }
      - alertname: TidewaterRangesStalled
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: metering, waits_for: store, severity: page }
            exp_annotations:
              summary: "4 ranges of metering make no progress. They wait for: store."
              runbook: docs/monitoring.md#tidewaterrangesstalled

  - name: "TidewaterCommitsStalled: a change of partition leader is too short to count"
    interval: 1m
    input_series:
      - { series: 'tidewater_commit_stalled_seconds{job="metering", instance="w1"}', values: 0 8 8 0 90x5 }
    alert_rule_test:
      - { alertname: TidewaterCommitsStalled, eval_time: 2m }
      - alertname: TidewaterCommitsStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: metering, severity: page }
            exp_annotations:
              summary: "Kafka has not taken a commit of metering for 1m 30s."
              runbook: docs/monitoring.md#tidewatercommitsstalled

  - name: "TidewaterNoLeader: a standby is no alarm, and controllers that cannot be scraped are"
    interval: 1m
    input_series:
      - { series: 'tidewater_controller_leading{job="metering", instance="c1"}', values: 1x3 stale }
      - { series: 'tidewater_controller_leading{job="metering", instance="c2"}', values: 0x3 stale }
    alert_rule_test:
      - { alertname: TidewaterNoLeader, eval_time: 3m }
      - alertname: TidewaterNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: metering, severity: page }
            exp_annotations:
              summary: "No controller leads metering, so a failed worker would not be replaced."
              runbook: docs/monitoring.md#tidewaternoleader

  - name: "TidewaterEngineStuck: a long pause is not yet stuck"
    interval: 1m
    input_series:
      - { series: 'tidewater_engine_stalled_seconds{job="metering", instance="w1"}', values: 0 15 0 60 }
    alert_rule_test:
      - { alertname: TidewaterEngineStuck, eval_time: 1m }
      - alertname: TidewaterEngineStuck
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: metering, instance: w1, severity: page }
            exp_annotations:
              summary: "The engine's thread is stuck on w1 of metering."
              runbook: docs/monitoring.md#tidewaterenginestuck

  - name: "TidewaterSlow: one slow event in 200 is allowed, and one in 20 is not"
    interval: 1m
    input_series:
      - { series: 'tidewater_latency_seconds_bucket{job="metering", instance="w1", le="0.5"}', values: 0+995x20 20850+950x20 }
      - { series: 'tidewater_latency_seconds_bucket{job="metering", instance="w1", le="1.0"}', values: 0+1000x41 }
      - { series: 'tidewater_latency_seconds_bucket{job="metering", instance="w1", le="+Inf"}', values: 0+1000x41 }
    alert_rule_test:
      - { alertname: TidewaterSlow, eval_time: 20m }
      - alertname: TidewaterSlow
        eval_time: 38m
        exp_alerts:
          - exp_labels: { job: metering, severity: warning }
            exp_annotations:
              summary: "The p99 latency of metering is over 500 ms."
              runbook: docs/monitoring.md#tidewaterslow

  - name: "TidewaterShortOfWorkers: machines get ten minutes to start"
    interval: 1m
    input_series:
      - { series: 'tidewater_job_wanted_workers{job="metering", instance="c1"}', values: 200 320x15 }
      - { series: 'tidewater_job_workers{job="metering", instance="c1", role="active"}', values: 200x3 300x12 }
      - { series: 'tidewater_job_workers{job="metering", instance="c1", role="leaving"}', values: 400x16 }
    alert_rule_test:
      - { alertname: TidewaterShortOfWorkers, eval_time: 9m }
      - alertname: TidewaterShortOfWorkers
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: metering, severity: warning }
            exp_annotations:
              summary: "metering has 20 fewer workers than it wants."
              runbook: docs/monitoring.md#tidewatershortofworkers

  - name: "TidewaterMoveOverdue: a move may take its whole deadline"
    interval: 1m
    input_series:
      - { series: 'tidewater_plan_moving_seconds{job="metering", instance="c1"}', values: 0+60x8 }
    alert_rule_test:
      - { alertname: TidewaterMoveOverdue, eval_time: 3m }
      - alertname: TidewaterMoveOverdue
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: metering, severity: warning }
            exp_annotations:
              summary: "A plan of metering has been moving state for over 5 minutes."
              runbook: docs/monitoring.md#tidewatermoveoverdue

  - name: "TidewaterWorkerFlapping: one restart is not flapping"
    interval: 1m
    input_series:
      - { series: 'tidewater_worker_term{job="metering", instance="w1"}', values: 4 4 9 9 10 11 }
    alert_rule_test:
      - { alertname: TidewaterWorkerFlapping, eval_time: 3m }
      - alertname: TidewaterWorkerFlapping
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: metering, instance: w1, severity: warning }
            exp_annotations:
              summary: "w1 of metering keeps losing its term."
              runbook: docs/monitoring.md#tidewaterworkerflapping

  - name: "TidewaterRejects: it is the share that counts"
    interval: 1m
    input_series:
      - { series: 'tidewater_rejects_total{job="metering", instance="w1"}', values: 0+5x20 150+50x20 }
      - { series: 'tidewater_events_total{job="metering", instance="w1"}', values: 0+1000x41 }
    alert_rule_test:
      - { alertname: TidewaterRejects, eval_time: 20m }
      - alertname: TidewaterRejects
        eval_time: 38m
        exp_alerts:
          - exp_labels: { job: metering, severity: warning }
            exp_annotations:
              summary: "metering rejects over 1% of its input."
              runbook: docs/monitoring.md#tidewaterrejects

  - name: "TidewaterLateEvents: one is enough, and a new term's counter is none"
    interval: 1m
    input_series:
      - { series: 'tidewater_late_events_total{job="billing", instance="w1", stage="usage"}', values: 7x5 0x14 1x20 }
    alert_rule_test:
      - { alertname: TidewaterLateEvents, eval_time: 10m }
      - alertname: TidewaterLateEvents
        eval_time: 22m
        exp_alerts:
          - exp_labels: { job: billing, stage: usage, severity: warning }
            exp_annotations:
              summary: "Stage usage of billing has set late events aside, which its results lack."
              runbook: docs/monitoring.md#tidewaterlateevents
      - { alertname: TidewaterLateEvents, eval_time: 40m }

  - name: "TidewaterProblem: it catches what no other alert names"
    interval: 1m
    input_series:
      - { series: 'tidewater_job_healthy{job="metering", instance="c1"}', values: 1 0x20 }
    alert_rule_test:
      - { alertname: TidewaterProblem, eval_time: 4m }
      - alertname: TidewaterProblem
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: metering, severity: warning }
            exp_annotations:
              summary: "The status of metering has not been healthy for 5 minutes."
              runbook: docs/monitoring.md#tidewaterproblem

  - name: "TidewaterWatermarkStuck: only where events come and time does not move, or has never begun"
    interval: 1m
    input_series:
      - { series: 'tidewater_stage_watermark_seconds{job="shop", stage="moving"}', values: 0+60x9 }
      - { series: 'tidewater_stage_events_per_second{job="shop", stage="moving"}', values: 9x9 }
      - { series: 'tidewater_stage_watermark_seconds{job="shop", stage="quiet"}', values: 5x9 }
      - { series: 'tidewater_stage_events_per_second{job="shop", stage="quiet"}', values: 0x9 }
      - { series: 'tidewater_stage_watermark_seconds{job="shop", stage="join"}', values: -Inf -Inf -Inf -Inf -Inf -Inf -Inf }
      - { series: 'tidewater_stage_events_per_second{job="shop", stage="join"}', values: 9x9 }
    alert_rule_test:
      - { alertname: TidewaterWatermarkStuck, eval_time: 4m }
      - alertname: TidewaterWatermarkStuck
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: shop, stage: join, severity: warning }
            exp_annotations:
              summary: "Stage join of shop takes events, but its event time stands still."
              runbook: docs/monitoring.md#tidewaterwatermarkstuck
