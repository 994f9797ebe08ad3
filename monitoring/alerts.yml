# Example rules for one cluster. docs/operators/monitoring.md says what to do about each alert.
groups:
  - name: rivanne
    rules:
      - record: rivanne:fills:rate30s
        expr: sum(max by (shard) (rate(rivanne_shard_fills_total[30s])))

      - alert: NodeDown
        expr: up{job="rivanne"} == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: NodeNotReady
        expr: rivanne_node_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not been ready for 2 minutes" }

      - alert: NodeSlow
        expr: rivanne_node_slow == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has been slow for 2 minutes" }

      - alert: NoLeader
        # The first operand keeps a group whose replicas are all down.
        expr: >
          group by (group) (last_over_time(rivanne_replica_leader[1h]))
          unless max by (group) (rivanne_replica_leader) == 1
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "Group {{ $labels.group }} has no leader" }

      - alert: FrequentElections
        expr: >
          max by (group) (rivanne_replica_term) - max by (group) (rivanne_replica_term offset 10m) > 10
        labels: { severity: warning }
        annotations: { summary: "Group {{ $labels.group }} had {{ $value }} elections in 10 minutes" }

      - alert: SettlementLag
        expr: max(rivanne_shard_settlement_lag_epochs) > 50
        labels: { severity: critical }
        annotations: { summary: "Settlement trails by {{ $value }} epochs; orders are refused above 100" }

      - alert: RequestsRefused
        expr: >
          sum by (reason) (rate(rivanne_gateway_refusals_total[1m]))
          > 0.01 * scalar(sum(rate(rivanne_gateway_requests_total[1m])))
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "More than 1% of requests get {{ $labels.reason }}" }

      - alert: SlowAcknowledgements
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(rivanne_gateway_ack_latency_seconds_bucket[1m]))) > 0.1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The p99 of acknowledgements exceeds 100 ms" }

      - alert: ShardsUnreachable
        expr: rivanne_gateway_unreachable_shards > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot reach {{ $value }} shards" }

      - alert: DiskUnhealthy
        expr: min by (instance) (rivanne_replica_disk_healthy) == 0
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is nearly full, stalled or corrupt" }

      - alert: HeapFull
        expr: rivanne_heap_full == 1
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has too little heap, so its shards refuse new orders" }

      - alert: DiskFillingUp
        expr: predict_linear(rivanne_disk_free_bytes[15m], 2 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within 2 hours" }

      - alert: CertificateExpiring
        expr: rivanne_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within 14 days" }
