# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The [manual](../../docs/known-issues.md) lists those that are open.

- [K1: A bill purchase without `bill_period` charged twice for one quote](K1-bill-purchase-without-a-period.md)
- [K2: A late copy of a first open escrowed its chains twice](K2-late-first-open.md)
- [K3: lost tokens were not reported, and credited ones were reported as lost](K3-unknown-earnings.md)
- [K4: An outage of the gateways alone expired accepted tokens](K4-gateway-outage-expires-tokens.md)
- [K5: `--retire-key` was accepted while chains of that key were unsealed](K5-early-retirement-of-a-key.md)
- [K6: A chargeback took too much beyond 4 top-ups or 255 corrections](K6-chargeback-beyond-the-lists.md)
- [K7: Two accounts turn an allowance into money off an invoice](K7-allowance-pays-an-invoice.md)
- [K8: two overrides chose one generation](K8-two-overrides-one-generation.md)
- [K9: the load verifier's exception is wider than its reason](K9-load-verifier-exception.md)
- [K10: A padded reference of 0.2.0 was credited twice, and a late retry was called a duplicate](K10-padded-references-and-late-retries.md)
- [K11: an unreadable wallet was replaced by one in memory](K11-unreadable-wallet.md)
- [K12: A gateway that was killed during a join locked its chains for 25 hours](K12-join-on-a-killed-gateway.md)
- [K13: status succeeds without any gateway, or with lost history](K13-status-without-gateways.md)
- [K14: Representations that swap IDs made the wrong one premium](K14-swapped-representations.md)
- [K15: a planned restore lost names, and a restore leaves unfunded credit](K15-names-and-unfunded-credit.md)
- [K16: a replica is promoted without a file that only a silent broker has](K16-promotion-without-a-file.md)
- [K17: behind a long packet queue, an overload never ended](K17-long-packet-queue.md)
- [K18: a client stayed on a hung gateway for minutes](K18-client-stays-on-a-hung-gateway.md)
- [K18: behind nginx, a hung gateway held viewers for minutes](K18-hung-gateway-behind-nginx.md)
- [K19: a browser with one gateway name cannot leave a hung host](K19-one-gateway-name.md)
- [K20: the sysctl for nginx dropped connections in congestion](K20-nginx-drops-connections.md)
- [K21: with one broker of three down, a reboot of a second stops the ledger](K21-reboot-while-a-broker-is-down.md)
- [K22: no leader after the leader's disk is lost just after a promotion](K22-promotion-then-disk-loss.md)
- [K23: a rolling restart fails requests when the processor is short](K23-starved-leader.md)
- [K24: two waits outlasted a client's retries](K24-waits-beyond-the-retries.md)
- [K25: hls.js and video.js stopped for good after 2 minutes without the manifest](K25-page-manifest-outage.md)
- [K25: an uploader with a steady scheduling delay slowed until it was dropped](K25-steady-scheduling-delay.md)
- [K26: a broker seemed saturated after a heartbeat](K26-fastest-ping.md)
- [K27: a binary that is linked with glibc aborts under `ulimit -v 1500000`](K27-address-space-limit.md)
- [K28: Below ledger version 3, a broker's certificate deposited without a token](K28-deposit-without-a-token.md)
- [K29: a gateway's keys could fill a broker's memory](K29-tracker-members.md)
- [K30: frozen accounts got tickets](K30-tickets-for-frozen-accounts.md)
- [K31: uploaders that serve briefly, and colluding reporters, mislead the tracker](K31-unprovable-delivery.md)
- [K32: an account that shared a precedence slot was not charged](K32-precedence-slots.md)
- [K33: the login token is in a header, and a viewer can forge a PROXY header](K33-token-in-the-subprotocol.md)
- [K34: native HLS, keys and adverts cannot be verified](K34-unverifiable-requests.md)
- [K35: one message from any account crashes a peer](K35-low-order-peer-key.md)
- [K36: the web players played forged bytes for any URL that the manifest lacks](K36-page-played-unlisted-files.md)
- [K37: dash.js bypassed verification for a low-latency MPD](K37-dash-fetch-loader.md)
- [K38: `watch` relayed files that the manifest does not list](K38-watch-relayed-unlisted-files.md)
- [K39: a stitched playlist played media from unlisted hosts in a page](K39-page-stitched-playlist.md)
- [K39: a stitched playlist played segments from unlisted hosts in `watch`](K39-stitched-playlist-in-watch.md)
- [K40: a browser crash replaced the wallet with an old copy](K40-revived-wallet-copy.md)
- [K41: nothing redeemed the wallets of other titles or of the seeder](K41-native-wallets-without-an-owner.md)
- [K41: a page did not redeem the wallets of closed tabs after an outage](K41-page-abandoned-wallets.md)
- [K42: `chunkpay spend` paid twice if it was killed before it printed](K42-spend-killed-before-its-output.md)
- [K43: the page hid an interrupted payment, and charged it at a later visit](K43-hidden-pending-payment.md)
- [K44: a page with a fast clock paid for premium and never got it](K44-page-fast-clock.md)
- [K44: an entitled viewer of `watch` or `mobile` did not get premium](K44-premium-in-native-players.md)
- [K45: dash.js stopped for good when premium expired](K45-premium-expiry.md)
- [K46: another account's login disabled an account in a browser](K46-wallet-of-another-account.md)
- [K47: one account stopped an uploader's sales](K47-one-account-stops-an-uploader.md)
- [K48: a silent HTTP/2 connection, a hung CDN or a frozen uploader stalled playback](K48-stalls-in-native-playback.md)
- [K49: with a CDN that ignores `Range`, a full or emptied cache stopped playback](K49-unusable-spool.md)
- [K50: `premiere` accepted clear media and keys, and a premium rendition's parts were public](K50-clear-media-and-public-parts.md)
- [K51: a full or hung wallet store broke `Spend` and `Close`](K51-failing-wallet-store.md)
- [K51: every purchase failed once the browser had closed the database](K51-page-closed-database.md)
- [K52: an old copy of a full wallet kept a client disconnected](K52-old-full-wallet.md)
- [K53: the spending limit and the seeder's download limit were exceeded](K53-spending-and-fetch-limits.md)
- [K54: `watch` and `seed` died of SIGPIPE](K54-closed-output.md)
- [K55: a token was never renewed, a reset became 403, and the player page made two false statements](K55-small-page-faults.md)
- [K56: A late copy of an admin write reversed a later one](K56-late-copy-reverses-a-write.md)
- [K57: A late copy of a refused write took the credit](K57-late-copy-of-a-refused-write.md)
- [K58: Chargebacks and corrections took too much, too little, or one deposit twice](K58-chargeback-amounts.md)
- [K59: a CSV file with CR line ends imports nothing](K59-csv-line-ends.md)
- [K60: an erasure of 625 accounts stops their shard](K60-bulk-erasure.md)
- [K61: An import in the wrong unit blocked deposits for good](K61-import-in-the-wrong-unit.md)
- [K62: a snapshot is stored before the files that it lists](K62-snapshot-before-its-files.md)
- [K63: After a reboot, brokers signed chains and quoted at replaced prices](K63-replaced-prices-after-a-reboot.md)
- [K64: A cut-off leader answered a final `not_found` from stale state](K64-not-found-from-a-stale-leader.md)
- [K65: A period close answered 503 after closing](K65-503-after-an-effect.md)
- [K66: Wrong clocks expired promo early, accepted expired tokens, misdated writes and stranded a leader](K66-wrong-clocks.md)
- [K67: Expired promo funded new chains after an outage](K67-expired-promo-after-an-outage.md)
- [K68: A cluster or a spare ran the rules of 0.3.0 while a member was absent](K68-old-rules-while-a-member-is-absent.md)
- [K69: a deleted ledger key still created credit](K69-deleted-key-still-credits.md)
- [K70: a disk from before a restore replaced the restored ledger](K70-disk-from-before-a-restore.md)
- [K71: a forgotten `--retain` deleted entries](K71-forgotten-retention.md)
- [K72: a running backup did not notice a missing snapshot](K72-unchecked-archive-files.md)
- [K73: an interrupted backup or restore looked complete](K73-interrupted-backup-and-restore.md)
- [K74: a disk that filled twice damaged the archive for good](K74-full-disk-hides-entries.md)
- [K75: an override dated its loss too late](K75-loss-time-of-an-override.md)
- [K76: a restored cluster ran with settings that did not fit it](K76-settings-after-a-restore.md)
- [K77: the backup followed a rolled-back cluster](K77-backup-follows-a-rollback.md)
- [K78: the restore drill failed as written](K78-restore-drill.md)
- [K79: a rotation of the admin key ended the kill switch](K79-kill-switch-and-admin-key.md)
- [K80: `reconcile` passed wrong top-ups, and skipped the latest entries](K80-reconcile.md)
- [K81: `events` and `rings` omitted data without saying so](K81-reports-with-silent-gaps.md)
- [K82: an erasure missed a file of the archive, or waited for another shard](K82-erasure-in-the-archive.md)
- [K83: one address without a login locked every viewer out of a host](K83-anonymous-lockout.md)
- [K84: dead connections kept viewers out of an idle gateway](K84-dead-connections-as-congestion.md)
- [K85: one full disk and one reboot stop a shard for good](K85-full-disk-and-reboot.md)
- [K86: membership changes decide on a stale list, or have an effect although refused](K86-membership-from-a-stale-list.md)
- [K87: status, readiness and alerts miss a ledger that makes no progress](K87-health-without-progress.md)
- [K88: behind Caddy, one account got other accounts' logins refused](K88-shared-proxy-connection.md)
- [K89: a hung issuer was never dialled again, and its outage closed all hosts but one](K89-issuer-failures.md)
- [K90: deposits through a broker with a stalled disk fail](K90-deposit-through-a-stalled-broker.md)
- [K90: one flipped bit in a feed file kept a broker from starting](K90-feed-header.md)
- [K91: the status page shows false figures](K91-status-page-figures.md)
- [K92: a lost close status, a huge `nbf`, and keys that share an ID](K92-close-status-and-token-edge-cases.md)
- [K93: fault tests were loosened after failures](K93-loosened-fault-tests.md)
- [K94: CI omits tests](K94-tests-that-ci-omits.md)
- [K95: the documents contradict each other or the code](K95-contradictions.md)
- [K96: after a restart of the gateways, failed dials kept the network full](K96-dials-after-a-restart.md)
- [K97: viewers stayed on a dead host for 6 to 8 minutes](K97-client-stays-on-a-dead-host.md)
- [K98: a page played peers' chunks of an earlier publication](K98-republished-title.md)
- [K99: an intact title with a base URL and many auxiliary files never played in a page](K99-base-label.md)
- [K100: a browser kept an entitlement whose key was retired](K100-page-retired-key.md)
- [K100: `watch` and `mobile` kept the entitlement of a retired key](K100-retired-key-in-native-players.md)
- [K101: a host that nobody signed got the page's CDN credentials](K101-credentials-to-steering-host.md)
- [K102: a page never played what its `Seeder` held](K102-page-ignored-seeder-cache.md)
- [K103: the entitlement cookie outlived the logout](K103-entitlement-cookie.md)
- [K104: Behind one failed link, a shard kept replaced prices and windows](K104-replaced-settings-behind-a-cut-link.md)
- [K105: running gateways never registered with added brokers](K105-heartbeats-to-added-brokers.md)
- [K106: a broker without the signing key takes shards and refuses their payments](K106-leader-without-the-signing-key.md)
- [K107: a broker that reuses an ID gets the removed host's key and certificate](K107-certificate-of-a-reused-id.md)
- [K108: A corrected window held the escrow of all later chains](K108-long-window-delays-later-seals.md)
- [K109: a benchmark without --dir deposits into production](K109-benchmark-in-production.md)
- [K110: after an upgrade from 0.2.0, `restore` refused an intact archive](K110-restore-after-an-upgrade-from-0.2.md)
- [K111: the steps for adding a pool replace the public authority's certificate](K111-public-certificate-replaced.md)
- [K112: two stray quotes drop rows of a CSV file](K112-stray-quotes.md)
- [K113: A repeated import wrote an erased account's references to the logs again](K113-repeated-import-after-an-erasure.md)
- [K114: a number with a leading zero is read as octal](K114-octal-flags.md)
- [K115: a wrong clock at a broker's start made gateways ignore freezes](K115-frozen-page-dates.md)
- [K116: a file of references that fails with an I/O error is never repaired](K116-unreadable-reference-file.md)
- [K117: statuses 503 and 504 had no `Retry-After`](K117-retry-after.md)
- [K118: a gateway's drain took more than 20 s](K118-drain-time.md)
- [K119: A restarted broker that could not read shard 0 refused every open of its shards](K119-restart-without-the-settings.md)
- [K120: a drain through a cut-off broker undoes a change of zone](K120-drain-resets-zone.md)
- [K121: a buffering player waited a minute for a slow uploader](K121-buffering-player-waits-for-a-peer.md)
- [K121: a buffering page waited a minute for a slow uploader](K121-page-buffering-player.md)
- [K122: a cached manifest stopped hls.js and video.js after a new publication](K122-cached-manifest.md)
- [K123: `watch` played a changed cache file unverified](K123-changed-cache-file.md)
- [K124: `watch` did not start on a read-only disk](K124-read-only-directory.md)
- [K125: publishing a served directory under a new name took the old name offline](K125-new-name-for-a-served-directory.md)
- [K126: dash.js never reached a premium rendition in its own AdaptationSet](K126-premium-adaptation-set.md)
- [K127: a hung or broken download of the module blocked a page](K127-module-download.md)
- [K128: the length of a first chain told the uploader the payer's balance](K128-chain-length-shows-the-balance.md)
- [K129: a premium rendition's average bit rate locked a free one](K129-average-bandwidth.md)
- [K130: closing the terminal ended `watch` like a crash](K130-closed-terminal.md)
- [K131: one failed request made a seeder skip a premiere for good](K131-premiere-not-retried.md)
- [K132: a removed host answers for the broker that reuses its ID](K132-removed-host-answers-for-its-id.md)
- [K133: one host of an abandoned restore stopped every broker](K133-abandoned-restore-stops-brokers.md)
- [K134: after an abandoned restore, `events` and `reconcile` omitted deposits](K134-abandoned-restore-hides-deposits.md)
- [K135: `events` accepted the cursor of a lost timeline](K135-cursor-of-a-lost-timeline.md)
- [K136: `--retire-key` deleted the public file of the next key](K136-retiring-an-unpublished-key.md)
- [K137: measure-overload.sh measures a second cluster](K137-measurement-script-without-its-cluster.md)
- [K138: a restore that skipped a host did not serve](K138-restore-waits-for-a-skipped-host.md)
- [K139: after an accepted rollback, `events` and `reconcile` omitted deposits](K139-accepted-rollback-hides-deposits.md)
- [K140: Without a call ID, a short partition still let a late unfreeze reverse a freeze](K140-late-write-without-a-call-id.md)
- [K141: a late change of a broker reverses a later one, despite its call ID](K141-late-broker-change.md)
- [K142: One chargeback's pending amount was booked under another reference](K142-chargeback-under-another-reference.md)
- [K143: A late copy of a bill amount wrote an erased name to the logs again](K143-late-bill-amount-stores-a-name.md)
- [K144: A chargeback of cash in escrow took the allowance and left the cash](K144-chargeback-turns-allowance-into-cash.md)
- [K145: After the upgrade, the chargeback of a spent deposit took nothing and reported nothing](K145-chargeback-of-an-earlier-deposit.md)
- [K146: a `restore` that was killed at its end could not be repeated](K146-restore-killed-at-its-end.md)
- [K147: a CDN's redirect added segments to a signed playlist](K147-redirect-added-lines-to-a-signed-playlist.md)
- [K148: a playlist got status 404 after one failure of its host](K148-playlist-404-after-an-outage.md)
- [K149: a root-relative advert under a base URL got status 404](K149-advert-under-a-base-url-got-404.md)
- [K150: a CDN's media type made Shaka play a forged file](K150-shaka-source-probe.md)
- [K151: titles failed in video.js 8.10 and dash.js 5.0](K151-earlier-player-versions.md)
- [K152: a tab without a title hid a pending spend, and charged it later](K152-idle-tab-hides-pending-spend.md)
- [K153: a correction of the device's clock took premium away](K153-clock-correction-locks-premium.md)
- [K154: a tab without a title kept the tokens of closed tabs locked](K154-idle-tab-holds-tokens.md)
- [K155: behind nginx, a rolling restart failed requests with status 502](K155-nginx-rolling-restart.md)
- [K156: a gateway whose clock had stepped back ignored a freeze](K156-gateway-clock-step.md)
- [K157: during an upgrade, an outage of the issuer closed hosts with current keys](K157-key-digest-in-an-upgrade.md)
- [K158: an idle gateway took the round trip of distant joiners for a queue](K158-distant-joiners.md)
- [K159: slow accounts that send often kept joiners out](K159-slow-minority.md)
- [K160: a stitched title's key got status 404 after a restart of `watch`](K160-stitched-key-404-after-a-restart.md)
- [K161: one run with the wrong login token disabled a title's peers](K161-empty-wallet-kept-the-wrong-account.md)
- [K162: `premiere` accepted a clear byte range that only an MPD listed](K162-premiere-accepted-a-clear-byte-range.md)
- [K163: a stitcher composed its own video from single bytes of a verified file](K163-stitcher-joined-single-bytes.md)
- [K164: Brokers refused each other's certificates after their clocks were corrected](K164-corrected-clocks-refuse-certificates.md)
- [K165: A leader with an unconfirmed clock took valid promo for expired](K165-unconfirmed-clock-expires-promo.md)
- [K166: One entry with a wrong date made a correct broker refuse new admin tokens](K166-wrong-date-refuses-admin-tokens.md)
- [K167: Each outage of one shard delayed every later retirement of a key](K167-outage-delays-key-retirement.md)
- [K168: A change of the settings could answer `conflict` after its own effect](K168-settings-conflict-after-effect.md)
- [K169: after an abandoned restore, running gateways ignored all settings](K169-abandoned-restore-froze-gateway-settings.md)
- [K170: a viewer did not find an uploader that had started just before it](K170-stale-first-announcement.md)
- [K171: an uploader that is short of processor time misses two speed goals](K171-upload-rate-under-pauses.md)
- [K172: a client whose SYNs are dropped retries less often than the network allows](K172-dropped-syns.md)
- [K174: some overload scenarios miss their speed goals](K174-overload-latency-goals.md)
- [K175: Caddy's check passed on a gateway that is not ready](K175-caddy-checks-with-get.md)
- [K176: a stitcher composes its own video with a false AES key and IV](K176-false-key.md)
- [K177: Shaka played a stitcher's video through MPD chaining](K177-mpd-chaining.md)
- [K178: a stitched advert broke a page's premium limit in DASH](K178-stitched-advert-breaks-premium-limit.md)
- [K179: a title that a Seeder served hid a pending spend](K179-served-title-hides-pending-spend.md)
- [K180: a page that ended just after a charge hid the purchase](K180-reload-hides-a-purchase.md)
- [K181: a step of the clock made a page announce the end of premium](K181-clock-step-announces-end-of-premium.md)
- [K184: an audit dated the ledger by an unconfirmed clock](K184-audit-dated-by-unconfirmed-clock.md)
- [K185: A pending correction was taken from a later deposit](K185-correction-takes-later-deposit.md)
- [K186: a stitcher played media from any host through `watch`, with `bandwidth="http:"`](K186-bandwidth-as-a-scheme.md)
- [K187: a viewer without premium could not play a stitched HLS title in `watch`](K187-stitched-premium-playlist.md)
- [K188: after a restart of `watch`, stitched files under a `--base-url` got status 404](K188-base-url-after-a-restart.md)
- [K189: one `chunkpay spend` with the wrong login token blocked the account's later ones](K189-spend-wallet-kept-the-wrong-account.md)
- [K190: a steering server could get a host past `watch` in another JSON type](K190-steering-field-types.md)
- [K191: a seeder abandoned a premiere if its ticket was late](K191-premiere-after-a-ticket-timeout.md)
- [K195: A late copy of an override, or of a gateway host's removal, took effect](K195-late-override.md)
- [K196: The admin API accepted a removed broker's ID, and settings without a member](K196-admin-api-accepts-used-id.md)
- [K202: a slow or corrected clock made gateways ignore a freeze](K202-frozen-page-order.md)
- [K203: a broker with an unconfirmed clock took its shards back every 10 s](K203-unconfirmed-broker-retakes-shards.md)
- [K204: one gateway with a wrong clock stopped all new logins](K204-gateway-with-wrong-clock.md)
- [K197: Shaka 5.0 played a stitcher's interstitial through a remote element](K197-remote-interstitial.md)
- [K205: a restart of `watch` ended a title that is redirected or imports a variable](K205-routes-after-a-restart.md)
- [K206: a client that had moved did not leave its next hung gateway](K206-second-hung-gateway.md)
- [K207: `premiere` accepted a title beside a clear, unlisted video](K207-premiere-with-an-unlisted-file.md)
- [K208: a leader that no gateway reached kept its shards](K208-leader-without-gateways.md)
- [K213: After a debtor's top-up, a correction and a chargeback took the same allowance](K213-debtors-top-up.md)
- [K182: a restore just after a gap credited archived deposits twice](K182-restore-just-after-a-gap.md)
- [K183: `audit --offline` reported false violations after an abandoned restore](K183-offline-audit-after-an-abandoned-restore.md)
- [K192: a rollback or a repeated generation left gateways on stale settings](K192-stale-settings-within-a-generation.md)
- [K193: a restore lifted the kill switch, and an abandoned one hid it](K193-kill-switch-across-a-restore.md)
- [K194: `up` started a second copy of a production broker](K194-up-in-the-production-directory.md)
- [K198: a planned restore lost writes after a leader had hung](K198-planned-restore-after-a-hung-leader.md)
- [K199: one `--rollout` from a fast clock disabled the kill switch](K199-fast-clock-disables-the-kill-switch.md)
- [K200: an erasure missed the notes of an abandoned restore](K200-erasure-misses-an-abandoned-restore.md)
- [K201: `reconcile` reported a deposit as repeated after an override](K201-reconcile-after-an-override.md)
- [K210: `events` accepted a cursor beyond the end of the archive](K210-cursor-beyond-the-archive.md)
- [K211: the override steps emptied a shard's last disk](K211-override-steps-with-four-brokers.md)
- [K212: `reconcile --since` counted a repeated deposit as a match](K212-reconcile-since-hides-a-repeat.md)
- [K216: running gateways never reached a cluster restored on new hosts](K216-restore-on-new-hosts.md)
- [K217: a blocked read of `chunkpay.toml` stopped a gateway's ledger traffic](K217-blocked-configuration-file.md)
- [K214: A second expiry lets expired promo pay for later chains](K214-second-expiry.md)
- [K215: A chargeback takes what release 0.4.0 corrected during a debt](K215-correction-of-a-debtor-before-the-upgrade.md)
- [K218: an MPD with the header of HLS bypassed a page's checks](K218-mpd-with-hls-header.md)
- [K219: a pathway clone moved an advert to any host in `watch`](K219-advert-on-a-cloned-host.md)
- [K221: the backup drops the reference texts of archived writes that an override lost](K221-references-of-lost-writes.md)
- [K222: a corrected deposit that is then charged back leaves debt if chains are open](K222-chargeback-after-correction-with-open-chains.md)
- [K223: tokens from before an expiring gift use it up](K223-earlier-tokens-use-later-gift.md)
- [K225: the exact repeat of a deposit of 0.2.0 can be a conflict](K225-repeat-of-second-spelling.md)
- [K224: a page's check of a stitcher's keys missed hidden segments, and refused honest adverts](K224-false-keys-in-a-page.md)
- [K226: a cache paired the script with the module of another release](K226-module-of-another-release.md)
- [K227: after a restore, credited tokens were reported as lost, and lost ones as credited](K227-earnings-after-a-restore.md)
- [K229: a gateway's control calls kept the brokers' addresses from before a restore](K229-control-calls-after-a-restore.md)
- [K230: a stitcher composed its own video from byte ranges of an honest advert](K230-ranges-of-an-advert.md)
- [K231: a concurrent repeat of a broker's removal answered `conflict`](K231-repeated-removal-answers-conflict.md)
- [K232: two wrong clocks of four dated the ledger if they started first](K232-two-wrong-clocks-of-four.md)
- [K233: a broker with an empty disk raised the ledger version too early](K233-early-ledger-upgrade.md)
- [K236: `settings --rollout` gave up at a cut-off broker, and exited with 0](K236-rollout-at-a-cut-off-broker.md)
- [K238: `ShardUnserved` did not fire when every broker was down](K238-alert-without-brokers.md)
- [K234: running seeders ignored a changed premiere](K234-changed-premiere.md)
- [K235: `watch` sent no entitlement for the playlist of a premium rendition](K235-guarded-premium-directory.md)
- [K239: a flipped bit in a key file gave another valid key](K239-flipped-bit-in-a-key-file.md)
- [K240: the manual's rolling restart stopped every host of the pool](K240-rolling-restart-of-the-pool.md)
- [K241: an uploader that closed in order left a joiner's escrow locked](K241-handle-not-retired.md)
- [K228: the statistics miss the ledger by a token that was in transit](K228-token-in-transit.md)
- [K244: a rebuilt replica stored an erased name again](K244-rebuilt-replica-stores-erased-name.md)
- [K242: A restore's refund of deposits counted as earnings](K242-restore-refund-becomes-earnings.md)
- [K243: The chargeback of a top-up from 0.4 took allowance that was corrected before it](K243-top-up-assumes-corrected-allowance.md)
- [K247: a withdrawn gateway kept a broker's shards away from every viewer](K247-withdrawn-gateway.md)
- [K245: `seed` deleted its cache if the origin was down at its start](K245-cache-deleted-in-an-outage.md)
- [K246: `watch` got no alternate audio from peers](K246-alternate-audio-in-watch.md)
- [K248: a premium ladder below the free one stops viewers without premium](K248-premium-below-free.md)
- [K249: a page does not lock a premium audio rendition](K249-premium-audio.md)
- [K260: a refused request for a free file was repeated with the entitlement](K260-entitlement-for-free-files.md)
- [K261: a page missed a premium rendition behind an HLS variable, or in an MPD that starts with white space](K261-premium-behind-a-variable.md)
- [K262: the event `balance` returned to the cash from before a resumed spend](K262-balance-event-reverts.md)
- [K263: dash.js stayed in a premium AdaptationSet that has no ID](K263-adaptation-set-without-id.md)
- [K270: dash.js took no sample of the throughput from a small segment whose URL chunkpay had changed](K270-no-throughput-sample.md)
- [K271: Shaka played nothing without premium if the premium rendition was HDR](K271-premium-hdr-in-shaka.md)
- [K272: dash.js before 5.3 stopped after a purchase of premium in single files](K272-premium-index-in-dash-5-2.md)
- [K280: an entitlement that had ended stopped dash.js and Shaka on a device whose clock is slow](K280-ended-entitlement-with-a-slow-clock.md)
- [K285: Shaka's next title had no premium lock after `resetConfiguration`](K285-shaka-reset-configuration.md)
- [K250: no alert fired when no gateway reached the ledger](K250-gateways-cut-off-without-alert.md)
- [K251: After a top-up that counted open chains, a chargeback took too much](K251-top-up-counts-open-chains.md)
- [K253: Many expiring deposits of one account stalled its shard](K253-many-expiring-deposits.md)
- [K254: A chargeback charged tokens that a restore had refunded](K254-chargeback-charges-restore-refund.md)
- [K255: Beyond 256 billing operations, earnings paid both a chain and an invoice](K255-long-timeline-uses-earnings-twice.md)
- [K258: In a long timeline, a chargeback could take later earnings in place of allowance](K258-long-timeline-takes-earnings.md)
- [K252: a running backup never found the successor of its only broker](K252-backup-loses-a-replaced-broker.md)
- [K256: `reconcile --since` skipped the operations that an abandoned restore brought back](K256-reconcile-since-skips-returned-operations.md)
- [K257: disks that an override had given up acknowledged a deposit, which was then lost](K257-disks-return-after-an-override.md)
- [K265: rolled-back disks repeated the IDs of archived chains](K265-rolled-back-disks-repeat-chain-ids.md)
- [K266: the restore of an archive of 0.2.0 left a false gap, and a second one repeated events](K266-restore-of-a-0.2-archive-leaves-a-gap.md)
- [K267: a refused price blocked the kill switch in the same command](K267-refused-price-blocks-the-kill-switch.md)
- [K276: `events --after` omitted deposits once the retention had deleted an override](K276-events-omit-deposits-after-the-retention.md)
- [K277: `events` called a superseded snapshot damaged](K277-superseded-snapshot-is-called-damaged.md)
- [K278: `status` did not say that the backup refuses a rollback](K278-status-omits-a-refused-rollback.md)
- [K259: a leader that resumed after a pause undid a freeze at the gateways](K259-resumed-leader-undoes-a-freeze.md)
- [K264: a native client's second dial returned to the hung gateway](K264-fallback-returns-to-hung-gateway.md)
- [K268: `watch` missed a purchase that was made after its start](K268-purchase-after-the-start.md)
- [K269: `publish` locked an intro that a free rendition also lists](K269-shared-intro-becomes-premium.md)
- [K273: distinct numeric references of over 15 digits can conflict](K273-long-numeric-references.md)
- [K274: Many chargebacks of one account with an open chain stalled its shard](K274-many-chargebacks-stall-a-shard.md)
- [K275: an override was accepted during an ordinary election](K275-override-during-an-election.md)
- [K279: a running broker never noticed a damaged log or snapshot](K279-undetected-damage.md)
- [K281: Refunded allowance does not return to the cash that a chargeback took for it](K281-refund-after-a-chargeback-changes-class.md)
- [K283: audio that was bought ahead was evicted unread from a small cache](K283-prefetched-audio-is-evicted.md)
- [K282: a restore on a host with a wrong clock misdated its loss](K282-restore-with-a-wrong-clock.md)
- [K284: After a restore, a chargeback exceeded its pending amount or charged refunded allowance](K284-chargebacks-after-a-restore.md)
- [K286: after a shortened window, a chain between two outages keeps its escrow for the old window](K286-chain-between-two-pauses.md)
- [K287: dash.js dropped a paying viewer to the free rendition at the next period](K287-dash-later-period-is-free.md)
- [K290: a late attempt of a join on a half-open connection releases chains in use](K290-late-join-releases-chains-in-use.md)
- [K288: a restore added a correction's reference and reason to its later parts](K288-restore-adds-text-to-movements.md)
- [K289: `events` ended early with status 0 if the retention overtook it](K289-replay-ends-early-without-an-error.md)
- [K291: dash.js played unverified segments if the page had extended its loader](K291-dash-loader-of-the-page.md)
- [K292: after `extend`, destroying dash.js no longer closed its `Chunkpay`](K292-dash-destroy-after-extend.md)
- [K293: a purchase discarded a limit that the page had set in dash.js during the lock](K293-dash-limit-of-the-page.md)
- [K294: in dash.js, a preloaded period keeps its track when the entitlement begins or ends](K294-dash-preloaded-period-keeps-its-track.md)
- [K295: a reader called a file damaged that the retention had deleted while it ran](K295-retention-looks-like-damage.md)
- [K296: A chargeback was replayed before a correction that had already been collected](K296-charge-precedes-a-collected-correction.md)
- [K297: After a chargeback, later earnings paid for an earlier spend in the replay](K297-earnings-pay-for-an-earlier-spend.md)
- [K298: a native pair waited for its timeout if the other end closed before the channel opened](K298-closed-before-the-channel-opens.md)
- [K299: each pause of the brokers shortened the redemption window by up to 1.5 s](K299-pause-counts-towards-a-window.md)
- [K315: a native viewer allocated a relay for each address and TURN URL, and its pairs timed out](K315-relay-for-each-address-and-url.md)
- [K316: many relays or interfaces displaced the candidate that worked](K316-candidates-displace-each-other.md)
- [K317: an IPv6-only native viewer got a relay that IPv4 peers could not reach](K317-relay-of-the-wrong-family.md)
- [K318: the Go dialer ignored `HTTPS_PROXY`, refused TLS 1.2, and did not say why it had no gateway](K318-gateway-dial-ignores-proxy-and-tls-12.md)
- [K319: tokens and headers of real issuers were refused, some without a message](K319-tokens-of-real-issuers.md)
- [K320: a peer could direct a native viewer's ICE checks at its loopback services](K320-candidate-names-the-own-host.md)
- [K325: a burst that exceeds the packet budget recovers too slowly](K325-recovery-below-the-budget.md)
- [K395: copies of a logged header kept an account from opening chains](K395-copies-use-the-accounts-chains.md)
- [K396: a payee could use up its payer's budget by repeating a retirement](K396-repeated-retirement.md)
- [K400: a reversal takes the promo that expires first, and leaves the batch's own](K400-reversal-takes-other-promo.md)
- [K401: the manual's procedure for a corrected file credits a repeated row twice](K401-corrected-file-credits-twice.md)
- [K402: the kill switch has no audit record](K402-order-without-audit-record.md)
- [K403: an operator's name can add lines to `batch list`](K403-operator-in-the-batch-list.md)
- [K410: `estimate` ignores the minimum rate of an uploader whose paths are all long](K410-estimate-ignores-long-paths.md)
