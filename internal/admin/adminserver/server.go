// Package adminserver serves the admin API. Every broker runs it.
package adminserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/logwriter"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	readTimeout = time.Minute
	// drainTimeout lets a request reach the end of its retries.
	drainTimeout = ledgerRetryTimeout + router.DefaultTimeout
	// maxConcurrentRequests limits the memory of request bodies. Further requests wait.
	maxConcurrentRequests = 16
	// The server keeps at most maxConnectionCount connections, and one for every
	// descriptorsPerConnection of the open-file limit, which the ledger's files share.
	maxConnectionCount, descriptorsPerConnection = 2048, 4
)

// Backend performs the operations that concern the cluster as a whole.
type Backend interface {
	BillingBackend
	FeedBackend
	IssuanceBackend
	SupportBackend
	// ReadClock returns the time on which the brokers agree or, without one, a time that fits the ledger's date.
	ReadClock() time.Time
	// WaitForTime fails if the broker has only its own clock, without an agreement or a ledger's date.
	WaitForTime(ctx context.Context) *protocol.Error
	// CheckReadiness returns nil, or the reason why the broker is not ready.
	CheckReadiness() error
	GetStatus(ctx context.Context) *admin.Status
	ListSuspects(ctx context.Context) *admin.SuspectList
	RunAudit(ctx context.Context) (*admin.Audit, *protocol.Error)
	GetSettings(ctx context.Context) (*admin.Settings, *protocol.Error)
	// ReplaceSettings stores request if request.Revision is the current revision.
	ReplaceSettings(ctx context.Context, request admin.SettingsRequest) (*admin.Settings, *protocol.Error)
	// PrepareBrokerChange reads the brokers, and returns the function that makes change, or removes the broker if that is nil.
	// The function sets no member if the members have changed since, so it is safe however long it is delayed.
	PrepareBrokerChange(ctx context.Context, id uint16, change *admin.BrokerChange) func() *protocol.Error
	RemoveGatewayHost(ctx context.Context, adminAddress string) *protocol.Error
}

// Router is the part of router.Router that a Server uses.
type Router interface {
	CallAll(ctx context.Context, requests []router.Request) []protocol.RawMessage
}

// Options configures a Server.
type Options struct {
	Cluster *config.Cluster
	// Router must hold a broker's certificate, and send wire.HelloPrivileged.
	Router Router
	// Verifier checks admin tokens.
	Verifier *auth.Verifier
	// Exchanger is nil without a [staff] table.
	Exchanger *auth.Exchanger
	Backend   Backend
	Metrics   prometheus.Gatherer
	BrokerID  uint16
	Logger    *slog.Logger
	// LogOutput is the output of Logger, and receives the audit records. If it is nil, Logger does, and must block
	// until a record is written.
	LogOutput *logwriter.Writer
}

// Server serves the admin API, for all shards, and the broker's monitoring endpoints.
type Server struct {
	options    Options
	accountKey []byte
	mux        *http.ServeMux
	audit      *auditLog
	// slots holds one element for each request in progress.
	slots  chan struct{}
	window sendWindow
	// serving is the context of Serve.
	serving context.Context
	// quotaMutex is held while a request moves quota and uses it.
	quotaMutex sync.Mutex
}

// handler answers an authorized request. It passes the attributes of its write,
// if it has one, to record.recordStart.
type handler func(request *http.Request, record *auditRecord) (any, *protocol.Error)

// route is one operation of the API.
type route struct {
	pattern string
	// roles lists the roles of which a token needs one.
	roles  []auth.Role
	handle handler
}

