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

func (c *Cluster) listIdentities() (identities []Identity) {
	for _, role := range []Role{RoleBroker, RoleGateway} {
		for _, node := range c.Nodes(role) {
			identities = append(identities, Identity{role, node.ID})
		}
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

// RenewCertificate replaces the key and certificate of a node, such as
// "broker-2", or with the name "public" those that gateways show to viewers. The
// name "ticket" replaces the secret of their TLS session tickets. The previous
// files stay, with the suffix ".old".
func (c *Cluster) RenewCertificate(name string) error {
	var issue func() error
	switch name {
	case publicKeyName:
		issue = c.issuePublicCertificate
	case ticketKeyName:
		issue = func() error {
			_, err := c.createSecret(ticketKeyName, secretSize)
			return err
		}
	default:
		identity, err := ParseIdentity(name)
		if err == nil {
			_, err = c.FindNode(identity)
		}
		if err != nil {
			return err
		}
		issue = func() error { return c.IssueNodeCertificate(identity) }
	}
	// Without the authority's key, the files must stay where they are.
	if _, _, err := c.loadIssuingAuthority(); err != nil {
		return err
	}
	for _, extension := range []string{".key", ".crt"} {
		path := c.resolveKeyPath(name + extension)
		if err := os.Rename(path, path+".old"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return issue()
}
