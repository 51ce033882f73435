# K155: behind nginx, a rolling restart failed requests with status 502

A tester, which is a model, found it in [the fix of K18](K18-hung-gateway-behind-nginx.md). In 16 restarts, 21 to 37 requests failed.

nginx passed each request to the one host that had answered its check, and so had no other to try if that host stopped in between. Such a request now goes to the pool, unless it is a `POST` that a host has received, which may have had its effect.

`TestNginxLeavesAHostThatStopsAfterItsCheck` covers it, and the tester's script passes.

## Requests in the accept queue

A later tester, which is a model, sent `POST` requests. In 24 restarts, 6 to 20 of about 20,000 still got 502, after a reset.
Closing a listener resets the connections in its accept queue, whose requests have been sent but not read. Any caller could meet that, with or without a proxy.

A stopping host now drops new SYNs first, and closes its socket once that queue is empty, which it checks after 50 ms and for at most 500 ms. With several processes, the supervisor does so before it stops them.
A client whose SYN falls into that time waits for its connect timeout, or a second for the refusal. Systems other than Linux have no such filter.

`TestStoppingHostAnswersEveryEstablishedConnection` fails without the fix, with one process and with two. The tester's script passed twice.
