// This program is built in a module of its own. It makes a payment with every message of
// the viewer protocol, and prints "message NAME" or "code NAME ACTION" for each that it handles.
//
// Usage: viewer GATEWAY_ADDRESS CA_FILE PAYER_TOKEN PAYEE_TOKEN GATEWAY_KEY
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"reflect"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

// chooseAction names what a viewer does about code, or returns "" for an undefined one.
func chooseAction(code protocol.Code) string {
	switch code {
	case protocol.CodeOK:
		return "continue"
	case protocol.CodeUnknown, protocol.CodeUnavailable, protocol.CodeOverloaded, protocol.CodeRateLimited,
		protocol.CodeUnknownKey, protocol.CodeNotLeader, protocol.CodeGatewayFull:
		return "retry"
	case protocol.CodeLoginExpired, protocol.CodeUnauthenticated:
		return "log-in"
	case protocol.CodeUnknownSession, protocol.CodeStaleSequence, protocol.CodeConflict:
		return "start-session"
	case protocol.CodeBadTag, protocol.CodeBadToken, protocol.CodeAlreadyFinal, protocol.CodeExpired, protocol.CodeChainLost:
		return "drop-token"
	case protocol.CodePriceChanged, protocol.CodeAlreadyPurchased:
		return "read-entitlement"
	case protocol.CodeInsufficientFunds, protocol.CodeEscrowLimit, protocol.CodeBillLimit, protocol.CodeFrozen,
		protocol.CodeInDebt, protocol.CodeDisputeLimit, protocol.CodeNotEntitled:
		return "tell-viewer"
	case protocol.CodePeerGone, protocol.CodeDisabled:
		return "use-origin"
	case protocol.CodeMalformed, protocol.CodeTooLarge, protocol.CodeUnsupportedVersion, protocol.CodeForbidden,
		protocol.CodeNotFound, protocol.CodeInvalidArgument, protocol.CodeOverflow, protocol.CodeIssuanceLimit, protocol.CodeReversed:
		return "report-bug"
	}
	return ""
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func printMessage(message protocol.Message) {
	fmt.Println("message", reflect.TypeOf(message).Elem().Name())
}

// connection speaks the protocol with no client.Client.
type connection struct {
	client.Conn
	welcome   protocol.Welcome
	requestID uint32
	unread    []byte
}

func (c *connection) sendMessage(requestID uint32, message protocol.Message) {
	printMessage(message)
	check(c.WriteFrame(protocol.AppendMessage(nil, requestID, message)))
}

// receiveMessage decodes the next message into expected, or returns the refusal that came instead.
func (c *connection) receiveMessage(expected protocol.Message) *protocol.Error {
	for {
		if len(c.unread) == 0 {
			frame, err := c.ReadFrame()
			check(err)
			c.unread = frame
		}
		message, rest, refusal := protocol.SplitMessage(c.unread)
		if refusal != nil {
			log.Fatal(refusal)
		}
		if c.unread = rest; message.Type() == new(protocol.Ping).Type() {
			c.sendMessage(0, new(protocol.Pong))
		} else if refusal := message.Decode(expected); refusal != nil {
			printMessage(refusal)
			return refusal
		} else {
			printMessage(expected)
			return nil
		}
	}
}

// callUntil repeats request until the outcome is expected.
func (c *connection) callUntil(expected protocol.Code, request, reply protocol.Message) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		c.requestID++
		c.sendMessage(c.requestID, request)
		code := protocol.CodeOK
		if refusal := c.receiveMessage(reply); refusal != nil {
			code = refusal.Reason
		}
		if code == expected {
			return
		}
		if chooseAction(code) != "retry" {
			log.Fatalf("%T returned %v, expected %v", request, code, expected)
		}
	}
}

func (c *connection) call(request, reply protocol.Message) {
	c.callUntil(protocol.CodeOK, request, reply)
}

func connectGateway(dialer client.Dialer, token string) *connection {
	conn, err := dialer.Dial(context.Background(), os.Args[1])
	check(err)
	c := &connection{Conn: conn}
	c.call(&protocol.Hello{Version: protocol.Version, LoginToken: token}, &c.welcome)
	c.sendMessage(0, new(protocol.AcceptExtensions))
	return c
}

