package minting_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/rpc"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	psnet "github.com/shirou/gopsutil/v4/net"

	"github.com/novellastream/chunkpay/internal/admin/savings"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "seed of TestArbitraryInputCausesNoAdminOperation")
	executableFlag = flag.String("executable", "", "chunkpay binary to fuzz, in place of the current source")
	roundCountFlag = flag.Int("rounds", 600, "number of mutated frames and batches")
)

// sweptSizeCount is the number of body sizes that are tried for each type.
const sweptSizeCount = 200

// encodedMessage is a message with any type and body.
type encodedMessage struct {
	messageType protocol.Type
	body        []byte
}

func (m encodedMessage) Type() protocol.Type      { return m.messageType }
func (m encodedMessage) Transcode(c *codec.Codec) { c.Array(m.body) }

type fuzzer struct {
	*fixture
	random *rand.Rand
	// corpus holds, by type, bodies that a receiver can decode. Sweeps extend it, so it also has types that this file does not name.
	corpus [256][][]byte
	// corpusTypes lists the types with a body in corpus.
	corpusTypes []protocol.Type
}

func (f *fuzzer) addToCorpus(messages ...protocol.Message) {
	for _, message := range messages {
		if len(f.corpus[message.Type()]) == 0 {
			f.corpusTypes = append(f.corpusTypes, message.Type())
		}
		f.corpus[message.Type()] = append(f.corpus[message.Type()], codec.Append(nil, message))
	}
}

// sweepTypes passes bodies of every type and small size to send, and keeps those whose reply is neither
// CodeMalformed nor CodeForbidden.
func (f *fuzzer) sweepTypes(send func([]protocol.Message) []protocol.RawMessage) {
	for messageType := range len(f.corpus) {
		for _, filler := range []byte{0, 1} {
			var messages []protocol.Message
			for size := range sweptSizeCount {
				messages = append(messages, encodedMessage{protocol.Type(messageType), bytes.Repeat([]byte{filler}, size)})
			}
			for index, reply := range send(messages) {
				if refusal := new(protocol.Error); reply == nil || reply.Decode(refusal) != nil || refusal.Reason != protocol.CodeMalformed && refusal.Reason != protocol.CodeForbidden {
					f.addToCorpus(messages[index])
				}
			}
		}
	}
}

func selectElement[Element any](f *fuzzer, list ...Element) Element {
	return list[f.random.IntN(len(list))]
}

// generateTitle returns distinct text at the length limit, mostly of a kind that some encoding expands.
func (f *fuzzer) generateTitle() string {
	filler := selectElement(f, "\xff", "\xff", "\xff", "\xed\xa0\x80", "\ufffd", "\x00", "\u2028", "<", `"`, "a")
	title := fmt.Sprint(f.random.Uint32(), strings.Repeat(filler, protocol.MaxTitleLength))
	return title[:protocol.MaxTitleLength+selectElement(f, -1, 0, 0, 0, 1)]
}

// generateMessage returns a message whose body has at most maxSize bytes.
func (f *fuzzer) generateMessage(maxSize int) protocol.Message {
	messageType := selectElement(f, f.corpusTypes...)
	body := slices.Clone(selectElement(f, f.corpus[messageType]...))
	switch f.random.IntN(8) {
	case 0:
		messageType = protocol.Type(f.random.Uint32())
	case 1:
		// The padding consists of requests, which a receiver with a wrong size would execute.
		for len(body) < maxSize {
			body = protocol.AppendMessage(append(body, make([]byte, 16)...), 1, encodedMessage{op.TypeRequest, selectElement(f, f.corpus[op.TypeRequest]...)})
		}
		body = body[:maxSize-f.random.IntN(2)]
	case 2, 3, 4, 5:
		for range min(len(body), 1+f.random.IntN(4)) {
			body[f.random.IntN(len(body))] = selectElement(f, 0, 1, 0x7f, 0x80, 0xff, byte(f.random.Uint32()))
		}
	}
	return encodedMessage{messageType, body[:min(len(body), maxSize)]}
}

// generateMessages returns one message, or several, with at most maxSize bytes in all.
func (f *fuzzer) generateMessages(maxSize int) (messages []protocol.Message) {
	count := selectElement(f, 1, 16)
	for range count {
		messages = append(messages, f.generateMessage(maxSize/count-protocol.HeaderSize))
	}
	return messages
}

