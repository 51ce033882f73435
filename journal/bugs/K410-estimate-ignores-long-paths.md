# K410: `estimate` ignores the minimum rate of an uploader whose paths are all long

**Found by** a reviewer (a model). For one access class with a round trip of 150 ms and a loss of 0.2%, `estimate` gave a peer share of 65%, and `sim` 0.9%.

**Cause.** The rate controller takes a round trip above 175 ms for a queue ([decision](../decisions/uplink-delay.md)). The model knew only what loss costs on a long path, and its test expected that a long path without loss costs nothing.

**Fix.** The model draws eight paths for each uploader, and gives it the minimum rate if all exceed that limit. It shares the constants with the controller. The number eight is assumed, and no audience with both short and long paths was compared with `sim`.
A swarm of 200 viewers with that access class now has 2.1%. No path of the built-in workloads exceeds 150 ms, so their estimates are unchanged. `TestUploadersWithOnlyLongPathsStayAtTheMinimumRate` checks both sides of the limit.
