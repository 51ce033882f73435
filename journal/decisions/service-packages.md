# The packages of brokers and gateways

## The problem

`broker` and `gateway` were one package each. The type `broker` had 91 methods and `hub` had 118, and every file could reach all of their
fields. The event loop wrote a viewer's flags, and the code that decodes payments could reach the settings' mutex. A gateway also imported
the admin API and the ledger's state machine, only to sum delivery reports and to parse one query parameter.

The split must not change behaviour or add an allocation to a hot path.

## Boundaries

Only the chosen options were built. The others were rejected from reading the code, so they have no measurements.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is WebSocket framing? | In `hub`. It performs no I/O and runs under the hub's mutex | In `conn`. A WebSocket embeds its viewer, so that one prefetch covers both. That would have exported `viewer` and the calls that take it |
| Which way do `conn` and `hub` depend? | `conn` imports `hub`, and implements its `Stream` | Interfaces both ways. Each read, record and frame would pay for an indirect call |
| Are the hub's parts packages? | They are types in one package, except `budget` and `trackerclient`, which need no viewer | One package each. All parts read and write `viewer`, so every field would be exported |
| How does a tracker request name its join? | `Request.Context`, a pointer in an interface, which allocates nothing | A type parameter, which would spread to `Link`, `Membership` and `Client` |
| Are pipeline, control, settings, settlement and tracker enough for a broker? | No: `shardstate` and `clusterclock` are added below them | Four of the five read the shards, and three the clock. Putting those into one part makes the others depend on it |
| Is `control` split further? | No | Status, membership, repair and erasure all list the members and call each other's handlers on other brokers |

`telemetry` exports every field. It is only the list of metrics that three packages share.

## Result

| | Before | After |
| --- | --- | --- |
| Methods of the hub | 118 | 46, of which 26 are its API, and 11 parts with 4 to 12 each |
| Methods of the broker's largest type | 91 | 67, in `control.Service`. No payment passes through it |
| A gateway's dependencies in `admin`, `ledger` and `storage` | 6 packages | `ledger/op` |

`control.Service` is still large. Two of the hub's parts, `authenticator` and `signalRelay`, have no fields of their own, because their state is per viewer.

`BenchmarkPeriodicFrame` and `BenchmarkPrepareOpens` ran alternately on both layouts, with `-cpu 1`, on an AMD EPYC with 32 cores and a load average of about 60.

| Benchmark | Layout | Runs | Best | Median | Worst | Allocations |
| --- | --- | --- | --- | --- | --- | --- |
| A frame through the hub, and its reply | Before | 480 | 430 ns | 788 ns | 3,635 ns | 0 |
| | After | 480 | 428 ns | 800 ns | 5,056 ns | 0 |
| 256 opens into a log entry | Before | 40 | 84 µs | 170 µs | 1,482 µs | 3 |
| | After | 40 | 82 µs | 152 µs | 805 µs | 3 |

The allocations are equal, and the times differ by less than the noise. An earlier series of 40 longer runs of the first benchmark had best
times of 628 ns before and 761 ns after, with medians of 955 and 928 ns. That suggested a regression, which the shorter runs did not confirm.
The machine had no instruction counters, so a difference of a few percent would not show.

## What the move exposed

- A search got its owner by overwriting the last element of a tracker's queue. It is now queued with its owner.
- The state machine knew the pipeline's `proposal` type, only to find its results. It now takes `*ledger.Results`.
- The listener's tests needed two gateways and a fake broker. They now need one `conn.Server` and a hub.
- Merging the broker's rate limiter into `ratelimit` took more than a call to `Take`. A broker admits a request before it charges for it,
  and lets accounts share a slot, whereas `Take` refuses a cost that does not fit. Both now use the same two arithmetic functions.
- A search for repeated lines under `internal/` found 189 pairs. Apart from code without branches, encoders and one `switch`, they held
  one repeated pair of calls with their error checks, which was left. The real repetitions were shorter than six lines or differently written, and were found by reading:
  the rate limiter, the wait for an aligned time, the conversion of a configured rate, and the answer type of control calls.

## Keeping it

`depguard` sees only direct imports. The rules for `base`, `config`, `rpc` and `ledger/op` therefore allow nothing that would bring `admin` or the
state machine into a gateway. Five forbidden imports were added as a check, one of them in `rpc/router`, and all five were reported.
