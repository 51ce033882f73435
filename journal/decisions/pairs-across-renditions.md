# Pairs that outlast a switch of rendition

## The problem

A pair concerned one track, so each switch of rendition ended every pair of the viewer, and cost a `Join` with three new chains. A player with automatic quality switches twice in
its first seconds, and then whenever its link varies. An uploader that switched also left its downloaders with a pair that delivered nothing until a timeout ended it and excluded the uploader.

## Options

| Option | Result |
| --- | --- |
| Keep every pair in its slot, and let the existing timeouts replace the useless ones | Not built. Most uploaders hold only the rendition that they play, so the slots would be idle for 4 to 15 s, and the uploaders then excluded |
| Announce the held ranges of every rendition to the tracker | Not built. It enlarges each announcement, and an uploader holds little of the renditions that it does not play |
| **Name the track in `Interest`, `Have` and `Request`, and return a useless pair to standby** | Chosen. One round trip shows whether an uploader is useful. A proven one that is not waits for 3 minutes without a slot, since a player that drops usually returns |

- An unproven pair ends instead. Its chain counts against the limit on escrow with unproven payees, which the replacements need.
- A mismatched pair is no part of the reserve and relays no offer. Its neighbours play its own rendition, so asking it would only delay the search.
- `ReleaseSlot` followed by `Interest` would restart the uploader's idle timeout, and so hold a slot for ever without a payment. The unpaid time therefore carries over.
- Premium was checked once, against the track of the offer. It is now checked for each `Interest`, `Request` and `FindNeighbours`, against the latest ticket.

**The climb at the start cost more than later switches.** In a first run of an autoplay on `internet.json`, each viewer opened 7.9 chains, because it joined the swarm of each of three renditions within about a second.
A search now waits for 2 s after a track that lasted less than 10 s. The origin fills the buffer floor meanwhile, so no peer could have served.

## What it gains by itself

`sim` ran `internet.json` for 200 s at a scale of 0.0007, with seeds 1 to 3 side by side on 32 virtual AMD EPYC cores. The baseline is the same commit with the mechanism and the 2 s delay disabled.

| | Baseline | Kept pairs |
| --- | --- | --- |
| Offload | 29.8, 33.1, 32.2% | 30.2, 33.3, 31.9% |
| Steady frames per viewer and second | 0.0753, 0.0732, 0.0760 | 0.0726, 0.0699, 0.0697 |
| Steady packets per viewer and second | 0.417, 0.419, 0.425 | 0.402, 0.400, 0.395 |
| Opens | 10,104, 9,325, 9,987 | 9,450, 8,718, 9,217 |

It saves 4 to 8% of the frames and 6 to 8% of the opens, and no measurable offload. Waste and rebuffering are unchanged. It has not been measured with browsers on shaped links.
