package adminserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// backupTimeout covers the connection to the backup and its first line, which needs no replay.
	backupTimeout = 30 * time.Second
	// eventBufferSize is the most that one write to a reader has, unless a single line is longer.
	eventBufferSize = 64 << 10
	// tokenCheckInterval is how long a stream continues without verifying its token again.
	tokenCheckInterval = time.Second
)

// serveEvents relays the stream of the backup, which has the archive, but verifies no tokens.
func (s *Server) serveEvents(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	follows, followErr := strconv.ParseBool(cmp.Or(query.Get("follow"), "false"))
	switch {
	case err != nil || followErr != nil:
		return protocol.Errorf(protocol.CodeInvalidArgument, "the query is %.80q, expected after=CURSOR and follow=true or false", request.URL.RawQuery)
	case query.Get("after") == "":
		// A reader that has lost its cursor must not get every event again by accident.
		return protocol.Errorf(protocol.CodeInvalidArgument, "the parameter after is missing; pass the cursor of a checkpoint, or start")
	case s.options.Cluster.Events.Address == "":
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d was started without events.address in %s, which names the backup that serves the events",
			s.options.BrokerID, config.FileName)
	}
	record.addAttributes("follow", follows)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	// A stream that follows would otherwise delay the handover of a stopping broker.
	defer context.AfterFunc(s.serving, cancel)()
	stream, failure := s.requestEvents(ctx, url.Values{"after": {query.Get("after")}, "follow": {strconv.FormatBool(follows)}})
	if failure != nil {
		return failure
	}
	defer stream.Close()
	output := &admin.EventWriter{Response: writer}
	token, _ := httpjson.ReadBearerToken(request) // authorizeRequest has read it.
	if failure = s.relayLines(output, stream, token); failure != nil && output.HasStarted {
		admin.WriteEventFailure(output, failure)
		return nil
	}
	return failure
}

func (s *Server) requestEvents(ctx context.Context, query url.Values) (io.ReadCloser, *protocol.Error) {
	cluster := s.options.Cluster
	describeFailure := func(err error) *protocol.Error {
		return protocol.Errorf(protocol.CodeUnavailable, "`chunkpay backup --follow` at %s does not serve the events: %v", cluster.Events.Address, err)
	}
	settings, trustErr := cluster.LoadAdminTLS()
	certificate, err := cluster.KeyFiles().LoadKeyPair(config.Identity{Role: config.RoleBroker, ID: s.options.BrokerID}.String())
	request, requestErr := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+cluster.Events.Address+admin.PathEvents+"?"+query.Encode(), nil)
	if err := errors.Join(trustErr, err, requestErr); err != nil {
		return nil, describeFailure(err)
	}
	settings.ServerName, settings.Certificates = config.BackupServerName, []tls.Certificate{certificate}
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: backupTimeout}).DialContext, TLSClientConfig: settings, DisableKeepAlives: true,
		TLSHandshakeTimeout: backupTimeout, ResponseHeaderTimeout: backupTimeout,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, describeFailure(err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	failure := new(protocol.Error)
	if err := json.NewDecoder(io.LimitReader(response.Body, admin.MaxBodySize)).Decode(failure); err != nil {
		return nil, describeFailure(err)
	}
	return nil, failure
}

// relayLines copies only whole lines, so that a failure can follow as a line of its own. It ends once token is no longer valid.
func (s *Server) relayLines(output io.Writer, input io.Reader, token string) *protocol.Error {
	scanner, checkedAt := bufio.NewScanner(input), time.Now()
	scanner.Buffer(make([]byte, eventBufferSize), admin.MaxBodySize)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if size := bytes.LastIndexByte(data, '\n') + 1; size > 0 {
			return size, data[:size], nil
		}
		return 0, nil, nil
	})
	for scanner.Scan() {
		if time.Since(checkedAt) > tokenCheckInterval {
			if _, failure := s.options.Verifier.VerifyToken(token); failure != nil {
				return failure
			}
			checkedAt = time.Now()
		}
		if _, err := output.Write(scanner.Bytes()); err != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		}
	}
	switch {
	case scanner.Err() == nil:
		return nil
	case s.serving.Err() != nil:
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d is stopping; resume at another", s.options.BrokerID)
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the stream from the backup has ended: %v", scanner.Err())
}
