# K212: `reconcile --since` counted a repeated deposit as a match

A tester, which is a model, noted it from the code, and a test with real processes showed it. The command skipped the events before `--since` without using up their rows, so the second event of a deposit matched its row, and the command exited with 0.

Earlier events now use up their rows, and are still neither reported nor counted. `TestReconcileReportsARepeatWhoseFirstEventPrecedesSince` shows it.
