package config

import (
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
)

// ListNode adds node to the configuration file.
// Repeating it with the same node has no further effect.
func (c *Cluster) ListNode(role Role, node Node) error {
	identity := Identity{role, node.ID}
	if listed, err := c.FindNode(identity); err != nil {
		c.setNodes(role, append(c.Nodes(role), node))
	} else if listed != node {
		return fmt.Errorf("%v is already listed, with address %s and admin address %s", identity, listed.Address, listed.AdminAddress)
	}
	return c.Save()
}

// RemoveNode removes a node from the configuration file, if it is listed.
func (c *Cluster) RemoveNode(identity Identity) error {
	c.setNodes(identity.Role, slices.DeleteFunc(slices.Clone(c.Nodes(identity.Role)), func(node Node) bool { return node.ID == identity.ID }))
	return c.Save()
}

// ListIdentities returns the nodes that have a certificate.
func (c *Cluster) ListIdentities() (identities []Identity) {
	for _, role := range []Role{RoleBroker, RoleGateway} {
		for _, node := range c.Nodes(role) {
			identities = append(identities, Identity{role, node.ID})
		}
	}
	if c.GatewayPool.Address != "" {
		identities = append(identities, PoolIdentity)
	}
	return identities
}

func (c *Cluster) setNodes(role Role, nodes []Node) {
	if role == RoleBroker {
		c.Brokers = nodes
	} else {
		c.Gateways = nodes
	}
}

// IsLocal reports whether the cluster runs on one machine, with every broker on loopback.
func (c *Cluster) IsLocal() bool {
	return !slices.ContainsFunc(c.Brokers, func(node Node) bool { return !httpserver.IsLoopback(node.Address) })
}
