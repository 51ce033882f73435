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
	"github.com/novellastream/chunkpay/internal/auth"
	"github.com/novellastream/chunkpay/internal/authority"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/sleep"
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
		n.waitUntil("the filler is written", func(ctx context.Context) error {
			results, err := n.admin.SetBillAmounts(ctx, filler)
			for _, result := range results {
				err = cmp.Or(err, result.Err())
			}
			return err
		})
	}
	n.apply(minority, n.cluster.Restart)
	_ = sleep.For(n.ctx, drawDuration(n.random, 0, 600*time.Millisecond))
	n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.cluster.Restart)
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

// restartAllInTurn is the rolling restart of docs/operations.md. Another release
// may fail requests meanwhile, but not break any other rule.
func (n *injector) restartAllInTurn() {
	targets := slices.Concat(n.shuffled, n.cluster.ListRole(config.RoleGateway))
	n.apply(targets, n.waitUntilReady)
	start := n.readClock()
	for _, target := range targets {
		n.apply(nodes{target}, n.cluster.Terminate, n.restartEitherRelease, n.waitUntilReady)
	}
	if n.otherRelease == "" {
		n.history.RollingRestarts = append(n.history.RollingRestarts, Interval{Start: start, End: n.readClock()})
	}
}

func (n *injector) restartEitherRelease(target config.Identity) error {
	if n.otherRelease != "" && drawPercent(n.random, 50) {
		return n.cluster.RestartWith(target, n.otherRelease)
	}
	return n.cluster.Restart(target)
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
			n.apply(n.cluster.ListRole(config.RoleGateway), n.cluster.Terminate, n.cluster.Restart)
		}
		n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.cluster.Restart)
	}
}
