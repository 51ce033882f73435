# K27: a binary that is linked with glibc aborts under `ulimit -v 1500000`

A review by a model noted it for a large import. It is partly fixed.

With glibc, each thread reserves a stack of 8 MiB, and many an arena of 64 MiB. The Go runtime has already reserved most of that limit, and aborts when `pthread_create` fails. Nothing is imported wrongly, and a repeat is safe.

| Attempt, on 32 cores, checking 1.25 million rows, one run each | Result |
| --- | --- |
| No change, `GOMAXPROCS=4` or `MALLOC_ARENA_MAX=1` | Abort |
| `GOMAXPROCS=2` | The whole file is checked |
| `chunkpay --version` | Abort, in the first garbage collection, before the command line is parsed |

So the import cannot cure it by limiting its own threads. The released binaries are static and unaffected, and `scripts/install.sh` now builds a static one too. A plain `go install` on a machine with a C compiler still links glibc.
`TestCommandRunsUnderALimitOnItsAddressSpace` is marked as an expected failure for that binary, and requires that the static one runs. It builds both without the race detector, so CI runs it too.
The README's command is static as well. To cure the other binary would take C code that sets glibc's default stack size and arena count before the runtime starts, which was judged riskier than an abort that loses nothing.
