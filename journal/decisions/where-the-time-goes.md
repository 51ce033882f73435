# Where the time goes at full size

## The question

On one machine with a limit on packets, the gateway hosts run out of packets before the ledger or the tracker is busy. That the full-size
runs were slow for the same reason is an inference, since none of them measured what each host computed, sent and waited for.
The speed work of 0.6.0 depends on it: if the hosts wait for each other, fewer packets will not help.

One machine cannot answer this. The generators of 2.3 million viewers need about 225 GB and 60 cores, and loopback has no packet path.
The smallest fleet on which `finale.json` has been carried with this design's default settings and no lag of the generators worth more than 54 ms has 3 brokers of 8 cores,
24 gateway hosts of 3 cores and 34 generator hosts of 8 cores. So the plan is one run of release 0.5.0 on that fleet, for about 15 minutes.
