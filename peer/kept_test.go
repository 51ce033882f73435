package peer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// tappedTransport passes each write of its connections to intercept, which may take the connection over.
type tappedTransport struct {
	Transport
	intercept func(conn Conn, data []byte) (isReplaced bool)
}

type tappedConn struct {
	Conn
	intercept func(Conn, []byte) bool
}

func (c tappedConn) Write(data []byte) (int, error) {
	if c.intercept(c.Conn, data) {
		return 0, io.ErrClosedPipe
	}
	return c.Conn.Write(data)
}

func (t tappedTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.Transport.Offer(ctx)
	return offer, func(answer []byte) (Conn, error) {
		conn, err := connect(answer)
		return tappedConn{conn, t.intercept}, err
	}, err
}

func (t tappedTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (Conn, error), error) {
	answer, accept, err := t.Transport.Answer(ctx, offer)
	return answer, func() (Conn, error) {
		conn, err := accept()
		return tappedConn{conn, t.intercept}, err
	}, err
}

func (s *swarm) tapWrites(intercept func(Conn, []byte) bool) Config {
	return Config{Transports: []Transport{tappedTransport{pipeTransport{swarm: s}, intercept}}}
}

// replaceMessage returns a Config whose Peer runs script in place of its first message of messageType.
func (s *swarm) replaceMessage(messageType protocol.Type, script func(Conn, protocol.RawMessage)) Config {
	return s.tapWrites(func(conn Conn, data []byte) bool {
		message, _, _ := protocol.SplitMessage(data)
		if message.Type() == messageType {
			script(conn, message)
		}
		return message.Type() == messageType
	})
}

// wireLog records what a viewer writes.
type wireLog struct {
	mutex sync.Mutex
	data  []byte
}

func (l *wireLog) record(_ Conn, data []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.data = append(l.data, data...)
	return false
}

func (l *wireLog) revealsTitle(title string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	digest := protocol.DigestTitle(title)
	return bytes.Contains(l.data, digest[:])
}

// generateTitleKeyPair uses the generator that package fakeservice gives with a ticket for title.
func generateTitleKeyPair(title string) *peerwire.KeyPair {
	return testutil.Must(peerwire.GenerateTitleKeyPair(sha256.Sum256([]byte(title))))
}

func TestNeighboursInDifferentTitlesLearnNeither(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		var uploaderLog, downloaderLog wireLog
		e := s.startSeries(true, s.tapWrites(uploaderLog.record), s.tapWrites(downloaderLog.record))
		e.uploader.changeTitle(e.second, uploaderLead)
		time.Sleep(20 * time.Second)
		e.downloader.changeTitle(buildLadderTitle(t, "other", episodeLength), 0)
		time.Sleep(pairing.KeptTimeout)
		testutil.RequireEqual(t, "the log shows the common title", uploaderLog.revealsTitle("first"), true)
		testutil.RequireEqual(t, "the uploader reveals its title", uploaderLog.revealsTitle("second"), false)
		testutil.RequireEqual(t, "the downloader reveals its title", downloaderLog.revealsTitle("other"), false)
	})
}

// The uploader's client is modified. Only in the last case has a gateway given it a ticket for the second episode.
func TestDownloaderResumesOnlyWithAnUploaderThatShowsATicket(t *testing.T) {
	for name, testCase := range map[string]struct {
		generatorTitle string
		getTicket      func(*series) protocol.Ticket
		isResumed      bool
	}{
		"no generator":             {"other", func(e *series) protocol.Ticket { return e.uploader.getNextTicket() }, false},
		"the earlier ticket":       {"second", func(e *series) protocol.Ticket { return e.uploader.getTicket() }, false},
		"another account's ticket": {"second", func(e *series) protocol.Ticket { return e.downloader.getNextTicket() }, false},
		"a forged ticket": {"second", func(e *series) protocol.Ticket {
			ticket := e.uploader.getTicket()
			ticket.Title = protocol.DigestTitle("second")
			return ticket
		}, false},
		"a valid ticket": {"second", func(e *series) protocol.Ticket { return e.uploader.getNextTicket() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				var ticket protocol.Ticket
				var canOpen, isGreeted atomic.Bool
				var log wireLog
				e := s.startSeries(true, s.replaceMessage(peerwire.TypeTitleShares, func(conn Conn, _ protocol.RawMessage) {
					keyPair := generateTitleKeyPair(testCase.generatorTitle)
					testutil.RequireNoError(t, writeMessage(conn, &peerwire.TitleShares{Shares: []protocol.PeerKey{keyPair.Public}}))
					resume := testutil.Must(readExpected[*peerwire.Resume](conn))
					key := testutil.Must(keyPair.DeriveSharedKey(resume.Share))
					canOpen.Store(key.Open(&resume.Envelopes[0], new(peerwire.Offer)) == nil)
					answer := &peerwire.ResumeAnswer{Envelope: key.Seal(&peerwire.ResumeStatus{Ticket: ticket, HasStarted: true})}
					testutil.RequireNoError(t, writeMessage(conn, answer))
					_, err := peerwire.NewReader(conn).ReadMessage()
					isGreeted.Store(err == nil)
				}), s.tapWrites(log.record))
				ticket = testCase.getTicket(e)
				e.downloader.changeTitle(e.second, 0)
				time.Sleep(time.Second)
				testutil.RequireEqual(t, "the offer opens", canOpen.Load(), testCase.generatorTitle == "second")
				testutil.RequireEqual(t, "the pair resumes", isGreeted.Load(), testCase.isResumed)
				testutil.RequireEqual(t, "the downloader reveals its title", log.revealsTitle("second"), testCase.isResumed)
			})
		})
	}
}

