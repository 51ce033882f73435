groups:
  - name: chunkpay
    rules:
      - alert: NodeDown
        expr: up{job=~"chunkpay|chunkpay-stun"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A broker, a gateway or a STUN server does not answer.
          runbook: docs/what-do-i-do-when.md#nodedown
      - alert: ShardUnserved
        expr: min(chunkpay_broker_unserved_shards) > 0 or max(chunkpay_replica_writes_stopped) > 0 or absent(chunkpay_broker_unserved_shards)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some shard has no leader, or completes no write.
          runbook: docs/what-do-i-do-when.md#shardunserved
      - alert: ShardAtMinimumQuorum
        expr: max(chunkpay_replica_at_minimum_quorum) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: One more reboot of a broker would stop a shard.
          runbook: docs/what-do-i-do-when.md#shardatminimumquorum
      - alert: ZoneLossWouldStopShard
        expr: max(chunkpay_replica_depends_on_one_zone) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The loss of one zone would stop a shard.
          runbook: docs/what-do-i-do-when.md#zonelosswouldstopshard
      - alert: BrokerShortOfCPU
        expr: avg_over_time(chunkpay_broker_short_of_cpu[10m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A broker is short of CPU, so the others have its shards and titles.
          runbook: docs/what-do-i-do-when.md#brokershortofcpu
      - alert: LedgerSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(chunkpay_broker_entry_latency_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of the ledger is above 250 ms.
          runbook: docs/what-do-i-do-when.md#ledgerslow
      - alert: DiskSlow
        expr: rate(chunkpay_replica_log_sync_seconds_sum[5m]) / rate(chunkpay_replica_log_sync_seconds_count[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A broker's mean log sync time is above 50 ms.
          runbook: docs/what-do-i-do-when.md#diskslow
      - alert: SettlementBacklog
        expr: sum(chunkpay_broker_outbox_items) > 1000000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than a million refunds wait for another shard.
          runbook: docs/what-do-i-do-when.md#settlementbacklog
      - alert: ArchiveBehind
        expr: min(chunkpay_archive_lag_seconds) > 5 or absent(chunkpay_archive_lag_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The backup is more than 5 s behind the ledger, or is not running.
          runbook: docs/what-do-i-do-when.md#archivebehind
      - alert: BucketBehind
        expr: min(chunkpay_bucket_lag_seconds) > 10 or max(chunkpay_bucket_failing) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The off-site copy is more than 10 s behind the ledger, or its store refuses requests.
          runbook: docs/what-do-i-do-when.md#bucketbehind
      - alert: HistoryIncomplete
        expr: >-
          sum(chunkpay_archive_damaged_files) > 0 or sum(delta(chunkpay_archive_gaps{kind="history"}[1d])) > 0
          or sum(chunkpay_broker_missing_history_files) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The archive or a broker has a damaged or missing file, or statements have a new gap.
          runbook: docs/what-do-i-do-when.md#historyincomplete
      - alert: AuditUnbalanced
        expr: max(chunkpay_broker_last_audit_timestamp_seconds{result="unbalanced"}) > max(chunkpay_broker_last_audit_timestamp_seconds{result="balanced"})
        labels: {severity: critical}
        annotations:
          summary: The last audit of the ledger found a violation.
          runbook: docs/what-do-i-do-when.md#auditunbalanced
      - alert: AuditOverdue
        expr: time() - max(chunkpay_broker_last_audit_timestamp_seconds) > 3600
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: No audit of the ledger has completed for hours.
          runbook: docs/what-do-i-do-when.md#auditoverdue
      - alert: DepositAboveDefaultLimit
        expr: max(chunkpay_broker_largest_deposit_today_microcredits) > 1e10 and max(chunkpay_broker_issuance_limit_microcredits{limit="deposit"}) == 0
        labels: {severity: critical}
        annotations:
          summary: The cluster has no deposit limit, and has accepted an amount above 10,000,000,000 today.
          runbook: docs/what-do-i-do-when.md#depositabovedefaultlimit
      - alert: DailyLimitNearlyUsed
        expr: sum(max by (shard) (chunkpay_broker_issued_today_microcredits)) / (max(chunkpay_broker_issuance_limit_microcredits{limit="daily"}) > 0) > 0.8
        labels: {severity: warning}
        annotations:
          summary: Today's deposits have used more than 80% of the daily limit.
          runbook: docs/what-do-i-do-when.md#dailylimitnearlyused
      - alert: IssuanceRefused
        expr: sum(max by (shard) (chunkpay_broker_issuance_refusals_today)) > 0
        labels: {severity: warning}
        annotations:
          summary: A limit has refused a deposit or an adjustment today.
          runbook: docs/what-do-i-do-when.md#issuancerefused
      # Two brokers can report a shard while its leadership passes.
      - record: chunkpay:liability_microcredits
        expr: sum(max by (shard, class) (chunkpay_broker_liability_microcredits))
      - alert: LiabilityDoubled
        expr: >-
          chunkpay:liability_microcredits > 2 * max_over_time(chunkpay:liability_microcredits[35d] offset 1h)
          and chunkpay:liability_microcredits > 1e10
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Accounts hold more than twice the credit that they have held in the last 35 days.
          runbook: docs/what-do-i-do-when.md#liabilitydoubled
      - alert: CertificateExpiring
        expr: max by (file) (chunkpay_certificate_renewal_due) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A certificate is about to expire.
          runbook: docs/what-do-i-do-when.md#certificateexpiring
      - alert: NoGateway
        expr: absent(chunkpay_gateway_viewers) or (max(chunkpay_gateway_served_shards) == 0 and min(chunkpay_broker_unserved_shards) == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway is serving.
          runbook: docs/what-do-i-do-when.md#nogateway
      - alert: GatewayNearLimit
        expr: sum without (process) (chunkpay_gateway_connections) / sum without (process) (chunkpay_gateway_connection_limit) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway is above 90% of its connection limit.
          runbook: docs/what-do-i-do-when.md#gatewaynearlimit
      - alert: Overloaded
        expr: sum(rate(chunkpay_gateway_refusals_total{code="overloaded"}[5m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The service refuses requests because of overload.
          runbook: docs/what-do-i-do-when.md#overloaded
      - alert: Rebuffering
        expr: sum(rate(chunkpay_gateway_reported_rebuffer_seconds_total[5m])) / sum(rate(chunkpay_gateway_reported_play_seconds_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Players report stalls for more than 1% of watch time.
          runbook: docs/what-do-i-do-when.md#rebuffering
      - alert: GatewayLacksLedger
        expr: max without (process) (chunkpay_gateway_lacks_ledger) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} is cut off from the ledger, which other hosts reach.
          runbook: docs/what-do-i-do-when.md#gatewaylacksledger
      - alert: GatewayLacksLoginKeys
        expr: max without (process) (chunkpay_gateway_lacks_login_keys) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} cannot fetch the current login keys.
          runbook: docs/what-do-i-do-when.md#gatewaylacksloginkeys
      - alert: RequestsSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(chunkpay_gateway_request_latency_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of requests at gateway {{ $labels.instance }} is above 250 ms.
          runbook: docs/what-do-i-do-when.md#requestsslow
      - alert: ResourceNearlyFull
        expr: chunkpay_utilization_ratio{resource!="connections"} > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} uses more than 90% of its {{ $labels.resource }}.
          runbook: docs/what-do-i-do-when.md#resourcenearlyfull
      # A host without login keys keeps its own viewers, and takes no others.
      - record: chunkpay:movable_utilization_ratio
        expr: chunkpay_utilization_ratio{zone!=""} unless on (instance) chunkpay_gateway_lacks_login_keys > 0
      # A host without the ledger passes its viewers to the others.
      - record: chunkpay:usable_utilization_ratio
        expr: chunkpay:movable_utilization_ratio unless on (instance) chunkpay_gateway_lacks_ledger > 0
      - alert: ZoneLossWouldNotFit
        expr: >-
          sum by (resource) (chunkpay:movable_utilization_ratio)
          / (count by (resource) (chunkpay:usable_utilization_ratio) - max by (resource) (count by (resource, zone) (chunkpay:usable_utilization_ratio)) > 0)
          > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Without their largest zone, the gateways would use more than 90% of their {{ $labels.resource }}.
          runbook: docs/what-do-i-do-when.md#zonelosswouldnotfit
