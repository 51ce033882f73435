rule_files: [alerts.yml]
scrape_configs:
  - job_name: chunkpay
    scrape_interval: 15s
    scheme: https
    tls_config:
      # A copy of keys/ca.crt from the cluster directory.
      ca_file: chunkpay-ca.crt
    static_configs:
      # The admin_address of every broker and gateway; these are the defaults of `chunkpay init`.
      - targets: ["127.0.0.1:7101", "127.0.0.1:7103", "127.0.0.1:7105", "127.0.0.1:7201", "127.0.0.1:7203"]
  - job_name: chunkpay-backup
    scrape_interval: 15s
    static_configs:
      # The --metrics address of `chunkpay backup --follow`.
      - targets: ["127.0.0.1:7301"]
