# The cost of a join

## Problem

Once neighbours relay most offers, joins are about 45% of a gateway's time. A join's cryptography takes about 0.3 ms in a benchmark, and the whole join
1.25 ms in a gateway, which makes only 20 a second and finds every cache cold.

## Method

`CHUNKPAY_GATEWAYS=a,b go test ./test/gatewayload -run - -bench Join -benchtime 1x` runs several executables side by side, each with 60 full handshakes a second
that log in, get a ticket and search in the upgrade request. The figure is the gateway's CPU time for each join, on a 32-core machine with a load average of 20
to 55. Compare only within a row.

## What each change gained

| Change | Without → with, in µs | Gain | Kept |
| --- | --- | --- | --- |
| No wait for events above 256 viewers | 1,426 → 1,288 | 10% | yes |
| Reused goroutines, which also verify the login | 1,282 → 1,206; 1,354 → 1,274; 1,324 → 1,248 | 6% | yes |
| Six gateways on one CPU, at 30 joins a second each | 983 → 848, means of six | 14% | yes, on 8 CPUs |
| A TLS 1.3 handshake of our own | 1,206 → 956; 1,274 → 1,039; 1,248 → 1,003 | 20% | no |

**The idle wait** was a surprise. To sleep until an event, the loop added its epoll instance to the Go runtime's, and the kernel then checks every socket of the
inner instance for cycles. With the old frame rate a large gateway was never idle, so no profile had shown it. Its gain is that of this benchmark, whose
viewers are silent.

**Affinity.** On an idle host with 16 gateways and 207,000 viewers, pinning them by hand to 2 CPUs lowered their total from 0.70–0.82 to 0.59–0.69 cores, or by 16%,
and 8 CPUs gained as much. `internal/base/sys/affinity` does the latter by itself, and gives a process all CPUs back when it is busy or has to wait.

**Our own handshake** (`experiments/directhandshake`) handled the one-round-trip case, with resumption, and passed every other ClientHello to crypto/tls. It allocated
little, and CIRCL computed X25519 in 44 µs against 83, and ML-KEM in 21 against 70. It worked with Go's client and Chromium. But it is a second TLS state
machine of 600 lines that faces the internet and gets no fixes from upstream, and a fifth of a join is not worth that. crypto/tls has no hook through which it
could use the faster key exchange alone.

CIRCL's Ed25519 was no faster than Go's: 48 against 45 µs to verify, and 21 against 20 to sign. An accept loop without goroutines was estimated at 3% of a gateway
and not built.

## What remains

During a finale's join wave, with the rejected handshake, the largest parts of a gateway were sends to viewers (17%), reads and message logic (10%), the scheduler
(9%), the login token (9%), writes to brokers (6%), accept (5%) and the certificate's signature (5%). On loopback, over a third of a send is the interrupt that wakes the
load generator, which a real viewer would not cost.
