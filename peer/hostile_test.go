package peer

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

var everyMessage = []protocol.Message{
	new(peerwire.Interest), new(peerwire.Request), new(peerwire.Commitment), new(peerwire.Token), new(peerwire.Settled), new(peerwire.Have),
	new(peerwire.Piece), new(peerwire.NotHeld), new(peerwire.Busy), new(peerwire.Handle), new(peerwire.Goodbye), new(peerwire.Status),
	new(peerwire.FindNeighbours), new(peerwire.Neighbours), new(peerwire.SealedOffer), new(peerwire.SealedAnswer),
	new(peerwire.PathLimited), new(peerwire.SubflowOffer), new(peerwire.SubflowAnswer),
	new(peerwire.Probe), new(peerwire.Echo), new(peerwire.Heartbeat),
	new(peerwire.ReleaseSlot), new(peerwire.Keep), new(peerwire.TitleShares), new(peerwire.Resume), new(peerwire.ResumeAnswer),
}

func TestEveryMessageTypeIsForged(t *testing.T) {
	for messageType := range protocol.Type(math.MaxUint8) {
		_, err := peerwire.NewReader(bytes.NewReader(protocol.BeginMessage(nil, messageType, 0))).ReadMessage()
		isDefined := err == nil || !strings.Contains(err.Error(), "is not defined")
		isForged := slices.ContainsFunc(everyMessage, func(message protocol.Message) bool { return message.Type() == messageType })
		testutil.RequireEqual(t, fmt.Sprintf("type %d is in everyMessage", messageType), isForged, isDefined)
	}
}

// messageForger draws messages whose fields have extreme values, or values that pass a check.
type messageForger struct {
	*rand.Rand
	attacker, victim *viewer
}

// fillValue replaces about one in keptRatio+1 of the fields of value.
func (f *messageForger) fillValue(value reflect.Value, keptRatio int) {
	if value.Kind() != reflect.Struct && f.IntN(keptRatio+1) > 0 || !value.CanSet() {
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		if ticket, isTicket := value.Addr().Interface().(*protocol.Ticket); isTicket {
			*ticket, keptRatio = f.attacker.credentials.ticket.Ticket, 8
		}
		for index := range value.NumField() {
			f.fillValue(value.Field(index), keptRatio)
		}
	case reflect.Array:
		// The first two are X25519 points of low order.
		keys := []protocol.PeerKey{{}, {1}, f.victim.credentials.keyPair.Public, f.attacker.credentials.keyPair.Public, protocol.PeerKey(slices.Repeat([]byte{0xff}, 32))}
		reflect.Copy(value, reflect.ValueOf(keys[f.IntN(len(keys))][:]))
	case reflect.Slice:
		length := []int{0, 1, 4, 64, 65}[f.IntN(5)]
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			f.fillValue(value.Index(index), 0)
		}
	case reflect.Bool:
		value.SetBool(f.IntN(2) == 0)
	case reflect.Int64:
		value.SetInt([]int64{0, -1, math.MinInt64, math.MaxInt64}[f.IntN(4)])
	default:
		limit := uint64(math.MaxUint64) >> (64 - value.Type().Bits())
		value.SetUint([]uint64{0, 1, 20, peerwire.MaxWindowLength, testChunkCount, manifest.ChunkSize, limit / 2, limit/2 + 1, limit - 1, limit}[f.IntN(10)] & limit)
	}
}

func (f *messageForger) drawOffer() *peerwire.Offer {
	ticket := f.attacker.credentials.ticket
	offer := &peerwire.Offer{TitleID: f.attacker.title.ID(), SentAt: ticket.ServiceTime(time.Now()).Unix(), Transport: uint8(TransportTLS)}
	f.fillValue(reflect.ValueOf(offer).Elem(), 3)
	return offer
}

func (f *messageForger) drawMessage(prototype protocol.Message) protocol.Message {
	value := reflect.New(reflect.TypeOf(prototype).Elem())
	f.fillValue(value.Elem(), 0)
	if sealed, isOffer := value.Interface().(*peerwire.SealedOffer); isOffer && f.IntN(3) > 0 {
		keyPair := f.attacker.credentials.keyPair
		if sealed.Receiver = f.victim.credentials.keyPair.Public; f.IntN(2) == 0 {
			sealed.Sender, sealed.Envelope = keyPair.Public, testutil.Must(keyPair.DeriveSharedKey(sealed.Receiver)).Seal(f.drawOffer())
		}
	}
	return value.Interface().(protocol.Message)
}

