package control

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	hostsFileName    = "gateway-hosts.json"
	orderFileName    = "rollout-order.jwt"
	registryInterval = time.Second
)

// gatewayRegistry is what a broker exchanges with gateway hosts. It implements registry.Broker.
type gatewayRegistry struct {
	registry.Table
	cluster         *config.Cluster
	logger          *slog.Logger
	settings        *settings.Store
	path, orderPath string
	adminKeySet     *reload.Value[[]byte]

	mutex sync.Mutex
	// order is the latest that any host has reported.
	order auth.RolloutOrder
}

func (g *gatewayRegistry) open(dataDirectory string) (err error) {
	g.path, g.orderPath = filepath.Join(dataDirectory, hostsFileName), filepath.Join(dataDirectory, orderFileName)
	if err := g.Load(g.path); err != nil {
		g.logger.Warn("the list of gateway hosts cannot be read, and starts empty", "path", g.path, "error", err)
	}
	g.adminKeySet, err = reload.New(func() ([]byte, error) {
		keySet, err := os.ReadFile(g.cluster.KeyFiles().ResolvePath(keystore.AdminKeySetName))
		if err == nil && !json.Valid(keySet) {
			err = fmt.Errorf("%s is not valid JSON", keystore.AdminKeySetName)
		}
		return keySet, err
	})
	if token, readErr := os.ReadFile(g.orderPath); err == nil && readErr == nil {
		g.ReceiveOrder(string(token))
	}
	if err == nil {
		g.receiveAttachedOrder()
	}
	return err
}

// receiveAttachedOrder takes the order that a rotation of the admin key has signed again.
func (g *gatewayRegistry) receiveAttachedOrder() {
	if token := auth.FindAttachedOrder(g.adminKeySet.Get()); token != "" {
		g.ReceiveOrder(token)
	}
}

func (g *gatewayRegistry) getOrder() auth.RolloutOrder {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.order
}

// ReceiveOrder implements registry.Broker.
func (g *gatewayRegistry) ReceiveOrder(token string) {
	if token == g.getOrder().Token {
		return
	}
	keySet, clusterID := g.adminKeySet.Get(), g.cluster.ID
	order, err := auth.VerifyRolloutOrder(keySet, clusterID, token)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil || order.IssuedAtMillis < g.order.IssuedAtMillis {
		return
	}
	// A new signature replaces one whose key has been retired, which no host would accept.
	if _, storedErr := auth.VerifyRolloutOrder(keySet, clusterID, g.order.Token); order.IssuedAtMillis > g.order.IssuedAtMillis || storedErr != nil {
		g.order = order
	}
}

// BuildNotice implements registry.Broker.
func (g *gatewayRegistry) BuildNotice() registry.Notice {
	notice := registry.Notice{Peers: g.ListPeers(), AdminKeySet: g.adminKeySet.Get(), Order: g.getOrder().Token}
	if settings := g.settings.GetActive(); settings != nil {
		notice.Rollout = registry.RolloutSetting{SetAtMillis: settings.RolloutSetAtMillis, MetadataRevision: settings.Stamp}
	}
	return notice
}

// findRolloutLimit returns the limit of an order that lowers the rollout of settings, or nil.
func (g *gatewayRegistry) findRolloutLimit(settings *admin.Settings) *uint8 {
	if order := g.getOrder(); order.IssuedAtMillis > settings.RolloutSetAtMillis && order.MaxPercent < settings.RolloutPercent {
		return &order.MaxPercent
	}
	return nil
}

// run saves the hosts and the order until ctx ends.
func (g *gatewayRegistry) run(ctx context.Context) {
	for savedToken := ""; ctx.Err() == nil; {
		_ = pacing.WaitForAlignedTime(ctx, registryInterval) // They are saved once more after ctx has ended.
		g.receiveAttachedOrder()
		err := g.Save(g.path)
		if token := g.getOrder().Token; err == nil && token != savedToken {
			if err = durable.WriteFile(g.orderPath, []byte(token)); err == nil {
				savedToken = token
			}
		}
		if err != nil {
			g.logger.Warn("the registry of gateway hosts cannot be saved", "error", err)
		}
	}
}

var removeGatewayHostMethod = defineControlMethod("ForgetGatewayHost", func(_ context.Context, c *Service, host registry.Host) struct{} {
	c.gateways.RecordStop(host)
	return struct{}{}
})

// gatewayRemover removes a gateway host from the registries of all brokers.
type gatewayRemover struct {
	brokerID uint16
	members  *memberDirectory
	status   *statusReporter
}

// RemoveGatewayHost implements adminserver.Backend.
func (r *gatewayRemover) RemoveGatewayHost(ctx context.Context, adminAddress string) *protocol.Error {
	status := r.status.GetStatus(ctx)
	hosts := status.Gateways
	index := slices.IndexFunc(hosts, func(host registry.Host) bool { return host.AdminAddress == adminAddress })
	if index < 0 && status.Shards[0].Leader == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d knows no gateway host with the admin address %q, but may be cut off from the others", r.brokerID, adminAddress)
	} else if index < 0 {
		return protocol.Errorf(protocol.CodeNotFound, "no gateway host has the admin address %q", adminAddress)
	}
	for _, answer := range removeGatewayHostMethod.callEach(ctx, r.members, r.members.listMembers(), hosts[index]) {
		// The latest record of any broker counts.
		if answer.err == nil {
			return nil
		}
	}
	return protocol.Errorf(protocol.CodeUnavailable, "no broker has recorded the removal of %q", adminAddress)
}
