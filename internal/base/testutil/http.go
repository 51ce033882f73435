package testutil

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
)

// FetchText returns the body at url, from a new connection. A status other than 200 is an error.
func FetchText(settings *tls.Config, url string) (string, error) {
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return string(body), err
}
