global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  # The rule WitnessRelayDown selects this job by name.
  - job_name: witness-relay
    static_configs:
      # Each relay's api.listen_address or metrics.listen_address.
      - targets: ["127.0.0.1:7401"]
