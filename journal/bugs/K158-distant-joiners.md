# K158: an idle gateway took the round trip of distant joiners for a queue

A tester, which is a model, found it in [the fix of K17](K17-long-packet-queue.md). A gateway had 80 nearby viewers, and 20 a second then joined with 120 ms more round trip. 683 of 1,200 had no login after 6 s, and the throttling lasted for minutes.

## Cause

The gateway compared the fastest answer of a sample with one baseline for the process. Once most of the audience was distant, so was the fastest answer.

## Fix

The gateway keeps the fastest answer of each of 32 viewers, which its random probes have found. During a surge it probes 8 of them a second, and takes the least excess over their own fastest answers. Distance then has no effect.
In a surge, one of the 32 is replaced every 10 s, so a lasting change of all routes becomes normal within minutes. TCP's own shortest round trip was no option, since a proxy hides it.

It costs 8 more probes a second for each process during a surge. `TestDistantJoinersAreNoQueue` fails without the fix, and the tester's script passes.
