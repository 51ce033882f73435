package harness

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/novellastream/chunkpay/client"
)

// drawGatewayAddress stands for the name servers, which spread viewers over the hosts.
func (g *generator) drawGatewayAddress() string {
	addresses := g.Cluster.ListPublicAddresses()
	return addresses[rand.N(len(addresses))]
}

// lookupHost returns the addresses of name in random order, as a name server that rotates
// its records does. It resolves each name once, since a generator has thousands of viewers.
func (g *generator) lookupHost(ctx context.Context, name string) ([]string, error) {
	cached, isCached := g.hostsByName.Load(name)
	if !isCached {
		resolved, err := net.DefaultResolver.LookupHost(ctx, name)
		if err != nil {
			return nil, err
		}
		cached, _ = g.hostsByName.LoadOrStore(name, resolved)
	}
	hosts := slices.Clone(cached.([]string))
	rand.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	return hosts, nil
}

// findLaterHost returns the host that a client reaches dialCount dials after address, since it
// uses the IP addresses of a name in turn.
func (g *generator) findLaterHost(address string, dialCount int) string {
	addresses := g.Cluster.ListPublicAddresses()
	return addresses[(slices.Index(addresses, address)+dialCount)%len(addresses)]
}

// newDirectorySource returns what a shipped viewer calls once its configured address has failed.
func (g *generator) newDirectorySource(dialer *client.TLSDialer) client.DirectorySource {
	return func(ctx context.Context) (*client.Directory, error) {
		return dialer.FetchDirectory("https://" + g.drawGatewayAddress())(ctx)
	}
}
