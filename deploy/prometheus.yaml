# Scrapes the coordinators of a cluster with TLS. Paths are relative to this file. See docs/monitoring.md.
scrape_configs:
  - job_name: gangway
    scrape_interval: 5s
    # Omit scheme and tls_config for a cluster without TLS.
    scheme: https
    tls_config:
      ca_file: ca.pem
      cert_file: monitor.pem
      key_file: monitor.pem
    static_configs:
      # Each coordinator's certificate must name its host here.
      - targets: ["control-0.example:7000", "control-1.example:7000", "control-2.example:7000"]
rule_files:
  - prometheus-alerts.yaml
