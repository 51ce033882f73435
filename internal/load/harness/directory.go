package harness

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

// newDirectorySource returns what a shipped viewer derives from its gateway URL. It makes
// the request of client.FetchDirectory, but on the viewer's simulated path.
func (g *generator) newDirectorySource(dialer *client.TLSDialer) client.DirectorySource {
	// The draw stands for the name servers, which spread viewers over the hosts.
	addresses := g.Cluster.ListPublicAddresses()
	url := "https://" + addresses[rand.N(len(addresses))] + protocol.BinaryDirectoryPath
	return func(ctx context.Context) (*client.Directory, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		response, err := (&http.Transport{TLSClientConfig: dialer.TLS, DialContext: dialer.DialTCP, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			url = "https://" + addresses[rand.N(len(addresses))] + protocol.BinaryDirectoryPath
			return nil, err
		}
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		return client.DecodeDirectory(data)
	}
}
