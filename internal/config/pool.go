package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
)

// PoolIdentity is shared by all gateways of the pool.
var PoolIdentity = Identity{Role: RoleGateway, ID: 0}

// GatewayPool is the [gateway_pool] table. It describes any number of equal
// gateway hosts behind one address, which the file does not list.
type GatewayPool struct {
	// Address is where viewers reach the pool. If it is empty, there is no pool.
	Address string `toml:"address"`
	// Listen and AdminListen are the addresses that each host binds.
	Listen      string `toml:"listen,omitempty"`
	AdminListen string `toml:"admin_listen,omitempty"`
}

// buildNode returns what all hosts of the pool have in common.
func (p GatewayPool) buildNode() Node {
	_, port, _ := net.SplitHostPort(p.Address)
	return Node{Address: p.Address, AdminAddress: cmp.Or(p.AdminListen, ":7201"), listen: cmp.Or(p.Listen, ":"+port)}
}

func (p GatewayPool) validate() (err error) {
	if p == (GatewayPool{}) {
		return nil
	}
	if host, addressErr := parseAddress(p.Address); addressErr != nil || host == "" {
		return fmt.Errorf("gateway_pool.address is %q, expected host:port", p.Address)
	}
	node := p.buildNode()
	for name, address := range map[string]string{"listen": node.listen, "admin_listen": node.AdminAddress} {
		if _, addressErr := parseAddress(address); addressErr != nil {
			err = errors.Join(err, fmt.Errorf("gateway_pool.%s is %q, expected host:port or :port", name, address))
		}
	}
	return err
}

// ListPublicAddresses returns the addresses at which viewers reach gateways.
func (c *Cluster) ListPublicAddresses() []string {
	addresses := []string{c.GatewayPool.Address}
	for _, node := range c.Gateways {
		addresses = append(addresses, node.Address)
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
}
