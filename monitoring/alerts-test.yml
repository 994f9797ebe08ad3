# Run with: promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: no alert for 10 healthy minutes, and every alert after 25 unhealthy ones
    interval: 30s
    input_series:
      - { series: 'up{job="rivanne", instance="ledger-1"}', values: 1x20 0x50 }
      - { series: 'rivanne_node_ready{instance="matching-1"}', values: 1x20 0x50 }
      - { series: 'rivanne_node_slow{instance="matching-1"}', values: 0x20 1x50 }
      - { series: 'rivanne_replica_leader{instance="matching-1", group="0"}', values: 1x20 0x50 }
      - { series: 'rivanne_replica_leader{instance="matching-2", group="0"}', values: 0x70 }
      - { series: 'rivanne_replica_leader{instance="matching-2", group="1"}', values: 1x70 }
      - { series: 'rivanne_replica_leader{instance="ledger-1", group="ledger"}', values: 1x20 stale }
      - { series: 'rivanne_replica_term{group="0"}', values: 1x20 1+1x50 }
      - { series: 'rivanne_shard_settlement_lag_epochs{shard="1"}', values: 3x20 101x50 }
      - { series: 'rivanne_gateway_requests_total{shard="1"}', values: 0+1000x70 }
      - { series: 'rivanne_gateway_refusals_total{reason="no_leader"}', values: 0+1x20 100+100x50 }
      - { series: 'rivanne_gateway_ack_latency_seconds_bucket{le="0.01"}', values: 0+1000x20 20000x50 }
      - { series: 'rivanne_gateway_ack_latency_seconds_bucket{le="0.25"}', values: 0+1000x70 }
      - { series: 'rivanne_gateway_ack_latency_seconds_bucket{le="+Inf"}', values: 0+1000x70 }
      - { series: 'rivanne_gateway_unreachable_shards{instance="gateway-1"}', values: 0x20 1x50 }
      - { series: 'rivanne_replica_disk_healthy{instance="matching-1"}', values: 1x20 0x50 }
      - { series: 'rivanne_heap_full{instance="matching-1"}', values: 0x20 1x50 }
      - { series: 'rivanne_disk_free_bytes{instance="matching-1"}', values: 1000x20 1000-10x50 }
      # 14 days and 15 minutes.
      - { series: 'rivanne_certificate_expiry_timestamp_seconds{instance="gateway-1"}', values: 1210500x70 }
    promql_expr_test:
      - expr: count_over_time(ALERTS[10m])
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="NodeDown"}', value: 1 }
          - { labels: '{alertname="NodeNotReady"}', value: 1 }
          - { labels: '{alertname="NodeSlow"}', value: 1 }
          - { labels: '{alertname="NoLeader"}', value: 2 }
          - { labels: '{alertname="FrequentElections"}', value: 1 }
          - { labels: '{alertname="SettlementLag"}', value: 1 }
          - { labels: '{alertname="RequestsRefused"}', value: 1 }
          - { labels: '{alertname="SlowAcknowledgements"}', value: 1 }
          - { labels: '{alertname="ShardsUnreachable"}', value: 1 }
          - { labels: '{alertname="DiskUnhealthy"}', value: 1 }
          - { labels: '{alertname="HeapFull"}', value: 1 }
          - { labels: '{alertname="DiskFillingUp"}', value: 1 }
          - { labels: '{alertname="CertificateExpiring"}', value: 1 }
