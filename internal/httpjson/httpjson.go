// Package httpjson reads and writes the JSON bodies of chunkpay's HTTP APIs.
package httpjson

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/novellastream/chunkpay/internal/wire"
)

// ReadBearerToken returns the token of the Authorization header.
func ReadBearerToken(request *http.Request) (string, *wire.Error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", wire.Errorf(wire.CodeUnauthenticated, `header "Authorization: Bearer TOKEN" is missing`)
	}
	return token, nil
}

// ReadBody decodes a body of at most limit bytes into value. It refuses unknown fields.
func ReadBody(request *http.Request, limit int64, value any) *wire.Error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, limit))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if err == nil {
		if _, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = errors.New("data follows the JSON value")
		}
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return wire.Errorf(wire.CodeTooLarge, "request body exceeds %d bytes", limit)
	}
	return wire.Errorf(wire.CodeMalformed, "request body: %v", err)
}

// WriteResponse writes failure with the status of its code or, if failure is
// nil, value with status 200.
func WriteResponse(writer http.ResponseWriter, value any, failure *wire.Error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	if failure != nil {
		if failure.RetryAfterMillis > 0 {
			writer.Header().Set("Retry-After", strconv.Itoa(int(failure.RetryAfterMillis+999)/1000))
		}
		status := FindStatus(failure.Reason)
		if status == http.StatusUnauthorized {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
		writer.WriteHeader(status)
		value = failure
	}
	// A write fails only if the client has gone.
	_ = json.NewEncoder(writer).Encode(value)
}

// FindStatus returns the HTTP status for code.
func FindStatus(code wire.Code) int {
	switch code {
	case wire.CodeOK:
		return http.StatusOK
	case wire.CodeUnknown:
		return http.StatusGatewayTimeout
	case wire.CodeRateLimited:
		return http.StatusTooManyRequests
	case wire.CodeUnauthenticated, wire.CodeLoginExpired:
		return http.StatusUnauthorized
	case wire.CodeMalformed, wire.CodeInvalidArgument, wire.CodeUnsupportedVersion:
		return http.StatusBadRequest
	case wire.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case wire.CodeForbidden, wire.CodeFrozen:
		return http.StatusForbidden
	case wire.CodeNotFound:
		return http.StatusNotFound
	}
	if code.Retryable() {
		return http.StatusServiceUnavailable
	}
	return http.StatusConflict
}
