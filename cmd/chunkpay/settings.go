package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

func init() {
	registerCommand(newSettingsCommand)
	registerCommand(newRotateKeyCommand)
}

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "settings",
		GroupID: groupCluster,
		Short:   "Show or change prices, windows, limits, the rollout and the leader zones",
		Long: "Show or change the replicated settings. A change of prices, windows or limits succeeds once every shard has it.\n" +
			"Open chains keep their price, fee and windows. Amounts are in micro-credits.\n\n" +
			"With the admin key, --rollout also lowers the rollout while the ledger is down.",
		Example: "  chunkpay settings\n  chunkpay settings --price 120 --fee 12\n  chunkpay settings --rollout 25\n" +
			"  chunkpay settings --leader-zones a,b\n  chunkpay settings --deposit-limit 100000000 --daily-limit 200000000000000",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	price, fee := flags.Uint32("price", 0, "price of one token"), flags.Uint32("fee", 0, "part of the price that the uploader does not receive")
	qualityPrice := flags.Uint32("quality-price", 0, "price of one hour of premium quality")
	rollout := flags.Uint8("rollout", 0, "`percent` of accounts that may use peers")
	retiredKey := flags.Uint16("retire-key", 0, "stop publishing the ledger key with this `ID`, once its chains are sealed")
	force := flags.Bool("force", false, "with --retire-key, retire a leaked key before its chains are sealed")
	spendWindow := flags.Duration("spend-window", 0, "time in which a chain can pay for chunks")
	redemptionWindow := flags.Duration("redemption-window", 0, "further time in which its tokens can be redeemed")
	epochLength := flags.Duration("epoch-length", 0, "interval in which the chains that are sealed together are opened")
	leaderZones := flags.StringSlice("leader-zones", nil, "`zones` whose brokers lead shards and track titles, best first, or \"none\"")
	depositLimit := addLimitFlag(command, "deposit-limit", "one deposit or adjustment may request")
	dailyLimit := addLimitFlag(command, "daily-limit", "deposits and adjustments may credit in one UTC day")
	command.MarkFlagsMutuallyExclusive("force", "rollout")
	// In the API, 0 keeps the current value.
	convertWindow := func(window *time.Duration) uint32 { return max(1, admin.NewWindows(*window, 0, 0).SpendWindowSeconds) }
	changes := map[string]func(*admin.Settings){
		"price":             func(s *admin.Settings) { s.Price = *price },
		"fee":               func(s *admin.Settings) { s.Fee = *fee },
		"quality-price":     func(s *admin.Settings) { s.QualityPrice = *qualityPrice },
		"spend-window":      func(s *admin.Settings) { s.SpendWindowSeconds = convertWindow(spendWindow) },
		"redemption-window": func(s *admin.Settings) { s.RedemptionWindowSeconds = convertWindow(redemptionWindow) },
		"epoch-length":      func(s *admin.Settings) { s.EpochLengthSeconds = convertWindow(epochLength) },
		"leader-zones":      func(s *admin.Settings) { s.LeaderZones = parseLeaderZones(*leaderZones) },
		"deposit-limit":     func(s *admin.Settings) { s.DepositLimit = depositLimit },
		"daily-limit":       func(s *admin.Settings) { s.DailyLimit = dailyLimit },
		"retire-key":        func(s *admin.Settings) { s.RemoveKey(*retiredKey) },
	}
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) (err error) {
		maps.DeleteFunc(changes, func(name string, _ func(*admin.Settings)) bool { return !flags.Changed(name) })
		var applyChanges func(*admin.Settings)
		var signingKey uint16
		var keyErr error
		if len(changes) > 0 {
			applyChanges = func(s *admin.Settings) {
				// A key below the signing key may have been retired by an earlier run.
				if flags.Changed("retire-key") && !s.HasKey(*retiredKey) && (*retiredKey == 0 || *retiredKey > s.KeyID) {
					keyErr = fmt.Errorf("key %d has never been published, so no setting but the rollout was changed", *retiredKey)
					return
				}
				for _, change := range changes {
					change(s)
				}
				signingKey = s.KeyID
			}
		}
		var settings *admin.Settings
		switch {
		case flags.Changed("rollout"):
			err = setRollout(command, client, *rollout, applyChanges)
		case applyChanges == nil:
			settings, err = client.GetSettings(command.Context())
		case *force:
			settings, err = client.ForceSettings(command.Context(), applyChanges)
		default:
			settings, err = client.UpdateSettings(command.Context(), applyChanges)
		}
		err = errors.Join(keyErr, err)
		// A later key has signed nothing, and a rotation may still need its file.
		if err == nil && flags.Changed("retire-key") && *retiredKey < signingKey {
			err = removeOriginKey(command, *retiredKey)
		}
		if err != nil || flags.Changed("rollout") {
			return err
		}
		return reportSettings(command, settings, applyChanges != nil)
	})
}

