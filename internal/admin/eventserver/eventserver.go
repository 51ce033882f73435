// Package eventserver serves the events of an archive to the brokers, which authorize their readers.
//
// Events are derived by a replay of the archived entries, so that payments cost the brokers nothing for them.
// journal/decisions/event-stream.md has the alternatives.
package eventserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/protocol"
)

// maxStreamCount limits the memory, since a stream that follows holds the state of every shard.
const maxStreamCount = 2

// Listen binds the address of cluster.Events, and accepts only brokers.
func Listen(cluster *config.Cluster) (net.Listener, error) {
	certificate, err := authority.LoadBackupCertificate(cluster)
	if err != nil {
		return nil, err
	}
	trust, err := cluster.LoadAdminTLS()
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", cluster.Events.ListenAddress(), &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: trust.RootCAs, VerifyConnection: requireBroker,
	})
	if err != nil {
		return nil, fmt.Errorf("events.address: %w", err)
	}
	return listener, nil
}

// requireBroker refuses a gateway, whose certificate is from the same authority.
func requireBroker(state tls.ConnectionState) error {
	name := state.PeerCertificates[0].Subject.CommonName
	if identity, err := config.ParseIdentity(name); err != nil || identity.Role != config.RoleBroker {
		return fmt.Errorf("the client's certificate is that of %q, expected that of a broker", name)
	}
	return nil
}

// Serve answers admin.PathEvents on listener until ctx ends. openArchive returns a current view of the archive.
func Serve(ctx context.Context, listener net.Listener, openArchive func() (*archive.Archive, error)) error {
	mux, slots := http.NewServeMux(), make(chan struct{}, maxStreamCount)
	mux.HandleFunc("GET "+admin.PathEvents, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			httpjson.WriteResponse(writer, nil, protocol.Errorf(protocol.CodeOverloaded, "the backup already serves %d streams of events", maxStreamCount))
			return
		}
		output := &admin.EventWriter{Response: writer}
		stream := archive.EventStream{OpenArchive: openArchive, Output: output, Follows: request.FormValue("follow") == "true"}
		switch err := stream.Run(request.Context(), request.FormValue("after")); {
		case err == nil:
		case output.HasStarted:
			admin.WriteEventFailure(output, classifyError(err))
		default:
			httpjson.WriteResponse(writer, nil, classifyError(err))
		}
	})
	return httpserver.Serve(ctx, listener, mux)
}

func classifyError(err error) *protocol.Error {
	code := protocol.CodeUnavailable
	if errors.Is(err, archive.ErrInvalidCursor) {
		code = protocol.CodeInvalidArgument
	} else if errors.Is(err, archive.ErrForeignCursor) {
		code = protocol.CodeConflict
	}
	// protocol.Errorf would shorten the message, which may end with a cursor.
	return &protocol.Error{Reason: code, Message: err.Error()}
}
