# Dropping SYNs without a capability

## Problem

Admission control attached a socket filter to the listener. On Linux 7.3, `SO_ATTACH_FILTER` on a TCP socket fails with `EPERM` without `CAP_NET_ADMIN`, which neither
the systemd unit nor the chart grants. The gateway then admitted everyone while `admitted_percent` fell, and a drain no longer kept SYNs away. Every test ran as root.

## Options

| Option | Verdict |
| --- | --- |
| Grant `CAP_NET_ADMIN` | The process that faces the Internet could then change the host's routes and firewall |
| Pace `accept` behind a short backlog | It cannot exempt health checks, and answers SYNs whose handshakes it then drops. Not built |
| Switch `IP_MINTTL` on and off in time slices | No exemption either, and accepted sockets inherit the option. Not built |
| Hold connections after `accept`, as behind a proxy | It costs the packets of a TCP handshake. Kept for systems without the next option, so that the metric is true everywhere |
| Select between two listeners with `SO_ATTACH_REUSEPORT_CBPF` | Chosen. The second listener has `IP_MINTTL` 255 and ignores what it gets |

The chosen program makes the same decision for each SYN as the filter did, so the controller is unchanged. Accepted sockets no longer inherit a filter.

## Details that needed care

- The program returns an index, and the kernel numbers listeners in the order of `listen`. A withdrawal shuts the listener down, so the sink must stop first and start last, under the lock of `Switch`.
  Otherwise the two would exchange roles, and a withdrawn host would drop SYNs where it must refuse them.
- `SO_REUSEPORT` is set after `bind`, so that a second gateway on the port still gets `EADDRINUSE`.
- I expected a listener that is shut down to accept a program, as a bound socket does. It answers `EINVAL`.
- A SYN that repeats an admitted one now always gets its answer again, since it matches the half-open connection before any listener.

The socket tests run again as user 65532, and the overload tests start gateways with only `CAP_NET_BIND_SERVICE`.
