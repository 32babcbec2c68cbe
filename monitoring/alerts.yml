groups:
  - name: witness-relay
    rules:
      - alert: WitnessRelayDown
        expr: up{job="witness-relay"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not respond."

      - alert: WitnessRelayNotReady
        expr: witness_relay_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has not caught up, or cannot sign its next block. Run `witness-relay status`."

      # Among them is a key without its signing record, which affects readiness only in its turn.
      - alert: WitnessRelayWarnings
        expr: witness_relay_warnings > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} warnings. Run `witness-relay status`."

      # One late block adds at least 1. The margin absorbs differences in extrapolation.
      # A late announcement is followed by a fast download, so only the read shows it.
      - alert: WitnessLate
        expr: >-
          increase(witness_relay_witness_download_seconds_count[5m])
          - ignoring (le) increase(witness_relay_witness_download_seconds_bucket{le="1.5"}[5m])
          > 0.5
          or
          increase(witness_relay_witness_read_seconds_count[5m])
          - ignoring (le) increase(witness_relay_witness_read_seconds_bucket{le="1.5"}[5m])
          > 0.5
        labels: { severity: warning }
        annotations:
          summary: "A download or a read took over 1.5 s at {{ $labels.instance }}. Run `witness-relay timeline HEIGHT`."

      - alert: WitnessRelayPaused
        expr: increase(witness_relay_pauses_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} did not run for 250 ms or more."

      - alert: WitnessMissing
        expr: increase(witness_relay_witness_timeouts_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A wait for a witness timed out at {{ $labels.instance }}."

      # The counter misses an item that precedes a restart or the first scrape. Its id is durable.
      - alert: WitnessEquivocation
        expr: >-
          increase(witness_relay_evidence_total{kind="equivocation"}[1h]) > 0
          or (witness_relay_evidence_last_id{kind="equivocation"} > 0
            unless witness_relay_evidence_last_id <= max_over_time(witness_relay_evidence_last_id[1d] offset 1h))
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has proof of an equivocation. Run `witness-relay evidence list`."

      - alert: WitnessInvalid
        expr: >-
          increase(witness_relay_evidence_total{kind="invalid_witness"}[1h]) > 0
          or (witness_relay_evidence_last_id{kind="invalid_witness"} > 0
            unless witness_relay_evidence_last_id <= max_over_time(witness_relay_evidence_last_id[1d] offset 1h))
        labels: { severity: warning }
        annotations:
          summary: "A signed witness failed execution at {{ $labels.instance }}."

      - alert: WitnessInvalidChunks
        expr: >-
          increase(witness_relay_evidence_total{kind="invalid_chunk"}[1h]) > 0
          or (witness_relay_evidence_last_id{kind="invalid_chunk"} > 0
            unless witness_relay_evidence_last_id <= max_over_time(witness_relay_evidence_last_id[1d] offset 1h))
        labels: { severity: warning }
        annotations:
          summary: "A peer has sent invalid chunks to {{ $labels.instance }}. Run `witness-relay evidence list`."

      - alert: WitnessRelayPeerBanned
        expr: increase(witness_relay_peer_bans_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has disconnected a peer for its offenses. Run `witness-relay evidence list`."

      # A banned peer counts as one that is down. Unlike `for`, the range outlasts a restart.
      - alert: WitnessRelayLongBan
        expr: >-
          witness_relay_banned_peers > 0
          and min_over_time(witness_relay_banned_peers[1d]) > 0
          and max_over_time(witness_relay_banned_peers[1h] offset 1d) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} has had bans for a day, now of {{ $value }} peers. Run `witness-relay peers`."

      - alert: WitnessScheduleRunningOut
        expr: witness_relay_schedule_last_height - witness_relay_tip_height < 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The schedule of {{ $labels.instance }} covers {{ $value }} more heights."

      - alert: WitnessRelayFewPeers
        # Two is the number of sentries that a private node should have.
        expr: witness_relay_connected_peers < 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} peers. Run `witness-relay peers`."

      - alert: WitnessRelayDiskLow
        expr: witness_relay_disk_available_bytes < 2 * 2^30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ humanize1024 $value }}B of disk space left."

      - alert: WitnessRelayLogDropped
        expr: increase(witness_relay_log_lines_dropped_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because nothing reads its standard error."

      - alert: WitnessRelayPublishUnreached
        expr: increase(witness_relay_publishes_unreached_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} published a witness that reached no peer. Run `witness-relay status`."

      - alert: WitnessRelayStorageErrors
        expr: increase(witness_relay_storage_errors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