func (a *app) getNextTicket() protocol.Ticket { return a.Client().ListGeneratorTickets()[0].Ticket }

// The downloader's client is modified, and knows the generator of the uploader's new title.
func TestUploaderAnswersOnlyADownloaderThatShowsATicket(t *testing.T) {
	for name, testCase := range map[string]struct {
		changeOffer func(*series, *peerwire.Offer)
		isAnswered  bool
	}{
		"the earlier ticket":       {func(e *series, offer *peerwire.Offer) { offer.Ticket = e.downloader.getTicket() }, false},
		"another account's ticket": {func(e *series, offer *peerwire.Offer) { offer.Ticket = e.uploader.getNextTicket() }, false},
		"a forged ticket":          {func(_ *series, offer *peerwire.Offer) { offer.Ticket.Premium = true }, false},
		"a premium track":          {func(_ *series, offer *peerwire.Offer) { offer.Track = premiumTrack }, false},
		"no such track":            {func(_ *series, offer *peerwire.Offer) { offer.Track = premiumTrack + 1 }, false},
		"a valid ticket":           {func(*series, *peerwire.Offer) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				var shares atomic.Pointer[peerwire.TitleShares]
				var offer peerwire.Offer
				var isAnswered atomic.Bool
				e := s.startSeries(true, s.tapWrites(func(_ Conn, data []byte) bool {
					if decoded := new(peerwire.TitleShares); protocol.RawMessage(data).Decode(decoded) == nil {
						shares.Store(decoded)
					}
					return false
				}), s.replaceMessage(peerwire.TypeResume, func(conn Conn, _ protocol.RawMessage) {
					resume, _, err := sealResume(&offer, sha256.Sum256([]byte("second")), shares.Load().Shares)
					testutil.RequireNoError(t, err)
					testutil.RequireNoError(t, writeMessage(conn, resume))
					_, err = peerwire.NewReader(conn).ReadMessage()
					isAnswered.Store(err == nil)
				}))
				offer = peerwire.Offer{TitleID: e.second.ID(), Ticket: e.downloader.getNextTicket()}
				testCase.changeOffer(e, &offer)
				e.uploader.changeTitle(e.second, uploaderLead)
				time.Sleep(time.Second)
				e.downloader.changeTitle(e.second, 0)
				time.Sleep(time.Second)
				testutil.RequireEqual(t, "the uploader answers", isAnswered.Load(), testCase.isAnswered)
			})
		})
	}
}

func TestChunkOfTheEarlierTitleIsNeitherPlayedNorPaidInTheNext(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, s.tapWrites(func(_ Conn, data []byte) bool {
			if index := bytes.Index(data, []byte("second{")); index >= 0 {
				copy(data[index:], append(bytes.Replace(data[index:], []byte("second"), []byte("first"), 1), 0))
			}
			return false
		}), Config{})
		e.uploader.changeTitle(e.second, uploaderLead)
		e.downloader.changeTitle(e.second, 0)
		s.waitForCondition("the uploader is banned", func() bool { return e.downloader.Statistics().BanCount == 1 })
		time.Sleep(time.Minute) // The player checks each chunk.
		testutil.RequireEqual(t, "Spent", e.downloader.Statistics().Spent, 0)
		testutil.RequireEqual(t, "played chunks from peers", e.downloader.peerChunkCounts[lowTrack].Load(), 0)

		e.downloader.changeTitle(e.first, 0)
		e.uploader.changeTitle(e.first, uploaderLead)
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "offers to the banned uploader in a further title", e.downloader.Statistics().OfferCount, 0)
	})
}

func TestUploaderKeepsNoPairThatOwesAToken(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		var isWithholding, hasWithheld atomic.Bool
		e := s.startSeries(true, Config{}, s.rewriteMessages(peerwire.TypeToken, func(message protocol.RawMessage) []byte {
			if isWithholding.Load() {
				hasWithheld.Store(true)
				return nil
			}
			return message
		}))
		e.uploader.changeTitle(e.second, uploaderLead)
		isWithholding.Store(true)
		s.waitForCondition("a token is withheld", hasWithheld.Load)
		e.downloader.changeTitle(e.second, 0)
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "DownloaderCount", e.uploader.Statistics().DownloaderCount, 0)
		testutil.RequireEqual(t, "UploadedBytes", e.uploader.Statistics().UploadedBytes, 0)
	})
}
