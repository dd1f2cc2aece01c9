# Example alert rules. They assume one cluster, scraped as job "cinder". See docs/monitoring.md.
groups:
  - name: cinder
    rules:
      - alert: CinderProcessDown
        expr: up{job="cinder"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#a-node-is-down-or-paused

      - alert: CinderNoLeader
        expr: absent(cinder_raft_leader == 1)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No coordinator leads, so loads and queries fail."
          runbook: docs/runbook.md#there-is-no-coordinator-leader

      - alert: CinderFrequentElections
        expr: max(delta(cinder_raft_term[15m])) > 5
        labels:
          severity: warning
        annotations:
          summary: "There were {{ $value | humanize }} elections in 15 minutes."
          runbook: docs/runbook.md#a-coordinator-fails

      - alert: CinderLabelConflict
        expr: >-
          sum(increase(cinder_pushes_total{outcome="LABEL_CONFLICT"}[15m])) > 0
          or sum(increase(cinder_file_load_label_conflicts_total[15m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "A client reused a label for another batch, which was not loaded."
          runbook: docs/runbook.md#a-label-conflicts

      - alert: CinderRejectedRows
        expr: sum(increase(cinder_push_rejected_rows_total[15m])) > 0
        labels:
          severity: warning
        annotations:
          summary: "Pushes contain invalid rows."
          runbook: docs/runbook.md#rows-are-rejected

      - alert: CinderPushesFailing
        expr: >-
          sum(rate(cinder_pushes_total{outcome!~"LOADED|DUPLICATE|PREPARED"}[5m]))
          / sum(rate(cinder_pushes_total[5m])) > 0.05
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value | humanizePercentage }} of pushes fail."
          runbook: docs/runbook.md#pushes-are-slow-or-refused

      - alert: CinderPushesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(cinder_push_duration_seconds_bucket[5m]))) > 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The p99 time from push to visibility is {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#pushes-are-slow-or-refused

      - alert: CinderQueriesRefused
        expr: >-
          sum(rate(cinder_query_admissions_total{outcome="refused"}[5m]))
          / sum(rate(cinder_query_admissions_total[5m])) > 0.05
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries are refused, because the cluster is overloaded."
          runbook: docs/runbook.md#queries-are-refused

      - alert: CinderViewUnreadable
        expr: sum(rate(cinder_view_unreadable_total[1m])) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Queries keep failing to read a materialized view, and are slow or refused.
          runbook: docs/runbook.md#queries-cannot-read-a-view

      - alert: CinderViewUpdatesFailing
        expr: >-
          sum(increase(cinder_view_repairs_total{outcome="failed"}[5m])) > 0
          or sum(increase(cinder_view_flushes_total{outcome="failed"}[5m])) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The repairs or flushes of a materialized view keep failing."
          runbook: docs/runbook.md#a-view-stays-incomplete

      - alert: CinderRoutineLoadPaused
        expr: max by (database, routine_load) (cinder_routine_load_paused) == 1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.database }}.{{ $labels.routine_load }} is paused, and Kafka's retention can delete its records."
          runbook: docs/runbook.md#a-file-load-or-routine-load-stops

      - alert: CinderReplicasLagging
        expr: max(cinder_coordinator_lagging_replicas) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} replicas lack committed versions or are on silent nodes."
          runbook: docs/runbook.md#replicas-lag

      - alert: CinderSplitStalled
        expr: max(cinder_coordinator_running_splits) > 0
        for: 6h
        labels:
          severity: warning
        annotations:
          summary: "A split of a key table has not ended, so its loads write every row twice."
          runbook: docs/runbook.md#a-split-does-not-end

      - alert: CinderCompactionDebt
        expr: cinder_storage_max_compaction_backlog > 100
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "A replica on {{ $labels.instance }} has {{ $value }} segments."
          runbook: docs/runbook.md#compaction-falls-behind

      - alert: CinderRewritesFailing
        expr: >-
          sum(increase(cinder_rewrite_tasks_total{outcome="failed"}[30m])) > 0
          unless sum(increase(cinder_rewrite_tasks_total{outcome="committed"}[30m])) > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "Rewrites by bucket keep failing, so lookups in finished partitions ask many nodes."
          runbook: docs/runbook.md#rewrites-fail

      - alert: CinderNodeSlow
        expr: cinder_node_slowdown > 1
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanize }} times as slow as the median node."
          runbook: docs/runbook.md#a-node-is-slow

      - alert: CinderDiskAlmostFull
        expr: cinder_storage_disk_usable_bytes / cinder_storage_disk_capacity_bytes < 0.15
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
          runbook: docs/runbook.md#a-disk-is-full

      - alert: CinderHistoryExpiredEarly
        expr: time() - max(cinder_coordinator_early_expiry_time_seconds) < 3600
        labels:
          severity: warning
        annotations:
          summary: "The recycle bin lost data before the end of its retention, to make room for loads."
          runbook: docs/runbook.md#a-disk-is-full

      - alert: CinderObjectStoreFailing
        expr: >-
          sum(increase(cinder_remote_tasks_total{outcome="failed"}[5m])) > 0
          or sum(increase(cinder_remote_reads_total{outcome="failed"}[5m])) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "Old rows cannot be moved to an object store, or read from it."
          runbook: docs/runbook.md#an-object-store-fails

      - alert: CinderStandbyLagging
        expr: time() - max(cinder_coordinator_standby_sync_time_seconds > 0) > 60
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A standby database is {{ $value | humanizeDuration }} behind its source."
          runbook: docs/runbook.md#a-standby-lags

      - alert: CinderSourceNotFenced
        expr: max(cinder_coordinator_unfenced_sources) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The former source of a promoted database may still take loads."
          runbook: docs/runbook.md#a-site-is-lost

      - alert: CinderDiskFailing
        expr: >-
          increase(cinder_storage_disk_failures_total[15m]) > 0
          or cinder_storage_disk_online == 0
          or increase(cinder_storage_corrupt_rowsets_total[15m]) > 0
          or increase(cinder_raft_disk_failures_total[15m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} had an I/O error or a checksum failure."
          runbook: docs/runbook.md#a-disk-fails-or-is-replaced

      - alert: CinderOldPreparedTransaction
        expr: time() - min(cinder_coordinator_oldest_prepared_begin_time_seconds > 0) > 6 * 3600
        labels:
          severity: warning
        annotations:
          summary: "A prepared transaction began {{ $value | humanizeDuration }} ago."
          runbook: docs/runbook.md#a-transaction-stays-prepared

      - alert: CinderUncommittedWritesDiscarded
        expr: increase(cinder_sql_abandoned_transactions_total[15m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} discarded the writes of a SQL session that ended without COMMIT."
          runbook: docs/runbook.md#a-client-does-not-commit

      - alert: CinderLoginFailures
        expr: sum(rate(cinder_login_failures_total[5m])) > 0.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanize }} logins fail each second."
          runbook: docs/runbook.md#logins-fail

      - alert: CinderCertificateExpiring
        expr: cinder_tls_certificate_expiry_timestamp_seconds and cinder_tls_certificate_expiring == 1
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} is valid only until {{ $value | humanizeTimestamp }}."
          runbook: docs/runbook.md#a-certificate-expires
