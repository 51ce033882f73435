package adminclient

import (
	"fmt"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
)

// sendRequest is httpClient.Do, but takes no answer from a broker that has missed the restore of the configuration.
// Such a broker refuses the request because of its header, unless its release is from before 0.5.0.
func (c *Client) sendRequest(httpClient *http.Client, request *http.Request) (*http.Response, error) {
	if c.override != "" {
		request.Header.Set(admin.HeaderOverride, c.override)
	}
	if c.restore == (config.Restore{}) {
		return httpClient.Do(request)
	}
	request.Header.Set(admin.HeaderRestore, c.restore.String())
	response, err := httpClient.Do(request)
	if err == nil && response.Header.Get(admin.HeaderRestore) == "" {
		response.Body.Close()
		return nil, fmt.Errorf("the response of %s (status %d) has no header %s, so it is not from a broker of restore %v",
			request.URL.Host, response.StatusCode, admin.HeaderRestore, c.restore)
	}
	return response, err
}
