# What the wallet holds, and how it is written

## Problem

A viewer's process can die at any write, and its storage can be restored from a backup or copied to a second device. None of that may lose an
acknowledged credit, spend twice, or put a disk write into the 250 ms of a first commitment. The options were compared by reasoning, and the
chosen one is tested.

## Contents

| Option | Consequence |
| --- | --- |
| Store chain seeds, and resume pairs after a restart | An old copy has a stale index, and pays with tokens that it already revealed. The peer connections are gone anyway. |
| Store the session and each open before sending it | An fsync before every commitment, to recover one commitment whose payee is no longer reachable. An old copy repeats sequences. |
| **Store only requests that are safe to repeat** | Redemptions and one pending spend. Any copy of any age is harmless. |

Each process starts its own session, in the frame of its login, and that reply also supplies the balance that sizes the first chains. The cost
is that an open in flight during a crash stays in escrow until its epoch is sealed.

A spend is the one write that a user would repeat by hand, so it is saved before it is sent. It uses a session of its own: the ledger keeps only
the last result of a session, and a later open would replace it. If the session has expired, `unknown_session` says nothing about the first
attempt, so the client reports `unknown`, not a refusal.

The final flag is not stored. A copy of a wallet can run while the original still accepts tokens, and only the original knows when a chain ends.
Version 2 stores it once the original has set it: see [session endings](session-endings.md).

The wallet names its account. Otherwise a login to another account would submit the tokens and see them refused.

## Writing

An average uploader holds about 9 redemptions of 167 bytes. A log of tokens would write less, but would need compaction and a rule for a torn
tail, and both cost one block and one sync. So the whole wallet is replaced: temporary file, sync, rename, sync of the directory.
`TestFileStoreSurvivesAPowerLossAtEveryOperation` stops that sequence at each step, with unsynced names and data kept or lost.

The first token after a quiet second is saved at once, without a timer, because browsers throttle timers in hidden tabs. Later ones wait for the
second to end, and a payer submits its last token for a payee that vanished, which covers that second.

## A bug that a test found

A failed save was repeated only if the background writer had started it. A spend's own save, failing on a full disk, cleared the pending
deadline, and tokens that had been accepted before it were not saved until the next token. The retry now belongs to the save itself
(`TestFailedSaveIsRepeated`).
