package client

import (
	"errors"
	"time"
)

// failureLogInterval is the least time between two reports of failed dials.
const failureLogInterval = time.Minute

// failureLog tells the application why the client has no gateway. Playback continues from the
// origin, so nothing else would show a wrong certificate, a proxy's refusal or an oversized token.
type failureLog struct {
	// reportedAt is the time of the last report, or zero if a login has followed it.
	reportedAt time.Time
}

// recordFailure receives the end of each link and of each dial. Links end routinely, when a gateway
// restarts or sheds viewers, so only a failed dial is a warning.
func (l *failureLog) recordFailure(env *environment, failure dialFailure, now time.Time) {
	isReported := !l.reportedAt.IsZero() && now.Sub(l.reportedAt) < failureLogInterval
	if failure.WasLoggedIn || isReported {
		env.config.Logger.Debug("no gateway connection", "error", failure.err)
		return
	}
	l.reportedAt = now
	env.config.Logger.Warn("cannot connect to a gateway; the client keeps trying", "error", failure.err)
	// No gateway sees such a token, so none refuses it.
	if oversized, isOversized := errors.AsType[oversizedTokenError](failure.err); isOversized {
		queueCallback(env, env.config.Handlers.Refused, oversized.refusal)
	}
}

func (l *failureLog) recordLogin(env *environment) {
	if !l.reportedAt.IsZero() {
		l.reportedAt = time.Time{}
		env.config.Logger.Info("connected to a gateway")
	}
}

// oversizedTokenError is the client's own refusal of a login token.
type oversizedTokenError struct{ refusal *Error }

func (e oversizedTokenError) Error() string { return e.refusal.Error() }

func (e oversizedTokenError) Unwrap() error { return e.refusal }
