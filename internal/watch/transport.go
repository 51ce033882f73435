package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

// warningInterval is the least time between two warnings of one kind.
const warningInterval = time.Minute

// ParseICEServers decodes a JSON array of RTCIceServer objects, as TURN providers issue them.
func ParseICEServers(data []byte) (servers []webrtc.ICEServer, err error) {
	var entries []struct {
		URLs                 json.RawMessage
		Username, Credential string
	}
	if err := json.Unmarshal(manifest.TrimByteOrderMark(data), &entries); err != nil {
		return nil, fmt.Errorf(`ICE servers are not of the form [{"urls": [...], "username": "...", "credential": "..."}]: %w`, err)
	}
	for index, entry := range entries {
		server := webrtc.ICEServer{URLs: []string{""}, Username: entry.Username, Credential: entry.Credential}
		if json.Unmarshal(entry.URLs, &server.URLs[0]) != nil && json.Unmarshal(entry.URLs, &server.URLs) != nil {
			return nil, fmt.Errorf("urls of ICE server %d is neither a string nor an array of strings", index)
		}
		servers = append(servers, server)
	}
	return servers, nil
}

// serverLoader supplies the application's ICE servers, whose TURN credentials can change.
type serverLoader struct {
	load     func() ([]webrtc.ICEServer, error)
	logger   *slog.Logger
	warnings rate.Sometimes

	mutex sync.Mutex
	// servers are the last valid ones.
	servers []webrtc.ICEServer
}

// NewTransport returns a WebRTC transport that calls loadServers for config.ICEServers
// before each connection. It logs a warning when the servers or the network fail it.
func NewTransport(config webrtc.Config, loadServers func() ([]webrtc.ICEServer, error), logger *slog.Logger) (peer.Transport, error) {
	loader := &serverLoader{load: loadServers, logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
	config.LoadICEServers, config.ReportProblem = loader.loadServers, newProblemLogger(logger)
	return webrtc.New(config), loader.renewLocked()
}

func (l *serverLoader) loadServers(context.Context) ([]webrtc.ICEServer, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.renewLocked(); err != nil {
		l.warnings.Do(func() { l.logger.Warn("the previous ICE servers stay in use", "error", err) })
	}
	return l.servers, nil
}

func (l *serverLoader) renewLocked() error {
	servers, err := l.load()
	if err != nil || reflect.DeepEqual(servers, l.servers) {
		return err
	}
	if err = webrtc.New(webrtc.Config{ICEServers: servers}).Validate(); err == nil {
		l.servers = servers
	}
	return err
}

// newProblemLogger limits the warnings of each kind separately, so that a frequent one hides no other.
func newProblemLogger(logger *slog.Logger) func(error) {
	warnings := map[error]*rate.Sometimes{}
	for _, kind := range []error{webrtc.ErrSTUNUnreachable, webrtc.ErrNoRelay, webrtc.ErrNoCandidate, webrtc.ErrNoRoute} {
		warnings[kind] = &rate.Sometimes{Interval: warningInterval}
	}
	return func(problem error) {
		for kind, limit := range warnings {
			if errors.Is(problem, kind) {
				limit.Do(func() { logger.Warn("connections to other viewers are impaired", "error", problem) })
			}
		}
	}
}
