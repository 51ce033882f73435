# Billing states what the ledger cannot know

## Problem

Three bugs had proofs that no fix existed: [K145](../bugs/K145-chargeback-of-an-earlier-deposit.md), [K215](../bugs/K215-correction-of-a-debtor-before-the-upgrade.md) and
[K273](../bugs/K273-long-numeric-references.md). Each proof shows two histories that reach the ledger as the same bytes and need different answers. All three
assume that the request stays as it is. Billing has the missing fact, so the request can carry it.

## Chargebacks

| Option | Verdict |
| --- | --- |
| A further replay for old deposits | The two states are equal, so no replay can tell them apart |
| Let billing take the rest with `adjust` | A correction takes only remaining deposits and leaves no debt, so it cannot take a used deposit |
| An amount to add | It needs a reference of its own to be safe to repeat |
| An absolute total, up to the deposit | Chosen |

The difference becomes a plain charge in the account's timeline, a kind of step that already existed. The replay is unchanged.

- **The total only rises.** A lower total could return credit that has since repaid debt or closed a period. The command says so when the ledger has taken more.
- **The limit is the requested amount**, not the credited one. The chargeback of a top-up can exceed what it credited.
- **A pending part counts as taken.** Open chains can make the replayed amount uncertain. Counting its upper bound never exceeds the total, and a repeat after the settlement takes the rest.
  A stored minimum would spare that repeat, but would be another rule inside the replay.
- **The shortfall is withdrawn** with a negative event, so that the period report does not count an amount as both taken and missed.

The model test states random totals among all other operations, and requires that the amount plus the pending part equals the total.

At b0eba362, 999 of 1,000 seeds passed. Seed 883 found [K296](../bugs/K296-charge-precedes-a-collected-correction.md), which release 0.5.0 has too: a chargeback
was replayed before a correction that had already been collected. One chargeback then took 3,420 that belonged to another, which reported them as a shortfall,
so a true total would have taken them twice. Ledger version 5 removes the cause. The model test now also states true totals, and requires that they take no cash twice.

Seeds 1803, 1912 and 1921 then showed a stated total that took too little. The ledger computed a pending amount before it removed the final steps of the
timeline, after which the range can be narrower. The total counted the outdated amount, so the reply could be below the total with nothing pending, and only a repeat
took the rest. Version 5 computes the amount again after such a removal, and once at the upgrade. `TestStatedTotalCountsNoOutdatedPendingAmount` has the reduced history.

## Long numbers

The broker claimed the rounded forms of each long number, which refused one in ten consecutive numbers of an account. That is deleted. The importer now refuses an integer
that has only zeros after its 15th digit, in the account column too, where a rounded number credited an account that nobody owns.

| Option for an exact number that ends in zeros | Verdict |
| --- | --- |
| Always refuse it | One in ten sequential numbers of 16 digits does, and a prefix would credit an imported row again |
| Accept it if another row has 16 significant digits | A guess again. It credits twice if saved rows are pasted below exported ones |
| `--exact-numbers` | Chosen |

The cost is that a program which reads a rounded file and calls the admin API is no longer protected. `reconcile` accepts such numbers, since it changes nothing.
