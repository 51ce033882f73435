# A TLS record layer of our own

## Problem

Established connections ran crypto/tls inside the event loop. That needed reflection on two private buffers of `tls.Conn`
([gateway-memory.md](gateway-memory.md)), and a made-up temporary error to end each read. Its own code, without the
system calls, was about 9% of a gateway's profile. Nearly all of that was cache misses on the way to the keys:
`tls.Conn`, `halfConn`, `xorNonceAEAD`, the nonce checker, and only then the AES state. Private fields cannot be prefetched.

## Options

| Option | Result |
| --- | --- |
| Keep crypto/tls | The reference below |
| Kernel TLS | Not built. The kernel at hand has no `CONFIG_TLS`, so it could be neither tested nor relied on, and a second path would remain |
| Keep 16-byte keys, and expand them for each record | Not built. It would save 1.5 KB a viewer, but the standard library allocates 1.3 KB for each expansion |
| Our own handshake too | Not built. The handshake is where TLS is hard to get right |
| **crypto/tls for the handshake, and our own records** | Chosen: `internal/gateway/tlsrecord`, under 600 lines |

## Design

The traffic secrets come from `KeyLogWriter`, a public interface, on a clone of the configuration for each connection. The
two sequence numbers are the delicate part, since a wrong one on the sending side could repeat a nonce.

- **Receiving** starts at 0, because the transport hands crypto/tls one record at a time. It never sees what follows Finished.
- **Sending** starts after the session tickets. Assuming one ticket would be wrong for a client without a session cache, and
  could become wrong with a Go release. So every record that crypto/tls wrote is tried with the application key, and each one
  that decrypts advances the number.

A requested key update is answered before the next data, which RFC 8446 allows, so a read never writes. HTTP and the portable
driver use the same layer through a `net.Conn`. That removed a pool of `bufio.Reader`s and a wrapper that replayed their contents.

Tests give the same keys to a `Session` and to a crypto/tls server. Output must be equal byte for byte, with all three
cipher suites, and on valid, invalid and fuzzed input both must deliver the same data. `openssl s_client` was also run
against a gateway with each suite, padding and both kinds of key update.

## Measurements

Side by side, as in [gateway-cache-misses.md](gateway-cache-misses.md), with 14,000 viewers.

| | CPU seconds, two pairs | Peak RSS |
| --- | --- | --- |
| crypto/tls with lent buffers | 8.19, 9.77 | 149, 143 MiB |
| `tlsrecord` | 7.64, 9.02 | 109, 104 MiB |

That is 7% of the CPU time and 27% of the memory, and it made prefetching possible. The live heap is now 2.5 KB a viewer,
of which 1.5 KB are the two expanded AES-GCM keys.
