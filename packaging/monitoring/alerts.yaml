# Prometheus alert rules. Each cluster needs its own job, with "tandem" in its name.
groups:
  - name: tandem
    rules:
      - alert: TandemPartitionWithoutLeader
        expr: min by (job) (tandem_partitions_without_leader and tandem_ready == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: In {{ $labels.job }}, {{ $value }} partitions have no leader. Run tandem status.
      - alert: TandemPartitionNotServing
        expr: sum by (job) (tandem_blocked_leaders) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: In {{ $labels.job }}, {{ $value }} partitions have a leader but refuse requests. Run tandem status.
      # A node that reaches under half of its cluster refuses scrapes, so the rule above cannot fire.
      - alert: TandemMajorityDown
        expr: avg by (job) (up{job=~".*tandem.*"}) <= 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: At least half of the nodes of {{ $labels.job }} fail their scrapes.
      - alert: TandemNodeDown
        expr: up{job=~".*tandem.*"} == 0 or tandem_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} is down, cut off or in no cluster.
      - alert: TandemNodeNotVoting
        expr: tandem_rejoined == 0 and tandem_ready == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has a stalled disk, or a replica that has halted, lags or is being rebuilt. Stop no other node.
      - alert: TandemCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tandem_commit_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 commit latency of {{ $labels.job }} is {{ $value | humanizeDuration }}.
      - alert: TandemReplicaBehind
        expr: max by (job, partition) (tandem_partition_lag_entries) > 100000
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A replica of partition {{ $labels.partition }} lacks {{ $value }} entries.
      - alert: TandemDiskFilling
        expr: tandem_disk_used_bytes / (tandem_disk_used_bytes + tandem_disk_free_bytes) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. Tighten retention or add nodes.
      - alert: TandemDiskNearlyFull
        expr: tandem_disk_used_bytes / (tandem_disk_used_bytes + tandem_disk_free_bytes) > 0.95
        labels: { severity: critical }
        annotations:
          summary: The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. At 100%, writes get DISK_FULL.
      - alert: TandemRecordsDamaged
        expr: tandem_scrub_damaged_records > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value }} damaged records that no replica has repaired.
      - alert: TandemMemoryPoolFull
        expr: tandem_memory_pool_used_bytes / tandem_memory_pool_limit_bytes > 0.875
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} refuses work because its memory pool is full.
      - alert: TandemVersionsDiffer
        expr: count by (job) (count by (job, version) (tandem_build_info)) > 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: The nodes of {{ $labels.job }} run {{ $value }} versions, so an upgrade is unfinished.
