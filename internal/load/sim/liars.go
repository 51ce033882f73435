package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// liarDeposit is the balance of a funded liar, in micro-credits.
	liarDeposit       = 5_000_000
	liarLoginLifetime = 4 * time.Hour
	liarLoginTimeout  = 2 * time.Minute
	// liarUploadMbps is the capacity of a liar's uplink in a network.
	liarUploadMbps = 50
	// firstChainCount is the number of a joiner's chains that count as its first.
	firstChainCount = 3
)

// startLiars starts the workload's false_supply cheaters, and returns once they have
// announced. They are accounts beside the viewers, and are in the swarms before them.
func (d *driver) startLiars(ctx context.Context) error {
	environment := d.environment
	cheaters, viewers := environment.Workload.Cheaters, environment.Part.Viewers
	strategy, err := liar.FindStrategy(cmp.Or(d.options.LiarStrategy, liar.DefaultStrategy))
	if err != nil || cheaters.FalseSupply == 0 {
		return err
	}
	issuer, issuerErr := environment.Cluster.LoadLoginIssuer()
	viewerTLS, tlsErr := environment.Cluster.LoadViewerTLS()
	adminClient, adminErr := adminclient.New(environment.Cluster, "")
	if err := errors.Join(issuerErr, tlsErr, adminErr); err != nil {
		return err
	}
	liarCount, gateways := int(math.Ceil(cheaters.FalseSupply*float64(len(viewers)))), environment.Cluster.ListPublicAddresses()
	environment.Recorder.AddCheaterResult(workload.FalseSupply, measure.CheaterResult{Count: int64(liarCount)})
	d.liars = liar.Start(d.ctx, liar.Options{
		Count: liarCount, RingSize: cheaters.RingSize, ConnectionCount: liar.ConnectionCount, Strategy: strategy, Logger: environment.Logger,
		CreateAccount: func(ctx context.Context, accountNumber int, isFunded bool) (string, error) {
			// A swarm's name is unique to the generator and the run.
			subject := fmt.Sprintf("liar-%d-%s", accountNumber, environment.FormatSwarm(0))
			if isFunded {
				results, err := adminClient.Deposit(ctx, []admin.Deposit{{Account: subject, Amount: liarDeposit, Class: payword.Allowance, Reference: subject}})
				if err != nil {
					return "", err
				}
				if err := results[0].Err(); err != nil {
					return "", err
				}
			}
			return issuer.IssueToken(subject, liarLoginLifetime, auth.Claims{})
		},
		DialGateway: func(ctx context.Context, liarIndex int) (client.Conn, error) {
			dialer := client.TLSDialer{TLS: viewerTLS, DialTCP: func(ctx context.Context, _, address string) (net.Conn, error) {
				return environment.NewDialer(getLiarViewerIndex(liarIndex), address).DialContext(ctx, "tcp", address)
			}}
			return dialer.Dial(ctx, gateways[rand.N(len(gateways))])
		},
		DrawSwarm: func() *liar.Swarm { return d.buildLiarSwarm(viewers[rand.N(len(viewers))]) },
		GetTransport: func(liarIndex int) peer.Transport {
			return d.newLink(internet.DrawProfile(environment.Workload, getLiarViewerIndex(liarIndex), liarUploadMbps))
		},
	})
	ctx, cancel := context.WithTimeout(ctx, liarLoginTimeout)
	defer cancel()
	if err := d.liars.WaitAnnounced(ctx); err != nil {
		return fmt.Errorf("connect %d false_supply accounts: %w", liarCount, err)
	}
	return nil
}

// getLiarViewerIndex returns the index from which a liar's NAT and network are drawn. No viewer has it.
func getLiarViewerIndex(liarIndex int) int32 { return math.MaxInt32 - int32(liarIndex) }

// buildLiarSwarm returns the title and the rendition that target plays.
func (d *driver) buildLiarSwarm(target schedule.Viewer) *liar.Swarm {
	track := uint16(internet.DrawProfile(d.environment.Workload, target.Index, 0).Rendition)
	return &liar.Swarm{
		Name: d.formatSwarm(target.Title), Track: track, ChunkCount: d.catalog.GetTrack(track).ChunkCount,
		AppendChunk: func(output []byte, index uint32) []byte {
			return d.catalog.AppendTrackChunk(output, int(target.Title), manifest.ChunkID{Track: track, Index: index})
		},
	}
}

// stopLiars records the commitments that the liars attracted as their attempts.
func (d *driver) stopLiars() {
	if d.liars != nil {
		d.liars.Stop()
		d.environment.Recorder.AddCheaterResult(workload.FalseSupply, measure.CheaterResult{AttemptCount: d.liars.CountCommitments()})
	}
}

// observeFirstChains extends observer to count the first chains of an honest joiner.
func (d *driver) observeFirstChains(session *harness.Session, observer *client.Observer) {
	if session.Kind != schedule.Arrive || session.Behavior != workload.Honest {
		return
	}
	observeOpen, chainCount := observer.Open, 0
	observer.Open = func(event client.OpenEvent) {
		observeOpen(event)
		if event.Code != client.CodeOK || chainCount == firstChainCount {
			return
		}
		chainCount++
		d.environment.Recorder.AddCount(measure.FirstChains, 1)
		if d.liars != nil && d.liars.HasAccount(event.Payee.Account) {
			d.environment.Recorder.AddCount(measure.FalseSupplyChains, 1)
		}
	}
}
