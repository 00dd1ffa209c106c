# Scrapes the four nodes that `tidewatch init` lays out. The alerts and the dashboard expect this job name,
# and one valley to a job.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewatch
    static_configs:
      - targets: ["127.0.0.1:7700", "127.0.0.1:7701", "127.0.0.1:7702", "127.0.0.1:7703"]
  # Every node has the same series here, five or so for each gauge. Two or three nodes are enough, with `rules` in their configs.
  - job_name: tidewatch-river
    metrics_path: /metrics/river
    static_configs:
      - targets: ["127.0.0.1:7700", "127.0.0.1:7703"]
