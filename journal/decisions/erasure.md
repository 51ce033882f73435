# Erasing a name

## Problem

The export of bill credits needs names, so they were in entries, snapshots, the feed and the hash-chained archive. The admin log had names and references too.

## Options

| Option | Verdict |
| --- | --- |
| Export only IDs | Every billing integration would break |
| Encrypt under a key derived from `account.key` and the ID | That key cannot be destroyed, so the name is hidden and not erased |
| Encrypt under a random key for each account | The key must then be replicated and backed up outside the chain, which is the same problem with more steps |
| **Keep text outside the hash chain** | An entry starts with its texts, which the feed omits. The operation keeps the name's length, so a replay without texts has the same layout and hash |

The archive keeps names in one replaceable file for each shard, keyed by account ID, so an older or newer file can never give an account another's name.

## The brokers' files

The Raft log still has the texts, and it reuses segment files, whose tails keep old bytes. Rewriting the live log would block its writer for as long as that takes,
which counts as a hung disk. A purge instead starts a fresh segment, suspends reuse and relocation, has every group take a snapshot, and deletes the earlier segments. Brokers that no
longer host the shard learn the count of erasures from the others, and purge too.

A broker first waited for four times the duration of a purge, which made the second and third of three erasures take 4.0 and 4.3 s at 1,000 accounts. With a wait equal to
the duration, they take 1.6 and 1.9 s, and 5.7 and 6.2 s at 20 million. One call takes many accounts, which then share a purge.
