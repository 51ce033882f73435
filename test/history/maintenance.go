package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fillerSize is enough log for each shard to take two snapshots, after which a
// leader no longer has the entries that a stopped follower missed.
const fillerSize = shardCount * 20 << 20

// forceSnapshotTransfer makes a minority catch up from snapshots, and kills a
// random broker meanwhile. The filler concerns no account of the history.
func (n *injector) forceSnapshotTransfer() {
	filler := make([]admin.BillAmount, 2000)
	for index := range filler {
		filler[index] = admin.BillAmount{Account: fmt.Sprintf("%0*d", auth.MaxSubjectLength, index), Amount: 1}
	}
	minority := n.drawMinority()
	n.apply(minority, n.cluster.Kill)
	for range fillerSize / (len(filler) * auth.MaxSubjectLength) {
		n.writeFiller(func(ctx context.Context) ([]admin.Result, error) { return n.admin.SetBillAmounts(ctx, filler) })
	}
	n.apply(minority, n.restart)
	_ = sleep.For(n.ctx, drawDuration(n.random, 0, 600*time.Millisecond))
	n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.restart)
}

func (n *injector) writeFiller(write func(context.Context) ([]admin.Result, error)) {
	n.waitUntil("the filler is written", func(ctx context.Context) error {
		results, err := write(ctx)
		for _, result := range results {
			err = cmp.Or(err, result.Err())
		}
		return err
	})
}

// spillDepositCount moves each shard's earlier references from memory to disk, and
// closes a file of its history.
const spillDepositCount = shardCount * 70_000

// forceSpills deposits to accounts outside the history, and kills a broker at times.
func (n *injector) forceSpills() {
	filler, prefix := make([]admin.Deposit, 5000), n.random.Uint64()
	for batch := range spillDepositCount / len(filler) {
		for index := range filler {
			filler[index] = admin.Deposit{Account: fmt.Sprint("filler-", index), Amount: 1, Class: payword.Cash, Reference: fmt.Sprintf("filler-%x-%d-%d", prefix, batch, index)}
		}
		n.writeFiller(func(ctx context.Context) ([]admin.Result, error) { return n.admin.Deposit(ctx, filler) })
		if drawPercent(n.random, 5) {
			n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.restart)
		}
	}
	n.hold()
}

const (
	windowExtension = 4 * time.Second
	// settingsDelay is the time within which every shard has applied new settings.
	settingsDelay = 3 * time.Second
)

// changeWindows lengthens the redemption window, restarts brokers whose configuration
// file has the shorter one, and shortens it again under the chains opened meanwhile.
func (n *injector) changeWindows() {
	setWindow := func(window time.Duration) {
		n.waitUntil("the redemption window is changed", func(ctx context.Context) error {
			_, err := n.admin.UpdateSettings(ctx, func(settings *admin.Settings) { settings.RedemptionWindowSeconds = uint32(window.Seconds()) })
			return err
		})
	}
	original := n.cluster.Config.Payments.RedemptionWindow
	setWindow(original + windowExtension)
	_ = sleep.For(n.ctx, settingsDelay)
	start := n.readClock()
	n.interrupt(n.shuffled[:1+n.random.IntN(len(n.shuffled))], n.killOrPowerOff, n.restart)
	n.waitForWrites(nil)
	n.hold()
	n.history.LongWindows = append(n.history.LongWindows, Interval{Start: start, End: n.readClock()})
	setWindow(original)
}

// rotateKey changes the signing key while older chains are open and opens are
// being repeated. It does nothing once the list of keys is full.
func (n *injector) rotateKey() {
	if len(n.history.Parameters.PublicKeys) == protocol.MaxPublicKeys {
		return
	}
	n.waitUntil("the key is rotated", func(ctx context.Context) error {
		_, err := n.admin.RotateKey(ctx, n.cluster.Config, 0)
		return err
	})
	n.waitUntil("the keys are read", func(ctx context.Context) error {
		settings, err := n.admin.GetSettings(ctx)
		if err == nil {
			n.history.Parameters.PublicKeys = settings.PublicKeys
		}
		return err
	})
}

func (n *injector) waitUntilReady(target config.Identity) error {
	return n.cluster.WaitUntilReady(n.ctx, target)
}

// restartAllInTurn is the rolling restart of docs/upgrade.md.
func (n *injector) restartAllInTurn() {
	targets := slices.Concat(n.shuffled, n.cluster.ListRole(config.RoleGateway))
	n.apply(targets, n.waitUntilReady)
	start := n.readClock()
	for _, target := range targets {
		n.apply(nodes{target}, n.cluster.Terminate, n.restart, n.waitUntilReady)
	}
	n.history.RollingRestarts = append(n.history.RollingRestarts, Interval{Start: start, End: n.readClock()})
}

// rotateAuthority replaces the certificate authority, and kills a broker after each step.
func (n *injector) rotateAuthority() {
	settings := n.cluster.Config
	for step := authority.Step(0); step != authority.AuthorityRetired && n.err == nil; {
		n.waitUntil("the authority's rotation takes a step", func(ctx context.Context) (err error) {
			if step, err = authority.Rotate(ctx, settings, false); err == nil {
				n.admin, err = adminclient.New(settings, "")
				err = errors.Join(err, n.loadAuthorities(n.ctx, settings))
			}
			return err
		})
		if step == authority.CertificatesReissued {
			// A gateway reads the viewers' certificate only once a minute.
			n.apply(n.cluster.ListRole(config.RoleGateway), n.cluster.Terminate, n.restart)
		}
		n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.restart)
	}
}
