# A restore drill that cannot reach production

The manual had no drill, and the obvious one, a restore into a copy of the cluster directory, is unsafe. Reading the code gave three reasons:

- The copy has production's addresses and valid certificates, so its brokers would dial production as members.
- Editing the addresses is not enough. The restored settings list production's brokers, and a broker dials each whose ID its own file lacks.
- A runtime record is named by the cluster's ID and the broker's. On a host with a production broker, `restore` would delete that broker's record.

A new cluster from `init` is safe but useless: the archive needs production's ID, and its accounts and chains need `account.key` and the ledger keys.

| Option | Outcome |
| --- | --- |
| Only `audit --offline` | Safe, but it tests neither the keys nor that brokers start. It is kept as one step |
| Document the edits to a new cluster's files | Not tried. An omitted edit would go unnoticed, and a drill must be safe by default |
| Run the copy in a network namespace | Not tried. It needs Linux and root, and one command outside the namespace reaches production |
| `init --drill-of` | Chosen. It copies the ID and those keys, creates a new authority, gives every broker ID a loopback address, and uses no runtime record |

The drill has one replica of each shard, so one machine holds the ledger once. It therefore does not rehearse the transfer of disks to the brokers' hosts.
`TestRestoreDrillLeavesProductionRunning` runs both clusters side by side.

The first run of `rotate-key` had a related fault. On separate hosts it always failed, because no broker could have a key that it had just created.
It now succeeds and names the next step. A second run without the copy still fails, since that is a mistake.
