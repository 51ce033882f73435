# Hashing many chains at once

## Problem

A redemption of 32 tokens needs 32 dependent SHA-256 blocks and an HMAC. With `crypto/sha256` that took 4.8 µs, and the
ledger's own work is about 1 µs on each replica. One chain cannot go faster, since each hash needs the one before. But a
broker verifies hundreds of independent chains in each round.

## Options

`go test ./payword -bench 'Of32|TagAnd'`, 256 items a call, on a shared virtual AMD EPYC with AVX-512. The host was
heavily loaded, so trust the ratios more than the values. Two runs each.

| Option | Redemption of 32 tokens | Tag and sign a commitment |
| --- | --- | --- |
| Pure Go (`-tags purego`) | 21.4, 22.4 µs | 4.5, 4.7 µs |
| `crypto/sha256` with the SHA extensions, one hash at a time | 4.79, 4.80 µs | 1.18, 1.19 µs |
| Two chains interleaved with the SHA extensions (`GODEBUG=cpu.avx512f=off`) | 1.72, 1.86 µs | unchanged |
| 16 lanes of AVX-512 | 0.76, 0.82 µs | 0.67, 0.74 µs |

Both kernels are kept, and chosen at start-up. Tests compare each with the standard library.

- The digest stays in registers and becomes the next block, so a step has no byte swap, no padding and no call.
- Chains have different lengths. The scheduler runs all lanes until the shortest ends and then refills that lane, so the
  kernel needs no masks and one long chain wastes no lanes while others wait.
- Tags are checked first, so a forged redemption costs three blocks and not up to 4,096.
- Tags and Merkle nodes use the 16 lanes too. Their inputs are transposed with shuffles; gathers were not tried.
- Signing gains least: one Ed25519 signature for 128 commitments, and copying the proofs, remain.

## A wrong guess

The AVX-512 kernel came first, on the assumption that every host had it. Then `bench ledger` gave 141,000 operations per
core-second on the benchmark host, and 144,000 with AVX-512 switched off. That host turned out to be an older EPYC
(family 25) without it. Its profile had 22% in `HashToken`, nearly half of that outside the compression function: in
`Reset`, `Write`, `checkSum` and copies. That led to the second kernel. Check the processor before trusting a comparison.

## Not done

There is no ARM kernel. Salts, request digests, and the tags and Merkle nodes of processors without AVX-512 were hashed one at a
time at first; [broker-throughput.md](broker-throughput.md#against-tigerbeetle) has the gain of batching them.