// attackPair sends the victim a few forged messages of one type, and forged signals. It reports whether they had a pair.
func (f *messageForger) attackPair(prototype protocol.Message) (hasPair bool) {
	f.victim.mutex.Lock()
	address := f.victim.credentials.ticket.Peer
	f.victim.mutex.Unlock()
	f.attacker.mutex.Lock()
	defer f.attacker.mutex.Unlock()
	for r := range f.attacker.listNeighboursLocked() {
		if r.account != f.victim.client.Account() {
			continue
		}
		for range 12 {
			r.outbox = protocol.AppendMessage(r.outbox, []uint32{0, 0, math.MaxUint32}[f.IntN(3)], f.drawMessage(prototype))
		}
		r.notifyWriter()
		for _, kind := range []protocol.SignalKind{client.SignalOffer, client.SignalAnswer, client.SignalDecline, protocol.SignalRelease} {
			payload := codec.Append(nil, f.drawOffer())
			_ = f.attacker.client.SendSignal(address, kind, payload[:len(payload)>>f.IntN(2)]) // The client refuses some itself.
		}
		f.releaseChains(address)
		return true
	}
	return false
}

// releaseChains sends the victim a release with a false last token for the first chain, which
// is an honest viewer's if there is one, and for the attacker's.
func (f *messageForger) releaseChains(address client.PeerID) {
	var chains []*fakeservice.Chain
	f.victim.swarm.Update(func() { chains = slices.Clone(f.victim.swarm.Chains) })
	for position, chain := range chains {
		if position == 0 || chain.Terms.Payer == f.attacker.client.Account() {
			release, indexes := payword.Commitment{Terms: chain.Terms}, []uint16{0, 1, chain.Terms.Length, math.MaxUint16}
			copy(release.Signature[:], codec.Append(nil, &client.Payment{Chain: chain.Terms.Chain, Index: indexes[position%len(indexes)]}))
			_ = f.attacker.client.SendSignal(address, protocol.SignalRelease, codec.Append(nil, &release))
		}
	}
}

// runAttack waits for a pair between the two, attacks it, and ends the attacker.
func (f *messageForger) runAttack(prototype protocol.Message, downloader *viewer) {
	downloader.waitUntil(0, fmt.Sprintf("a pair can carry %T", prototype), func(s Statistics) bool { return s.PeerBytes > 0 && f.attackPair(prototype) })
	time.Sleep(tickInterval)
	synctest.Wait()
	f.attacker.Abort()
}

func TestNoMessageStopsAnUploader(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				const step = 4
				victim := s.startUploader("victim", heldCount+step, Config{})
				honest := s.startViewer("honest", Config{Settings: Settings{ReadAhead: 8 * time.Second}})
				forger := &messageForger{Rand: rand.New(rand.NewPCG(seed, 0)), victim: victim}
				honest.waitForPeerChunks(0, 1)
				for index, prototype := range everyMessage {
					forger.attacker = s.startViewer(fmt.Sprint("attacker", index), Config{Settings: Settings{ReadAhead: 8 * time.Second}})
					forger.runAttack(prototype, forger.attacker)
					position, boughtCount := uint32(step*(index+1)), honest.countPeerChunks()
					honest.waitForPeerChunks(position, boughtCount+1)
				}
				testutil.RequireEqual(t, "the victim has banned an attacker", victim.Statistics().BanCount > 0, true)
				testutil.RequireEqual(t, "pairs of the honest viewer", honest.Statistics().PairCount, 1)
				victim.closePeer()
			})
		})
	}
}

func TestNoMessageStopsADownloader(t *testing.T) {
	for index, prototype := range everyMessage {
		t.Run(fmt.Sprintf("%T", prototype), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				attacker := s.startUploader("attacker", 24, Config{})
				victim := s.startViewer("victim", Config{})
				(&messageForger{rand.New(rand.NewPCG(uint64(index), 1)), attacker, victim}).runAttack(prototype, victim)
				s.startUploader("honest", 48, Config{})
				victim.waitForPeerChunks(16, victim.countPeerChunks()+1)
				victim.playChunks(16, 32)
				victim.closePeer()
			})
		})
	}
}
