# K121: a buffering player waited a minute for a slow uploader

Found by a tester (a model): with an 8 Mbit/s title and an uploader of 1.5 Mbit/s, one segment took 51 s in `mobile`, beside a healthy origin.

**Cause.** Deadlines are relative to the playhead. A player that waits for its buffer reports a constant one, so a chunk more than 3 s ahead never became urgent, and its read waited for the uploader that held it.

**Fix.** While the read at the cursor is blocked, deadlines count from the last time that the playhead moved, as if the player had played on. The buffer thus fills at least in real time.
Bounding each read by its own slack was rejected, since the waits of a segment's chunks would add up.

**Cost.** A paused player that fills its buffer uses the origin if its uploaders are slower than the title.

**Test.** `TestBufferingPlayerDoesNotWaitForASlowUploader`.
