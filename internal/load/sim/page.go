package sim

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/peer"
)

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

// SwitchTitle hands the peer over to the next one. The device keeps its uplink, its seeder and the seeded chunks.
func (p *page) SwitchTitle(title int32) (waitForEarlierTitle func()) {
	requestedAt, previous := time.Now(), p.waitForViewer()
	previous.stopPlayback()
	previous.recordPlayback(false)
	if previous.seeder != nil {
		previous.seeder.SetPlayer(nil)
	}
	closed := previous.peer.HandOver()
	session := *previous.session
	session.Kind, session.Title, session.Position, session.DueAt = schedule.Switch, title, 0, requestedAt
	p.waitForViewer = sync.OnceValue(func() *viewer {
		next, err := previous.driver.startTitle(&session, previous)
		if err != nil {
			previous.driver.environment.Abort(fmt.Errorf("switch to title %d: %w", title, err))
			return previous
		}
		return next
	})
	go p.waitForViewer()
	return func() {
		<-closed
		previous.recordTitle()
	}
}

// startPeer creates the viewer's peer. If an episode follows its title, the connection outlives that peer.
func (v *viewer) startPeer(config peer.Config) (err error) {
	next, hasNext := v.session.FindNextTitle(v.session.Title)
	if hasNext && config.Client != nil && v.connection == nil {
		if v.connection, err = peer.Connect(*config.Client); err != nil {
			return err
		}
	}
	if v.connection != nil {
		config.Client, config.Connection = nil, v.connection
	}
	if v.peer, err = peer.New(config); err != nil || !hasNext || v.connection == nil {
		return err
	}
	return v.connection.PrepareTitle(v.driver.formatSwarm(next))
}
