package measure

// Counter names a sum. Amounts are in micro-credits.
type Counter string

// Gauges, which are added once in each second.
const (
	ConnectedViewers   Counter = "connected_viewers"
	WatchingViewers    Counter = "watching_viewers"
	UploadCapacityKbps Counter = "upload_capacity_kbps"
	// ServingConnections are those of lingering devices and of seeded titles.
	ServingConnections Counter = "serving_connections"
	ServiceRSSBytes    Counter = "service_rss_bytes"
	GatewayRSSBytes    Counter = "gateway_rss_bytes"
	GeneratorRSSBytes  Counter = "generator_rss_bytes"
)

// Processor time, in microseconds. Service includes Gateway.
const (
	ServiceCPU   Counter = "service_cpu_us"
	GatewayCPU   Counter = "gateway_cpu_us"
	GeneratorCPU Counter = "generator_cpu_us"
)

// Counters of the harness.
const (
	ChainsOpened            Counter = "chains_opened"
	OpensRefused            Counter = "opens_refused"
	Payments                Counter = "payments"
	SignallingMessages      Counter = "signalling_messages"
	RedemptionsAcknowledged Counter = "redemptions_acknowledged"
	RedemptionsRefused      Counter = "redemptions_refused"
	RedemptionsPending      Counter = "redemptions_pending"
	HonestTokensCredited    Counter = "honest_tokens_credited"
	FundedViewers           Counter = "funded_viewers"
	EscrowRefusedViewers    Counter = "escrow_refused_viewers"
	CheckedAccounts         Counter = "checked_accounts"
	UnearnedCredit          Counter = "unearned_credit"
	// GatewayFrames counts the WebSocket frames that gateways received. It is exact
	// for the whole run, but not for each second.
	GatewayFrames Counter = "gateway_frames"
	// ViewerPackets counts the TCP segments that viewers sent to the service. TotalPackets also counts those they received.
	ViewerPackets Counter = "viewer_packets"
	TotalPackets  Counter = "total_packets"
	TitleSwitches Counter = "title_switches"
	// UnmatchedJoiners is the part of FundedJoiners that had no commitment after 5 s.
	FundedJoiners    Counter = "funded_joiners"
	UnmatchedJoiners Counter = "unmatched_joiners"
)

// Counters of both drivers.
const (
	// HonestBytesServed counts the bytes of whole chunks that honest uploaders
	// delivered, paid for or not, from set-up on.
	HonestBytesServed Counter = "honest_bytes_served"
	HonestBanned      Counter = "honest_banned"
	// PairsRelayed is the part of PairsFormed that was signalled through a neighbour.
	PairsRelayed Counter = "pairs_relayed"
)

// Counters of the bench driver, for funded and connected viewers. The sim driver
// counts PairsFormed too.
const (
	PaymentsDue  Counter = "payments_due"
	PaymentsMade Counter = "payments_made"
	PairsDue     Counter = "pairs_due"
	PairsFormed  Counter = "pairs_formed"
)

// Counters of the sim driver. The report takes PlayedBytes and PeerBytes from
// second 30 on, and the others from second 0 to the end of the drain.
const (
	PlayedBytes  Counter = "played_bytes"
	PeerBytes    Counter = "peer_bytes"
	FetchedBytes Counter = "fetched_bytes"
	WastedBytes  Counter = "wasted_bytes"
	// OriginBytes counts what the origin sent for playback, and SeedBytes what it sent for seeding.
	OriginBytes Counter = "origin_bytes"
	SeedBytes   Counter = "seed_bytes"
	// SeededRanges were fetched for seeding, and SeedBytesServed uploaded from them.
	SeededRanges    Counter = "seeded_ranges"
	SeedBytesServed Counter = "seed_bytes_served"
	// WatchMillis includes StallMillis, and neither includes start-up.
	WatchMillis Counter = "watch_ms"
	StallMillis Counter = "stall_ms"
	// UploaderSeconds sums, over the viewers, the time that each of their uploaders was connected.
	UploaderSeconds Counter = "uploader_seconds"
	// SettledMillis is the watch time without the first 20 s after a start or a seek, and
	// LowBufferMillis the part of it with under 6 s of buffer.
	SettledMillis   Counter = "settled_ms"
	LowBufferMillis Counter = "low_buffer_ms"
	// OffersConnected is the part of OffersAnswered that became a connection.
	OffersAnswered  Counter = "offers_answered"
	OffersConnected Counter = "offers_connected"
	// PairBytes counts what downloaders received from uploaders in a workload with a
	// network, and SameISPBytes the part of it that stayed within one ISP.
	PairBytes    Counter = "pair_bytes"
	SameISPBytes Counter = "same_isp_bytes"
)

// Violations of the promises.
const (
	Lost            Counter = "lost"
	Reversed        Counter = "reversed"
	DoubleCredited  Counter = "double_credited"
	Overdrafts      Counter = "overdrafts"
	StaleReads      Counter = "stale_reads"
	Dropped         Counter = "dropped"
	ValidRefused    Counter = "valid_refused"
	BadChunksPlayed Counter = "bad_chunks_played"
	Unbalanced      Counter = "unbalanced"
)

// Violations lists every kind of violation.
var Violations = []Counter{Lost, Reversed, DoubleCredited, Overdrafts, StaleReads, Dropped, ValidRefused, BadChunksPlayed, Unbalanced}

// Distribution names a histogram.
type Distribution string

// The distributions.
const (
	FirstCommitmentLatency Distribution = "first_commitment"
	OpenLatency            Distribution = "open"
	RedeemLatency          Distribution = "redeem"
	BalanceLatency         Distribution = "balance"
	// HonestLatency repeats the opens and redemptions of the viewers that do not cheat.
	HonestLatency Distribution = "honest"
	// ReconnectLatency runs from the end of a disconnect event, or from the start of a
	// gateway fault, to the new login.
	ReconnectLatency Distribution = "reconnect"
	// DeferredLatency is that of requests that a disconnect event held back,
	// from the end of the event, and of those that waited for a lost gateway.
	DeferredLatency Distribution = "deferred"
	// UndisturbedLatency repeats the samples of the viewers that a disconnect event
	// or a gateway fault left connected, while the others return.
	UndisturbedLatency Distribution = "undisturbed"
	// ReplacementLatency runs from the end of a slot's pair until a funded, connected
	// uploader has granted the slot.
	ReplacementLatency Distribution = "replacement"
	UnredeemedAge      Distribution = "unredeemed_age"
	GeneratorLag       Distribution = "generator_lag"
	StartupTime        Distribution = "startup"
	// NetworkLag is how much later than in the simulated network a peer read a message.
	NetworkLag Distribution = "network_lag"
)

// Latencies lists the distributions of request latency.
var Latencies = []Distribution{
	FirstCommitmentLatency, OpenLatency, RedeemLatency, BalanceLatency, ReconnectLatency, DeferredLatency, UndisturbedLatency,
	ReplacementLatency, HonestLatency,
}
