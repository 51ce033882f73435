# CI on separate cores

## Problem

CI took 1,864 s on 32 cores. Tests that depend on real time had failed beside the compiler and beside each other, so its later steps ran one after the other, and most cores were idle.
On a busy host, the package tests took 860 s, the web tests 972 s, the overload tests 243 s, the history checker's planted bugs 220 s and its campaign 179 s. Together they needed about 8,700 s of CPU time,
of which 1,400 were the planted bugs, nearly all for the compiler.

## Options

| Option | Result |
| --- | --- |
| All steps at once on all cores | An earlier release tried it, and uploaders slowed until they were dropped |
| Cores of their own also for the linter and the simulations | Not tried. They need about 2,600 s of CPU time, which is 4 cores for 11 minutes, and the package tests need those cores |
| **Build everything first. Then three groups on cores of their own, and the steps that only compute at idle priority** | 846 s in its first run on a nearly idle host |

In that run the builds ended at second 100. The tests of processes ended at 576, the other packages at 683, the web tests at 794, and the group of real peers, overload and history at 846.
The steps at idle priority ended at 582. The run had a fresh clone, but the dependencies and Debian's packages were already there.

The tests of releases 0.2.0 and 0.3.0 now start from directories that those binaries wrote. One has 35,000 deposits on three replicas, and took 14 MB as a zip file. Compressed as a whole, it takes 1.2 MB.

`go test -short ./...` took 111 s on 16 cores in a fresh clone. The archive's tests, which ran in turn, took 78 s of that, and most now run in parallel.

## What failed

- A trial at a load average of up to 215 took 1,193 s, and one web test got no bytes from peers. That test passed three times on a quieter host, and its cause was not established.
- The trials found two faults of the product that were older than this change, [K298](../bugs/K298-closed-before-the-channel-opens.md) and [K299](../bugs/K299-pause-counts-towards-a-window.md).
- With 24 seeds, `test/payments` once missed one of its planted bugs. That bug failed 9 of 96 seeds, and scheduling is not seeded, so about one run in ten would miss it.
  The search now continues in batches until the bug shows, for up to 480 seeds, as the other searches for planted bugs do.
- The expected failures of K17 and K174 depended on timing. They are now plain assertions of their goals, so those long tests fail until the goals are met.
