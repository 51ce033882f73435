# Windows, clocks and budgets

How a leader learns the windows is replaced by [settings in every shard](settings-in-every-shard.md).

Three faults let one broker's file, one broker's clock or one viewer decide something for the whole ledger.

## Windows

Each leader applied the windows of its own file, while gateways kept advertising the old spend window. With a file changed from 1 h + 2 h to 5 min + 1 h, viewers were
told 3,600 s, and a new chain was sealed after 75 minutes.

Moving the windows into the settings was not enough. An uploader may keep a longer window that it was told earlier. The first guess was that lengthening is safe,
but a client applies the new window to handles whose chains are sealed by the old one. So both directions have one transition: viewers are told the shortest window
and the ledger waits for the longest, for one spend window plus one redemption window.

Storing all settings at the first start would have stopped the prices from following the file. The record has its own revision instead, and at revision 0 only its
windows count. They are stored only after the upgrade, because a broker of c3204ff drops unknown fields when it rewrites the record.

The minimums are 5 minutes and 1 hour, because clients wait 57 s to redeem. `allow_short_windows` exists so that tests see seals.

## Clocks

| Option | Verdict |
| --- | --- |
| Date entitlements in serving time | The origin checks them against the wall clock |
| Bound each step of the ledger's time by the serving time | After an outage the ledger stays behind, and a wrong first value stays wrong |
| Trust the viewer's clock as a check | Many devices have a wrong one |
| **A majority of the brokers' clocks** | It needs no stored state and no version. The offset is kept until the local clock jumps, so a broker that loses its peers carries on |

A cluster of one broker gains nothing. Gateways could vote there, but usually share its host.

## Budgets

Repeated redemptions wrote 116 MB an hour. Looking up each chain's mark before proposing would stop them exactly, but adds cache misses to every honest redemption,
and misses sessions, refused spends and chains that are closed unused. Instead, each write that credits nothing is charged to its sender afterwards. Only an account
over that budget gets the lookup, so its paid redemptions are never delayed. At 2 a second, repeats write about 0.3 MB an hour (computed, not measured).

The old rule for sharing a limiter's slot let any other account take it until the holder had used a quarter of its burst. With a burst of minutes and about 47 viewers
for each slot, an abuser would never have kept one. A slot now stays with the account whose backlog is larger.

Charging for a new account would still let an allowance of 5,000,000 create 50,000 of them, so a payer's redemption cannot create its payee at all.
