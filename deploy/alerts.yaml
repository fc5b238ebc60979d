# Prometheus rules for one cluster, whose coordinators are scraped as the job `plimsoll`.
groups:
  - name: plimsoll
    rules:
      - alert: PlimsollCoordinatorDown
        expr: up{job="plimsoll"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Coordinator {{ $labels.instance }} does not answer. Clients need another one.
      - alert: PlimsollNoWorkers
        expr: plimsoll_workers{state="active"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Coordinator {{ $labels.instance }} has no active worker, so its queries fail.
      - alert: PlimsollWorkerExcluded
        expr: max by (address) (plimsoll_worker_weight) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Worker {{ $labels.address }} gets no queries. Check its disk, mounts and network.
      - alert: PlimsollFrequentRetries
        expr: sum(rate(plimsoll_query_retries_total[10m])) > 0.1 * sum(rate(plimsoll_queries_ended_total[10m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: There is over one retry for every ten queries. See system.queries.retry_reason.
      - alert: PlimsollLongQueue
        expr: histogram_quantile(0.95, sum by (le) (rate(plimsoll_query_queued_seconds_bucket[10m]))) > 60
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Over 5% of the queries wait for more than a minute. Add workers.
      - alert: PlimsollMemoryCapExceeded
        expr: plimsoll_worker_peak_rss_bytes > plimsoll_worker_memory_cap_bytes
        labels: { severity: critical }
        annotations:
          summary: Worker {{ $labels.address }} has exceeded its --memory-cap, which is a bug.
