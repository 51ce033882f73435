# Barriers against minting

## The problem

In 0.3.0, viewers without funds could deposit any amount. Four ordinary steps combined:

1. A gateway accepted any bytes as a title, and sized a batch of reports by an estimate.
2. JSON, between the gateway and a broker, turned each invalid byte into three.
3. The broker encoded the batch as one message, whose 16-bit size wrapped.
4. The leader parsed the overflow as further requests, and executed them because the connection had a broker's certificate.

The audit balanced, since the deposit was a regular one. `test/minting` has the exploit. Its payload must survive JSON, so the beneficiary's ID
and the reference's digest are searched until they are valid UTF-8. One header cannot skip the remaining 65,000 bytes, because that size is not
valid UTF-8; three can.

## Encoding

| Option | Outcome |
| --- | --- |
| Panic on an oversize body | Rejected: any future size bug becomes a crash that a viewer can trigger |
| Return an error from `AppendMessage` | Rejected: it breaks a public function, and each of about 30 callers could drop the error |
| Replace the message with a `too_large` error | Chosen. The output is always one message. The router and the client return the error without sending it |

Every narrowing conversion and packed field outside the ledger was then read. The gateway's WebSocket length was the only other one without a
check; no reply is large enough today, and it now ends the connection. The others are bounded before they are encoded: manifests by the builder,
wallets by the limit on claims, zones and members by the layout's validation, entries by `MaxEntrySize`, and 32-bit packet sizes by queues of at
most 128 MiB. `codec` lengths are varints and cannot wrap. Its encoder still ignores the decoder's limits, so that tests can send oversize lists.

The same reading found that a broker read a gateway's JSON without a size limit, did not check a statement's day count, and that false byte
counts overflowed the sums of `savings`.

## Validation

The first plan was that a broker refuses a batch with an invalid title. But a gateway of 0.3.0 repeats a refused batch forever, so one bad title
would have stopped its reports during an upgrade. The broker clears the title instead. U+FFFD counts as invalid: otherwise 40 invalid bytes
arrive as a valid title of 120, and the batch still outgrows its limit. Restricting titles to the manifest's alphabet would have broken programs
that use `client` with their own names.

## Authorization

The first plan was a new connection for admin operations. That left settlement messages beside viewers' reports, and a forged one refunds escrow
that was already paid out. So the reports moved to a connection that permits nothing else.

| How the token reaches the leader | Outcome |
| --- | --- |
| In each request | Not built: a token is several times the size of a deposit |
| Once for each connection | Not built: a broker serves several actors at once, and retries change connections |
| A new packet kind or ALPN name | Not built: it needs negotiation with 0.3.0 |
| As the first request of each batch | Chosen. A broker of 0.3.0 refuses that one request as unknown and executes the rest |

The kind of connection is a hello flag, which 0.3.0 ignores. A connection without a flag may send operations until the shard reaches version 3.
A token that the leader cannot verify gives `unavailable`: it may have expired between two attempts, of which the first had its effect.

We expected no cost. An import of a million deposits into a new cluster of three brokers said otherwise. Versions alternated, on a 32-core host
with a load average of 100 to 260, so only the cluster's CPU time is comparable, and only within a pair of rows.

| Version | CPU seconds | Wall seconds |
| --- | --- | --- |
| Without authorization | 33.3, 36.1, 34.3, 34.5 | 7.8, 9.0, 13.9, 12.1 |
| A token for each batch | 40.5, 39.9, 43.5, 40.2 | 10.1, 12.3, 18.4, 16.0 |
| Without authorization | 43.7, 35.7, 39.6, 40.5 | 21.0, 8.4, 11.0, 9.7 |
| A token for each batch, and one call enqueued at a time | 43.4, 38.9, 38.0, 38.6 | 22.2, 11.9, 8.5, 6.3 |

The command issues a token for each of its six concurrent requests. Their operations interleaved in the router, and each change of token ended a
batch. A mutex around the enqueueing removed the 19%.

## Finding out whether it was used

A list of deposits without an operator would miss a careful attacker: the exploit sets the operator and the reference's text. The claim of a
reference can be forged the same way. The oversize report is refused as malformed, so its titles are not stored either. Only records outside the
ledger can tell, so `reconcile` compares the archive with billing files. The brokers' `admin write started` log lines are also beyond the attack's
reach, and are the evidence for operations without events.

## The fuzz test

It sends bodies of 0 to 199 bytes for all 256 types, keeps those that decode, and mutates them. It thus covers types that it does not name.
It detects a dropped link by comparing the processes' TCP connections, which needs no metric and works on 0.3.0, where it fails.
It also fails if a gateway's hello flag is believed. It does not find the exact exploit, which needs aligned sizes.
