package client

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// findIssueTime returns the iat claim of a JWT, which unlike the device's clock is close to the ledger's. If there
// is none, it returns now. A wrong result costs only a round trip, which does not justify a JSON decoder in a page.
func findIssueTime(token string, now time.Time) time.Time {
	_, encoded, _ := strings.Cut(token, ".")
	encoded, _, _ = strings.Cut(encoded, ".")
	claims, _ := base64.RawURLEncoding.DecodeString(encoded) // The gateway refuses a damaged token.
	_, value, _ := bytes.Cut(claims, []byte(`"iat"`))
	value = bytes.TrimLeft(value, ": \t\r\n")
	digits := value[:len(value)-len(bytes.TrimLeft(value, "0123456789"))]
	seconds, err := strconv.ParseUint(string(digits), 10, 32)
	if err != nil {
		return now
	}
	return time.Unix(int64(seconds), 0)
}

// hasSession reports whether an open can leave without a StartSession.
func (o *opener) hasSession() bool { return o.namesNextSession || o.session != payword.SessionID{} }

// takeSequence returns the session and the sequence of the next open.
func (o *opener) takeSequence() (payword.SessionID, uint32) {
	if o.namesNextSession {
		o.session, o.namesNextSession = payword.NewClientSessionAt(o.env.loginIssuedAt), false
	}
	o.sequence++
	return o.session, o.sequence
}

// dropSession gives up the session after a request that failed with code. If the ledger has not let it start, it may
// refuse the time of any name that this client would choose, so the next session is one that the ledger issues.
func (o *opener) dropSession(code Code) {
	o.namesNextSession = o.sequence > 1 || !isSessionRefusal(code)
	o.session, o.sequence = payword.SessionID{}, 0
}

func isSessionRefusal(code Code) bool {
	return code == protocol.CodeUnknownSession || code == protocol.CodeStaleSequence || code == protocol.CodeConflict
}

// registerAccount starts a session if the process has sent the ledger nothing. The ledger
// credits a payer's submission only to an account that it knows, so a payee registers
// before it could vanish.
func (o *opener) registerAccount(now time.Time) {
	if o.namesNextSession && !o.env.hasCommitment && !o.env.closing {
		o.namesNextSession = false
		o.startSession(now)
		o.env.schedule(now)
	}
}

func (o *opener) startSession(now time.Time) {
	if o.startingSession || o.env.closing || now.Before(o.sessionNotBefore) {
		return
	}
	o.startingSession = true
	reply := new(protocol.SessionStarted)
	o.env.requests.startRequest(now, &protocol.StartSession{}, reply, func(timing Timing, refusal *Error) {
		o.startingSession = false
		if refusal == nil {
			o.session, o.sequence, o.sessionRefusalCount = reply.Session, 0, 0
			o.env.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
			return
		}
		o.sessionRefusalCount++
		o.sessionNotBefore = timing.DoneAt.Add(drawRetryDelay(refusalBackoff.FindCeiling(o.sessionRefusalCount), 0))
		for _, payer := range o.payers {
			payer.setRefusal(refusal)
		}
	})
}
