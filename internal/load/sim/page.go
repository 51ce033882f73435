package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/peer"
)

// handoverPollInterval is the period at which the next peer asks for a connection whose peer has not begun to close.
const handoverPollInterval = time.Millisecond

// page implements harness.Viewer. Like a page of the npm package, it has one viewer for each
// title in turn, and they share one client.
type page struct {
	client *client.Client
	// waitForViewer returns the viewer of the current title, once that has the connection.
	waitForViewer func() *viewer
}

func (p *page) Client() *client.Client { return p.client }

func (p *page) Seek(position uint32) { p.waitForViewer().seek(position) }

// Linger has no effect on a device that stays online for longer anyway.
func (p *page) Linger(ctx context.Context) {
	v := p.waitForViewer()
	if v.session.Linger > 0 {
		return
	}
	v.stopPlayback()
	v.recordPlayback(false)
	v.isLingering.Store(true)
	v.peer.Linger(ctx)
}

func (p *page) Leave(ctx context.Context) error { return p.waitForViewer().leave(ctx) }

func (p *page) Abort() {
	p.client.Abort()
	p.waitForViewer().abort()
}

// SwitchTitle closes the peer, which ends its pairs and drops its chunks. The next one starts on the same
// connection without waiting for the redemptions. The device keeps its uplink, its seeder and the seeded chunks.
func (p *page) SwitchTitle(ctx context.Context, title int32) (waitRedeemed func() error) {
	requestedAt, previous := time.Now(), p.waitForViewer()
	previous.stopPlayback()
	previous.recordPlayback(false)
	if previous.seeder != nil {
		previous.seeder.SetPlayer(nil)
	}
	session := *previous.session
	session.Kind, session.Title, session.Position, session.DueAt = schedule.Switch, title, 0, requestedAt
	p.waitForViewer = runInBackground(func() *viewer {
		next, err := previous.driver.startTitle(&session, previous)
		if err != nil {
			previous.driver.environment.Abort(fmt.Errorf("switch to title %d: %w", title, err))
			return previous
		}
		return next
	})
	return runInBackground(func() error {
		defer previous.recordTitle()
		return previous.peer.Close(ctx)
	})
}

// runInBackground starts run, and returns a function that waits for its result.
func runInBackground[Result any](run func() Result) (waitForResult func() Result) {
	waitForResult = sync.OnceValue(run)
	go waitForResult()
	return waitForResult
}

// startPeer creates the viewer's peer. If the session switches its title, the connection outlives that peer.
func (v *viewer) startPeer(config peer.Config) (err error) {
	if v.session.SwitchesTitle && config.Client != nil {
		if v.connection == nil {
			if v.connection, err = peer.Connect(*config.Client); err != nil {
				return err
			}
		}
		config.Client, config.Connection = nil, v.connection
	}
	for {
		if v.peer, err = peer.New(config); !errors.Is(err, peer.ErrConnectionInUse) {
			return err
		}
		time.Sleep(handoverPollInterval)
	}
}