func (f *fuzzer) sendAsViewers() {
	v := f.connectViewer("viewer")
	send := func(messages []protocol.Message) []protocol.RawMessage {
		var frame []byte
		for index, message := range messages {
			frame = protocol.AppendMessage(frame, uint32(index+1), message)
		}
		received, err := v.exchangeFrame(frame)
		if err != nil {
			// A gateway may disconnect the sender.
			v = f.connectViewer("viewer")
		}
		replies := make([]protocol.RawMessage, len(messages))
		for _, reply := range received {
			if index := int(reply.RequestID()) - 1; index >= 0 && index < len(replies) {
				replies[index] = reply
			}
		}
		return replies
	}
	f.sweepTypes(send)
	for range *roundCountFlag {
		send(f.generateMessages(protocol.MaxFrameSize))
	}
	for index := range 20 {
		v = f.connectViewer(fmt.Sprint("reporter-", index))
		var messages []protocol.Message
		for range 40 {
			messages = append(messages, &protocol.Announce{Title: f.generateTitle(), SpareKbps: 1}, &protocol.Report{PeerKiB: 1, OriginKiB: 1})
		}
		send(messages)
	}
	send([]protocol.Message{&protocol.Announce{Title: "last-title"}, &protocol.Report{OriginKiB: 1}})
	testutil.WaitUntil(f.t, testTimeout, "the gateway has forwarded all reports", func() bool {
		report, err := f.admin.GetSavings(f.ctx, url.Values{"by": {"title"}})
		return err == nil && slices.ContainsFunc(report.Rows, func(row savings.Row) bool { return row.Title == "last-title" })
	})
}

// sendRequestsAsGateway even claims a privileged connection and has a valid admin token.
func (f *fuzzer) sendRequestsAsGateway() {
	sender, ctx := f.connectRouter(gatewayIdentity, wire.HelloPrivileged), router.WithAdminToken(f.ctx, f.issueAdminToken(auth.RoleBilling, auth.RoleOperator))
	send := func(messages []protocol.Message) []protocol.RawMessage {
		var requests []router.Request
		for _, message := range messages {
			requests = append(requests, router.Request{Account: f.deriveAccountID("viewer"), Message: message})
		}
		return sender.CallAll(ctx, requests)
	}
	f.sweepTypes(send)
	for range *roundCountFlag {
		send(f.generateMessages(protocol.HeaderSize + protocol.MaxBodySize))
	}
}

// sendPacketsAsGateway sends tracker items in packets of every kind. A broker may end these connections.
func (f *fuzzer) sendPacketsAsGateway() {
	network := f.loadNetwork(gatewayIdentity)
	for round := range *roundCountFlag / 2 {
		stream := testutil.Must(network.DialBroker(f.ctx, selectElement(f, f.Config.Brokers...), wire.BatchProtocol))
		packets := wire.AppendPacket(nil, wire.PacketHello, append(wire.EncodeBatchHello(f.Config.ShardCount), byte(f.random.Uint32())|wire.HelloRequestsTracker))
		for _, kind := range []wire.PacketKind{wire.PacketTracker, wire.PacketUrgentTracker, wire.PacketKind(round)} {
			item := protocol.AppendMessage(wire.BeginItem(nil, protocol.PeerID(f.random.IntN(4))), 1, f.generateMessage(protocol.MaxBodySize))
			packets = wire.AppendPacket(packets, kind, item)
		}
		_, _ = stream.Write(packets)
		_ = stream.CloseWrite()
		_, _ = io.Copy(io.Discard, stream)
		stream.Close()
	}
}

func (f *fuzzer) callMethodsAsGateway() {
	network, broker := f.loadNetwork(gatewayIdentity), f.Config.Brokers[0]
	for range *roundCountFlag / 20 {
		deliveries := make([]op.Delivery, selectElement(f, 1, 180, 300, 441, 442, 1000))
		for index := range deliveries {
			deliveries[index] = op.Delivery{Title: f.generateTitle(), PeerKiB: f.random.Uint64(), OriginKiB: f.random.Uint64()}
		}
		f.reportAsGateway(deliveries)
		query := wire.StatementQuery{Account: f.deriveAccountID("viewer"), DayCount: selectElement(f, -1, 0, 1, math.MaxInt32)}
		testutil.RequireNoError(f.t, network.CallBroker(f.ctx, broker, wire.MethodReadStatement, query, new(json.RawMessage)))
	}
	for _, method := range []string{"SetMember", "RemoveMember", "Describe"} {
		err := network.CallBroker(f.ctx, broker, method, struct{}{}, new(json.RawMessage))
		if _, isAnswer := errors.AsType[rpc.ServerError](err); err == nil || isAnswer {
			f.t.Errorf("the broker answered a gateway's call of %s: %v", method, err)
		}
	}
}

