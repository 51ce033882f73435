package pipeline

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// A broker's certificate does not authorize an operation, because brokers also forward what
// viewers report. Each kind of connection permits only what is listed here, and an operation
// that is not listed needs an admin token. See journal/decisions/minting.md.

// credentialCacheDuration is how long a connection reuses the verification of an admin token.
const credentialCacheDuration = time.Second

// connectionKind is fixed by the peer's certificate and its hello.
type connectionKind uint8

const (
	// kindGateway carries viewers' requests.
	kindGateway connectionKind = iota
	// kindReports and kindPrivileged are those of wire.HelloReports and wire.HelloPrivileged.
	kindReports
	kindPrivileged
	// kindUndeclared has a broker's certificate and neither flag. It carries the viewers' requests
	// of `bench ledger`.
	kindUndeclared
)

func classifyConnection(isBroker bool, hello []byte) connectionKind {
	switch {
	case !isBroker:
		return kindGateway
	case wire.HasHelloFlag(hello, wire.HelloReports):
		return kindReports
	case wire.HasHelloFlag(hello, wire.HelloPrivileged):
		return kindPrivileged
	}
	return kindUndeclared
}

// permitsMessage checks the message type of r. The admin API reads balances as a viewer does.
func (k connectionKind) permitsMessage(r *request) bool {
	if r.handler.isBrokerOnly {
		return k != kindGateway
	}
	return k == kindGateway || k == kindUndeclared || k == kindPrivileged && r.messageType == protocol.TypeGetBalance
}

// credential is the immutable result of verifying a wire.Credential.
type credential struct {
	adminToken string
	verifiedAt time.Time
	// Exactly one of claims and failure is nil.
	claims  *auth.Claims
	failure *protocol.Error
}

// verifyCredential returns the credential that batch starts with, or nil. Only the reader of c may call it.
func (c *connection) verifyCredential(batch *inboundBatch) *credential {
	if c.kind != kindPrivileged {
		return nil
	}
	_, message, _, _ := wire.SplitRequest(batch.requests) // parse has checked the framing.
	if message.Type() != wire.TypeCredential {
		return nil
	}
	var presented wire.Credential
	if failure := message.Decode(&presented); failure != nil {
		return &credential{failure: failure}
	}
	if last := c.lastCredential; last == nil || last.adminToken != presented.AdminToken || batch.arrival.Sub(last.verifiedAt) > credentialCacheDuration {
		claims, failure := c.pipeline.AdminVerifier.VerifyToken(presented.AdminToken)
		c.lastCredential = &credential{presented.AdminToken, batch.arrival, claims, failure}
	}
	return c.lastCredential
}

// authorizeRequest refuses request unless p.decodedBatch may carry it. It replaces
// request.Operator with the subject that this broker has verified.
func (p *proposal) authorizeRequest(request *op.Request) *protocol.Error {
	kind, definition := p.decodedBatch.connection.kind, request.Operation.Definition()
	_, isDeliveries := request.Operation.(*op.ReportDeliveries)
	_, isPlayback := request.Operation.(*op.ReportPlayback)
	isReport := isDeliveries || isPlayback
	switch {
	case definition.Sender != op.SenderBroker:
	case kind == kindPrivileged && !isReport:
		return p.authorizePrivilegedRequest(request)
	case kind == kindReports && isReport:
		*request = op.Request{Operation: request.Operation}
		return nil
	}
	return protocol.Errorf(protocol.CodeForbidden, "operation %s is not permitted on this connection", definition.Name)
}

func (p *proposal) authorizePrivilegedRequest(request *op.Request) *protocol.Error {
	owner, presented, name := p.pipeline, p.decodedBatch.credential, request.Operation.Definition().Name
	switch roles := owner.listPermittedRoles(request.Operation); {
	case len(roles) == 0:
		request.Operator = ""
	case presented == nil:
		return protocol.Errorf(protocol.CodeForbidden, "operation %s needs an admin token with one of the roles %v", name, roles)
	case presented.failure != nil:
		// The sender has accepted the token, so it has just expired or this broker's admin keys
		// differ. A final refusal would deny the effect of an earlier attempt.
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d does not accept the admin token: %s", owner.BrokerID, presented.failure.Message)
	case !slices.ContainsFunc(roles, presented.claims.HasRole):
		return protocol.Errorf(protocol.CodeForbidden, "operation %s needs one of the roles %v, but the token of %q has %v",
			name, roles, presented.claims.Subject, presented.claims.Roles)
	default:
		request.Operator = presented.claims.Subject
	}
	return nil
}

var (
	billingRoles  = []auth.Role{auth.RoleBilling}
	operatorRoles = []auth.Role{auth.RoleOperator}
	freezeRoles   = []auth.Role{auth.RoleFreeze, auth.RoleBilling}
	// decisionRoles have routes that store their outcomes.
	decisionRoles = []auth.Role{auth.RoleBilling, auth.RoleOperator}
)

// listPermittedRoles returns the roles of which operation needs one, or none if brokers request it by themselves.
func (p *Pipeline) listPermittedRoles(operation op.Operation) []auth.Role {
	switch operation := operation.(type) {
	case *op.Deliver, *op.GetMetadata, *op.GetAccount, *op.GetEntryCount, *op.GetWriteOutcome:
		return nil
	case *op.SetMetadata:
		if p.Settings.IsOwnRecord(operation.Record) {
			return nil
		}
		return operatorRoles
	case *op.DecideWrite:
		return decisionRoles
	case *op.SetFrozen:
		return freezeRoles
	}
	return billingRoles
}
