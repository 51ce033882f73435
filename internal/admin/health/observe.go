package health

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/bundle"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/protocol"
)

// deadHostSilence is the time of three heartbeats.
const deadHostSilence = 15 * time.Second

// observation is what the cluster has answered at one time.
type observation struct {
	clusterID string
	startTime time.Time
	// status is nil if statusErr is set.
	status    *admin.Status
	statusErr error
	// viewFailures has, by admin address, the brokers that have not returned a status.
	viewFailures map[string]error
	// hosts holds the latest registrations that a broker has listed.
	hosts             []registry.Host
	brokers, gateways []*probe
	// acceptsLostHistory is Monitor.AcceptsLostHistory.
	acceptsLostHistory bool
	// keyUploadErr says why the bucket lacks the keys of the cluster directory.
	keyUploadErr error
	// These are nil if the configuration names no such thing.
	pool, origin, backup *probe
}

// observeCluster asks every node. knownHosts applies if no broker answers.
func observeCluster(ctx context.Context, cluster *config.Cluster, client *adminclient.Client, knownHosts []registry.Host) (*observation, error) {
	adminTLS, adminErr := cluster.LoadAdminTLS()
	viewerTLS, viewerErr := cluster.LoadViewerTLS()
	if err := errors.Join(adminErr, viewerErr); err != nil {
		return nil, err
	}
	o := &observation{clusterID: cluster.ID, startTime: time.Now(), hosts: knownHosts, viewFailures: map[string]error{}}
	var probes sync.WaitGroup
	defer probes.Wait()
	startProbe := func(name, address string, settings *tls.Config, send func(prober) error) *probe {
		result := &probe{name: name, address: address}
		probes.Go(func() { runProbe(ctx, result, settings, send) })
		return result
	}
	startNodeProbe := func(name string, identity config.Identity, address string) *probe {
		settings := adminTLS.Clone()
		settings.ServerName = identity.FormatServerName()
		return startProbe(name, address, settings, func(p prober) error { return p.scrapeNode("https://" + address) })
	}
	for role, results := range map[config.Role]*[]*probe{config.RoleBroker: &o.brokers, config.RoleGateway: &o.gateways} {
		for _, node := range cluster.Nodes(role) {
			identity := config.Identity{Role: role, ID: node.ID}
			result := startNodeProbe(identity.String(), identity, node.AdminAddress)
			result.zone, *results = node.Zone, append(*results, result)
		}
	}
	// Browsers accept TLS 1.2, and so may a CDN or a proxy.
	viewerTLS.MinVersion = tls.VersionTLS12
	if address := cluster.GatewayPool.Address; address != "" {
		o.pool = startProbe("public address", address, viewerTLS, func(p prober) error {
			return p.checkURL("https://"+address+protocol.DirectoryPath, http.StatusMultipleChoices)
		})
	}
	if url := findOriginURL(cluster); url != "" {
		o.origin = startProbe("origin", url, viewerTLS, func(p prober) error { return p.checkURL(url, http.StatusInternalServerError) })
	}
	o.keyUploadErr = bundle.CheckUpload(cluster)
	if address := cluster.Monitoring.BackupAddress; address != "" {
		o.backup = startProbe("backup", address, nil, func(p prober) error { return p.scrapeNode("http://" + address) })
	}

	views := client.ListStatusViews(ctx)
	if o.status = views[0].Status; o.status != nil {
		o.hosts = slices.Clone(o.status.Gateways)
	} else {
		o.statusErr = views[0].Failure
	}
	for _, view := range views {
		if view.Failure != nil {
			o.viewFailures[view.AdminAddress] = view.Failure
		}
	}
	slices.SortStableFunc(o.hosts, func(a, b registry.Host) int { return cmp.Compare(a.Name, b.Name) })
	for _, host := range o.hosts {
		identity := config.Identity{Role: config.RoleGateway, ID: host.ID}
		if _, err := cluster.FindNode(identity); !host.Stopped && (identity == config.PoolIdentity || err != nil) {
			result := startNodeProbe(formatHostName(host, o.hosts), identity, host.AdminAddress)
			result.zone, result.isDead = host.Zone, host.SilentMillis > deadHostSilence.Milliseconds()
			o.gateways = append(o.gateways, result)
		}
	}
	return o, nil
}

// formatHostName adds the address to a name that several hosts have.
func formatHostName(host registry.Host, hosts []registry.Host) string {
	if slices.ContainsFunc(hosts, func(other registry.Host) bool { return other.Name == host.Name && other != host && !other.Stopped }) {
		return host.Name + " at " + host.AdminAddress
	}
	return cmp.Or(host.Name, host.AdminAddress)
}

// findOriginURL returns "" for a deployed cluster that has left the bundled origin on loopback.
func findOriginURL(cluster *config.Cluster) string {
	if cluster.Monitoring.OriginURL != "" || !cluster.IsLocal() && httpserver.IsLoopback(cluster.Origin.Address) {
		return cluster.Monitoring.OriginURL
	}
	return cluster.OriginURL()
}

// mergeScrapes returns the metrics of all processes of probes.
func mergeScrapes(probes []*probe) scrape {
	merged := scrape{}
	for _, result := range probes {
		maps.Copy(merged, result.metrics)
	}
	return merged
}

func (o *observation) listProbes() []*probe {
	return slices.DeleteFunc(slices.Concat(o.brokers, o.gateways, []*probe{o.pool, o.origin, o.backup}), func(p *probe) bool { return p == nil })
}