// reportSettings prints settings, and fails if the command has changes that a shard may lack. A broker waits for no shard
// if a request changes only the rollout or the published keys, although it may also repeat an interrupted change of a price.
func reportSettings(command *cobra.Command, settings *admin.Settings, needsAllShards bool) error {
	err := printResult(command, settings, func(output io.Writer) { printSettings(output, settings) })
	if needsAllShards && settings.IsPending {
		return errors.Join(err, errors.New("the settings are stored, but not every shard has confirmed them; repeat the command once all shards serve"))
	}
	return err
}

// removeOriginKey deletes the file with which the bundled origin verifies the entitlements of a retired key.
func removeOriginKey(command *cobra.Command, id uint16) error {
	cluster, err := loadCluster(command)
	if err == nil {
		err = cluster.RemoveLedgerPublicKey(id)
	}
	if err != nil {
		return fmt.Errorf("key %[1]d is retired, but keys/ledger-%[1]d.pub is not deleted, so the bundled origin accepts its entitlements: %[2]w", id, err)
	}
	command.PrintErrf("Key %[1]d is retired. Send the bundled origin its bundle, and delete keys/ledger-%[1]d.key here and on every broker.\n", id)
	return nil
}

func printSettings(output io.Writer, settings *admin.Settings) {
	var keyIDs []uint16
	for _, key := range settings.PublicKeys {
		keyIDs = append(keyIDs, key.ID)
	}
	fmt.Fprintf(output, "revision       %d\nprice          %d\nfee            %d\nquality price  %d\nrollout        %d%%\n",
		settings.Revision, settings.Price, settings.Fee, settings.QualityPrice, settings.RolloutPercent)
	if limit := settings.RolloutLimit; limit != nil {
		fmt.Fprintf(output, "rollout limit  %d%%, by a signed order, until the next --rollout\n", *limit)
	}
	spendWindow, redemptionWindow, epochLength := settings.GetDurations()
	fmt.Fprintf(output, "windows        spend %v, redemption %v, epoch %v\n", spendWindow, redemptionWindow, epochLength)
	if limits, exist := settings.GetIssuanceLimits(); exist {
		fmt.Fprintf(output, "deposit limit  %s\ndaily limit    %s\n", formatLimit(limits.Deposit), formatLimit(limits.Daily))
	}
	fmt.Fprintf(output, "signing key    %d of %v\ngateways       %s\n", settings.KeyID, keyIDs, strings.Join(settings.Gateways, " "))
	if len(settings.LeaderZones) > 0 {
		fmt.Fprintf(output, "leader zones   %s\n", strings.Join(settings.LeaderZones, ","))
	}
	if settings.IsPending {
		fmt.Fprintln(output, "pending        a shard may still use earlier prices, windows, limits or an earlier signing key")
	}
}

func newRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate-key",
		GroupID: groupCluster,
		Short:   "Sign new commitments with a new ledger key; old ones stay redeemable",
		Long: "Create the next signing and MAC key, publish it to viewers, and then use it for new commitments.\n\n" +
			"The first run creates keys/ledger-ID.key. Copy that to every broker, and run the command again;\n" +
			"no restart is needed. If the brokers share this directory, one run does everything.",
		Example: "  chunkpay rotate-key",
		Args:    cobra.NoArgs,
	}
	delay := command.Flags().Duration("delay", 10*time.Second, "time for viewers to learn the key before it is used")
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		id, err := client.RotateKey(command.Context(), settings, *delay)
		message := "Key %d signs new commitments.\n"
		if errors.Is(err, adminclient.ErrKeyAwaitsCopy) {
			message = "Step 1 of 2: key %[1]d is created, and not in use yet.\n" +
				"Copy keys/ledger-%[1]d.key to every broker and keys/ledger-%[1]d.pub to the origin, and run this command again.\n" +
				"docs/key-rotation.md has the commands.\n"
		} else if err != nil {
			return err
		}
		return printResult(command, map[string]any{"key_id": id, "active": err == nil}, func(output io.Writer) { fmt.Fprintf(output, message, id) })
	})
}