func findUploader(payer, payee *connection) protocol.Candidate {
	payee.call(&protocol.FindSeedRange{SpareKbps: 10_000, OnlineSeconds: 60, MaxChunkCount: 1}, new(protocol.SeedRange))
	payee.sendMessage(0, &protocol.Announce{Title: "title", HeldAhead: 100, SpareKbps: 10_000, Transports: 1, Nonce: payword.Nonce{1}})
	payee.call(&protocol.IssueTicket{Key: protocol.PeerKey{1}}, new(protocol.TicketIssued))
	payee.call(&protocol.IssueTitleTicket{Title: "sequel"}, new(protocol.TitleTicketIssued))
	payer.sendMessage(0, &protocol.Announce{Title: "title", Transports: 1})
	payer.sendMessage(0, &protocol.Report{PlayMillis: 1})
	payer.sendMessage(0, &protocol.PackedReport{PlayMillis: 1})
	payer.sendMessage(0, new(protocol.Pong))
	payer.sendMessage(0, &protocol.Outcomes{Outcomes: []protocol.Outcome{{Result: protocol.PairUnused}}})
	payer.call(new(protocol.GetDirectory), new(protocol.Directory))
	var peers protocol.Peers
	for payer.call(&protocol.FindPeers{Count: 1}, &peers); len(peers.Candidates) == 0; payer.call(&protocol.FindPeers{Count: 1}, &peers) {
		time.Sleep(200 * time.Millisecond)
	}
	// With no candidates, this opens no chain.
	payer.call(&protocol.Join{Open: protocol.Open{Session: payword.NewClientSession(), Sequence: 1, Chains: []protocol.ChainRequest{{Length: 1}}}}, new(protocol.Joined))
	return peers.Candidates[0]
}

func payThreeTokens(payer, payee *connection, uploader protocol.Candidate) {
	var started protocol.SessionStarted
	payer.call(new(protocol.StartSession), &started)
	chain := payword.NewChain(payword.DeriveSalt(started.Session, 1, 0), 4)
	var opened protocol.Opened
	payer.call(&protocol.Open{
		Session: started.Session, Sequence: 1, Chains: []protocol.ChainRequest{{Payee: uploader.Handle, Root: chain.Root(), Length: 4}},
	}, &opened)
	payload, err := opened.Results[0].Commitment.MarshalBinary()
	check(err)
	payer.sendMessage(0, &protocol.Signal{Peer: uploader.Peer, Kind: protocol.SignalOffer, Payload: payload})

	var offer protocol.Signal
	if refusal := payee.receiveMessage(&offer); refusal != nil {
		log.Fatal(refusal)
	}
	var commitment payword.Commitment
	check(commitment.UnmarshalBinary(offer.Payload))
	check(commitment.Verify(payee.welcome.Parameters.FindPublicKey(commitment.Terms.KeyID)))
	payee.call(&protocol.PackedRedeem{Shard: commitment.Terms.Chain.PayeeShard, Redemptions: []payword.Redemption{
		{Terms: commitment.Terms, Anchor: commitment.Anchor, Index: 1, Token: chain.Token(1)},
	}}, new(protocol.Redeemed))
	payee.call(protocol.NewShortRedeem([]payword.Redemption{
		{Terms: commitment.Terms, Anchor: commitment.Anchor, Index: 2, Token: chain.Token(2)},
	}), new(protocol.Redeemed))
	payee.call(&protocol.Redeem{Shard: commitment.Terms.Chain.PayeeShard, Redemptions: []payword.Redemption{
		{Terms: commitment.Terms, Anchor: commitment.Anchor, Index: 3, Token: chain.Token(3), Final: true},
	}}, new(protocol.Redeemed))
	payer.call(&protocol.ReleaseOpen{Peers: []protocol.PeerID{0}, Open: protocol.Open{
		Session: started.Session, Sequence: 2, Chains: []protocol.ChainRequest{{Payee: uploader.Handle, Length: 1}},
	}}, &opened)
	payee.call(&protocol.RetireHandles{Nonces: []payword.Nonce{uploader.Handle.Nonce}}, new(protocol.HandlesRetired))
}

