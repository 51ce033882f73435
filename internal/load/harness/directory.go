package harness

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

// drawGatewayAddress stands for the name servers, which spread viewers over the hosts.
func (g *generator) drawGatewayAddress() string {
	addresses := g.Cluster.ListPublicAddresses()
	return addresses[rand.N(len(addresses))]
}

// newDirectorySource returns what a shipped viewer calls once its configured address has
// failed. It makes the request of client.FetchDirectory, but on the viewer's simulated path.
func (g *generator) newDirectorySource(dialer *client.TLSDialer) client.DirectorySource {
	return func(ctx context.Context) (*client.Directory, error) {
		url := "https://" + g.drawGatewayAddress() + protocol.BinaryDirectoryPath
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		response, err := (&http.Transport{TLSClientConfig: dialer.TLS, DialContext: dialer.DialTCP, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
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
