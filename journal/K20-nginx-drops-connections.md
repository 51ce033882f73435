# K20: the sysctl for nginx dropped connections in congestion

Redemptions behind nginx waited for minutes in the overload tests of 0.4.0. A tester, which is a model, traced it.

`deploy/nginx.conf` prescribed `net.ipv4.tcp_rto_max_ms=4000`. With that limit, the kernel's 15 retransmissions take 50 s, after which it drops the connection without a reset, and the client kept waiting on it.

The sysctl is gone from all files in `deploy/`, because it also [sustains an overload](K17-long-packet-queue.md). The kernel's default then keeps a connection for about 15 minutes.
HAProxy's `tcp-ut` rose from 2 to 10 minutes, which is as long as a congested gateway keeps a silent viewer. The cost is the slower recovery from a total cut that K17 records.

`TestCongestionEnds` covers it behind nginx, and now applies the sysctls that the files prescribe.
