# K325: a burst that exceeds the packet budget recovers too slowly

Found with the scenarios of [the baselines](../decisions/burst-baselines.md). It is not fixed.

**How it shows.** At a budget of 0.35 packets for each viewer-second, the goal is normal service within 120 s of a burst's end. After a million exits, payments needed 100 to 135 s and first commitments 110 to 145 s.
After the loss of one of three gateway hosts, neither was normal at the end of a run of 240 s. At 0.75, the service needed 110 s after 7 minutes without a broker, against a goal of 90 s.

**Cause.** Nothing moves connected viewers to a host that has restarted, so the other hosts stay above their budget. During an outage of the ledger, each joiner starts with prompt retries, and sends 36 frames in 7 minutes, against 13 for a viewer that stays.
After the outage, every viewer forms its pairs again at once, since a player without a funded pair counts as waiting.

**Partly fixed.** `Close` no longer starts those prompt retries again. In virtual time, a viewer that closes 3 minutes into the outage sends 8 to 9 frames in the other 4, and sent 23 to 25. The recovery times above were measured before this change.

[The client's controllers](../decisions/client-controllers.md) and [the spreading of bursts](../decisions/spreading-bursts.md) have the measurements.
