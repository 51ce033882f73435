package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

// exchangeToken needs neither the ledger nor an agreed time, since an operator logs in to repair those.
func (s *Server) exchangeToken(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
	if s.options.Exchanger == nil {
		// The code is retryable, because the other brokers may already have been restarted with the table.
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d was started without a [staff] table in %s",
			s.options.BrokerID, config.FileName)
	}
	identityToken, failure := httpjson.ReadBearerToken(request)
	if failure != nil {
		return failure
	}
	grant, failure := s.options.Exchanger.ExchangeToken(identityToken)
	record.actor = grant.Actor
	if failure == nil {
		failure = s.checkCallerRestore(request.Header.Get(admin.HeaderRestore))
	}
	if failure == nil {
		failure = s.checkRecordable()
	}
	if failure != nil {
		return failure
	}
	record.addAttributes("groups", grant.Groups, "roles", grant.Roles)
	httpjson.WriteResponse(writer, admin.StaffToken{
		Token: grant.Token, Actor: grant.Actor, Roles: grant.Roles, LifetimeSeconds: int64(grant.Lifetime.Seconds()),
	}, nil)
	return nil
}

// checkCallerRestore keeps a broker that has missed a restore from issuing a token, with which it would acknowledge writes.
func (s *Server) checkCallerRestore(text string) *protocol.Error {
	known, err := config.ParseRestore(text)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "header %s is %.80q, expected GENERATION-ID or none", admin.HeaderRestore, text)
	}
	switch own := s.options.Cluster.Restore; {
	case text == "" || own == known:
		return nil
	case own.Compare(known) == config.EarlierRestore:
		return protocol.Errorf(protocol.CodeUnauthenticated, "the caller knows restore %v, and the cluster has had restore %v since. "+
			"Get the current %s from an operator", known, own, config.FileName)
	default:
		return protocol.Errorf(protocol.CodeUnavailable, "the caller knows restore %v, and this broker has restore %v. "+
			"Stop the broker if it has missed that restore", known, own)
	}
}
