// Package httpjson reads and writes the JSON bodies of chunkpay's HTTP APIs.
package httpjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/novellastream/chunkpay/protocol"
)

// ReadBearerToken returns the token of the Authorization header.
func ReadBearerToken(request *http.Request) (string, *protocol.Error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", protocol.Errorf(protocol.CodeUnauthenticated, `header "Authorization: Bearer TOKEN" is missing`)
	}
	return token, nil
}

// maxCommaCount bounds the list elements of ReadBody. One of 2 bytes can allocate a whole struct.
const maxCommaCount = 2048

// ReadBody decodes a body of at most limit bytes into value. It refuses unknown fields.
func ReadBody(request *http.Request, limit int64, value any) *protocol.Error {
	data, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, limit))
	if err != nil {
		return classifyBodyError(err, limit)
	}
	if count := bytes.Count(data, []byte(",")); count > maxCommaCount {
		return protocol.Errorf(protocol.CodeTooLarge, "request body has %d commas, maximum %d", count, maxCommaCount)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(value); err == nil {
		if _, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = errors.New("data follows the JSON value")
		}
	}
	return classifyBodyError(err, limit)
}

// ReadStrictBody is ReadBody for a request that moves money or changes the cluster.
// It also refuses invalid UTF-8, repeated names, and the absence of a field whose
// tag has neither omitempty nor omitzero.
func ReadStrictBody(request *http.Request, limit int64, value any) *protocol.Error {
	data, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, limit))
	if err == nil {
		err = checkStrictly(data, reflect.TypeOf(value))
	}
	if err == nil {
		err = jsonv1.Unmarshal(data, value)
	}
	return classifyBodyError(err, limit)
}

func classifyBodyError(err error, limit int64) *protocol.Error {
	if err == nil {
		return nil
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return protocol.Errorf(protocol.CodeTooLarge, "request body exceeds %d bytes", limit)
	}
	return protocol.Errorf(protocol.CodeMalformed, "request body: %v", err)
}

// WriteResponse writes failure with the status of its code or, if failure is
// nil, value with status 200.
func WriteResponse(writer http.ResponseWriter, value any, failure *protocol.Error) {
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
func FindStatus(code protocol.Code) int {
	switch code {
	case protocol.CodeOK:
		return http.StatusOK
	case protocol.CodeUnknown:
		return http.StatusGatewayTimeout
	case protocol.CodeRateLimited:
		return http.StatusTooManyRequests
	case protocol.CodeUnauthenticated, protocol.CodeLoginExpired:
		return http.StatusUnauthorized
	case protocol.CodeMalformed, protocol.CodeInvalidArgument, protocol.CodeUnsupportedVersion:
		return http.StatusBadRequest
	case protocol.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.CodeForbidden, protocol.CodeFrozen:
		return http.StatusForbidden
	case protocol.CodeNotFound:
		return http.StatusNotFound
	default:
	}
	if code.Retryable() {
		return http.StatusServiceUnavailable
	}
	return http.StatusConflict
}
