package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

const chunkSize = payword.ChunkSize

// fixture runs clients against a fakeService.
type fixture struct {
	*fakeService
	t *testing.T
}

// runSimulated runs test on a simulated clock, and fails if a goroutine leaks.
func runSimulated(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, &fixture{newFakeService(), t}) })
}

// advanceTime lets all clients run for duration.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// completeExchange lets the clients send what is due now, and handle the replies.
func completeExchange() { advanceTime(10 * coalesceDelay) }

func (f *fixture) buildConfig(name string, changes ...func(*Config)) Config {
	config := Config{Directory: StaticGateways("a:1", "b:1"), Login: StaticLogin(name), Dialer: f.fakeService}
	for _, change := range changes {
		change(&config)
	}
	return config
}

func (f *fixture) startClient(name string, changes ...func(*Config)) *Client {
	f.t.Helper()
	client, err := New(f.buildConfig(name, changes...))
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(client.Abort)
	completeExchange()
	return client
}

func withWallet(store Store) func(*Config) { return func(config *Config) { config.Wallet = store } }

func withPolicy(policy Policy) func(*Config) { return func(config *Config) { config.Policy = policy } }

// withRedeemLog appends the client's redemptions to events.
func withRedeemLog(events *[]RedeemEvent) func(*Config) {
	return func(config *Config) {
		config.Observer.Redeem = func(event RedeemEvent) { *events = append(*events, event) }
	}
}

// findConn returns the latest connection of client.
func (f *fixture) findConn(client *Client) (found *fakeservice.Conn) {
	account := client.Account()
	f.Update(func() {
		for _, conn := range f.Conns {
			if conn.Account == account {
				found = conn
			}
		}
	})
	return found
}

func (f *fixture) buildCandidate(client *Client) Candidate {
	return Candidate{Peer: f.findConn(client).ID, Handle: client.Handle()}
}

func (f *fixture) readBalance(name string) (balance Balance) {
	f.Update(func() { balance = *f.FindBalance(deriveAccount(name)) })
	return balance
}

func (f *fixture) countDials() (dialCount int) {
	f.Update(func() { dialCount = len(f.Dials) })
	return dialCount
}

func (f *fixture) countCreditedTokens(name string) int {
	return int(f.readBalance(name).Earned / (testPrice - testFee))
}

// takeFrames returns and forgets the frames that the account name has sent.
func (f *fixture) takeFrames(name string) (frames []fakeservice.Frame) {
	account := deriveAccount(name)
	f.Update(func() {
		f.Frames = slices.DeleteFunc(f.Frames, func(frame fakeservice.Frame) bool {
			if frame.Account == account {
				frames = append(frames, frame)
			}
			return frame.Account == account
		})
	})
	return frames
}

func (f *fixture) requireFrames(name string, expected ...[]protocol.Type) {
	f.t.Helper()
	var actual [][]protocol.Type
	for _, frame := range f.takeFrames(name) {
		actual = append(actual, frame.ListTypes())
	}
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		f.t.Fatalf("%s sent frames with the types %v, expected %v", name, actual, expected)
	}
}

// interceptNext applies refusal or dropReply to the next count messages of a type.
func (f *fixture) interceptNext(count int, messageType protocol.Type, refusal *Error, dropReply bool) {
	f.Update(func() {
		f.Intercept = func(message protocol.RawMessage) (*Error, bool) {
			if message.Type() != messageType || count == 0 {
				return nil, false
			}
			count--
			return refusal, dropReply
		}
	})
}

// testPair joins both sides of a pair in memory.
type testPair struct {
	t     *testing.T
	payer *Payer
	payee *Payee
}

func (f *fixture) startPair(downloader, uploader *Client) *testPair {
	f.t.Helper()
	pair := &testPair{f.t, downloader.NewPayer(f.buildCandidate(uploader), nil), uploader.NewPayee(downloader.Account())}
	completeExchange()
	pair.passCommitments()
	return pair
}

// openChain returns a commitment that no payee has seen.
func (f *fixture) openChain(downloader, uploader *Client) (*Payer, *payword.Commitment) {
	payer := downloader.NewPayer(f.buildCandidate(uploader), nil)
	completeExchange()
	return payer, payer.TakeCommitments()[0]
}

func (p *testPair) passCommitments() {
	p.t.Helper()
	for _, commitment := range p.payer.TakeCommitments() {
		testutil.RequireNoError(p.t, p.payee.AcceptCommitment(commitment))
	}
}

// transferChunks serves and pays for count chunks, one at a time.
func (p *testPair) transferChunks(count int) {
	p.t.Helper()
	for range count {
		p.passCommitments()
		testutil.RequireNoError(p.t, p.payee.Reserve(chunkSize))
		for _, payment := range p.revealTokens(chunkSize) {
			_, err := p.payee.AcceptPayment(payment)
			testutil.RequireNoError(p.t, err)
		}
	}
}

func (p *testPair) revealTokens(byteCount int) []Payment {
	p.t.Helper()
	payments, err := p.payer.Pay(byteCount)
	testutil.RequireNoError(p.t, err)
	return payments
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireCode(t *testing.T, err error, expected Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Reason != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}
