package admin

// DescribeState returns the state of the broker for display.
func (b BrokerStatus) DescribeState() string {
	switch {
	case !b.Reachable:
		return "unreachable: " + b.Error
	case b.Draining:
		return "draining"
	case b.Spare:
		return "spare"
	}
	return "up"
}
