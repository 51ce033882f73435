package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/pion/stun/v4"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	readyTimeout  = 2 * time.Minute
	probeTimeout  = 2 * time.Second
	probeInterval = 25 * time.Millisecond
)

// WaitUntilReady waits until each of the given nodes serves requests. It fails
// early if any node crashes.
func (c *Cluster) WaitUntilReady(ctx context.Context, identities ...config.Identity) error {
	settings, err := c.Config.LoadAdminTLS()
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: settings}}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, identity := range identities {
		for probeErr := c.probeNode(client, identity); probeErr != nil; probeErr = c.probeNode(client, identity) {
			if err := c.Err(); err != nil {
				return err
			}
			if err := sleep.For(ctx, probeInterval); err != nil {
				return fmt.Errorf("wait for %v (%w): %w", identity, probeErr, err)
			}
		}
	}
	return c.Err()
}

func (c *Cluster) probeNode(client *http.Client, identity config.Identity) error {
	if identity == STUN {
		return probeSTUN(c.Config.STUN.ListListenAddresses()[0])
	}
	if identity == Origin {
		connection, err := net.DialTimeout("tcp", c.Config.Origin.Address, probeTimeout)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	node, err := c.Config.FindNode(identity)
	if err != nil {
		return err
	}
	response, err := client.Get("https://" + node.AdminAddress + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return err
}

// probeSTUN waits for the reply to one binding request. An address without a host stands for loopback.
func probeSTUN(address string) error {
	connection, err := net.Dial("udp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return err
	}
	if _, err := stun.MustBuild(stun.TransactionID, stun.BindingRequest).WriteTo(connection); err != nil {
		return err
	}
	_, err = stun.New().ReadFrom(connection)
	return err
}