func savePackets(c *connection) {
	c.sendMessage(0, &protocol.AcceptExtensions{PackedReplies: true})
	open := protocol.Open{Session: payword.NewClientSession(), Sequence: 1, Chains: []protocol.ChainRequest{{Root: payword.Token{1}, Length: 1}}}
	c.call(&protocol.Join{Open: open}, &protocol.PackedJoined{Reply: new(protocol.Joined), Request: &open})

	// The reply to GetPollTime follows that to the next request.
	c.sendMessage(0, new(protocol.GetPollTime))
	var opened protocol.Opened
	open.Sequence++
	c.call(&open, &protocol.PackedOpened{Reply: &opened, Request: &open})
	commitment := &opened.Results[0].Commitment
	check(commitment.Verify(c.welcome.Parameters.FindPublicKey(commitment.Terms.KeyID)))
	if refusal := c.receiveMessage(new(protocol.PollTime)); refusal != nil {
		log.Fatal(refusal)
	}
}

func buyQuality(c *connection) {
	var started protocol.SessionStarted
	c.call(new(protocol.StartSession), &started)
	var state protocol.EntitlementState
	c.call(new(protocol.GetEntitlement), &state)
	purchase := state.BuildPurchase(protocol.PurposeQuality, int64(state.QualityPrice))
	purchase.Session, purchase.Sequence = started.Session, 1
	c.call(&purchase, new(protocol.Purchased))
	purchase.Sequence++
	c.callUntil(protocol.CodeAlreadyPurchased, &purchase, new(protocol.Purchased))
	c.call(&protocol.Spend{Session: started.Session, Sequence: 3, Purpose: protocol.PurposeQuality, Amount: purchase.Amount}, new(protocol.Spent))
}

// joinSealed logs in with the upgrade request, and proves that it can open the reply.
func joinSealed(dialer *client.TLSDialer, token string) {
	gatewayKey, err := protocol.ParseGatewayKey(os.Args[5])
	check(err)
	frame := protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: token})
	sealedLogin, sender, err := loginseal.SealLogin(gatewayKey, protocol.AppendMessage(frame, 2, new(protocol.Join)))
	check(err)
	conn, err := dialer.Dial(context.Background(), os.Args[1])
	check(err)
	selected, err := conn.(client.UpgradeConn).Upgrade(protocol.EncodeSealedLogin(sealedLogin))
	if err != nil || selected != protocol.SealedSubprotocol {
		log.Fatalf("the gateway has selected %q (%v)", selected, err)
	}
	c, sealed := &connection{Conn: conn}, new(protocol.Sealed)
	if refusal := c.receiveMessage(sealed); refusal != nil {
		log.Fatal(refusal)
	}
	_, proof, err := sender.OpenReply(sealed)
	check(err)
	c.sendMessage(0, &proof)
}

func main() {
	authority, err := os.ReadFile(os.Args[2])
	check(err)
	dialer := &client.TLSDialer{TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	dialer.TLS.RootCAs.AppendCertsFromPEM(authority)
	payer, payee := connectGateway(dialer, os.Args[3]), connectGateway(dialer, os.Args[4])
	payThreeTokens(payer, payee, findUploader(payer, payee))
	buyQuality(payee)
	joinSealed(dialer, os.Args[3])
	savePackets(connectGateway(dialer, os.Args[3]))

	// A Client carries the same messages.
	viewer, err := client.New(client.Config{Directory: client.StaticGateways(os.Args[1]), Login: client.StaticLogin(os.Args[4]), Dialer: dialer})
	check(err)
	request, balance := new(protocol.GetBalance), new(protocol.Balance)
	check(viewer.Call(context.Background(), request, balance))
	printMessage(request)
	printMessage(balance)
	fmt.Println("cash", balance.Cash)

	for number := range 256 {
		if action := chooseAction(protocol.Code(number)); action != "" {
			fmt.Println("code", protocol.Code(number), action)
		}
	}
}
