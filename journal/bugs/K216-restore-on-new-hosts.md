# K216: running gateways never reached a cluster restored on new hosts

A tester, which is a model, lost all broker hosts and followed the manual's restore with new addresses. A running gateway received its bundle, and answered 503 until it was restarted.

A gateway reloaded only the table `[restore]`, and learned addresses only from a broker that it reached. It now takes the `[[brokers]]` of its file whenever that names another restore.

The tester then found that the host's heartbeats still went to the old addresses, so `status` missed the host, and the host got no orders or admin keys. They now follow the file too.

`TestGatewayFollowsARestoreOnNewHosts` shows it with real processes, and the tester's script passes.
