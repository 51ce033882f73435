# Journal

Each entry records one decision: the problem, the options and their figures, and what failed. Entries describe the time at which they were written;
the [manual](../README.md#manual) describes the present. List each new entry here, or `go test ./test/docs` fails.

## Money and its rules

- [Tokens are not transferable](decisions/transferability.md)
- [The payee's shard redeems](decisions/redeeming-shard.md)
- [Limits on unredeemed credit and unpaid chunks](decisions/unredeemed-credit.md)
- [Taking back deposits without touching earnings](decisions/deposits-and-earnings.md)
- [Tokens count as used at their chain's open](decisions/tokens-count-at-the-open.md)
- [A chargeback after a correction](decisions/chargebacks-and-corrections.md)
- [One purchase, at the price shown](decisions/purchases.md)
- [Answers that survive a retry, a period close and a typo](decisions/write-ids.md)
- [Windows, clocks and budgets](decisions/replicated-windows.md)
- [Reading deposit files](decisions/deposit-files.md)
- [Erasing a name](decisions/erasure.md)
- [Absolute indexes](decisions/absolute-indexes.md)
- [Billing states what the ledger cannot know](decisions/billing-states-the-total.md)
- [A time in the name of a client's session](decisions/dated-session-names.md)
- [A later quote corrects the refusal of a purchase that never left](decisions/refused-purchase.md)
- [Staff access, audit records and the reasons of freezes](decisions/staff-access.md)
- [Why was I not paid?](decisions/trace.md)
- [Batches, their reversal and limits on issued credit](decisions/issued-credit.md)

## The ledger and brokers

- [State is in memory](decisions/state-in-memory.md)
- [Layout of the ledger's tables](decisions/ledger-tables.md)
- [One definition for each ledger operation](decisions/typed-operations.md)
- [Winning back the cost of account history](decisions/ledger-apply-cost.md)
- [Hashing many chains at once](decisions/multi-buffer-sha256.md)
- [The broker at full load](decisions/broker-throughput.md)
- [What one round costs a broker](decisions/broker-rounds.md)
- [Batch windows, and what a lightly loaded broker costs](decisions/batch-windows.md)
- [What the router does when a leader goes silent](decisions/unknown-outcomes.md)
- [Settings in every shard](decisions/settings-in-every-shard.md)
- [What ledger version 5 costs](decisions/cost-of-version-5.md)
- [Billing behind an interface of the ledger](decisions/billing-behind-hooks.md)
- [Tables that grow without a stall](decisions/table-growth.md)

## Replication

- [The Raft log: Pebble or segments](decisions/raft-log.md)
- [Recovery from a disk that may be old](decisions/disk-recovery.md)
- [Failover, slow disks and restart time](decisions/leader-failover.md)
- [Stalls while a replica catches up](decisions/catch-up.md)
- [When a replica counts as rebuilt](decisions/replica-files.md)
- [A broker that is short of CPU hands over](decisions/short-of-cpu.md)
- [Zones and leader zones](decisions/zones.md)
- [The time of a rebuild](decisions/rebuild-time.md)

## History, backup and restore

- [The feed holds entries, not events](decisions/event-feed.md)
- [History that outlasts the feed](decisions/account-history.md)
- [References in bounded memory](decisions/reference-spills.md)
- [What a restore keeps, and what the ledger must not forget](decisions/restore-and-retention.md)
- [Telling restores apart, and the packed grant](decisions/restore-identity.md)
- [Erased and archived text after a crash](decisions/text-after-a-crash.md)
- [A ring report for a full-size day](decisions/ring-report.md)
- [A restore changes no account](decisions/restore-changes-no-account.md)
- [Writer IDs show whether one state descends from another](decisions/writer-ids.md)
- [One way to discard history](decisions/one-way-to-discard-history.md)
- [An off-site mirror of checkpoints and tails](decisions/off-site-backup.md)
- [One stream of events](decisions/event-stream.md)

## Gateways

- [The gateway's I/O layer](decisions/gateway-io.md)
- [Memory per viewer](decisions/gateway-memory.md)
- [A TLS record layer of our own](decisions/gateway-record-layer.md)
- [The gateway's wake-ups and cache misses](decisions/gateway-cache-misses.md)
- [One pass over the viewers in each window](decisions/window-schedule.md)
- [Two lanes, and one acceptor for each host](decisions/two-lanes.md)
- [A budget for each connection and account](decisions/viewer-budgets.md)
- [When a client changes its gateway](decisions/gateway-failover.md)
- [Health means able to serve](decisions/gateway-health.md)
- [Congested networks](decisions/congestion.md)
- [Making overload end](decisions/overload.md)
- [First commitments while brokers are overloaded](decisions/broker-overload.md)
- [Gateways read the frozen accounts](decisions/freeze-lists.md)
- [Logins expire by the brokers' time alone](decisions/login-time.md)
- [Dropping SYNs without a capability](decisions/syn-filter-without-capabilities.md)
- [Admitting connections at a rate](decisions/admission-by-rate.md)
- [Which of the gateway's overload controllers remain](decisions/gateway-controllers.md)

## Joins and frames

- [A joiner's first commitment](decisions/first-open.md)
- [The cost of a join](decisions/join-cost.md)
- [A join that can be repeated](decisions/repeatable-join.md)
- [When a viewer sends a frame](decisions/frame-coalescing.md)
- [Making a frame fit one segment](decisions/frame-size.md)
- [One frame a period](decisions/periodic-frame.md)
- [Recovering the offload that the periodic frame cost](decisions/upcoming-ranges.md)
- [Why real peers sent twice the frames of `bench`](decisions/real-peer-frames.md)
- [Room for new fields in messages](decisions/message-extensions.md)
- [Which of the client's overload controllers remain](decisions/client-controllers.md)
- [Spreading the work that nobody waits for](decisions/spreading-bursts.md)
- [A login that is sealed into the upgrade request](decisions/sealed-login.md)
- [One segment for each frame](decisions/one-segment.md)
- [Rounds that a join starts](decisions/rounds-that-a-join-starts.md)
- [Fewer chains that never pay](decisions/unused-chains.md)

## Trackers and swarms

- [Any viewer on any gateway](decisions/trackers.md)
- [The tracker's index](decisions/tracker-index.md)
- [Matching on evidence](decisions/matching-on-evidence.md)
- [Pairing through neighbours](decisions/neighbour-pairing.md)
- [The shape of a pair](decisions/swarm-pairs.md)
- [Scheduling chunks and choosing uploaders](decisions/swarm-scheduling.md)
- [A crowd with nobody ahead of it](decisions/swarm-flash-crowd.md)
- [Whether outages cause rebuffering](decisions/swarm-outages.md)
- [An upload rate that follows the link](decisions/upload-rate.md)
- [Directed seeding](decisions/directed-seeding.md)
- [The model of `chunkpay estimate`](decisions/offload-model.md)
- [Subflows for lossy paths](decisions/lossy-paths.md)
- [Matching by NAT and network](decisions/matching-by-route.md)
- [Native viewers on real networks](decisions/native-networks.md)
- [Pairs that recover from a change of network](decisions/network-changes.md)
- [Pairs that outlast a switch of rendition](decisions/pairs-across-renditions.md)
- [Pairs, chains and the cache across a change of title](decisions/pairs-across-titles.md)
- [STUN in the product, and what it costs](decisions/stun.md)
- [A rate controller that sees only its own uplink](decisions/uplink-delay.md)
- [Splitting a large swarm](decisions/split-swarms.md)
- [The tracker's workers](decisions/tracker-workers.md)
- [Where the upload of `internet.json` idles](decisions/idle-upload.md)

## Titles, players and apps

- [Manifest format](decisions/manifest-format.md)
- [Reading HLS playlists](decisions/hls-playlists.md)
- [DASH and real delivery chains](decisions/dash-and-delivery-chains.md)
- [Verification with peers off, and the end of premium](decisions/verification-and-premium.md)
- [Who loads a page's bytes from the origin](decisions/player-loading.md)
- [Players that read ahead](decisions/players-that-read-ahead.md)
- [Time to the first frame in a browser](decisions/browser-startup.md)
- [WebRTC transport](decisions/webrtc-transport.md)
- [One connection for each app](decisions/app-connection.md)
- [Settling when a session ends](decisions/session-endings.md)
- [What the wallet holds, and how it is written](decisions/wallet-format.md)
- [Premium renditions are removed from the playlist](decisions/premium-filter.md)
- [A manifest has a signed publication number](decisions/publication-number.md)
- [Each adapter refuses a buffer that the loader has not returned](decisions/verified-buffers.md)
- [A bandwidth estimate that stays current](decisions/bandwidth-estimate.md)
- [A buffer floor and a longer read-ahead](decisions/buffer-floor.md)
- [A monthly upload limit](decisions/monthly-upload-limit.md)
- [Playback reports by rollout group](decisions/playback-reports.md)

## Security

- [Barriers against minting](decisions/minting.md)
- [Where untrusted input goes](decisions/untrusted-input.md)
- [Invented titles in the savings](decisions/invented-titles.md)
- [Invalidating a certificate](decisions/certificate-rotation.md)

## Operations

- [A fleet that one person can run](decisions/gateway-fleet.md)
- [A rolling restart that fails no request](decisions/rolling-restart.md)
- [Faults of a deployment](decisions/deployment-faults.md)
- [Judging a cluster](decisions/status-page.md)
- [Commands at 20 million accounts](decisions/command-times.md)
- [Bulk writes on a slow ledger](decisions/bulk-writes.md)
- [A restore drill that cannot reach production](decisions/restore-drill.md)

## Tests and code structure

- [The history checker](decisions/history-checker.md)
- [The deterministic simulation](decisions/simulation.md)
- [Checking the promises of 0.3.0](decisions/promise-check.md)
- [The packages of brokers and gateways](decisions/service-packages.md)
- [Real clients against the real services, in virtual time](decisions/virtual-time-cluster.md)
- [Review of the changes to payments, settings, players and billing](decisions/review-of-payments-and-players.md)
- [Review of the restores, the import and the writer IDs](decisions/review-of-restores.md)
- [Checking the promises of 0.6.0](decisions/promise-check-0.6.md)
- [CI on separate cores](decisions/ci-lanes.md)
- [CI on a slower machine](decisions/ci-on-a-slower-machine.md)

## Load tests and past figures

- [The load generator](decisions/load-generator.md)
- [Halving the load generator](decisions/generator-cost.md)
- [The baseline](decisions/baseline.md)
- [What each lever gains, and what remains](decisions/levers.md)
- [Running at full size](decisions/full-size-runs.md)
- [Where the time goes at full size](decisions/where-the-time-goes.md)
- [The ledger against PostgreSQL and TigerBeetle: every run](decisions/ledger-comparison.md)
- [The service's figures at release 0.2.0](decisions/release-0.2-figures.md)
- [The swarm and the ledger at release 0.3.0, against 0.2.0](decisions/release-0.3-figures.md)
- [Measuring bursts, and their baselines](decisions/burst-baselines.md)
- [A packet-level model of the Internet for `sim`](decisions/internet-model.md)
- [The overload scenarios of release 0.5.0](decisions/overload-figures-0.5.md)
- [The profile of 0.6.0, and what regressed](decisions/profile-of-0.6.md)

## Bugs

[Each bug](bugs/README.md) has an entry of its own.
