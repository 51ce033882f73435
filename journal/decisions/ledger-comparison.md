# The ledger against PostgreSQL and TigerBeetle: every run

These are the runs of release 0.2.0 (commit c3204ff) behind the ranges in [the manual](../../docs/ledger-benchmark.md), which gives the method.

## Throughput

On 32 virtual AMD EPYC cores without AVX-512, shared with the generator. Each command ran three times. During the first runs, the
virtual CPUs spent about a fifth of the time waiting for other tenants of the host. No run had a violation.

| Command | Operations/s | p99 | Per core-second |
| --- | --- | --- | --- |
| `chunkpay bench ledger` | 1,657,000, 2,818,000, 2,602,000 | 102, 60, 65 ms | 192,000, 223,000, 217,000 |
| `chunkpay bench ledger --rate 1200000 --duration 8s` | 1,071,000, 1,200,000, 1,201,000 | 166, 54, 59 ms | 158,000, 219,000, 247,000 |
| The same with `--hot-fraction 0.1` | 1,166,000, 1,200,000, 1,201,000 | 133, 51, 51 ms | 177,000, 261,000, 243,000 |

Funding the million accounts through the admin API took 2.0 to 3.3 s.

## Against PostgreSQL and TigerBeetle

```sh
scripts/compare-ledger.sh --postgres /path/to/postgresql-18/bin --tigerbeetle /path/to/tigerbeetle
```

The script runs the systems in turn, each with 3 replicas, fsync and a million Zipf-distributed accounts, and counts the CPU time of all
server processes. It fails if a replica of TigerBeetle is idle. Neither of the other two checks a hash or a signature.

| System | Operation |
| --- | --- |
| PostgreSQL 18.6 | A redemption, in batches of 1,000 that are routed by account. Replay on the standbys counts. |
| TigerBeetle 0.17.10, a ReleaseSafe build without extra assertions | A transfer of its own benchmark, in full batches from 4 clients. It keeps a record of each. Its makers' release binary and later versions were not measured. |

Operations per core-second on 12 virtual EPYC cores with AVX-512, of a host that had other load:

| Round | chunkpay | TigerBeetle | Ratio | PostgreSQL | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 193,900 | 45,200 | 4.3 | 26,800 | 7.2 |
| 2 | 199,700 | 40,700 | 4.9 | 26,600 | 7.5 |
| 3 | 196,400 | 41,000 | 4.8 | 28,500 | 6.9 |

On the same cores, with `GODEBUG=cpu.avx512f=off`, so that chunkpay hashes with the SHA extensions alone:

| Round | chunkpay | TigerBeetle | Ratio |
| --- | --- | --- | --- |
| 1 | 177,600 | 42,100 | 4.2 |
| 2 | 176,000 | 44,200 | 3.98 |
| 3 | 181,900 | 42,500 | 4.3 |

The margin over 4 times TigerBeetle is within this host's noise. Across all runs on it, TigerBeetle gave 38,000 to 53,000; the
highest came from a run of `--seconds 10`, against which the first table's ratio would be 3.7.

## Overload

`scripts/measure-overload.sh ./chunkpay 8` pins three brokers to one core. At three times their capacity of 144,100
operations a second, they completed 132,200 (92%), and refused the rest with a retry time. At half the capacity afterwards,
p99 was 84 ms. No run had a violation.

## With account history

Release 0.3.0 against c3204ff, alternately, in operations for each core-second. PostgreSQL and TigerBeetle were not run again.

| Version | c3204ff | 0.3.0 |
| --- | --- | --- |
| History items as Go values, encoded for each snapshot | 313,000, 308,000, 330,000 | 281,000, 263,000, 291,000 |
| History items in one byte slice | 330,000, 342,000, 301,000 | 284,000, 299,000, 268,000 |

The second row removed the collector's scanning, which had been 2.4% of a profile, but the ratio stayed at 0.87. At 800,000 operations a second, the
daily totals and their prefetches are 3.5% of a broker, building the events that feed them 2.6%, and the first touch of a larger heap 5%. The typed
operations' encoding costs about what the old one did. Keeping the totals in the account's own row would save their two cache misses, at 32 bytes for
every account; it was not tried.

At c3204ff, 32 cores without AVX-512 gave 1.66 to 2.82 million operations a second, and 1.17 to 1.20 million with
`--rate 1200000 --duration 8s --hot-fraction 0.1`.

## After the work on Apply

[ledger-apply-cost.md](ledger-apply-cost.md) has the changes. Each row is one fresh 32-core host of EPYC family 25, without AVX-512, on which 0.2.0 and
0.3.0 alternated, 0.2.0 first. Runs are in order. The runs above were probably on family 26, to judge by their level.

| Thousands for each core-second: 0.2.0 | 0.3.0 | Millions a second: 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| 202, 213, 207 | 213, 213, 236 | 2.32, 2.64, 2.09 | 2.59, 2.29, 1.98 |
| 220, 219, 225 | 213, 224, 229 | 2.17, 2.48, 2.47 | 1.95, 2.51, 2.15 |
| 207, 218, 230 | 221, 230, 238 | 2.74, 2.26, 1.91 | 2.58, 1.94, 1.93 |
| With `--routers 16 --concurrency 200000`, on the second host: 200, 217, 228 | 210, 222, 227 | 1.92, 2.27, 2.55 | 1.94, 2.53, 2.16 |

The medians of the nine default runs give 1.03 for each core and 0.93 in total. The total seems to follow the disk. On the third host, each run of either
version wrote 26 to 31 GiB, the time in writes rose from 90 s in the first run to 133 to 182 s later, and the brokers used 8 cores instead of 13.
Always running second may have cost 0.3.0 something; the reverse order was not run.

On 4 cores of a family 26 host with a load average of 45 to 95, the noise exceeded the difference, and parity was not shown. Alternating runs gave
418, 359 and 280 thousand for 0.2.0, against 381, 250 and 303. Both at once, at 250,000 or 300,000 operations a second, gave 231, 211, 225 and 295 against
240, 212, 208 and 204. In the last of those, both stalled for seconds, and 0.3.0 completed only 60% of the load.

Later, on all 32 cores of that host while it was idle, and with 0.3.0 first, three pairs gave 300, 288 and 305 thousand against 315, 319 and 304 for 0.2.0, or 0.95 by the
medians. The totals were 2.76, 2.22 and 3.18 million against 3.11, 1.65 and 3.06.

`scripts/compare-ledger.sh` on the 4 busy cores, with the same versions of the other systems:

| Round | chunkpay | TigerBeetle | Ratio | PostgreSQL | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 318,200 | 85,500 | 3.7 | 51,100 | 6.2 |
| 2 | 334,900 | 70,300 | 4.8 | 46,000 | 7.3 |
| 3 | 335,500 | 81,000 | 4.1 | 49,300 | 6.8 |
| Later and under more load, with `GODEBUG=cpu.avx512f=off` | 209,200, 228,500, 236,000 | 59,500, 60,100, 70,200 | 3.5, 3.8, 3.4 | | |
