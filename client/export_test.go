package client

// NewInMemoryService returns a Dialer for the examples. A login token is the name
// of an account, and every account has an allowance.
func NewInMemoryService() Dialer { return newFakeService() }
