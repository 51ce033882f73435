package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// PathEvents answers with JSON lines: events, checkpoints and, if the stream fails, one last line of the kind "error".
	PathEvents = "/v1/events"
	// eventWriteTimeout ends the stream of a reader that has stopped, since a stream holds memory on the backup's host.
	eventWriteTimeout = 5 * time.Minute
)

// EventWriter writes the response of PathEvents.
type EventWriter struct {
	Response http.ResponseWriter
	// HasStarted is true once the status is sent, so that a failure needs a line of its own.
	HasStarted bool
}

// Write sends whole lines at once.
func (w *EventWriter) Write(lines []byte) (int, error) {
	if !w.HasStarted {
		w.HasStarted = true
		w.Response.Header().Set("Content-Type", "application/x-ndjson")
		w.Response.Header().Set("Cache-Control", "no-store")
	}
	controller := http.NewResponseController(w.Response)
	if err := controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout)); err != nil {
		return 0, err
	}
	count, err := w.Response.Write(lines)
	if err != nil {
		return count, err
	}
	return count, controller.Flush()
}

// WriteEventFailure writes the line that ends a stream with failure.
func WriteEventFailure(output io.Writer, failure *protocol.Error) {
	// A write fails only if the reader has gone.
	_ = json.NewEncoder(output).Encode(struct {
		Kind    string        `json:"kind"`
		Code    protocol.Code `json:"code"`
		Message string        `json:"message"`
	}{"error", failure.Reason, failure.Message})
}
