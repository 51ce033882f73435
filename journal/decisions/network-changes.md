# Pairs that recover from a change of network

## Problem

When a downloader moved to another network or slept, its pairs timed out, and it excluded each uploader for 2 minutes. Peer bytes resumed after 125 to 140 s. An uploader that moved did not
notice its dead gateway connection before its periodic frame. With a longer read-ahead, a request may also be 40 s from its deadline, so timeouts come later still.

## Options

| Option | Verdict |
| --- | --- |
| The platform's events alone | A router's new address and an outage cause none, and `watch` has none. They are used where they exist |
| ICE's `disconnected` state | It exists only for WebRTC, so neither TLS pairs nor the simulations would run the rule |
| A shorter exclusion for all | Each offer to a dead uploader locks a chain in escrow for a day, and uploaders that never serve would gain |
| **A heartbeat on each pair, and one request to the gateway when all pairs are silent** | Chosen. The reply shows whose network has failed |

The heartbeat is an empty message every 1.5 s between viewers, and costs the service nothing. A viewer whose only neighbour vanishes sends one balance read. If that neighbour was a proven uploader and no other is found,
it also searches up to twice every 8 s, for 75 s.

An uploader that has recovered reconnects even if its old connection has survived. Its new address at the gateway is then the proof that it is back, so no offer goes to one that is still away.

## Results

Chromium in network namespaces, one run of each. The figures are the seconds from the network's return until 600 kB more have come from the peer. No viewer stalled.

| Event | Of the downloader | Of the uploader |
| --- | --- | --- |
| Another interface and router | 6 | 8 |
| A sleep of 45 s | 6 | 3 |
| No packet passes for 8 s | 3 | 8 |

A new address of the router alone was tested only in virtual time.

## What the virtual-time test found

It failed in some runs and not in others, and both causes were real.

- A path usually breaks within a chunk. The uploader then took the downloader for a nonpayer, and served it nothing for 2 minutes. One such pair in 2 minutes is now excused, if it had paid for 8 chunks.
  A cheater's gain for each pair is unchanged, and it can have two pairs with one uploader in that time in place of one.
- The check of the gateway and the `online` event can both report one fault. The second reconnection lost the answer to an offer, and the uploader declined the next as a duplicate. An offer through the gateway now replaces one that is still connecting.

A first version also gave up the check after 30 s, so a longer outage ended with the uploader still excluded.

## Limits

A viewer without pairs and without an event learns of a dead connection only at its next frame. An uploader that is away for more than 75 s is found again by the periodic frame.
