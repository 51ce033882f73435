# K319: tokens and headers of real issuers were refused, some without a message

**Cause.** A token could have 4,096 bytes, and one with 160 groups has over 8,000. The client refused it before any dial, and told nobody. A header could have 16 KiB, which a domain's cookies can exceed. A `titles` claim in brackets had to be JSON, but Amazon Cognito writes `[a,b]`.

**Fix.** The limits are 16 and 32 KiB, and no buffer is sized by them. A larger token reaches the log and `Handlers.Refused`. A list in brackets without a quotation mark is read as Cognito's.

**Tests.** `TestLargeTokensAndCookiesAreAccepted`, `TestClaimNamesAndForms` and `TestCauseOfFailedDialsIsReportedOnceAMinute`.
