# K63: After a reboot, brokers signed chains and quoted at replaced prices

**Found by** a tester, which is a model, with a checker of its own. Another found [K104](K104-replaced-settings-behind-a-cut-link.md), which has the same cause.

**Symptom.** For about a second after a reboot of all brokers, quotes and new chains had the prices of the last snapshot of shard 0.

**Cause.** A broker activated the settings of its own replica while that still replayed its log. Its read from the leader failed, and it then slept for a second. Nothing recorded whether the settings had ever been confirmed.

**Fix.** The tariff and the windows are used only once a linearizable read has succeeded, on this broker or just now on another, and again after a pause of 10 s. Requiring that
without exception would stop every restarted leader while shard 0 is down. So a broker also accepts the newest copy that it can find, once it has led a shard for 3 s
in which its own replica of shard 0 applied nothing. Counting from the start of the process was not enough, because after a reboot all shards wait for the last broker.

**Cost.** A broker that restarts while shard 0 is down refuses opens and purchases for 3 s.

**Test.** `TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice`.

**Since 0.6.0** a leader uses only [the copy in its own shard](../decisions/settings-in-every-shard.md), which is complete before it serves. The waits above and their test are gone; see `TestShardThatIsCutOffAfterAChangeUsesNoReplacedPrice`.
