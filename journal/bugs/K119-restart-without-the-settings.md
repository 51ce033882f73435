# K119: A restarted broker that could not read shard 0 refused every open of its shards

**Found by** a tester, which is a model, on real processes.

**Symptom.** A broker without a replica of shard 0 was restarted while its link to that shard's leader was cut. It took its shards back, and refused their opens for as long as the cut lasted.

**Cause.** That leader was its only source of the settings.

**Fix.** It now takes them from any other broker, as [K104](K104-replaced-settings-behind-a-cut-link.md) describes.

**Test.** `TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice`, whose broker starts without any settings.

**Since 0.6.0** the broker takes them from [the copy in its own shard](../decisions/settings-in-every-shard.md); see `TestShardThatIsCutOffAfterAChangeUsesNoReplacedPrice`.
