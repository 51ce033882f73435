# K20: the sysctl for nginx dropped connections in congestion

Redemptions behind nginx waited for minutes in the overload tests of 0.4.0. A tester, which is a model, traced it.

`deploy/nginx.conf` prescribed `net.ipv4.tcp_rto_max_ms=4000`. With that limit, the kernel's 15 retransmissions take 50 s, after which it drops the connection without a reset, and the client kept waiting on it.

## Fix

The files in `deploy/` now prescribe a limit of 16 s, [for another reason](K17-long-packet-queue.md), and `net.ipv4.tcp_retries2=45`, which keeps a connection for over 10 minutes. HAProxy's `tcp-ut` rose from 2 to 10 minutes to match.

That alone did not pass the tester's script. Connections resume later than in 0.4.0, and [clients leave a dead host sooner](K97-client-stays-on-a-dead-host.md), so more of them dialled again. nginx accepts such a dial, and its TLS handshake prolongs the congestion.

| Build, behind nginx and a queue of 0.1 s; one run each | Result |
| --- | --- |
| No limit on the retransmission timeout | Served after 190 s |
| A client's limit of 8 s, and the back-off of 0.4.0 for dials to the link's own host | 180 s |
| A limit of 8 or 16 s on both ends; that without SYN cookies; that without the probe after a late reply | Stopped early, with the same load as the row above |
| No further dial for 77 to 307 s after a slow or cancelled one to the link's own host, whatever the link does | 80 s. Not kept, since a later hang of the gateway would go unanswered |
| **That delay only after a slow dial, and only until a timely reply** | 80 s, 80 s. 0.4.0 with `tcp_retries2` raised also took 80 s |

## Cost

A client with one address whose first speculative dial times out makes its second after 77 to 307 s instead of 20 to 80 s. That matters if its connection is dead and sends no reset, as after a change of network.

`TestCongestionEnds` covers it behind nginx, and applies the sysctls that the files prescribe. `TestSpeculativeDialsToTheOnlyHostBackOffInFull` covers the delay.
