# Settling when a session ends

## Problem

In c3204ff a tab that closed redeemed nothing and finalized nothing. With both ends closed, a page had shown 3,240 earned and the ledger
had 0, and each reload of an uploader left 25,600 of its payer's allowance in escrow for 25 hours. `Close` was no help, because it waits
for peers, for a 2 ms timer and for replies, and a closing page gets none of them.

The measure was `web/test/settlement.test.js`: 20 payers and 20 uploaders in Chromium, in four swarms of ten tabs, which close or
reload within 4 s in a seeded order. The reloaded ones play, pair again and close up to 3 s later.

## Steps, and what each gained

| Step | Result |
| --- | --- |
| `Suspend` on `pagehide`: end every pair, cancel the redemptions in flight, and write one frame synchronously | 17 of 20 payers had no escrow. Five chains remained |
| The payee retires its handles, and payers cancel the chains that they release | 20 of 20 |
| Also settle on `beforeunload` | Firefox, from 0 of 2 payers to 2 of 2 |
| The wallet's last state goes to `localStorage` | Added for a Firefox tab that is offline when it closes. Its gain was not measured apart from the step above |

Go's WebAssembly runtime returns to JavaScript only when every goroutine is blocked, so an exported method that waits for no timer has
finished when the event handler returns.

## Chains that the payee never saw

Only a payee could finalize, and it needs the commitment for that. The five chains that remained were presumably opened for uploaders
that left before they received them; the second step addresses only that case, and removed them.

| Option | Verdict |
| --- | --- |
| The payer cancels by itself | It cannot prove that it never showed the commitment, so it could take back paid tokens |
| Connect first, then fund | It narrows the window, but a joiner's first chains are opened with its offers |
| A handle's nonce is a hash, whose preimage lets the payer finalize | The payer never connected, so something must still store and deliver the preimage, and not before the payee's own redemptions have committed |
| Retired handles in the replicated state | A log entry and a row for each departure, for a fact that is useful for seconds |
| **Retired handles in the leader's memory** | No log entry. Losing them costs only the early refund |

The retirement lists the chains that the payee still holds. Without that list, it would be safe only after the final redemptions had
committed, and a closing page cannot wait for that. With it, the messages may arrive in any order.

## A payer that leaves during its own Open

I first accepted two windows of one round trip as too rare to matter: a payer that leaves while its `Open` is in flight, so that nobody
has the commitment, and one that leaves just before its payee, so that both its release and its cancellation miss. That was wrong.
Reloaded pages open several chains a second, and the test left one chain in escrow in 2 of its next 5 runs on a loaded machine. A trace
of one showed the `Open` leaving 2 ms before `pagehide`.

| Option | Verdict |
| --- | --- |
| Store the `Open` in the wallet, and repeat it on return | It helps a reload, but not a close |
| The gateway voids an `Open` whose reply it could not deliver | Unsafe: the payer may have obtained the commitment by a repeat at another gateway |
| **The last frame asks the gateway to repeat the `Open` and release its chains** | A release and a cancellation are what the payer may send anyway, so nothing new is trusted |

The gateway sends the cancellation 3 s later, which closes the second window too.

One chain later remained in 1 of 3 runs on an overloaded machine. Reading found two more windows; which of them that run met is unknown.
A joiner's `OpenForPeers` could not be released before its `Peers` reply, so the gateway now remembers the payees for 10 s. Also, a cancellation
could share the frame of its own delayed release, and both missed a payee that left just then. It now follows by at least 2 s.

When only the payer closed, its uploader noticed after 0.3 s in Chromium and 0.8 s in Firefox, and the escrow returned with the
uploader's next redemption, after 44 and 47 s.

## What browsers do

A page that sent on a WebSocket in each event showed this (Chromium and Firefox ESR of Debian, headless):

| Event | Chromium | Firefox, on reload or navigation | Firefox, on close |
| --- | --- | --- | --- |
| `beforeunload` | Delivered | Delivered | Delivered |
| `pagehide`, `visibilitychange` | Delivered | The socket is already closed | Delivered |

My wrong guess was that the last column made `pagehide` enough for a close. With the real module, Firefox's handler stopped at varying
points, with no exception, whereas a synthetic `pagehide` ran to its end. It appears to abort scripts of a process that is about to exit.
A user's close runs `beforeunload` first, which avoids that. Its cost is that a cancelled exit or a download ends the page's pairs, and
new ones start 10 s later.

## Who may finalize from a wallet

A free lock shows that no process uses this copy, but not that no other copy exists, and a crash loses the last second of tokens, which
their payer may still submit. So the only proof that is accepted is the writer's own record that it had stopped accepting tokens of that
chain. No copy of any age holds a higher token than that record. After a crash, a wallet is redeemed and not finalized.

A page that closes never sees the reply to its last frame, and after the seal the ledger answers `expired` for closed chains too. A
viewer that returned after two days would have been told of a loss that did not happen, so the wallet also records that a redemption
had left on a live connection, and such a refusal is not reported.
