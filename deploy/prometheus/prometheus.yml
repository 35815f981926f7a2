# Scrapes the three relays of compose.yml. Each needs `listen.open_metrics = true`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hawser
    static_configs:
      - targets: ["relay-1:7402", "relay-2:7412", "relay-3:7422"]
  # List any edges here.
  - job_name: hawser-edge
    static_configs:
      - targets: []
