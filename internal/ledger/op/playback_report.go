package op

import "github.com/novellastream/chunkpay/internal/base/codec"

// ReportPlayback is like ReportDeliveries, for the sums of each Audience.
type ReportPlayback struct {
	unrouted
	Rows []Playback
}

var reportPlaybackDefinition = define[ReportPlayback](Definition{
	Kind: 89, Name: "report_playback", Sender: SenderBroker, MinVersion: Version5, IsBulk: true,
})

// Definition implements Operation.
func (*ReportPlayback) Definition() *Definition { return reportPlaybackDefinition }

// Transcode implements Operation.
func (o *ReportPlayback) Transcode(c *codec.Codec) { TranscodePlayback(c, &o.Rows) }
