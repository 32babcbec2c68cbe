# promtool test rules monitoring/alerts_test.yml
#
# Each rule gets a healthy instance, which must not fire, and a faulty one, which must.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="witness-relay", instance="healthy"}', values: "1x5" }
      - { series: 'up{job="witness-relay", instance="faulty"}', values: "0x5" }
      - { series: 'witness_relay_ready{instance="healthy"}', values: "0 1x4" }
      - { series: 'witness_relay_ready{instance="faulty"}', values: "0x5" }
      - { series: 'witness_relay_witness_download_seconds_count{instance="healthy"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_download_seconds_bucket{instance="healthy", le="1.5"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_download_seconds_count{instance="faulty"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_download_seconds_bucket{instance="faulty", le="1.5"}', values: "0 30 59+30x3" }
      - { series: 'witness_relay_witness_read_seconds_count{instance="healthy"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_read_seconds_bucket{instance="healthy", le="1.5"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_read_seconds_count{instance="late-read"}', values: "0+30x5" }
      - { series: 'witness_relay_witness_read_seconds_bucket{instance="late-read", le="1.5"}', values: "0 30 59+30x3" }
      - { series: 'witness_relay_pauses_total{instance="healthy"}', values: "3x5" }
      - { series: 'witness_relay_pauses_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_witness_timeouts_total{instance="healthy"}', values: "3x5" }
      - { series: 'witness_relay_witness_timeouts_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_evidence_total{instance="healthy", kind="invalid_chunk"}', values: "3x5" }
      - { series: 'witness_relay_evidence_total{instance="healthy", kind="malformed_frame"}', values: "0+1x5" }
      - { series: 'witness_relay_evidence_total{instance="faulty", kind="invalid_chunk"}', values: "0 0 1x3" }
      - { series: 'witness_relay_peer_bans_total{instance="healthy"}', values: "3 3 0x3" }
      - { series: 'witness_relay_peer_bans_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_evidence_total{instance="faulty", kind="equivocation"}', values: "0 0 1x3" }
      - { series: 'witness_relay_evidence_total{instance="faulty", kind="invalid_witness"}', values: "0 0 1x3" }
      - { series: 'witness_relay_schedule_last_height{instance="healthy"}', values: "40+30x5" }
      - { series: 'witness_relay_tip_height{instance="healthy"}', values: "0+30x5" }
      - { series: 'witness_relay_schedule_last_height{instance="faulty"}', values: "120x5" }
      - { series: 'witness_relay_tip_height{instance="faulty"}', values: "0+30x5" }
      - { series: 'witness_relay_connected_peers{instance="healthy"}', values: "2x5" }
      - { series: 'witness_relay_connected_peers{instance="faulty"}', values: "1x5" }
      - { series: 'witness_relay_disk_available_bytes{instance="healthy"}', values: "3000000000x5" }
      - { series: 'witness_relay_disk_available_bytes{instance="faulty"}', values: "2000000000x5" }
      - { series: 'witness_relay_storage_errors_total{instance="healthy"}', values: "0x5" }
      - { series: 'witness_relay_storage_errors_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_log_lines_dropped_total{instance="healthy"}', values: "3x5" }
      - { series: 'witness_relay_log_lines_dropped_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_publishes_unreached_total{instance="healthy"}', values: "3x5" }
      - { series: 'witness_relay_publishes_unreached_total{instance="faulty"}', values: "0 0 1x3" }
      - { series: 'witness_relay_warnings{instance="healthy"}', values: "0x4 1" }
      - { series: 'witness_relay_warnings{instance="faulty"}', values: "1x5" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="WitnessRelayDown", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayNotReady", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayWarnings", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessLate", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessLate", instance="late-read"}', value: 1 }
          - { labels: '{alertname="WitnessRelayPaused", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessMissing", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessEquivocation", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessInvalid", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessInvalidChunks", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayPeerBanned", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessScheduleRunningOut", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayFewPeers", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayDiskLow", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayLogDropped", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayPublishUnreached", instance="faulty"}', value: 1 }
          - { labels: '{alertname="WitnessRelayStorageErrors", instance="faulty"}', value: 1 }

  # The counter misses evidence that precedes a restart or the first scrape.
  - interval: 10m
    input_series:
      - { series: 'witness_relay_evidence_last_id{instance="healthy", kind="equivocation"}', values: "0x12" }
      - { series: 'witness_relay_evidence_last_id{instance="old", kind="equivocation"}', values: "0 7x4 stale _ 7x5" }
      - { series: 'witness_relay_evidence_last_id{instance="restarted", kind="equivocation"}', values: "7x9 9x2" }
      - { series: 'witness_relay_evidence_last_id{instance="new", kind="equivocation"}', values: "_x10 7x2" }
      - { series: 'witness_relay_evidence_last_id{instance="restarted", kind="invalid_witness"}', values: "0x9 8x2" }
      - { series: 'witness_relay_evidence_last_id{instance="restarted", kind="invalid_chunk"}', values: "0x9 10x2" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - { labels: '{alertname="WitnessEquivocation", instance="restarted"}', value: 1 }
          - { labels: '{alertname="WitnessEquivocation", instance="new"}', value: 1 }
          - { labels: '{alertname="WitnessInvalid", instance="restarted"}', value: 1 }
          - { labels: '{alertname="WitnessInvalidChunks", instance="restarted"}', value: 1 }

  - interval: 1h
    input_series:
      - { series: 'witness_relay_banned_peers{instance="unbanned"}', values: "1x24 0 0" }
      - { series: 'witness_relay_banned_peers{instance="banned-again"}', values: "1x10 0 1x14" }
      - { series: 'witness_relay_banned_peers{instance="new"}', values: "_x20 1x6" }
      - { series: 'witness_relay_banned_peers{instance="restarted"}', values: "1x10 stale 2x14" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - { labels: '{alertname="WitnessRelayLongBan", instance="restarted"}', value: 1 }
