package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Config configures a Client. Login is required, and Address or Directory.
type Config struct {
	// Address is the host:port of a gateway or a pool, which the client dials first.
	Address string
	// Directory is called only after a failure of Address. If that is empty, it is called
	// before each dial.
	Directory DirectorySource
	// Login returns the viewer's JWT. It is called for the first connection, and
	// again whenever a gateway refuses the token or reports its expiry.
	Login func(ctx context.Context) (string, error)
	// GatewayKey is the gateways' public key; see protocol.ParseGatewayKey. With it, a FindAndFundPeers that
	// precedes the connection travels in the upgrade request, which saves a round trip.
	GatewayKey []byte
	// Dialer defaults to a new TLSDialer, or to the browser's WebSocket.
	Dialer Dialer
	// Wallet defaults to a new MemoryStore. The client closes it when it stops.
	Wallet Store
	// PeerKey, if it is not zero, makes the client keep a ticket on that key for the
	// announced title, and pass each one to Handlers.Ticket.
	PeerKey protocol.PeerKey
	// UseCash lets cash pay for chunks when allowance and promo cannot.
	UseCash bool
	// KeepSpendResult keeps a successful spend pending until AcknowledgeSpend. If the process
	// ends before it has passed on the result, the next one gets it from ResumeSpend.
	KeepSpendResult bool

	Policy   Policy
	Handlers Handlers
	Observer Observer
	// Logger defaults to one that discards its output.
	Logger *slog.Logger
}

// StaticLogin returns a Config.Login that always returns token.
func StaticLogin(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

// Handlers receive the events on which an application acts. Each may be nil.
type Handlers struct {
	// Connected is called after each login, and when the parameters change.
	Connected func(Welcome)
	// Disconnected is called when a logged-in connection ends, except by Close
	// or Abort. Pairs are unaffected, and the client reconnects by itself.
	Disconnected func(error)
	// Peers receives the reply to FindPeers, which is empty after a refusal.
	Peers func([]Candidate)
	// Signal receives offers, answers, declines and SignalGone.
	Signal func(Signal)
	// Ticket receives each ticket that is issued on Config.PeerKey.
	Ticket func(*Ticket)
	// HandleChanged is called when the client rotates its handle. Send the new
	// handle to every connected payer, for Payer.SetPayee.
	HandleChanged func(payword.Handle)
	// Refused receives the refusal of a login, an announcement, a signal or a report,
	// and each permanent refusal of earned tokens.
	Refused func(*Error)
}

// Policy sets the limits on money at risk. A zero field selects its default.
type Policy struct {
	// ChainLength is the length of the first chain of a pair. Default 256.
	ChainLength int
	// BalanceShareDivisor limits a chain to the available balance divided by
	// this value, but to no less than 8 tokens. Default 16.
	BalanceShareDivisor int
	// OutageReserve is how long a pair can continue at its mean rate without the
	// service: the next chain is opened when less remains. Default 60 s.
	OutageReserve time.Duration

	// MaxUnpaidChunks is the largest unpaid window of a pair. Default 4.
	MaxUnpaidChunks int
	// WindowGrowthTokens is the number of paid tokens that add one chunk to the
	// unpaid window, which starts at one chunk. Default 8.
	WindowGrowthTokens int
	// MaxNewPayerChunks limits the unpaid chunks of all payers that have not paid
	// yet, together with those that recently left without paying. Default 16.
	MaxNewPayerChunks int
	// MaxUnredeemedTokens suspends service to a payer until its tokens are
	// acknowledged. Default 4,096.
	MaxUnredeemedTokens int
	// MinTokenEarning is the least price minus fee that a payee accepts, in
	// micro-credits. Default 1.
	MinTokenEarning int
	// RefusePromo refuses chains that earn promo rather than cash.
	RefusePromo bool

	// MaxTokenAge is the age at which a token forces a redemption. Default 57 s,
	// which leaves time for an acknowledgement within a minute.
	MaxTokenAge time.Duration
	// SaveInterval is the least time between background writes of the wallet, and
	// so the period whose tokens a crash can lose. Default 1 s.
	SaveInterval time.Duration
}

func (p *Policy) applyDefaults() error {
	return errors.Join(
		applyDefault("ChainLength", &p.ChainLength, 256),
		applyDefault("BalanceShareDivisor", &p.BalanceShareDivisor, 16),
		applyDefault("OutageReserve", &p.OutageReserve, time.Minute),
		applyDefault("MaxUnpaidChunks", &p.MaxUnpaidChunks, 4),
		applyDefault("WindowGrowthTokens", &p.WindowGrowthTokens, 8),
		applyDefault("MaxNewPayerChunks", &p.MaxNewPayerChunks, 16),
		applyDefault("MaxUnredeemedTokens", &p.MaxUnredeemedTokens, 4096),
		applyDefault("MinTokenEarning", &p.MinTokenEarning, 1),
		applyDefault("MaxTokenAge", &p.MaxTokenAge, 57*time.Second),
		applyDefault("SaveInterval", &p.SaveInterval, time.Second),
	)
}

func applyDefault[Value int | time.Duration](name string, field *Value, defaultValue Value) error {
	if *field < 0 {
		return fmt.Errorf("client: Policy.%s is %v, expected a positive value", name, *field)
	}
	*field = cmp.Or(*field, defaultValue)
	return nil
}

func (c *Config) applyDefaults() error {
	if c.Address == "" && c.Directory == nil || c.Login == nil {
		return errors.New("client: Config.Login is required, and Config.Address or Config.Directory")
	}
	if size := len(c.GatewayKey); size != 0 && size != protocol.GatewayKeySize {
		return fmt.Errorf("client: Config.GatewayKey has %d bytes, expected %d", size, protocol.GatewayKeySize)
	}
	if c.Dialer == nil {
		c.Dialer = newDefaultDialer()
	}
	if c.Wallet == nil {
		c.Wallet = new(MemoryStore)
	}
	if c.Logger == nil {
		c.Logger = discardLogger
	}
	return c.Policy.applyDefaults()
}

var discardLogger = slog.New(slog.DiscardHandler)

func checkTitle(title string) error {
	if refusal := protocol.ValidateTitle(title); refusal != nil {
		return refusal
	}
	return nil
}