func (s *Server) listRoutes() []route {
	anyRole := []auth.Role{auth.RoleSupport, auth.RoleFreeze, auth.RoleBilling, auth.RoleOperator}
	accountReaders := []auth.Role{auth.RoleSupport, auth.RoleFreeze, auth.RoleBilling}
	billing, operator := []auth.Role{auth.RoleBilling}, []auth.Role{auth.RoleOperator}
	routes := []route{
		{"GET " + admin.PathStatus, anyRole, s.handleStatus},
		{"POST " + admin.PathAudit, []auth.Role{auth.RoleBilling, auth.RoleOperator}, s.handleAudit},
		{"GET " + admin.PathSettings, anyRole, s.handleGetSettings},
		{"PUT " + admin.PathSettings, operator, s.handlePutSettings},
		{"PUT " + admin.PathBrokers + "{id}", operator, s.handlePutBroker},
		{"DELETE " + admin.PathBrokers + "{id}", operator, s.handleDeleteBroker},
		{"DELETE " + admin.PathGatewayHosts + "{address}", operator, s.handleDeleteGatewayHost},
		{"GET " + admin.PathAccounts + "{account}", accountReaders, s.handleAccount},
		{"GET " + admin.PathAccounts + "{account}/escrow", accountReaders, s.handleEscrow},
		{"GET " + admin.PathAccounts + "{account}/statement", accountReaders, s.handleStatement},
		{"GET " + admin.PathAccounts + "{account}/history", accountReaders, s.handleHistory},
		{"GET " + admin.PathAccounts + "{account}" + admin.TraceSuffix, accountReaders, s.handleTrace},
		{"GET " + admin.PathFreezes, accountReaders, s.handleListFreezes},
		{"GET " + admin.PathSavings, []auth.Role{auth.RoleBilling, auth.RoleOperator}, s.handleSavings},
		{"GET " + admin.PathSuspects, anyRole, s.handleSuspects},
		{"POST " + admin.PathBalances, accountReaders, s.handleBalances},
		{"POST " + admin.PathPeriods + "{period}/close", billing, s.handleClosePeriod},
		{"GET " + admin.PathPeriods + "{period}", billing, s.handleGetPeriod},
		{"GET " + admin.PathPeriods + "{period}/bill-credits", billing, s.handleBillCredits},
		{"GET " + admin.PathIssuance, []auth.Role{auth.RoleBilling, auth.RoleOperator}, s.handleIssuance},
		{"GET " + admin.PathBatches, billing, s.handleListBatches},
		{"GET " + admin.PathBatches + "/{id}", billing, s.handleGetBatch},
		{"POST " + admin.PathBatches + "/{id}/reverse", billing, s.handleReverseBatch},
	}
	for _, write := range admin.WriteRoutes {
		routes = append(routes, route{"POST " + write.Path, write.Roles, s.newWriteHandler(write)})
	}
	return routes
}

// New reads the cluster's account key.
func New(options Options) (*Server, error) {
	accountKey, err := options.Cluster.LoadAccountKey()
	if err != nil {
		return nil, err
	}
	s := &Server{
		options: options, accountKey: accountKey, audit: newAuditLog(&options),
		mux: http.NewServeMux(), slots: make(chan struct{}, maxConcurrentRequests),
	}
	for _, next := range s.listRoutes() {
		s.addRoute(next.pattern, next.roles, s.newJSONResponder(next.handle))
	}
	s.addRoute("GET "+admin.PathEvents, []auth.Role{auth.RoleEvents, auth.RoleBilling}, s.serveEvents)
	s.addAuditedRoute("POST "+admin.PathTokens, s.exchangeToken)
	s.addAuditedRoute("/", s.refuseUnknownRoute)
	s.addFeed()
	s.addMonitoring()
	return s, nil
}

func (s *Server) addMonitoring() {
	httpserver.AddMonitoringRoutes(s.mux, s.options.Metrics, func() (string, error) {
		return "ok", errors.Join(s.options.LogOutput.CheckOutput(), s.options.Backend.CheckReadiness())
	})
	s.mux.HandleFunc("GET /targets", s.serveTargets)
	for name, profile := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		respond := func(writer http.ResponseWriter, request *http.Request, _ *auditRecord) *protocol.Error {
			profile(writer, request)
			return nil
		}
		s.addRoute("GET /debug/pprof/"+name, []auth.Role{auth.RoleOperator}, respond)
	}
}

// Serve serves HTTPS on listener until ctx ends, and then answers the requests
// that it has received.
func (s *Server) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) {
	s.serving = ctx
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveRequest), TLSConfig: tlsConfig, ReadTimeout: readTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	drainer, connectionLimit := httpserver.NewDrainer(server), maxConnectionCount
	if fileLimit, err := filelimit.Read(); err == nil {
		connectionLimit = min(connectionLimit, fileLimit/descriptorsPerConnection)
	}
	httpserver.LimitConnections(server, connectionLimit)
	go func() {
		if err := server.ServeTLS(listener, "", ""); ctx.Err() == nil {
			s.options.Logger.Error("admin server stopped", "error", err)
		}
	}()
	<-ctx.Done()
	drainer.Drain(listener, drainTimeout)
}
