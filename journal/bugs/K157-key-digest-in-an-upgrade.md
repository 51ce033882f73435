# K157: during an upgrade, an outage of the issuer closed hosts with current keys

A tester, which is a model, found it in [the fix of K89](K89-issuer-failures.md). That fix changed the digest of the login keys under its old name, so a host of 0.4.0 took it for newer keys and refused connections.

Hosts now exchange the digest of the document and that of the usable keys, and either match shows equal keys. `TestEitherDigestShowsEqualKeys` covers it, and the scripts of both bugs pass.
