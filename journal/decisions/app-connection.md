# One connection for each app

Each title created its own client, and so paid for a directory fetch, a TLS handshake and a login. A handshake is the gateway's most expensive step.

| Option | Result |
| --- | --- |
| Let one `Peer` change its title | Every field of a `Peer` belongs to a title, and each would need a reset |
| Several swarms on one connection | Would also cover a `Seeder` and two players at once, but changes the membership, the ticket and the signals in the protocol. Not built |
| `peer.Connection` owns the client, and `Peer`s use it in turn (chosen) | No change to the protocol. A `Peer` that is given a client configuration creates its own `Connection`, so there is one path |

What a new client had provided without any code:

- **Counters.** Statistics and the spending limit are now differences from the start of the title.
- **A new login.** A site may issue a token for one title. Renewing it for every title would cost each viewer a login, so it is renewed only after a refusal.
  The refused join then waited 57 s for the periodic frame. Resetting the back-off of the ticket alone did not help, so the whole join is repeated after the new login. A test of four titles fell from 63 to 117 s to under 4 s.
- **The end of a spend.** A spend can now outlive its title. A state for each title would have reported a completed one as refused, so it belongs to the connection.
- **Logout.** An idle connection must not call `login` for a viewer who has left. It ends with its token, or after 5 minutes.
- **Independence in an outage.** The next title waits for the pairs of the previous one to end, but not for its redemptions.

## Frames of a real page

`node bench/frames.js` in `web/` plays three titles of 80 s in Chromium, each from three uploaders, behind a counting proxy. The page offers upload, but has no downloader.

| Run | Requests | Frames | Peer share |
| --- | --- | --- | --- |
| Load average about 50 on 32 cores | One WebSocket | 12: 1 login, 2 for each join (the join, and three offers), 1 for each of two leaves, and 1 periodic frame 55 s after each join | 93 to 96% |
| Load average 100 to 200 | One WebSocket | 17, with searches and offers to replace lost pairs | 7 to 33% |

The page logs in before it has a play position, so its first join does not share the frame of the login.

## Wrong guesses

- The test of three titles took 70 s, which was blamed on payers that competed for one uploader. The time was the wait for that uploader's periodic redemption.
- Pairs that ended after one chunk on a loaded host looked like a fault of the handover. Release 0.3.0 fails the same test at that load, with 5 to 7% from peers.
  The uplink's controller takes scheduling delay for a full link. With its target delay raised from 15 ms to 15 s, the shares were 77 to 87%.

## The login in the upgrade request

A browser fails a WebSocket whose subprotocols a proxy has dropped, and gives no reason. Alternating between both forms can fall into step with a list of two addresses,
so after any failed open a page omits the subprotocols for good. Omitting them always would also keep the token out of Caddy's log, where version 2.6 writes it,
but costs every page a round trip. The manual gave a log filter instead, until [K33](../bugs/K33-token-in-the-subprotocol.md) removed the subprotocols from both clients.
