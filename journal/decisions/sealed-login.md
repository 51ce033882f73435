# A login that is sealed into the upgrade request

## Problem

[K33](../bugs/K33-token-in-the-subprotocol.md) took the first frame out of the upgrade request, because Caddy logs that header with the token. A first commitment then took four round trips, and its p99 of 283 ms
made the key number invalid. A browser can send nothing earlier than that header, so the third round trip needs the login in it, in a form that may be public and may be replayed.
[The manual](../../docs/sealed-login.md) has the format and the rules. This file has the reasons.

## Decisions

| Question | Chosen | Alternatives |
| --- | --- | --- |
| What is sealed | The client divides its first frame. Only messages whose copy changes nothing, and the `Join`, are in the header | With the whole frame sealed, the gateway would hold redemptions and purchases until the proof, and a wallet's first frame would often exceed the header |
| The peer ticket | It is issued before the proof, although the design allowed only the `Join`. It names the viewer's own key, and is sealed | The first offers need it, so it would have cost them the round trip that the commitment saves |
| A failed check | The gateway declines, and the client uses the old path on the same connection | A refusal would let copies of one header lock the account out by using up the budget. It would also need a sealed and an unsealed form of every error |
| The search of a viewer that is in no swarm | `Member` without spare capacity, `FindPeers` and `Leave` in one packet to the tracker | A search without a member needs a new item, which trackers of 0.5.0 refuse. A copy still counts as a search of the account, and so a few times as an introduction of its candidates |
| The lease of the handshake | Released at the login, with a limit of 2,048 unproven connections | A thread has 208 leases, which suffice for logins of 250 ms. Holding one until the proof would have cut the rate of handshakes to about a third in a surge |
| The key | Derived from `ticket.key`, with the previous one kept at a rotation | A file of its own would have the same holders. It would need a step in `init`, in each upgrade and in the chart, and every cluster that skipped the step would keep four round trips |
| The response with status 101 | It leaves with the sealed reply | A write and a packet more, for a response on which the viewer cannot act |
| A symmetric ticket for reconnections | Not built. A frame without a `Join` is not sealed, so a reconnection has no public-key operation to save | A sealed reconnection gains nothing either: its redemptions must wait for the proof, which is the fourth round trip |

## What it gains by itself

These are three alternating pairs of runs of one commit, with and without the key in `bench`, before joins started rounds. Each had 4 reserved cores of a busy AMD EPYC host and the real-network flags.
The workload was `finale.json` cut to 50 s, with 5,000 viewers and 10,272 joiners in 40 s, so that joins dominate. That is a surge, in which nine of ten proofs needed a frame of their own. Without a surge, all of 205 travelled with the offers.
Neither variant carried its full load of payments, so these are no key numbers.

| | Login after the upgrade | Sealed |
| --- | --- | --- |
| First commitment, median | 203, 205, 203 ms | 160, 160, 162 ms |
| Its p99 | 256, 260, 252 ms | 197, 193, 195 ms |
| The slowest | 284 ms, 306 ms, 38 s (not traced) | 230, 229, 230 ms |
| CPU time of the gateways | 14.3, 15.6, 14.2 s | 14.8, 14.3, 14.5 s |
| Packets in both directions, for each viewer-second | 0.710, 0.720, 0.708 | 0.679, 0.683, 0.682 |

That is about 1.5 packets fewer for each join. `BenchmarkOpenLoginAndSealReply` takes 81 to 87 µs, which would be 0.9 s in these runs. The difference in CPU time is within the noise, probably because a sealed connection
saves a write, a wake-up, a goroutine and the move of its socket to the Go runtime and back. Three quarters of the benchmark is the multiplication on P-256. The X25519 of CIRCL takes 34 µs on this host,
and would save about 0.04 cores per million viewers on `finale.json`, which is a projection. Old TVs lack X25519 in WebCrypto, so it was not built.

In Qt WebEngine (Chromium 87) on one such core, in three starts, the first whole seal took 4.0 to 4.5 ms, and later ones 1.5 to 1.7 ms. The page prepares the context while its wallet loads, which leaves 0.5 ms before the dial, and 0.8 to 1.0 ms for the first reply.
A real TV was not measured.

The effect on offload is not measured. A joiner enters its swarm with its first offers, or at most 500 ms after its reply. My one comparison in `sim` had one core for each run, and both variants rebuffered 41 to 45% of the time, so it shows nothing.

## Counterexamples to the design

**A session name from the future.** The ledger's deduplication makes all copies open one set of chains, except for [a name whose time was more than 2 minutes ahead](dated-session-names.md). Once the ledger has forgotten that name, a copy opens again.
A comparison with the gateway's clock does not help, since the copier can wait. So the gateway compares the name with the token's `iat`, from which the client takes it, and declines a token without one.

**Chains that both ends hold.** A connection may end after the viewer has its commitments, and before its proof arrives. The gateway cannot tell that from a copy, and releases them, while the viewer would offer them on its next connection.
The client therefore gives them up unless it has seen a frame that is not sealed.

**Access that ends during the search.** A search can take seconds while a title moves. The expiry, the freeze and the kill switch are now checked again when it returns, for every join.

**A freeze of an account that has only unproven connections.** The gateway applies a freeze only to accounts in its table, and the entry of such an account can expire first. The proof checks again.

**The viewer's address behind a proxy.** The gateway read `X-Forwarded-For` only from a request that had arrived whole, and a sealed login can spread it over several TCP segments. It now waits for the rest of an upgrade request.

**The broker's limit on chains.** The budget of unproven joins existed only at each gateway, so copies on a few gateways kept the account from opening any chain ([K395](../bugs/K395-copies-use-the-accounts-chains.md)).

**A copy after a restore** opens the chains of a lost `Join` again, once. Refusing every session name from before the restore would prevent that, but one restore under a clock that is ahead would then refuse all names until that time. The manual states the bound instead.

**A copy that arrives first** can get an accomplice chosen, who ignores the release. No cheap remedy was found. The gateway cannot cancel the chain, because it does not know whether the viewer has opened the reply and paid with it.
A search without the sender's locality would give every joiner distant first uploaders, and any uploader can ignore a release without a header.

## The page

Go's `crypto/hpke` did not fit the 13 kB that the download had left, so the page has the sender in WebCrypto. The client's part alone took 10 kB. The search for room found that `x/crypto/curve25519` imports `crypto/ecdh`, whose
initialization links the table of P-256. With the X25519 of CIRCL, the module fell from 2,131,031 to 2,069,765 bytes with gzip, and one multiplication in Node.js from 0.81 to 0.26 ms.

I had assumed that a page's first frame has its `Join`, as that of `bench` has. But a page connects before it opens the title's session, and a browser takes the header before it connects, whereas the Go client builds the frame after two round trips.
So the page's first dial waits for the session. If the session takes longer than a round trip to start, an early connection would have been as fast or faster, at the cost of another exchange of frames. A page that connects ahead of its title does not wait.

## Counting round trips

A test that times round trips fails on a stalled machine, and one that counts changes of direction is confused by session tickets. The relay in `test/fleet` passes on the ClientHello, holds the Finished until the next record arrives, passes on both, and drops
everything later. Whatever the viewer then gets has taken three round trips. Chromium with hls.js gets its commitments through it, directly and behind Caddy, nginx and HAProxy, and a viewer without the key does not get a `Welcome`.
