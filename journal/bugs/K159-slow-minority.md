# K159: slow accounts that send often kept joiners out

A tester, which is a model, found it in [the fix of K84](K84-dead-connections-as-congestion.md). A fifth of the accounts sent a frame every 2 s and answered pings after 450 ms, and about 500 of 700 joiners had no login after 6 s.

## Cause

After a congested sample, only viewers that had been heard from in the last 4 s were probed. Those accounts were then three quarters of the candidates, so the next sample was congested too.

## Fix

A sample of live viewers can only lower a verdict. It alternates with samples of all accounts, and the lower of the last two results counts, so accounts that send often gain no weight by it.
Dropping only the connections that owe an answer was suggested and not taken, since 6,000 dead ones would need many minutes of probes.

With half of the connections dead, a sample of all accounts is sometimes clear by chance, and the next one then throttled. So for 2 minutes after dead connections have shown, the live sample decides first.

`TestSlowAccountsThatSendOftenWeighOnlyTheirShare` fails without the fix. The tester's script passes, with and without a pause of all viewers, and so do those of K84.
