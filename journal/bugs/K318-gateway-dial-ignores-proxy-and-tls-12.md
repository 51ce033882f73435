# K318: the Go dialer ignored `HTTPS_PROXY`, refused TLS 1.2, and did not say why it had no gateway

**Cause.** The dialer opens its own sockets, so it lacked the proxy support of net/http, through which the title played. Its default settings and those of the cluster's commands required TLS 1.3, although a balancer may have only 1.2. A failed dial was logged only at debug level.

**Fix.** The gateway connection, the directory and TURN over TCP use the proxy, and TLS 1.2 is accepted. A failed dial is a warning with its cause, once a minute.

**Tests.** `TestTLSDialerUsesTheProxy`, `TestDefaultTLSSettingsAcceptABalancerWithOnlyTLS12` and `TestCauseOfFailedDialsIsReportedOnceAMinute`.
