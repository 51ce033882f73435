# Playback reports by rollout group

## Problem

A player team could not tell whether peers harm playback. Reports had no bit rate, buffer or count of stalls, and no label. Reading the code showed three further faults:

- A viewer outside the rollout never reported its bytes, since only an announcement took them along. `watch` and `mobile` reported no play time at all.
- Shaka sets the playback rate to 0 while it buffers, and the page counted only `waiting` events as stalls.
- `savings` counted relayed bytes as saved.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The message | An extension of `Report` would take a usual minute from 27 to about 42 bytes (derived). A new type of varints takes it to 30 | The new type. `bench` sends it too |
| When a page's figures reach the client | Each second, as before, so that nearly every frame had a report; or with the announcement, every 15 s | With the announcement, which is what `bench` already did |
| The `network` label | The AS number is unbounded. The largest networks by traffic would differ between processes, and false reports could choose them | The operator's list of at most 16 |
| The group | Whether the viewer may use peers; or whether its account is in the rollout | The rollout. It is the only random assignment, and a network with the policy `off` would otherwise be all in the control group |
| Storage for `savings` | Rows under reserved titles need no format change, but the table of titles evicts its smallest rows. A query of Prometheus would make `savings` depend on it | An operation of ledger version 5. Records of a history file have no size, so the rows are in a record of their own, and no file needs a migration |
| Relayed bytes by title | A third sum for each title changes a released operation and two stored formats | The day's share, applied to all titles, as for paid chunks |
| Native players | An API for the app's own figures would leave `watch` without any | An estimate from the reads, which `SetPlayhead` corrects |
| The route in a browser | Polling `getStats` on each pair; or only where a description has a relay candidate | The latter, so a deployment without TURN makes no call |

## Measurements

| | |
| --- | --- |
| Adding a report to the sums, on a busy virtual AMD EPYC core | 185 to 215 ns. At 0.04 reports for each viewer-second, that is under 0.01 cores for a million viewers (derived) |
| The wasm module, with gzip | 8.1 kB more. The estimate for native players and all sums are outside it |
| Building the project's packages without inlining | 56 kB less, for 1.8 to 2.6% more CPU time in three pairs of runs of a peer test under Node.js. Without any inlining it was 169 kB less, but that includes the hashes, and was not timed |
| `ffmpeg -re` behind `watch`, four viewers, an origin that is stopped for 28 s with a floor of 15 s | One stall each, of 11.9 s, and the rendition's 2.00 Mbit/s |

The estimate is within a second of a model player in every figure, through pauses, outages, a switch and a seek. It was not compared with VLC, mpv, ExoPlayer or AVPlayer.

## Wrong guesses

- **"A viewer in a swarm always sends a last frame."** One that only downloads does not, so a stall that made it leave was lost, in the group with peers only. A stall now forces that frame.
- **"One rule for both groups is the fair one."** With a last frame only for a stall or a first report, the three control viewers of the run above reported 41 s each and the other viewer 58 s.
  The control group then had 88 stalls an hour against 62, for equal playback. A viewer outside a swarm now always sends its last report. What remains is a small error against peers.
- **"A native player's buffer is its reads less the clock."** Each pause then lowers it for good, and the next slow read is a stall. A player that has been idle resumes at the same buffer after a pause as after playback, so the estimate is restored to that level.
