rule_files: [alerts.yml]
scrape_configs:
  - job_name: chunkpay
    scrape_interval: 15s
    scheme: https
    tls_config:
      # A copy of keys/ca.crt from the cluster directory.
      ca_file: chunkpay-ca.crt
    static_configs:
      # The admin_address of every broker and listed gateway; these are the defaults of `chunkpay init`.
      - targets: ["127.0.0.1:7101", "127.0.0.1:7103", "127.0.0.1:7105", "127.0.0.1:7201", "127.0.0.1:7203"]
  - job_name: chunkpay-pool
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: chunkpay-ca.crt, server_name: gateway-0.chunkpay.internal}
    http_sd_configs:
      # Any broker lists the hosts of the gateway pool. Name two, in case one is down.
      - {url: "https://127.0.0.1:7101/targets", tls_config: {ca_file: chunkpay-ca.crt}}
      - {url: "https://127.0.0.1:7103/targets", tls_config: {ca_file: chunkpay-ca.crt}}
    relabel_configs:
      - {target_label: job, replacement: chunkpay}
  - job_name: chunkpay-backup
    scrape_interval: 15s
    static_configs:
      # The --metrics address of `chunkpay backup --follow`.
      - targets: ["127.0.0.1:7301"]
  - job_name: chunkpay-stun
    scrape_interval: 15s
    static_configs:
      # The --metrics address of each `chunkpay stun`, which its systemd unit sets to port 7402.
      - targets: ["127.0.0.1:7402"]
