# K84: dead connections kept viewers out of an idle gateway

A tester, which is a model, found it on 0.4.0.

## How it showed

- A host behind HAProxy lost its network for 110 s. After its return it got every new viewer, and 80 to 90% of their logins took over 6 s.
- An active balancer hung. Its 6,000 viewers dialled the standby, and the idle gateway had admitted 48% of them after 160 s.

## Cause

The latency probes went to connections whose viewers had left. Their silence counted as saturation, and saturation postpones the `Ping` and the idle timeout that would have removed them.

## Fix

Each congested sample is followed by one of the viewers that were heard from in the 4 s before the last congested verdict, or since, and the lower result counts. Real congestion delays the answers of live viewers too.
The first version probed only those viewers from then on, which [gave too much weight to accounts that send often](K159-slow-minority.md).
A probe whose connection closes before it is late leaves the sample.

While fewer than 64 accounts are live, there is no evidence. The last verdict stands for 10 s, and then the host admits everyone. It still keeps the silent connections for 10 minutes, since they may outlast an outage.

Answering the balancer's backlog check with 404 while viewers wait was suggested and not taken. In a real congestion all hosts would answer so, and HAProxy would close each waiting viewer after 20 s, which costs more packets than the wait.

## Cost

A host now admits everyone at the end of a total cut, and needs a few seconds to throttle again if the returning traffic congests it. Once a second, the prober scans the viewer table until it has found 64 live accounts.

## Tests

`TestDeadConnectionsDoNotKeepViewersOut` and `TestProbesOfConnectionsThatResetAreNotLate` fail without the fix. Both of the tester's scripts pass on the real programs.
