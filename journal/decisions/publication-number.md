# A manifest has a signed publication number

**Problem.** A page that holds a cached manifest must tell a later publication from an earlier one on a stale edge. It compared `Last-Modified`, which a CDN may omit or choose ([K122](../bugs/K122-cached-manifest.md)).

| Option | Result |
| --- | --- |
| A field in version 2 of the root | Every viewer of 0.5.0 would refuse every new title |
| Bytes after the tracks | The Go reader of 0.5.0 refuses trailing bytes |
| A label, with the root's hash as the ID | Built first. `TestManifestOfHLSTitleIsUnchanged` failed: equal files got another ID at each publication, which splits the swarm and empties the disk caches |
| The same, but an unchanged directory keeps its number | Publishing an old directory again, to revert a title, would keep a number below the current one |
| A label that also holds the ID of the root without it (chosen) | The number always rises, and equal files keep the ID that 0.2.0 gave them |

The number is the time in milliseconds, so that it rises across machines and new directories without any state. It also exceeds the numbers in the title's directory and on the bundled origin, which covers a clock that is behind.

**Cost.** A viewer of 0.5.0 plays a numbered manifest, but takes the hash of the whole root as the ID. So for such a title it exchanges chunks only with other viewers of 0.5.0.
The label takes one of the 256 tracks. Two manifests of 0.5.0 or earlier have no order, so a page that has started with one does not move to the other.
