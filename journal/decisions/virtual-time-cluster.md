# Real clients against the real services, in virtual time

## The problem

Clients were tested against `test/fakeservice`, which reimplements the service, and against real processes, where a timeout of a minute takes a minute. The wrong figures of
[K227](../bugs/K227-earnings-after-a-restore.md), [K228](../bugs/K228-token-in-transit.md) and [K290](../bugs/K290-late-join-releases-chains-in-use.md) lay between the client, the hub and the ledger, and each needed a rare order of frames.

## The design

`test/virtualcluster` runs `broker.Run` with its log, pipeline and tracker, two hubs with their routers, and the real restore, in a bubble of `testing/synctest`. Only the sockets are replaced, for which the broker takes a `Network`.
A filter decides the delay and the number of copies of each viewer's frame. `test/payments` has the scenarios and the checks, whose oracle is the ledger's events. A model wrote it from the invariants, while another changed the client.

| Option | Verdict |
| --- | --- |
| Assemble the ledger, the pipeline and the tracker in the test | It would repeat the broker's wiring, and so be a second fake |
| Run the whole gateway | Its event loop waits in `epoll`, during which virtual time stands still |
| Replace `test/fakeservice` | Not done. Its users script refusals and hostile replies that the real service never sends |
| **The whole broker, and the hub with its router** | One seed has 5 virtual minutes, and takes about 4 s on a busy host |

Days of serving time, and the 66,000 sessions after which a shard forgets a name, are applied directly to the shards. Keys, the client's jitter and the scheduler are not seeded, so a failure may need several runs of its seed.

## What it found

On the code of 0.5.0, the directed cases show K2, K227, both orders of K228, and K290. Before the client changed, 23 of 24 random seeds failed.

On the new client it found two faults, both by directed cases that came from reading the code after 400 random seeds had passed:

- A join that was repeated on its connection after the reply, and was at the ledger when the connection ended, made the gateway release a chain in use.
- After a restore, `already_final` was reported as an acknowledgement of a receipt whose credit the restore had lost.

The checks had faults of their own. The late copy of a first open opened nothing even on 0.5.0, because no shard had forgotten its name: the filling opens had no chain, and were refused before they named a session.
And one failure in about 60 runs of a seed was a correct client, which counted a lost token that only its payer had submitted.

`go test ./test/payments -run Planted -planted 24` plants one bug for each of the seven checks, and requires that the random test names that check.
