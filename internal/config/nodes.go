package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// AddNode lists node in the configuration file and issues its certificate.
// Repeating it with the same node has no further effect.
func (c *Cluster) AddNode(role Role, node Node) error {
	identity := Identity{role, node.ID}
	if listed, err := c.FindNode(identity); err != nil {
		c.setNodes(role, append(c.Nodes(role), node))
	} else if listed != node {
		return fmt.Errorf("%v is already listed, with address %s and admin address %s", identity, listed.Address, listed.AdminAddress)
	}
	if err := c.Save(); err != nil {
		return err
	}
	if _, err := os.Stat(c.resolveKeyPath(identity.String() + ".key")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.IssueNodeCertificate(identity)
}

// RemoveNode removes a node from the configuration file, if it is listed.
func (c *Cluster) RemoveNode(identity Identity) error {
	c.setNodes(identity.Role, slices.DeleteFunc(slices.Clone(c.Nodes(identity.Role)), func(node Node) bool { return node.ID == identity.ID }))
	return c.Save()
}

func (c *Cluster) setNodes(role Role, nodes []Node) {
	if role == RoleBroker {
		c.Brokers = nodes
	} else {
		c.Gateways = nodes
	}
}
