package admin

import "github.com/novellastream/chunkpay/internal/config/auth"

const (
	// PathTokens answers a POST, whose bearer token is from the staff's identity provider, with a StaffToken.
	PathTokens = "/v1/tokens"
	// HeaderRestore holds the last restore that the broker of a response, or the caller of PathTokens, knows.
	HeaderRestore = "Chunkpay-Restore"
)

// StaffToken is a short-lived admin token.
type StaffToken struct {
	Token string      `json:"token"`
	Actor string      `json:"actor"`
	Roles []auth.Role `json:"roles"`
	// LifetimeSeconds is relative, because the caller's clock may differ from the cluster's.
	LifetimeSeconds int64 `json:"expires_in"`
}
