# Run with: promtool test rules deploy/alerts_test.yml
# Each input is healthy for 10 minutes and then fails.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="chunkpay"}', values: 1x10 0x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: NodeDown}
      - eval_time: 25m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: {job: chunkpay, severity: warning}
            exp_annotations:
              summary: A broker, a gateway or a STUN server does not answer.
              runbook: docs/what-do-i-do-when.md#nodedown
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_unserved_shards', values: 0x10 2x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ShardUnserved}
      - eval_time: 25m
        alertname: ShardUnserved
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some shard has no leader, or completes no write.
              runbook: docs/what-do-i-do-when.md#shardunserved
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_entry_latency_seconds_bucket{le="0.1"}', values: 0+100x10 1000x20}
      - {series: 'chunkpay_broker_entry_latency_seconds_bucket{le="1"}', values: 0+100x31}
      - {series: 'chunkpay_broker_entry_latency_seconds_bucket{le="+Inf"}', values: 0+100x31}
    alert_rule_test:
      - {eval_time: 10m, alertname: LedgerSlow}
      - eval_time: 25m
        alertname: LedgerSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The p99 latency of the ledger is above 250 ms.
              runbook: docs/what-do-i-do-when.md#ledgerslow
  - interval: 1m
    input_series:
      - {series: 'chunkpay_replica_log_sync_seconds_sum', values: 0+0.1x10 1+20x20}
      - {series: 'chunkpay_replica_log_sync_seconds_count', values: 0+100x31}
    alert_rule_test:
      - {eval_time: 10m, alertname: DiskSlow}
      - eval_time: 25m
        alertname: DiskSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A broker's mean log sync time is above 50 ms.
              runbook: docs/what-do-i-do-when.md#diskslow
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_outbox_items', values: 500x10 2000000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: SettlementBacklog}
      - eval_time: 25m
        alertname: SettlementBacklog
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: More than a million refunds wait for another shard.
              runbook: docs/what-do-i-do-when.md#settlementbacklog
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_connections{process="1"}', values: 19400x31}
      - {series: 'chunkpay_gateway_connections{process="2"}', values: 100x10 17000x20}
      - {series: 'chunkpay_gateway_connection_limit{process="1"}', values: 19744x31}
      - {series: 'chunkpay_gateway_connection_limit{process="2"}', values: 19744x31}
    alert_rule_test:
      - {eval_time: 10m, alertname: GatewayNearLimit}
      - eval_time: 25m
        alertname: GatewayNearLimit
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A gateway is above 90% of its connection limit.
              runbook: docs/what-do-i-do-when.md#gatewaynearlimit
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_refusals_total{code="overloaded"}', values: 0x10 0+6000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: Overloaded}
      - eval_time: 25m
        alertname: Overloaded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The service refuses requests because of overload.
              runbook: docs/what-do-i-do-when.md#overloaded
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_reported_rebuffer_seconds_total', values: 0x10 0+50x20}
      - {series: 'chunkpay_gateway_reported_play_seconds_total', values: 0+1000x31}
    alert_rule_test:
      - {eval_time: 10m, alertname: Rebuffering}
      - eval_time: 25m
        alertname: Rebuffering
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Players report stalls for more than 1% of watch time.
              runbook: docs/what-do-i-do-when.md#rebuffering
  - interval: 1m
    input_series:
      - {series: 'chunkpay_archive_lag_seconds', values: 1x10 60x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ArchiveBehind}
      - eval_time: 25m
        alertname: ArchiveBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The backup is more than 5 s behind the ledger, or is not running.
              runbook: docs/what-do-i-do-when.md#archivebehind
  - interval: 1m
    input_series:
      - {series: 'chunkpay_bucket_lag_seconds', values: 3x10 60x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: BucketBehind}
      - eval_time: 25m
        alertname: BucketBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The off-site copy is more than 10 s behind the ledger, or its store refuses requests.
              runbook: docs/what-do-i-do-when.md#bucketbehind
  - interval: 1m
    input_series:
      - {series: 'chunkpay_bucket_lag_seconds', values: 3x30}
      - {series: 'chunkpay_bucket_failing', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: BucketBehind}
      - eval_time: 25m
        alertname: BucketBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The off-site copy is more than 10 s behind the ledger, or its store refuses requests.
              runbook: docs/what-do-i-do-when.md#bucketbehind
  - interval: 1m
    input_series:
      - {series: 'chunkpay_archive_lag_seconds', values: 1x10 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: ArchiveBehind}
      - eval_time: 25m
        alertname: ArchiveBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The backup is more than 5 s behind the ledger, or is not running.
              runbook: docs/what-do-i-do-when.md#archivebehind
  - interval: 1m
    input_series:
      - {series: 'chunkpay_replica_at_minimum_quorum{group="0"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ShardAtMinimumQuorum}
      - eval_time: 25m
        alertname: ShardAtMinimumQuorum
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: One more reboot of a broker would stop a shard.
              runbook: docs/what-do-i-do-when.md#shardatminimumquorum
  - interval: 1m
    input_series:
      - {series: 'chunkpay_replica_depends_on_one_zone{group="0"}', values: 0x5 1 0x10 1x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: ZoneLossWouldStopShard}
      - eval_time: 35m
        alertname: ZoneLossWouldStopShard
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The loss of one zone would stop a shard.
              runbook: docs/what-do-i-do-when.md#zonelosswouldstopshard
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_short_of_cpu', values: 0x5 1 0x10 1x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: BrokerShortOfCPU}
      - eval_time: 35m
        alertname: BrokerShortOfCPU
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A broker is short of CPU, so the others have its shards and titles.
              runbook: docs/what-do-i-do-when.md#brokershortofcpu
  - interval: 1m
    input_series:
      - {series: 'chunkpay_archive_gaps{kind="history"}', values: 2x30 3x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: HistoryIncomplete}
      - eval_time: 50m
        alertname: HistoryIncomplete
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The archive or a broker has a damaged or missing file, or statements have a new gap.
              runbook: docs/what-do-i-do-when.md#historyincomplete
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_viewers', values: 5x10 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: NoGateway}
      - eval_time: 25m
        alertname: NoGateway
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway is serving.
              runbook: docs/what-do-i-do-when.md#nogateway
  - interval: 1m
    input_series:
      - {series: 'chunkpay_certificate_renewal_due{file="public.crt"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: CertificateExpiring}
      - eval_time: 25m
        alertname: CertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, file: public.crt}
            exp_annotations:
              summary: A certificate is about to expire.
              runbook: docs/what-do-i-do-when.md#certificateexpiring
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_lacks_ledger{instance="edge1",process="1"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: GatewayLacksLedger}
      - eval_time: 25m
        alertname: GatewayLacksLedger
        exp_alerts:
          - exp_labels: {instance: edge1, severity: warning}
            exp_annotations:
              summary: Gateway edge1 is cut off from the ledger, which other hosts reach.
              runbook: docs/what-do-i-do-when.md#gatewaylacksledger
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_lacks_login_keys{instance="edge1",process="1"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: GatewayLacksLoginKeys}
      - eval_time: 25m
        alertname: GatewayLacksLoginKeys
        exp_alerts:
          - exp_labels: {instance: edge1, severity: warning}
            exp_annotations:
              summary: Gateway edge1 cannot fetch the current login keys.
              runbook: docs/what-do-i-do-when.md#gatewaylacksloginkeys
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_request_latency_seconds_bucket{instance="edge1",le="0.1"}', values: 0+100x10 1000x20}
      - {series: 'chunkpay_gateway_request_latency_seconds_bucket{instance="edge1",le="1"}', values: 0+100x31}
      - {series: 'chunkpay_gateway_request_latency_seconds_bucket{instance="edge1",le="+Inf"}', values: 0+100x31}
    alert_rule_test:
      - {eval_time: 10m, alertname: RequestsSlow}
      - eval_time: 25m
        alertname: RequestsSlow
        exp_alerts:
          - exp_labels: {instance: edge1, severity: warning}
            exp_annotations:
              summary: The p99 latency of requests at gateway edge1 is above 250 ms.
              runbook: docs/what-do-i-do-when.md#requestsslow
  - interval: 1m
    input_series:
      - {series: 'chunkpay_utilization_ratio{instance="edge1",resource="cpu"}', values: 0.5x10 0.95x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ResourceNearlyFull}
      - eval_time: 25m
        alertname: ResourceNearlyFull
        exp_alerts:
          - exp_labels: {instance: edge1, resource: cpu, severity: warning}
            exp_annotations:
              summary: Host edge1 uses more than 90% of its cpu.
              runbook: docs/what-do-i-do-when.md#resourcenearlyfull
  - interval: 1m
    input_series:
      - {series: 'chunkpay_utilization_ratio{zone="a",resource="cpu"}', values: 0.55x10 0.65x20}
      - {series: 'chunkpay_utilization_ratio{zone="b",resource="cpu"}', values: 0.55x10 0.65x20}
      - {series: 'chunkpay_utilization_ratio{zone="c",resource="cpu"}', values: 0.55x10 0.65x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ZoneLossWouldNotFit}
      - eval_time: 25m
        alertname: ZoneLossWouldNotFit
        exp_alerts:
          - exp_labels: {resource: cpu, severity: warning}
            exp_annotations:
              summary: Without their largest zone, the gateways would use more than 90% of their cpu.
              runbook: docs/what-do-i-do-when.md#zonelosswouldnotfit
  - interval: 1m
    input_series:
      - {series: 'chunkpay_utilization_ratio{instance="edge1",zone="a",resource="cpu"}', values: 0.55x30}
      - {series: 'chunkpay_utilization_ratio{instance="edge2",zone="b",resource="cpu"}', values: 0.55x30}
      - {series: 'chunkpay_utilization_ratio{instance="edge3",zone="c",resource="cpu"}', values: 0.55x30}
      - {series: 'chunkpay_gateway_lacks_login_keys{instance="edge3",process="1"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ZoneLossWouldNotFit}
      - eval_time: 25m
        alertname: ZoneLossWouldNotFit
        exp_alerts:
          - exp_labels: {resource: cpu, severity: warning}
            exp_annotations:
              summary: Without their largest zone, the gateways would use more than 90% of their cpu.
              runbook: docs/what-do-i-do-when.md#zonelosswouldnotfit
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_unserved_shards', values: 0x30}
      - {series: 'chunkpay_replica_writes_stopped{group="3"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: ShardUnserved}
      - eval_time: 25m
        alertname: ShardUnserved
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some shard has no leader, or completes no write.
              runbook: docs/what-do-i-do-when.md#shardunserved
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_unserved_shards', values: 0x10 stale}
    alert_rule_test:
      - {eval_time: 10m, alertname: ShardUnserved}
      - eval_time: 13m
        alertname: ShardUnserved
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some shard has no leader, or completes no write.
              runbook: docs/what-do-i-do-when.md#shardunserved
  - interval: 1m
    input_series:
      - {series: 'chunkpay_gateway_viewers', values: 5x30}
      - {series: 'chunkpay_gateway_served_shards', values: 4x5 0x25}
      - {series: 'chunkpay_broker_unserved_shards', values: 0x5 4x10 0x15}
    alert_rule_test:
      - {eval_time: 4m, alertname: NoGateway}
      - {eval_time: 12m, alertname: NoGateway}
      - eval_time: 25m
        alertname: NoGateway
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway is serving.
              runbook: docs/what-do-i-do-when.md#nogateway
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_last_audit_timestamp_seconds{instance="db1",result="unbalanced"}', values: 0x10 660x19 660x10}
      - {series: 'chunkpay_broker_last_audit_timestamp_seconds{instance="db1",result="balanced"}', values: 60x41}
      - {series: 'chunkpay_broker_last_audit_timestamp_seconds{instance="db2",result="balanced"}', values: 0x30 1860x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: AuditUnbalanced}
      - {eval_time: 35m, alertname: AuditUnbalanced}
      - eval_time: 25m
        alertname: AuditUnbalanced
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The last audit of the ledger found a violation.
              runbook: docs/what-do-i-do-when.md#auditunbalanced
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_last_audit_timestamp_seconds{result="balanced"}', values: 0x60 3600x200}
    alert_rule_test:
      - {eval_time: 10m, alertname: AuditOverdue}
      - {eval_time: 200m, alertname: AuditOverdue}
      - eval_time: 250m
        alertname: AuditOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No audit of the ledger has completed for hours.
              runbook: docs/what-do-i-do-when.md#auditoverdue
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_largest_deposit_today_microcredits{shard="0"}', values: 10000000000x10 10000000001x30}
      - {series: 'chunkpay_broker_issuance_limit_microcredits{shard="0",limit="deposit"}', values: 0x30 50000000000x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: DepositAboveDefaultLimit}
      - {eval_time: 35m, alertname: DepositAboveDefaultLimit}
      - eval_time: 25m
        alertname: DepositAboveDefaultLimit
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The cluster has no deposit limit, and has accepted an amount above 10,000,000,000 today.
              runbook: docs/what-do-i-do-when.md#depositabovedefaultlimit
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_issued_today_microcredits{shard="0"}', values: 300x10 510x30}
      - {series: 'chunkpay_broker_issued_today_microcredits{shard="1"}', values: 300x41}
      - {series: 'chunkpay_broker_issuance_limit_microcredits{shard="0",limit="daily"}', values: 1000x30 0x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: DailyLimitNearlyUsed}
      - {eval_time: 35m, alertname: DailyLimitNearlyUsed}
      - eval_time: 25m
        alertname: DailyLimitNearlyUsed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Today's deposits have used more than 80% of the daily limit.
              runbook: docs/what-do-i-do-when.md#dailylimitnearlyused
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_issuance_refusals_today{shard="0"}', values: 0x10 3x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: IssuanceRefused}
      - eval_time: 25m
        alertname: IssuanceRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A limit has refused a deposit or an adjustment today.
              runbook: docs/what-do-i-do-when.md#issuancerefused
  - interval: 1m
    input_series:
      - {series: 'chunkpay_broker_liability_microcredits{shard="0",class="cash"}', values: 20000000000x10 0x60 25000000000x20 90000000000x20}
      - {series: 'chunkpay_broker_liability_microcredits{shard="1",class="allowance"}', values: 10000000000x115}
    alert_rule_test:
      - {eval_time: 10m, alertname: LiabilityDoubled}
      - {eval_time: 90m, alertname: LiabilityDoubled}
      - eval_time: 105m
        alertname: LiabilityDoubled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Accounts hold more than twice the credit that they have held in the last 35 days.
              runbook: docs/what-do-i-do-when.md#liabilitydoubled
