# Prometheus rules, for a scrape job named `firstlight`. docs/recovery.md says what to do about each.
groups:
  - name: firstlight
    rules:
      - alert: EstimatesAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(firstlight_usable_estimate_seconds_bucket[10m]))) > 20
        for: 5m
      - alert: RefreshIsLate
        expr: firstlight_refresh_delay_seconds > 10
        for: 1m
      - alert: SinkIsStuck
        expr: max by (sink) (firstlight_sink_failing) > 0
        for: 5m
      - alert: NodeIsDown
        expr: up{job="firstlight"} == 0
        for: 5m
      - alert: NodesDisagreeOnMembers
        expr: max(firstlight_nodes) != min(firstlight_nodes)
        for: 2m
      - alert: MetadataIsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(firstlight_job_state_write_seconds_bucket[5m]))) > 0.5
        for: 5m
      - alert: StoreIsBehind
        expr: avg(firstlight_store_request_limit) < 4 and sum(firstlight_store_requests_waiting) > 0
        for: 10m
      - alert: JobsKeepRecovering
        expr: sum(rate(firstlight_recoveries_total[5m])) > 0
        for: 30m
      - alert: NodeGivesUpWork
        expr: rate(firstlight_task_failures_total[5m]) > 0
        for: 15m
      - alert: SpillsAreNearTheirBudget
        expr: >
          sum by (instance) (firstlight_state_bytes{place="disk", purpose!="retained"})
          > 0.8 * sum by (instance) (firstlight_disk_budget_bytes)
        for: 10m
      - alert: ManyJobsFail
        expr: sum(rate(firstlight_jobs_ended_total{state="failed"}[15m])) > 0.1 * sum(rate(firstlight_jobs_ended_total[15m]))
        for: 15m
      - alert: GarbageIsNotCollected
        expr: sum(increase(firstlight_collection_failures_total[15m])) > 0
        for: 30m
      - alert: StreamHasStopped
        expr: max by (stream) (firstlight_stream_halted) > 0
        for: 1m
      - alert: StreamIsBehind
        expr: max by (stream) (firstlight_stream_lag_seconds) > 60
        for: 5m
