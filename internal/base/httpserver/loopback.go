package httpserver

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// IsLoopback reports whether address, with or without a port, names this host's
// loopback interface.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// RestrictToLoopback refuses a request unless it comes from this host and
// addresses it by a loopback name. The second condition stops a web page whose
// own name was made to resolve to 127.0.0.1.
func RestrictToLoopback(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !IsLoopback(request.RemoteAddr) || !IsLoopback(request.Host) {
			http.Error(writer, fmt.Sprintf("%s is served on loopback only; the request is from %s for host %q", request.URL.Path, request.RemoteAddr, request.Host), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
