# docs/monitoring.md says what to do about each. Test changes with `promtool test rules alerts-test.yml`.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNotRunning
        expr: max by (job) (tidewater_job_running) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Some ranges of {{ $labels.job }} have no owner at work."
          runbook: docs/monitoring.md#tidewaternotrunning

      - alert: TidewaterLagging
        expr: max by (job) (tidewater_behind_seconds or tidewater_job_behind_seconds) > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} is {{ $value | humanizeDuration }} behind its input."
          runbook: docs/monitoring.md#tidewaterlagging

      - alert: TidewaterRangeBlocked
        expr: tidewater_range_blocked == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Range {{ $labels.range }} of {{ $labels.job }} is blocked on {{ $labels.instance }}."
          runbook: docs/monitoring.md#tidewaterrangeblocked

      - alert: TidewaterRangesStalled
        expr: max by (job, waits_for) (tidewater_job_stalled_ranges) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} ranges of {{ $labels.job }} make no progress. They wait for: {{ $labels.waits_for }}."
          runbook: docs/monitoring.md#tidewaterrangesstalled

      - alert: TidewaterCommitsStalled
        expr: max by (job) (tidewater_commit_stalled_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Kafka has not taken a commit of {{ $labels.job }} for {{ $value | humanizeDuration }}."
          runbook: docs/monitoring.md#tidewatercommitsstalled

      - alert: TidewaterNoLeader
        expr: |
          group by (job) (tidewater_worker_joined or last_over_time(tidewater_controller_leading[1h]))
          unless max by (job) (tidewater_controller_leading) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No controller leads {{ $labels.job }}, so a failed worker would not be replaced."
          runbook: docs/monitoring.md#tidewaternoleader

      - alert: TidewaterEngineStuck
        expr: tidewater_engine_stalled_seconds > 30
        labels: { severity: page }
        annotations:
          summary: "The engine's thread is stuck on {{ $labels.instance }} of {{ $labels.job }}."
          runbook: docs/monitoring.md#tidewaterenginestuck

      - alert: TidewaterSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tidewater_latency_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 latency of {{ $labels.job }} is over 500 ms."
          runbook: docs/monitoring.md#tidewaterslow

      - alert: TidewaterShortOfWorkers
        expr: max by (job) (tidewater_job_wanted_workers) - max by (job) (tidewater_job_workers{role="active"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} has {{ $value }} fewer workers than it wants."
          runbook: docs/monitoring.md#tidewatershortofworkers

      - alert: TidewaterMoveOverdue
        expr: max by (job) (tidewater_plan_moving_seconds) > 300
        labels: { severity: warning }
        annotations:
          summary: "A plan of {{ $labels.job }} has been moving state for over 5 minutes."
          runbook: docs/monitoring.md#tidewatermoveoverdue

      - alert: TidewaterWorkerFlapping
        expr: changes(tidewater_worker_term[15m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.job }} keeps losing its term."
          runbook: docs/monitoring.md#tidewaterworkerflapping

      - alert: TidewaterRejects
        expr: sum by (job) (rate(tidewater_rejects_total[5m])) / sum by (job) (rate(tidewater_events_total[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} rejects over 1% of its input."
          runbook: docs/monitoring.md#tidewaterrejects

      - alert: TidewaterLateEvents
        expr: sum by (job, stage) (increase(tidewater_late_events_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Stage {{ $labels.stage }} of {{ $labels.job }} has set late events aside, which its results lack."
          runbook: docs/monitoring.md#tidewaterlateevents

      - alert: TidewaterWatermarkStuck
        expr: |
          max by (job, stage) (changes(tidewater_stage_watermark_seconds[10m])) == 0
          and max by (job, stage) (tidewater_stage_events_per_second) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Stage {{ $labels.stage }} of {{ $labels.job }} takes events, but its event time stands still."
          runbook: docs/monitoring.md#tidewaterwatermarkstuck

      - alert: TidewaterProblem
        expr: max by (job) (tidewater_job_healthy) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The status of {{ $labels.job }} has not been healthy for 5 minutes."
          runbook: docs/monitoring.md#tidewaterproblem
