package measure

// Counters of the sim driver, which the report takes from second 30 on.
const (
	// FirstChains counts the first three chains of each honest joiner, and
	// FalseSupplyChains those of them whose payee is a false_supply cheater.
	FirstChains       Counter = "first_chains"
	FalseSupplyChains Counter = "false_supply_chains"
)
