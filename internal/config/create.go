package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/auth"
)

// Create gives the cluster an ID and writes its keys, certificates and
// configuration to directory, which must not hold a cluster.
func (c *Cluster) Create(directory string) (err error) {
	c.ID = rand.Text()[:16]
	if err := c.validate(nil); err != nil {
		return err
	}
	if c.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.OriginDirectory(), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(c.ResolvePath(keyDirectory), 0o700); err != nil {
		return fmt.Errorf("create a cluster in %s: %w", directory, err)
	}
	errs := []error{
		c.createAuthority(authorityKeyName), c.issuePublicCertificate(), c.CreateLedgerKey(1),
		c.createTokenKey(loginKeyName), c.createTokenKey(adminKeyName), c.createPublisherKey(),
	}
	for _, name := range []string{accountKeyName, ticketKeyName} {
		_, err := c.createSecret(name, secretSize)
		errs = append(errs, err)
	}
	for _, identity := range c.listIdentities() {
		errs = append(errs, c.IssueNodeCertificate(identity))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return c.Save()
}

func (c *Cluster) createSigningKey(name string) (ed25519.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return publicKey, c.writePrivateKey(name, privateKey)
}

func (c *Cluster) createTokenKey(name string) error {
	publicKey, err := c.createSigningKey(name)
	if err != nil {
		return err
	}
	keySet, err := auth.MarshalKeySet(publicKey)
	if err != nil {
		return err
	}
	return c.writeKeyFile(name+".jwks", keySet)
}

func (c *Cluster) createPublisherKey() error {
	publicKey, err := c.createSigningKey(publisherKeyName)
	if err != nil {
		return err
	}
	return c.writePublicKey(publisherKeyName, publicKey)
}
