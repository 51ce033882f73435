package control

import (
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/protocol"
)

// GetSettings implements adminserver.Backend.
func (c *Service) GetSettings(ctx context.Context) (*admin.Settings, *protocol.Error) {
	current, failure := c.Settings.Read(ctx)
	if failure != nil {
		return nil, failure
	}
	settings := current.Settings
	settings.RolloutLimit = c.gateways.findRolloutLimit(&settings)
	return &settings, nil
}

// ReplaceSettings implements adminserver.Backend.
func (c *Service) ReplaceSettings(ctx context.Context, next admin.SettingsRequest) (*admin.Settings, *protocol.Error) {
	next.RolloutLimit = nil
	stored, failure := c.Settings.Replace(ctx, next, c.gateways.getOrder, c.checkKeyChange)
	if stored != nil {
		stored.RolloutLimit = c.gateways.findRolloutLimit(stored)
	}
	return stored, failure
}

// checkKeyChange refuses a key that a broker lacks, and the use of a key that
// viewers have not been told about.
func (c *Service) checkKeyChange(ctx context.Context, current, next *admin.Settings) *protocol.Error {
	if !current.HasKey(next.KeyID) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "key_id %d must be in public_keys of an earlier revision", next.KeyID)
	}
	for _, key := range next.PublicKeys {
		if containsKey(current.PublicKeys, key) {
			continue
		}
		for _, answer := range c.describeBrokers(ctx) {
			if answer.err != nil {
				return protocol.Errorf(protocol.CodeUnavailable, "keys of broker %d cannot be checked: %v", answer.node.ID, answer.err)
			}
			if !containsKey(answer.result.PublicKeys, key) {
				return protocol.Errorf(protocol.CodeInvalidArgument, "key %d is not installed on broker %d", key.ID, answer.node.ID)
			}
		}
	}
	return nil
}

func containsKey(keys []protocol.PublicKey, expected protocol.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key protocol.PublicKey) bool { return key.ID == expected.ID && key.Key.Equal(expected.Key) })
}
