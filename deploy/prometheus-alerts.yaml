# Example alert rules for one cluster. The thresholds suit examples/card-velocity.yaml; see docs/monitoring.md.
groups:
  - name: gangway
    rules:
      - alert: GangwayResultsDelayed
        # The cause may change during a delay, so it is in the summary and not among the alert's labels.
        expr: gangway_job_results_delayed_seconds > 15 unless on (job_name) gangway_job_state{state="SUSPENDED"} == 1
        labels: {severity: critical}
        annotations:
          summary: >-
            The results of {{ $labels.job_name }} have been delayed for {{ $value | humanizeDuration }}:
            {{ with printf "gangway_job_results_delay_cause{job_name=%q}" $labels.job_name | query }}{{ . | first | label "cause" }}{{ end }}.
      - alert: GangwayNoActiveCoordinator
        expr: absent(gangway_coordinator_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is active, so it is unknown whether results are on time, and no failure is repaired. `gangway cluster status` names what they wait for."
      - alert: GangwayCoordinatorRecovering
        expr: gangway_coordinator_recovering == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not become a voter."
      - alert: GangwayJobNotRunning
        expr: gangway_job_state{state=~"RECOVERING|WAITING_FOR_SLOTS|FAILED"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} is {{ $labels.state }}. `gangway job status` gives the reason."
      - alert: GangwayJobBelowParallelism
        expr: 0 < gangway_job_parallelism < gangway_job_requested_parallelism
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} runs as a smaller group, for lack of slots."
      - alert: GangwayJobCopyNotCurrent
        expr: gangway_job_copy_current == 0 and on (job_name) gangway_job_state{state="RUNNING"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Copy {{ $labels.copy }} of {{ $labels.job_name }} is stopped or behind, so a failure of the other would stall the results."
      - alert: GangwayJobRestartingOften
        expr: sum by (job_name) (increase(gangway_job_restarts_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} restarted more than 3 times in 15 minutes."
      - alert: GangwayOutputLatencyHigh
        expr: gangway_job_output_latency_seconds{percentile="99"} > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The P99 latency of {{ $labels.job_name }} is {{ $value | humanizeDuration }}."
      - alert: GangwayInputLagGrowing
        expr: gangway_job_input_lag_records > 1e6 and deriv(gangway_job_input_lag_records[2m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} reads more slowly than its input arrives."
      - alert: GangwayRecordsNotOnTime
        expr: sum by (job_name) (rate(gangway_job_records_total{class!="on_time"}[5m])) / sum by (job_name) (rate(gangway_job_records_total[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the input of {{ $labels.job_name }} is late, expired, future or malformed. See its exceptions topic."
      - alert: GangwayBackpressure
        expr: gangway_job_backpressure_ratio > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A source of {{ $labels.job_name }} waits for the shuffle most of the time."
      - alert: GangwayNodeDown
        expr: gangway_node_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down."
      - alert: GangwayWorkerMemoryHigh
        expr: gangway_node_state_bytes / gangway_node_memory_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The state on {{ $labels.node }} uses {{ $value | humanizePercentage }} of its memory limit."
      - alert: GangwayLogDiskLow
        expr: gangway_node_disk_free_bytes / gangway_node_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: GangwayLogDiskFilling
        expr: 0 < gangway_node_disk_remaining_seconds < 24 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} lasts {{ $value | humanizeDuration }} at the current growth. Then producers are refused."
      - alert: GangwayLogDiskFull
        expr: gangway_node_disk_remaining_seconds == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no space for producers. `gangway cluster status` names their topics."
      - alert: GangwayLogClockStepped
        expr: gangway_node_log_clock_error_seconds != 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} differs from the log's by {{ $value | humanizeDuration }}."
      - alert: GangwayShardsUnderReplicated
        expr: gangway_under_replicated_shards > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica."
      - alert: GangwayShardsUnavailable
        expr: gangway_unavailable_shards > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader."
      - alert: GangwayClockOffsetHigh
        expr: abs(gangway_node_clock_offset_seconds) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is off by {{ $value | humanizeDuration }}."
      - alert: GangwayCertificateExpiring
        expr: gangway_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} certificate that {{ $labels.node }} has loaded expires in {{ $value | humanizeDuration }}. Renew it and restart the node."
