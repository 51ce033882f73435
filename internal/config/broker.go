package config

// BrokerSettings is the [broker] table, which applies to every broker.
type BrokerSettings struct{}

func newBrokerSettings() BrokerSettings { return BrokerSettings{} }

func (s *BrokerSettings) validate() error { return nil }
