# Splitting a large swarm

## Problem

A title had one tracker, whose searches saturated below 100,000 joins a second. A premiere needs 150,000 with 3 million members, and matching must not get worse.

## Where to cut

A search reads a sample of a few hundred uploaders, so a large swarm is no better than a part of it that has the same mix. Only rare kinds of match suffer: a small network, and a household.

| Rule | Outcome |
| --- | --- |
| By position | Not built. All joiners are at position 0 |
| By NAT kind | Not built. Viewers behind a symmetric NAT need uploaders of another kind |
| Ranges of (network, region, address), cut at the median | The first design, dropped on paper. A partition can be one mobile carrier, whose viewers may not upload or cannot reach each other |
| By address | In `experiments/splitrules`. Offers within a small network fall from 85% to 41% |
| By network | In `experiments/splitrules`. It matches as well in the test, whose 2,000 small networks fill every partition. But the largest ISP is one partition of 810,000 members, and an audience of a few ISPs leaves carriers alone |
| Small networks whole, and large ones by address over as many partitions as they need | Kept |

## Who decides

Gateways must agree, and each sees only its own viewers. No tracker sees a split swarm whole either. So gateways send the title's tracker the networks of 1 in 64 members, and it publishes a plan.
Each sample repeats the plan in use, which lets the next tracker continue after a failure without any stored state. Gateways that briefly disagree only see fewer uploaders.

Plans are for a rendition, so a rare rendition of a large title stays whole. Counts are powers of two, so a doubling moves half of the members, and the limits for splitting and merging are a factor of 4/3 apart after it.

Three things failed in the tests or in review of them:

- A sample that was in transit when a plan ended revived that plan, since the tracker took it for a handover. An ended plan now stays until its samples have expired.
- Each sample first read other slots. The noise then sooner or later spread every network near its limit, and a run in which that happened between the two rounds of searches lost 4 points of local offers:
  the viewers that had moved were unknown, and proven uploaders of other networks ranked first. A gateway now samples the same slots each time.
- A tracker that returns could take a full partition 0 for the whole swarm, and merge the rest. Gateways now hand it the plan before any member.

**A move still loses the evidence on an account.** Carrying it along would need the votes, which point to reporters in the old partition. A swarm that doubles has at least as many new viewers as moved ones, so it was left.

## Result

`go test ./test/trackerload -run AsWell -v -full-size` gives 3 million viewers to one tracker, and then to three, in virtual time. One run, before the changes to the index's layout:

| Share of the first three offers | Whole | Split |
| --- | --- | --- |
| Holds the next chunk, and connects, in the worst group | 99.9% | 99.8% |
| Same network: large networks; small ones; viewers behind a symmetric NAT | 100%; 84.9%; 92.8% | 100%; 84.7%; 92.6% |
| Same network and region, for the same groups | 21.8%; 13.3%; 19.5% | 21.6%; 13.4%; 17.8% |
| Seeders that get a range with demand | 91.7% | 91.7% |

The test measures the offers, and not bytes. `sim` has no swarm that is large enough to split.
