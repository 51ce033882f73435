# K89: a hung issuer was never dialled again, and its outage closed all hosts but one

A tester, which is a model, found both on 0.4.0.

## A hung server

After the issuer's HTTP/2 server hung, a gateway made no new connection for the 10 minutes that were observed. Logins with a new key were `unavailable`, and revoked keys stayed valid.
The connection stayed in the pool after each request timed out. Each fetch now closes its connection, which costs one TLS handshake a minute for each process, or one in 2 s while tokens name unknown keys.
`TestEachFetchHasANewConnection` fails without the fix.

## An outage

The issuer served the same keys in a varying order. When it stopped, two of three hosts refused connections, because they compared digests of the raw documents and took another digest with a later fetch for newer keys.
The digest now covers the sorted usable keys. `TestDigestDependsOnlyOnTheKeys` fails without the fix.

Withdrawing only if the other host has an additional key was suggested and not taken, since a host that alone cannot reach the issuer would then keep accepting a revoked key.
The first fix caused [a regression](K157-key-digest-in-an-upgrade.md).

Both of the tester's scripts pass on the real programs.
