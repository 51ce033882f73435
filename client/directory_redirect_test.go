//go:build !js

package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestDirectoryIsNotFetchedThroughARedirectToHTTP(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the client requested the brokers' keys without TLS")
	}))
	defer plain.Close()
	gateway := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusFound))
	defer gateway.Close()
	_, err := FetchDirectory(gateway.URL, gateway.Client().Transport.(*http.Transport).TLSClientConfig)(t.Context())
	if err == nil || !strings.Contains(err.Error(), "expected an https URL") {
		t.Errorf("the fetch returned %v, expected the refusal of the redirect", err)
	}
}
