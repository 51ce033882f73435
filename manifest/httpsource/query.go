package httpsource

import (
	"errors"
	"net/http"
	"strings"

	"github.com/novellastream/chunkpay/manifest"
)

// sendWithOptionalQuery sends request, and repeats it with or without the query of the
// title's URL if the CDN refuses it. A signature of a directory must go with every file, but
// an object store refuses the signature of a playlist on any other file, even a public one.
// The form that succeeded last is sent first.
func (s *Source) sendWithOptionalQuery(request *http.Request) (*http.Response, error) {
	rest, hasQuery := strings.CutPrefix(request.URL.RawQuery+"&", s.titleURL.RawQuery+"&")
	if !hasQuery || s.titleURL.RawQuery == "" {
		return s.client.Do(request)
	}
	send := func(omitsQuery bool) (*http.Response, error) {
		// The client adds its cookies to the request, so each attempt needs a copy.
		attempt := request.Clone(request.Context())
		if omitsQuery {
			attempt.URL.RawQuery = strings.TrimSuffix(rest, "&")
		}
		return s.client.Do(attempt)
	}
	omitsQuery := s.omitsQuery.Load()
	response, err := send(omitsQuery)
	if err != nil || !isRefusal(response.StatusCode) {
		return response, err
	}
	second, err := send(!omitsQuery)
	// If both forms are refused, the result is that of the URL as given.
	if err == nil && isRefusal(second.StatusCode) && !omitsQuery {
		second.Body.Close()
		return response, nil
	}
	response.Body.Close()
	if err == nil && second.StatusCode < http.StatusBadRequest {
		s.omitsQuery.Store(!omitsQuery)
	}
	return second, err
}

// isRefusal reports whether a CDN may answer a wrong or missing signature with status.
func isRefusal(status int) bool {
	return status == http.StatusBadRequest || errors.Is(manifest.CheckHTTPStatus(status), manifest.ErrForbidden)
}
