# K240: the manual's rolling restart stopped every host of the pool

**Found by** a tester, which is a model. With a change that kept gateways from starting, the manual's loop stopped all four hosts in 2 s, and only then failed.

**Cause.** The loop relied on `status --wait`. A host of the pool that stops cleanly is no longer expected, as scaling down requires, and `systemctl restart` succeeds at the fork.

**Fix.** The loop also waits for the restarted host's `/readyz`. `Type=notify` would reach only the units that are installed again, and could not end the loop of the upgrade that brings it.

**Test.** `TestRollingRestartOfTheManualEndsAtAGatewayThatIsNotReady` runs the manual's lines with stand-ins for the hosts. The tester's script has its own copy of the loop. With the manual's `curl` added to that, and fewer retries, it passes on real processes.
