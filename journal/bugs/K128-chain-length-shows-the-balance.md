# K128: the length of a first chain told the uploader the payer's balance

Found by a tester (a model): an uploader computed 36,800 for a balance of 37,300. It is partly fixed.

**Cause.** The ledger shortens a chain to 1/8 of the usable balance, and the client to 1/16, and the payee sees the length.

**Fix.** Both round a shortened chain down to a power of two, the ledger from version 4.

**What remains.** The payee still learns the size of a small balance to within a factor of two, and its class. A commitment promises escrowed funds, so its length cannot be independent of a balance that
is too small for it. One fixed short length for all such accounts would hide more, but would multiply their opens.
It would not end the leak either: a payee sees each chain of its pair, so one that keeps serving counts the tokens until no further chain comes. The first chain has its full 256 tokens from a balance of 4,096,
which is 1 GiB of video, so only a smaller balance shows.

**Cost.** An account whose chains are shortened opens up to twice as many. That was not measured under load.

**Tests.** `TestShortenedChainHasAPowerOfTwoAsItsLength`, and `TestChainLengthIsAShareOfTheBalance`, whose expected length for 1,600 tokens changed from 100 to 64. The second chain of the promo ring's test now has 64 tokens, and pays them all.
`TestChainLengthShowsTheMagnitudeOfASmallBalance` is an expected failure.
