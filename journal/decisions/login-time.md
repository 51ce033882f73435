# Logins expire by the brokers' time alone

## Problem

When a gateway's clock and the brokers' agreed time differed, 0.5.0 chose between them by their jumps, by which was earlier, and by the `iat` of recent tokens. [K204](../bugs/K204-gateway-with-wrong-clock.md) shows two pairs of
situations that a gateway cannot tell apart, so each rule accepted expired logins or refused valid ones in one of them.

## Options

| Option | Verdict |
| --- | --- |
| Add a further source of time | Any rule loses against some set of wrong clocks, and nobody could state which |
| The agreed time, and the local clock until a broker has answered | A gateway that is behind accepts expired logins at each start, and for as long as the brokers have no majority |
| **The agreed time alone** | One assumption, which entitlements and expiries already need: most brokers' clocks are right |

The cost is that a wrong majority of the brokers' clocks now expires logins wrongly at correct gateways. The fault model says so. A gateway that starts while no broker has an agreed time also
answers logins with `unavailable`, and is not ready. A broker keeps the agreed time when it loses its peers, so that needs every reachable broker to have restarted without a majority.

The first version refused logins until the first answer. A gateway accepts connections a few milliseconds before that, so a rolling restart failed HTTP requests, which the upgrade test showed.
Logins now wait for the time during the first 3 s of a process.
