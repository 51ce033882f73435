# Memory per viewer

Its choice of a TLS layer is replaced by [a record layer of our own](gateway-record-layer.md).

Option 2 has since replaced option 3: see [gateway-record-layer.md](gateway-record-layer.md).

## Problem

The target is 16 KB per viewer. A goroutine per connection needed 38 KB. The event loop was expected to reach about 10 KB,
and needed 20. The heap profile showed why: 164 of 232 MB were the two input buffers of `tls.Conn`. Each grows to the
largest record that the connection has ever received, and never shrinks. A joiner's six offers make one record of 7 KB, so
nearly every connection had a large one. The estimate had assumed one offer per record.

## Options

1. Have clients send small records. Browsers choose their own, so the gain would exist only in our benchmark.
2. Take the traffic secrets from `KeyLogWriter` and write the TLS 1.3 record layer ourselves. It would also shorten the
   chain of cold pointers on each frame, but it puts nonces and key updates into our code. Not built.
3. Lend one buffer to crypto/tls for each read, and take it back afterwards. There is no API for that, so it takes
   reflection on two private `bytes.Buffer` fields. All cryptography stays in the library.

We chose 3. The fields are looked up by name and type, and without them the gateway works as before, with more memory; a
test fails in that case. Another test sends a record four bytes at a time while a second connection uses the shared buffer.

## Measurements

Peak RSS of one gateway with a peak of 16,600 viewers; the set-up is that of [gateway-io.md](gateway-io.md).

| Version | RSS | Per viewer | CPU seconds |
| --- | --- | --- | --- |
| Goroutine per connection | 618 MiB | 38 KB | 23.3 |
| Event loop, `GOGC=40` | 320 MiB | 20 KB | 6.4 |
| With the lent buffer, `GOGC=40` | 111 to 118 MiB | 7 KB | 6.4 |
| With the lent buffer, default `GOGC` | 150 to 170 MiB | 10 KB | |

The lent buffer stays in the cache, which was expected to save CPU time too. It saved none that we could measure.

A lower `GOGC` was needed only while the buffers were kept. With the default, the collector's share of the profile fell from
2.6% to 0.9% and memory stays within the target, so the gateway no longer sets it.

Kernel socket memory is not included in any of these figures.
