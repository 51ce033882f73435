package config

// GatewaySettings is the [gateway] table, which applies to every gateway.
type GatewaySettings struct{}

func newGatewaySettings() GatewaySettings { return GatewaySettings{} }

func (s *GatewaySettings) validate() error { return nil }
