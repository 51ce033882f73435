package op

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Delivery is what the viewers of one title have reported to have downloaded.
type Delivery struct {
	Title              string
	PeerKiB, OriginKiB uint64
}

// TranscodeDeliveries implements the binary encoding of a list.
func TranscodeDeliveries(c *codec.Codec, deliveries *[]Delivery) {
	for index := range codec.List(c, "deliveries", deliveries, math.MaxInt32) {
		delivery := &(*deliveries)[index]
		c.String("title", &delivery.Title, math.MaxInt32)
		c.Fields(16).Uint64(&delivery.PeerKiB).Uint64(&delivery.OriginKiB).End()
	}
}

// ReportDeliveries adds to the day's statistics in the shard's history. It changes
// no balance, and is not idempotent, so it must not be repeated after an unknown outcome.
type ReportDeliveries struct {
	unrouted
	Deliveries []Delivery
}

var reportDeliveriesDefinition = define[ReportDeliveries](Definition{Kind: 40, Name: "report_deliveries", Sender: SenderBroker, MinVersion: Version2, IsBulk: true})

// Definition implements Operation.
func (*ReportDeliveries) Definition() *Definition { return reportDeliveriesDefinition }

// Transcode implements Operation.
func (o *ReportDeliveries) Transcode(c *codec.Codec) { TranscodeDeliveries(c, &o.Deliveries) }
