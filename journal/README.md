# Journal

Each entry records one decision: the problem, the options and their figures, and what failed. Entries describe the time at which they were written;
the [manual](../README.md#manual) describes the present. List each new entry here, or `go test ./test/docs` fails.

## Money and its rules

- [Tokens are not transferable](transferability.md)
- [The payee's shard redeems](redeeming-shard.md)
- [Limits on unredeemed credit and unpaid chunks](unredeemed-credit.md)
- [Taking back deposits without touching earnings](deposits-and-earnings.md)
- [A chargeback after a correction](chargebacks-and-corrections.md)
- [One purchase, at the price shown](purchases.md)
- [Answers that survive a retry, a period close and a typo](write-ids.md)
- [Windows, clocks and budgets](replicated-windows.md)
- [Reading deposit files](deposit-files.md)
- [Erasing a name](erasure.md)

## The ledger and brokers

- [State is in memory](state-in-memory.md)
- [Layout of the ledger's tables](ledger-tables.md)
- [One definition for each ledger operation](typed-operations.md)
- [Winning back the cost of account history](ledger-apply-cost.md)
- [Hashing many chains at once](multi-buffer-sha256.md)
- [The broker at full load](broker-throughput.md)
- [What one round costs a broker](broker-rounds.md)
- [Batch windows, and what a lightly loaded broker costs](batch-windows.md)
- [What the router does when a leader goes silent](unknown-outcomes.md)

## Replication

- [The Raft log: Pebble or segments](raft-log.md)
- [Recovery from a disk that may be old](disk-recovery.md)
- [Failover, slow disks and restart time](leader-failover.md)
- [Stalls while a replica catches up](catch-up.md)
- [When a replica counts as rebuilt](replica-files.md)

## History, backup and restore

- [The feed holds entries, not events](event-feed.md)
- [History that outlasts the feed](account-history.md)
- [References in bounded memory](reference-spills.md)
- [What a restore keeps, and what the ledger must not forget](restore-and-retention.md)
- [Telling restores apart, and the packed grant](restore-identity.md)
- [Erased and archived text after a crash](text-after-a-crash.md)
- [A ring report for a full-size day](ring-report.md)

## Gateways

- [The gateway's I/O layer](gateway-io.md)
- [Memory per viewer](gateway-memory.md)
- [A TLS record layer of our own](gateway-record-layer.md)
- [The gateway's wake-ups and cache misses](gateway-cache-misses.md)
- [One pass over the viewers in each window](window-schedule.md)
- [Two lanes, and one acceptor for each host](two-lanes.md)
- [A budget for each connection and account](viewer-budgets.md)
- [When a client changes its gateway](gateway-failover.md)
- [Health means able to serve](gateway-health.md)
- [Congested networks](congestion.md)
- [Making overload end](overload.md)
- [First commitments while brokers are overloaded](broker-overload.md)

## Joins and frames

- [A joiner's first commitment](first-open.md)
- [The cost of a join](join-cost.md)
- [A join that can be repeated](repeatable-join.md)
- [When a viewer sends a frame](frame-coalescing.md)
- [Making a frame fit one segment](frame-size.md)
- [One frame a period](periodic-frame.md)
- [Recovering the offload that the periodic frame cost](upcoming-ranges.md)
- [Why real peers sent twice the frames of `bench`](real-peer-frames.md)

## Trackers and swarms

- [Any viewer on any gateway](trackers.md)
- [The tracker's index](tracker-index.md)
- [Matching on evidence](matching-on-evidence.md)
- [Pairing through neighbours](neighbour-pairing.md)
- [The shape of a pair](swarm-pairs.md)
- [Scheduling chunks and choosing uploaders](swarm-scheduling.md)
- [A crowd with nobody ahead of it](swarm-flash-crowd.md)
- [Whether outages cause rebuffering](swarm-outages.md)
- [An upload rate that follows the link](upload-rate.md)
- [Directed seeding](directed-seeding.md)
- [The model of `chunkpay estimate`](offload-model.md)

## Titles, players and apps

- [Manifest format](manifest-format.md)
- [Reading HLS playlists](hls-playlists.md)
- [DASH and real delivery chains](dash-and-delivery-chains.md)
- [Verification with peers off, and the end of premium](verification-and-premium.md)
- [Who loads a page's bytes from the origin](player-loading.md)
- [Players that read ahead](players-that-read-ahead.md)
- [Time to the first frame in a browser](browser-startup.md)
- [WebRTC transport](webrtc-transport.md)
- [One connection for each app](app-connection.md)
- [Settling when a session ends](session-endings.md)
- [What the wallet holds, and how it is written](wallet-format.md)

## Security

- [Barriers against minting](minting.md)
- [Where untrusted input goes](untrusted-input.md)
- [Invented titles in the savings](invented-titles.md)
- [Invalidating a certificate](certificate-rotation.md)

## Operations

- [A fleet that one person can run](gateway-fleet.md)
- [A rolling restart that fails no request](rolling-restart.md)
- [Faults of a deployment](deployment-faults.md)
- [Judging a cluster](status-page.md)
- [Commands at 20 million accounts](command-times.md)
- [Bulk writes on a slow ledger](bulk-writes.md)
- [A restore drill that cannot reach production](restore-drill.md)

## Tests and code structure

- [The history checker](history-checker.md)
- [The deterministic simulation](simulation.md)
- [Checking the promises of 0.3.0](promise-check.md)
- [The packages of brokers and gateways](service-packages.md)

## Load tests and past figures

- [The load generator](load-generator.md)
- [Halving the load generator](generator-cost.md)
- [The baseline](baseline.md)
- [What each lever gains, and what remains](levers.md)
- [Running at full size](full-size-runs.md)
- [The ledger against PostgreSQL and TigerBeetle: every run](ledger-comparison.md)
- [The service's figures at release 0.2.0](release-0.2-figures.md)
- [The swarm and the ledger at release 0.3.0, against 0.2.0](release-0.3-figures.md)
