# A monthly upload limit

## Problem

Many homes have a monthly data cap. An uploader at 20 Mbit/s sends 9 GB an hour, and its only control was the rate.

## Options

| Where the count is kept | Verdict |
| --- | --- |
| In the ledger, from redeemed tokens | The cap is that of a link, and an account has several. It would also omit unpaid chunks |
| In the wallet | A device has a wallet for each tab and each seeded title, and the wallet would need a new format |
| **One short record for each device, to which every process adds** | Chosen: `localStorage` in a page, and a locked file otherwise |

The counter belongs to the `Uplink`, which a device's peers already share, and the limit to each peer's settings. A limit on the counter itself would let a page's `Seeder`, whose default is none, clear the player's.
The count runs without a limit too, so a limit that is set in mid-month applies to the whole month.

The record is saved within 5 s of an upload and when a peer closes. `localStorage` has no lock, so two tabs that save in the same instant may lose one such interval.
There is no default limit, because uploading needs consent and caps differ widely.
