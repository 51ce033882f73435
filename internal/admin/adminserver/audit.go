package adminserver

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/logwriter"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// An erasure cannot reach a log. A record therefore has account IDs and digests in place of names and free text, and
// only the code of a failure, whose message may quote the request.

const (
	// maxLoggedItems is the largest request whose items are logged one by one.
	maxLoggedItems = 16
	// maxLoggedTextLength bounds each text that a caller chooses, in characters.
	maxLoggedTextLength = 256
	// pollRecordInterval is the least time between two records of one actor's polls of a route.
	pollRecordInterval = time.Minute
)

// auditLog writes one JSON record for each request of the admin API.
type auditLog struct {
	logger *slog.Logger
	output *logwriter.Writer

	mutex sync.Mutex
	// polls has an element for each actor that a valid token has named, so its size is up to the operator.
	polls map[pollKey]pollCount
}

type pollKey struct{ actor, operation string }

type pollCount struct {
	recordedAt time.Time
	// unrecordedCount is the number of polls since recordedAt.
	unrecordedCount int
}

func newAuditLog(options *Options) *auditLog {
	log := &auditLog{logger: options.Logger, output: options.LogOutput, polls: map[pollKey]pollCount{}}
	if options.LogOutput != nil {
		log.logger = slog.New(slog.NewJSONHandler(options.LogOutput, nil)).With("broker", options.BrokerID)
	}
	return log
}

// countPoll returns the number of polls that a record of this one stands for, or 0 if no record is due.
func (l *auditLog) countPoll(key pollKey) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.polls[key]
	count.unrecordedCount++
	if time.Since(count.recordedAt) < pollRecordInterval {
		l.polls[key] = count
		return 0
	}
	l.polls[key] = pollCount{recordedAt: time.Now()}
	return count.unrecordedCount
}

// auditRecord collects the record of one request.
type auditRecord struct {
	log       *auditLog
	operation string
	// actor is empty unless the signature of the request's token is valid.
	actor      string
	attributes []any
	// isPoll marks an authorized request that a backup repeats for each shard and second.
	isPoll              bool
	hasStarted, isEnded bool
}

// beginRecord returns the record of request, which has matched the pattern of a route.
func (l *auditLog) beginRecord(request *http.Request) *auditRecord {
	r := &auditRecord{log: l, operation: request.Pattern}
	r.addAttributes("request_id", rand.Text(), "remote_address", request.RemoteAddr)
	if callID := request.Header.Get(admin.HeaderCallID); callID != "" {
		r.addAttributes("call_id", truncateText(callID))
	}
	if strings.Contains(request.Pattern, "{") && !strings.Contains(request.Pattern, "{account}") {
		r.addAttributes("path", truncateText(request.URL.Path))
	}
	return r
}

func truncateText(text string) string { return fmt.Sprintf("%.*s", maxLoggedTextLength, text) }

// addAttributes adds pairs of a key and a value, as for package slog.
func (r *auditRecord) addAttributes(attributes ...any) {
	r.attributes = append(r.attributes, attributes...)
}

// addAccounts adds the accounts that a bulk request reads.
func (r *auditRecord) addAccounts(accounts []payword.AccountID) {
	if len(accounts) <= maxLoggedItems {
		r.addAttributes("account_ids", accounts)
		return
	}
	digest := sha256.New()
	for index := range accounts {
		digest.Write(accounts[index][:])
	}
	r.addAttributes("item_count", len(accounts), "first", accounts[0], "last", accounts[len(accounts)-1],
		"digest", hex.EncodeToString(digest.Sum(nil)))
}

// recordStart adds the attributes of a write, and logs them before it starts, so that a crash cannot hide its actor.
func (r *auditRecord) recordStart(attributes ...any) {
	r.hasStarted = true
	r.addAttributes(attributes...)
	r.writeLine("admin write started")
	r.log.output.Flush()
}

// recordOutcome writes the record unless an earlier call has, and returns the failure for the response. After the start
// of a write, it replaces each retryable code with protocol.CodeUnknown, because an earlier step may have had an effect.
func (r *auditRecord) recordOutcome(failure *protocol.Error) *protocol.Error {
	if r.isEnded {
		return failure
	}
	r.isEnded = true
	code := protocol.CodeOK
	if failure != nil {
		if r.hasStarted && failure.Reason.Retryable() {
			failure = protocol.Errorf(protocol.CodeUnknown, "%s", failure.Message)
		}
		code = failure.Reason
	}
	if r.isPoll {
		count := r.log.countPoll(pollKey{r.actor, r.operation})
		if count == 0 {
			return failure
		}
		r.addAttributes("request_count", count)
	}
	r.addAttributes("code", code)
	r.writeLine("admin request")
	return failure
}

func (r *auditRecord) writeLine(message string) {
	r.log.logger.Info(message, append([]any{"actor", r.actor, "operation", r.operation}, r.attributes...)...)
}

// recordingWriter writes the record before the first byte of a successful response, since a stream may never end.
type recordingWriter struct {
	http.ResponseWriter
	record *auditRecord
}

func (w recordingWriter) Write(data []byte) (int, error) {
	_ = w.record.recordOutcome(nil) // It returns its argument.
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w recordingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
