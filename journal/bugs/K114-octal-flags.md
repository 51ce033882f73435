# K114: a number with a leading zero is read as octal

**Found by** a tester (a model): `settings --price 0120 --rollout 050` set 80 and 40.

**Cause.** The flag library takes the base from the prefix. One flag, `adjust --amount`, had its own guard.

**Fix.** Every integer flag of every command is decimal. Prefixes such as `0x` are refused.

**Test.** `TestIntegerFlagsAreDecimal`. The tester's `settings-reads-octal.sh` exits with 0.
