# K19: a browser with one gateway name cannot leave a hung host

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** One name had the addresses of two gateways. After SIGSTOP of the page's gateway, whose kernel still accepted connections, the page
read no balance for 101 s.

**Cause.** The page notices the silence, and dials again. But the browser resolves the name, and moves to its next address only if the TCP connection
fails. Neither WebSocket nor `fetch` lets a page choose or exclude an address, or learn which one it got.

**Rejected.** Dialing the addresses themselves needs certificates for them, and the page already does so when the directory lists them. Varying the
path or the query does not change the address. The hung host cannot help, since none of its processes runs.

**What remains.** No change to the page can fix this. A balancer avoids it, and so does a second name in `gatewayUrl` or in the directory; with
distinct addresses there, the tester's page moved in 3 s. [Deployment](../../docs/deployment.md#load-balancers) gives both. Playback continues from the
origin meanwhile, and earnings stay in the wallet.

**Test.** "expected failure, K19" in `web/test/loading.test.js` hangs the IPv6 address of `localhost`, and is skipped on a host without one.

**A limit, not a bug.** [Integration](../../docs/integration.md#limits) states it with its bound. The test is now an ordinary one, which also shows that playback continues.
