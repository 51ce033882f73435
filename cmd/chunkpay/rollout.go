package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/killswitch"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// rolloutLedgerTimeout is the time that the ledger has for a rollout before a signed order is sent.
	rolloutLedgerTimeout = 3 * time.Second
	// rolloutRetryTimeout is the further time for a rollout above 0, which the order may not bring about.
	rolloutRetryTimeout = 15 * time.Second
)

// setRollout stores percent together with changeOthers, which may be nil, and also sends it to the
// gateways as a signed order. That reaches them without a quorum, or while they are cut off.
func setRollout(command *cobra.Command, client *adminclient.Client, percent uint8, changeOthers func(*admin.Settings)) error {
	if percent > 100 {
		return fmt.Errorf("rollout_percent %d exceeds 100", percent)
	}
	cluster, err := loadCluster(command)
	if err != nil {
		return err
	}
	// A token stands for its holder's roles, which the admin key must not widen.
	_, keyErr := cluster.LoadAdminIssuer()
	canSign := keyErr == nil && command.Flag("admin-token").Value.String() == ""
	ctx := command.Context()
	if canSign {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rolloutLedgerTimeout)
		defer cancel()
		client.PreferServingBroker(ctx)
	}
	setAtMillis := time.Now().UnixMilli()
	settings, ledgerErr := storeRollout(ctx, client, percent, &setAtMillis, changeOthers)
	switch refusal, _ := errors.AsType[*protocol.Error](ledgerErr); {
	case refusal != nil && refusal.Reason == protocol.CodeConflict && percent == 0 && changeOthers != nil:
		// The state of the cluster has refused the other changes, and the kill switch must work in any state.
		return errors.Join(setRollout(command, client, 0, nil), fmt.Errorf("the other settings are unchanged: %w", ledgerErr))
	case refusal != nil && !refusal.Reason.Retryable():
		return ledgerErr
	case !canSign && ledgerErr != nil:
		return fmt.Errorf("%w; without the ledger, the rollout can be lowered only with keys/admin.key and no --admin-token", ledgerErr)
	case canSign:
		client.RetryTimeout = 0
		outcome, err := killswitch.SendOrder(command.Context(), cluster, client, percent, setAtMillis)
		if err != nil {
			return errors.Join(ledgerErr, err)
		}
		if ledgerErr != nil && percent > 0 {
			ctx, cancel := context.WithTimeout(command.Context(), rolloutRetryTimeout)
			defer cancel()
			client.PreferServingBroker(ctx)
			client.RetryTimeout, setAtMillis = rolloutRetryTimeout, outcome.IssuedAtMillis
			settings, ledgerErr = storeRollout(ctx, client, percent, &setAtMillis, changeOthers)
		}
		if ledgerErr != nil && len(outcome.Confirmed) > 0 {
			if err := cluster.RecordRolloutOrder(percent, outcome.IssuedAtMillis); err != nil {
				command.PrintErrf("The order cannot be recorded, so repeat it if you rotate the admin key before the ledger serves: %v\n", err)
			}
		}
		if ledgerErr != nil {
			return reportOrder(command, outcome, percent, ledgerErr, changeOthers != nil)
		}
	}
	return reportSettings(command, settings, changeOthers != nil)
}

// storeRollout raises setAtMillis if the current setting is as late.
func storeRollout(ctx context.Context, client *adminclient.Client, percent uint8, setAtMillis *int64, changeOthers func(*admin.Settings)) (*admin.Settings, error) {
	return client.UpdateSettings(ctx, func(s *admin.Settings) {
		s.RolloutPercent, s.RolloutLimit = percent, nil
		if changeOthers != nil {
			changeOthers(s)
		}
		*setAtMillis = max(*setAtMillis, s.RolloutSetAtMillis+1)
		s.RolloutSetAtMillis = *setAtMillis
	})
}

// reportOrder fails if no gateway has the order, or if other changes have needed the ledger.
func reportOrder(command *cobra.Command, outcome *killswitch.Outcome, percent uint8, ledgerErr error, hasOtherChanges bool) error {
	for _, address := range slices.Sorted(maps.Keys(outcome.Failures)) {
		command.PrintErrf("The gateway at %s has not confirmed the order: %s\n", address, outcome.Failures[address])
	}
	if len(outcome.Confirmed) == 0 {
		return fmt.Errorf("no gateway has confirmed the signed order, and the ledger does not answer: %w", ledgerErr)
	}
	err := printResult(command, map[string]any{"rollout_limit": percent, "order": outcome}, func(output io.Writer) {
		fmt.Fprintf(output, "The ledger does not answer. A signed order limits the rollout to %d%% on %d of %d gateways.\n"+
			"The others get it from any broker that they reach. It holds until the next `chunkpay settings --rollout`.\n",
			percent, len(outcome.Confirmed), len(outcome.Confirmed)+len(outcome.Failures))
	})
	if percent > 0 {
		command.PrintErrln("An order replaces earlier ones, but cannot raise the stored rollout. If that is lower, repeat the command once the ledger serves.")
	}
	if hasOtherChanges {
		return errors.Join(err, fmt.Errorf("the other settings need the ledger: %w", ledgerErr))
	}
	return err
}
