// Package redirect holds the redirect policy of HTTP clients that fetch keys.
package redirect

import (
	"fmt"
	"net/http"
)

const maxRedirectCount = 10

// RefuseDowngrade is a value for http.Client.CheckRedirect. The default follows a redirect
// from https to http, after which anyone on the network path can supply the response.
func RefuseDowngrade(request *http.Request, previous []*http.Request) error {
	if previous[0].URL.Scheme == "https" && request.URL.Scheme != "https" {
		return fmt.Errorf("redirect to %s, expected an https URL", request.URL.Redacted())
	}
	if len(previous) >= maxRedirectCount {
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	}
	return nil
}
