# K100: `watch` and `mobile` kept the entitlement of a retired key

A tester (a model) showed it in a page, and read the same comparison in the native code.

**Cause.** Only a later expiry replaced the current entitlement. After a key's retirement, the ledger signs the same expiry with the new key.

**Fix.** The ledger's entitlement replaces one of equal expiry. It is read at each title's start, and again when the CDN answers 403, before that read is repeated.

**Test.** `TestEntitlementOfARetiredKeyIsReplaced`.