// listLinks returns the established connections from the cluster's processes to its brokers.
func (f *fixture) listLinks() (links []string) {
	for identity, processID := range f.ProcessIDs() {
		for _, connection := range testutil.Must(psnet.ConnectionsPid("tcp4", int32(processID))) {
			address := fmt.Sprint(connection.Raddr.IP, ":", connection.Raddr.Port)
			if connection.Status == "ESTABLISHED" && slices.ContainsFunc(f.Config.Brokers, func(node config.Node) bool { return node.Address == address }) {
				links = append(links, fmt.Sprintf("%v from port %d to %s", identity, connection.Laddr.Port, address))
			}
		}
	}
	return links
}

// listPersistentLinks omits the connections of single calls.
func (f *fixture) listPersistentLinks() []string {
	earlier := f.listLinks()
	time.Sleep(2 * time.Second)
	return slices.DeleteFunc(f.listLinks(), func(link string) bool { return !slices.Contains(earlier, link) })
}

func TestArbitraryInputCausesNoAdminOperation(t *testing.T) {
	t.Parallel()
	f := &fuzzer{random: rand.New(rand.NewPCG(*seedFlag, 0)), fixture: startFixture(t, cluster.Options{Executable: *executableFlag, Configure: func(settings *config.Cluster) {
		unlimited := config.Rate{PerMinute: 10_000_000, Burst: 100_000}
		settings.Gateway.LedgerRequests, settings.Gateway.SwarmMessages = unlimited, unlimited
		settings.Broker.AccountFailureRate = 250_000
		settings.Broker.AccountRequestRate, settings.Broker.BatchWindow = 250_000, time.Millisecond
	}})}
	account, revision := f.deriveAccountID("viewer"), testutil.Must(f.admin.GetSettings(f.ctx)).Revision
	f.addToCorpus(
		&protocol.Announce{Title: "title", SpareKbps: 1000, Transports: 1}, &wire.Member{Announce: protocol.Announce{Title: f.generateTitle(), SpareKbps: 1}},
		&op.Request{Operation: &op.Deposit{Account: account, Reference: op.Reference{1}, Amount: 5, Class: payword.Cash}},
		&op.Request{Operation: &op.GrantQuality{Account: account, Reference: op.Reference{2}, Seconds: 5}},
		&op.Request{Operation: &op.SetBillAmount{Account: account, Amount: 5}},
		&op.Request{Operation: &op.SetFrozen{Account: account, Frozen: true}},
		&op.Request{Operation: &op.ClosePeriod{Period: 1}},
		&op.Request{Operation: &op.SetMetadata{ExpectedVersion: 1, Record: []byte("\x01{\"revision\": 9}")}},
	)
	f.addToCorpus(f.listLedgerRequests()...)
	f.addToCorpus(f.listSwarmMessages()...)
	for definition := range op.ListDefinitions() {
		f.addToCorpus(&op.Request{Operation: definition.New()})
	}
	links := f.listPersistentLinks()
	if minimum := (len(f.Config.Brokers) + 1) * len(f.Config.Brokers); len(links) < minimum {
		t.Fatalf("found the links %v, expected at least %d", links, minimum)
	}

	f.sendAsViewers()
	f.sendHTTPRequests()
	f.sendRequestsAsGateway()
	f.sendPacketsAsGateway()
	f.callMethodsAsGateway()
	t.Logf("the corpus has the types %v", slices.Sorted(slices.Values(f.corpusTypes)))

	testutil.RequireNoError(t, f.Err())
	remaining := f.listLinks()
	if dropped := slices.DeleteFunc(links, func(link string) bool { return slices.Contains(remaining, link) }); len(dropped) > 0 {
		t.Errorf("links between services dropped: %v", dropped)
	}
	testutil.Must(f.runCommand("backup"))
	f.requireFindings(nil)
	testutil.RequireEqual(t, "revision of the settings", testutil.Must(f.admin.GetSettings(f.ctx)).Revision, revision)
	testutil.RequireEqual(t, "open period", testutil.Must(f.admin.GetStatus(f.ctx)).Shards[0].Period, 1)
	if state, err := f.admin.GetAccount(f.ctx, "viewer"); err == nil && (state.Frozen || state.BillAmount != 0) {
		t.Errorf("the account has the state %+v, expected no freeze and no bill amount", state)
	}
	if total := testutil.Must(f.admin.GetSavings(f.ctx, nil)).Total; total.OriginBytes <= 0 || total.PeerBytes != 0 {
		t.Errorf("savings have the total %+v, expected origin bytes and no peer bytes", total)
	}
}
