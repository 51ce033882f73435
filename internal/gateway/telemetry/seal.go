package telemetry

// SealOutcome says whether a gateway has accepted a sealed login, or why it has declined it.
type SealOutcome int

// The outcomes of a sealed login. After all but the first, the viewer logs in after the upgrade.
const (
	SealAccepted SealOutcome = iota
	SealUnknownKey
	SealMalformed
	SealInvalidToken
	// SealUndated means that the token has no iat claim, or one that precedes the name of the session.
	SealUndated
	SealLimited
	sealOutcomeCount
)

var sealOutcomeNames = [sealOutcomeCount]string{"accepted", "unknown_key", "malformed", "invalid_token", "undated", "limited"}
