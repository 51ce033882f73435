# K190: a steering server could get a host past `watch` in another JSON type

Found by a developer (a model), while looking for the mistake of [K186](K186-bandwidth-as-a-scheme.md) elsewhere. The test shows what the player got; it was not tried on a player.

**Cause.** `watch` rewrote `HOST` and `RELOAD-URI` if they were strings, and passed on anything else. A player in JavaScript converts `["host"]` to a string, and would then load segments without `watch`.

**Fix.** The manifest is decoded into a struct of the standards' fields and encoded again. A wrong type gives status 502, after which a player keeps its pathway.

**Cost.** A player no longer sees a steering server's private fields.

**Test.** `TestSteeringServerCannotNameAHostInAnotherType`.
