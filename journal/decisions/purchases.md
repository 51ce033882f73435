# One purchase, at the price shown

## Problem

Sessions made each request take effect once, but a person's intent is not a request. Clicks 150 to 350 ms apart bought twice, because
the first purchase had completed by then. The button kept an old price. A second device was asked to buy what the first had bought.

## Options

| Option | Verdict |
| --- | --- |
| Disable the button during the request | The page did that already. It fails because the ledger is fast |
| An idempotency key for each rendering of the button | It stops a double click, but not two devices, and not a changed price |
| **The purchase repeats the state that the viewer saw** | The price, and the entitlement's expiry or the bill's total, are compared in the ledger. It needs no stored key |
| A confirmation dialog | It costs every purchase a click, and adds nothing to the above |

The page refreshes its quote after a purchase, so the condition alone would let a slow second click buy from the new quote. The buttons
therefore also ignore clicks for 2 s after an outcome or a change of price.

## Finding an entitlement that was bought elsewhere

Polling each minute would add 0.017 frames for each viewer-second, a third of the gateways' whole target. Instead a page reads the ledger
only if its title has a premium track, and then at the start, when it becomes visible, when another tab announces a purchase, and when
a reply shows less cash than before. Any page that offers a purchase reads a quote first, and so never sells one that is already held.
