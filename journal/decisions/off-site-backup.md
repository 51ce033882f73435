# An off-site mirror of checkpoints and tails

## Problem

The archive was on one host, and the keys were on another. The loss of a site lost both. The goal was a restore from a bucket and one private key that loses at most 10 s,
with erasure and retention still in force. At the peak the archive grows by 23 MB a second, and now and then by snapshots that take far longer than 10 s to upload.

## Options

Only the chosen design was built, so the figures of the others are derived.

| Option | Verdict |
| --- | --- |
| Write the archive to the bucket directly | Every reader and the repair of files would change, and an outage of the store would stop the backup |
| Upload one consistent state every 2 s | Each snapshot delays all entries behind it |
| Pack all changes of a round into one object, and keep it | An erasure would have to repack objects. Two days have 1.4 million extents in 86,000 objects |
| **A checkpoint a minute in the background, and tails of entries and notes that it replaces** | Entries are uploaded twice. In return each lasting object belongs to one file, so erasure and retention are plain deletions |

- **The index is signed and not encrypted.** The backup cannot decrypt, and still needs no state of its own: it resumes from the bucket. Every failure therefore just ends the session.
- **The signing keys are derived from the recovery key.** With independent keys, a restore would need a second file to trust, because anyone who has the public key can encrypt a forged copy of the keys.
- **The mirror deletes, so it must descend from the bucket.** A new, empty working copy would otherwise erase the history. It compares an ID of the archive and each shard's end.
- **Recent notes go through a queue.** The backup can file and delete them between two tails, and the restore would then report a cutoff up to a minute earlier.
- **The newest records can be deleted unnoticed.** A pointer to the head would double the requests, and could be rolled back too.
- The library is minio-go. The module proxy refused a dependency of the AWS SDK, so that was not tried. Credentials come only from variables, so no command asks a metadata address.
- age 1.4 deprecates X25519 keys, so the key is its post-quantum hybrid, which adds about 1.5 kB to each object.

## Measurements

Each run of `TestOffSiteProceduresOfTheManual` had a million accounts and 402,000 to 405,000 operations a second. All processes shared 6 cores of a busy host, with disks in memory.
The pairs are the two windows of 65 s. The first follows the import of the accounts, whose history files it uploads. The runs did not alternate.

| Checkpoint's uploads | Maximum lag, s | Requests an hour | Lost, s |
| --- | --- | --- | --- |
| 8 at once, and a late tail waits for the next interval | 7.1, 9.7 | 45,488, 25,506 | 3.5 |
| 2 at once, and a late tail is followed at once | 6.0, 7.2 | 58,409, 21,133 | 3.7 |
| The same | 5.8, 7.4 | 46,890, 26,073 | 4.1 |
| The same | 5.8, 5.4 | 48,342, 27,622 | 4.2 |
| The same | 4.8, 6.1 | 46,849, 24,893 | 4.3 |

The two changes were not measured apart. The working copy lagged by at most 1.7 s in the last four runs. Two streams must together exceed the rate of the entries, or the checkpoints fall behind during the peak.

## A restore to a time

Each shard stops before its first later entry, and the alignment of [any restore](restore-changes-no-account.md) handles the rest. Later erasures are applied in an entry of their own after the one that starts
the generation, because readers of events assume that the latter has no items.

Three seeds of `TestSeededRestoresToATimeGiveItsBalances` passed, and a long run failed. A second restore into a discarded history needs history files that the backup had deleted, of which it kept only the notes.
It now keeps them whole until their retention ends, and 100 seeds pass. `TestSeededMirrorsAlwaysRestore` passed 150 seeds.

## Faults that a review found

A model found four faults by reading the code. Each was confirmed by a failing test, in `secondrestore_test.go` or `capture_test.go` of the package `archive`.

- **A second restore mixed two histories.** A restored snapshot was dated by its next entry, but a tick before the clocks agree keeps the time of the restored state. That shard then selected the new history,
  and the others the discarded one. Only the first `ConfirmTime` dates it now. Shards confirm at different times, so two histories whose times overlap could still be mixed. The restore therefore refuses shards with different restore IDs.
- **A repeated erasure removed other accounts' references.** The ledger only counts the erasure of an account that it lacks, and the backup then removes all notes of that shard's discarded segments.
  The restore now erases only accounts that its state has, and the backup applies the erasures of the history before a gap when it crosses that gap.
  This includes the files of earlier restores, where a further test found that a discarded, refused erasure was lost if no summary had followed it.
  An operator's own refused erasure still removes all of those notes. An older copy of the archive, which lacks the erasure's entry, keeps the texts of such an account until their retention ends.
- **A capture could undo an erasure for ever.** It opened a history file before the erasure and `last-erasure` after it, so the copy skipped that erasure. Checkpoints and exports now omit `last-erasure`.
  Reading it first would not suffice, because a replay also resets it. The cost, which was not measured, is that the restore of a copy and its first summary look up every erasure in every history file.
- **A second restore lost names without its warning.** The archive has only the names of its end, which were assumed to include all earlier ones. That holds only within one history. The names are still lost,
  but the restore now warns whenever the generation has changed or the archive has forked since its state, unless that state has no names. It can therefore warn although nothing is missing.

One run of `FuzzDecodeRecord` failed without leaving an input, and its output was not kept. A run of 20 s and 92,518 inputs passed. The probable cause is a race in the fuzzing coordinator of Go 1.26.8, which can see the end of `-fuzztime`
before the workers' context does, and then fails with `context deadline exceeded`. A fuzz test with an empty body failed in that way 5 times in 40 s of 60 ms runs, also without an input.

## The gap after a restore

A restore leaves its state in the archive, unlisted, because it may be abandoned. The backup starts a timeline with it once the brokers serve the entry after it.
`events` then has every settlement, and the offline audit carries its balances across the restore. The gap remains if the backup starts after the feed has run out, or on another copy of the archive.

## Wrong guesses

- After the recovery, brokers and gateways ran within 17 s, and `status --wait` succeeded only after 104 to 113 s (39 s in the first run). The guess was the replay with which the backup checks a snapshot, one shard after another.
  A restore's own state now skips that replay, and the wait went from 87 s to 82 s, so it was not the cause. What `status` waits for has not been identified.
- File times were compared in nanoseconds. The manual moves the working copy with `tar`, which keeps seconds, so a new host would have uploaded all history again.
