# Scrapes every controller replica. Each reports the whole fabric, so queries aggregate with max().
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: zinnia
    scheme: https
    # From `zinnia pki issue metrics prometheus DIRECTORY --ca CA_DIRECTORY`.
    tls_config:
      ca_file: /etc/prometheus/zinnia/ca.crt
      cert_file: /etc/prometheus/zinnia/tls.crt
      key_file: /etc/prometheus/zinnia/tls.key
    static_configs:
      # The --api-listen address of each replica.
      - targets: ["192.0.2.1:7480", "192.0.2.2:7480", "192.0.2.3:7480"]
