// Package killswitch delivers a signed rollout order to the gateways, without the ledger.
package killswitch

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

const (
	hostTimeout     = 2 * time.Second
	statusTimeout   = 6 * time.Second
	maxResponseSize = 64 << 10
	// maxClockLead covers every wrong date that an operator's machine may have had. The times only order the commands.
	maxClockLead = 2 * admin.MaxRolloutTimeLead
)

// Outcome says which gateways have stored an order.
type Outcome struct {
	// Confirmed holds admin addresses, and the pool's address if only that has answered.
	Confirmed []string `json:"confirmed"`
	// Failures maps each other admin address to its error.
	Failures map[string]string `json:"failures,omitempty"`
	// IssuedAtMillis is the time of the order, which follows every earlier order and setting.
	IssuedAtMillis int64 `json:"-"`
	// latestMillis is the latest registry.OrderReceipt.LatestMillis.
	latestMillis int64
}

// SendOrder signs an order with the cluster's admin key, and sends it to every gateway that the
// configuration, a broker or another gateway names.
func SendOrder(ctx context.Context, cluster *config.Cluster, client *adminclient.Client, maxPercent uint8, issuedAtMillis int64) (*Outcome, error) {
	issuer, issuerErr := cluster.LoadAdminIssuer()
	adminTLS, adminErr := cluster.LoadAdminTLS()
	viewerTLS, viewerErr := cluster.LoadViewerTLS()
	if err := errors.Join(issuerErr, adminErr, viewerErr); err != nil {
		return nil, fmt.Errorf("no order can be signed and sent: %w", err)
	}
	viewerTLS.MinVersion = tls.VersionTLS12
	for isFirstAttempt := true; ; isFirstAttempt = false {
		order := auth.RolloutOrder{MaxPercent: maxPercent, IssuedAtMillis: issuedAtMillis, Actor: adminclient.GetLocalActor()}
		token, err := issuer.SignRolloutOrder(order)
		if err != nil {
			return nil, err
		}
		d := &delivery{adminTLS: adminTLS, isStarted: map[string]bool{}, outcome: Outcome{IssuedAtMillis: issuedAtMillis, Failures: map[string]string{}}}
		d.body, _ = json.Marshal(registry.OrderRequest{Order: token}) // A string always encodes.
		d.sendToAll(ctx, cluster, client, viewerTLS)
		if d.outcome.latestMillis <= issuedAtMillis || !isFirstAttempt {
			return &d.outcome, nil
		}
		// The clock of an earlier order or setting was ahead of this one.
		issuedAtMillis = d.outcome.latestMillis + 1
	}
}

// delivery sends one order to each host once.
type delivery struct {
	adminTLS *tls.Config
	body     []byte
	requests sync.WaitGroup

	mutex     sync.Mutex
	isStarted map[string]bool
	outcome   Outcome
}

func (d *delivery) sendToAll(ctx context.Context, cluster *config.Cluster, client *adminclient.Client, viewerTLS *tls.Config) {
	for _, node := range cluster.Gateways {
		d.startHost(ctx, node.ID, node.AdminAddress)
	}
	poolAddress, hasPoolConfirmed := cluster.GatewayPool.Address, false
	if poolAddress != "" {
		query, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		d.requests.Go(func() {
			if status, err := client.GetStatus(query); err == nil {
				for _, host := range status.Gateways {
					if host.IsInPool() {
						d.startHost(ctx, host.ID, host.AdminAddress)
					}
				}
			}
		})
		hasPoolConfirmed = d.postOrder(ctx, poolAddress, viewerTLS) == nil
	}
	if d.requests.Wait(); hasPoolConfirmed && len(d.outcome.Confirmed) == 0 {
		d.outcome.Confirmed = []string{poolAddress}
	}
	slices.Sort(d.outcome.Confirmed)
}

func (d *delivery) startHost(ctx context.Context, id uint16, adminAddress string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStarted[adminAddress] {
		return
	}
	d.isStarted[adminAddress] = true
	d.requests.Go(func() {
		settings := d.adminTLS.Clone()
		settings.ServerName = config.Identity{Role: config.RoleGateway, ID: id}.FormatServerName()
		err := d.postOrder(ctx, adminAddress, settings)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if err != nil {
			d.outcome.Failures[adminAddress] = err.Error()
		} else {
			d.outcome.Confirmed = append(d.outcome.Confirmed, adminAddress)
		}
	})
}

// postOrder also starts the hosts that the receipt names.
func (d *delivery) postOrder(ctx context.Context, address string, settings *tls.Config) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+registry.OrderPath, bytes.NewReader(d.body))
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: hostTimeout, Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %.200q", response.StatusCode, bytes.TrimSpace(body))
	}
	var receipt registry.OrderReceipt
	if err := errors.Join(err, json.Unmarshal(body, &receipt)); err != nil {
		return err
	}
	for _, peer := range receipt.Peers {
		d.startHost(ctx, config.PoolIdentity.ID, peer.AdminAddress)
	}
	// A compromised gateway must not obtain an order that nothing can follow.
	if lead := time.Until(time.UnixMilli(receipt.LatestMillis)); lead > maxClockLead {
		return fmt.Errorf("the host's latest order or setting is %v ahead of this clock, maximum %v", lead.Round(time.Second), maxClockLead)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.outcome.latestMillis = max(d.outcome.latestMillis, receipt.LatestMillis)
	return nil
}
