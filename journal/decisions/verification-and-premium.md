# Verification with peers off, and the end of premium

## Verification

Release 0.3.0 made "peers off" mean "the plain player", so that an operator could escape a broken manifest with `--rollout 0`. That silently
removed P4 for every account outside the rollout: tests played an altered segment in a page, in `watch` and in `mobile`.

| Option | Result |
| --- | --- |
| Verify only if a manifest loads | A CDN that alters bytes can also delete the manifest |
| A separate switch for verification | A second way to break P4, although detaching chunkpay already gives the plain player |
| Always verify (chosen) | Deletes a second connection that asked for the rollout, two timeouts, and every state in which `watch` had no title |

The cost is that an outage of the manifest now also stops viewers whose peers are off, and `watch --origin-only` sends a range request for each chunk.

## Tickets of busy pairs

An uploader checked a ticket when a pair formed or left standby, and never again. It now checks at each request and each tick.
One rule for all tracks would end every pair at each new login, because a ticket expires with the login token, and in an outage for which chains are funded.
So a premium pair ends at the expiry, and a free one a minute later. The downloader also leaves a premium swarm by itself, since uploaders of 0.3.0 do not check.

## Representation IDs

`--premium 'main.mpd#2'` locked ID 2 in every period, although DASH lets periods swap IDs.

| Option | Result |
| --- | --- |
| Follow the rendition through the periods by its size | A guess: the ID does not say in which period it was meant |
| One track for each period, always | Changes the ID of every title with periods, ends pairs at each boundary, and reaches 256 tracks at 32 periods of 8 renditions |
| Refuse an ID whose content differs, and accept names for single periods (chosen) | Only titles with premium renditions and such IDs get more tracks |

Comparing `bandwidth` itself would refuse titles whose packager measures each period, so its rank among equal formats is compared.
Two Representations that agree in every compared attribute can still be swapped unnoticed.

## Purchases

A quote buys once, but the second tab received a new quote just before its click. No check in the ledger can see that, so the page ignores clicks for 2 s after its offer changes.

A spend reached the wallet only after `StartSession` had answered, so a reload in an outage left no trace. It is now saved first, at the cost of one more write.
The next process reports it as not spent. Completing it was rejected, since that process may start days later.

## Times in an MPD

A play time only schedules a chunk, so `publish` now refuses a time value only if the list of files depends on it or it is no number. Of 165 MPDs in the tests of dash-mpd-rs,
inputstream.adaptive and Shaka Packager, 47 are live and one is truncated. One more was refused for a period that starts in Unix time, and is now read. The other 116 give the same segments and times as before.

## ICE gathering

A fixed second lost the relay at a round trip of 550 ms, since an allocation takes two. A fixed 4 s would delay every pair while one server is dead.
So the wait passes 1 s only while the description lacks the best type that the servers can supply, and after one such wait in vain it is 1 s again for 5 minutes.
