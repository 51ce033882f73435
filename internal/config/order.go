package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// orderName is the operator's file with the last rollout order that the ledger has not taken, without its token.
const orderName = "rollout-order.json"

// RecordRolloutOrder keeps an order for [Cluster.AttachRolloutOrder].
func (c *Cluster) RecordRolloutOrder(maxPercent uint8, issuedAtMillis int64) error {
	data, _ := json.Marshal(auth.RolloutOrder{MaxPercent: maxPercent, IssuedAtMillis: issuedAtMillis}) // No field can fail to encode.
	return c.KeyFiles().ReplaceFile(orderName, data)
}

// AttachRolloutOrder signs any recorded order with the current admin key, and adds it to the admin key set. The brokers
// thus receive it with the file that invalidates its earlier signature. A later setting of the rollout lifts it as usual.
func (c *Cluster) AttachRolloutOrder() error {
	files := c.KeyFiles()
	data, err := os.ReadFile(files.ResolvePath(orderName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var order auth.RolloutOrder
	if err = errors.Join(err, json.Unmarshal(data, &order)); err != nil {
		return fmt.Errorf("%s: %w", files.ResolvePath(orderName), err)
	}
	issuer, issuerErr := c.LoadAdminIssuer()
	keySet, err := os.ReadFile(files.ResolvePath(keystore.AdminKeySetName))
	if err := errors.Join(issuerErr, err); err != nil {
		return err
	}
	if keySet, err = issuer.AttachRolloutOrder(keySet, order); err != nil {
		return err
	}
	return files.ReplaceFile(keystore.AdminKeySetName, keySet)
}
