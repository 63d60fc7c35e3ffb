global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidepool
    scheme: https
    tls_config:
      ca_file: credentials/ca.crt
      cert_file: credentials/reader.crt
      key_file: credentials/reader.key
      server_name: tidepool # Every server certificate has this name.
    static_configs:
      - labels: {role: meta}
        targets: ["control-0.example.com:7690", "control-1.example.com:7690"]
      - labels: {role: regional}
        targets: ["regional-0.example.com:7590"]
      - labels: {role: host}
        targets: ["host-0.example.com:7590", "host-1.example.com:7590"]
      - labels: {role: source} # Only with source servers.
        targets: ["source-0.example.com:7490"]
