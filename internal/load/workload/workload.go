// Package workload parses, validates and scales the JSON files that describe an
// audience to the load drivers. docs/benchmarks.md documents the format.
package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// ChunksPerSecond is the rate at which a viewer plays chunks.
const ChunksPerSecond = 4

// Seconds is a duration or an offset from the start of a run.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload describes an audience.
type Workload struct {
	Name          string        `json:"name"`
	Description   string        `json:"description"`
	Seed          int64         `json:"seed"`
	Duration      Seconds       `json:"duration_s"`
	Catalog       Catalog       `json:"catalog"`
	Viewers       Viewers       `json:"viewers"`
	UploadClasses []UploadClass `json:"upload_classes"`
	Peering       Peering       `json:"peering"`
	Cheaters      Cheaters      `json:"cheaters"`
	Events        []Event       `json:"events"`
	// Only the sim driver uses Renditions and Network. Both are optional.
	Renditions []Rendition `json:"renditions,omitempty"`
	Network    *Network    `json:"network,omitempty"`
}

// Catalog describes the titles. Title 0 is the most popular.
type Catalog struct {
	TitleCount    int     `json:"title_count"`
	ZipfExponent  float64 `json:"zipf_exponent"`
	TitleDuration Seconds `json:"title_duration_s"`
}

// ChunkCount returns the number of chunks in each title.
func (c Catalog) ChunkCount() uint32 {
	return uint32(math.Ceil(float64(c.TitleDuration) * ChunksPerSecond))
}

// Viewers describes how viewers arrive, seek and exit.
type Viewers struct {
	InitialCount       int     `json:"initial_count"`
	MeanSession        Seconds `json:"mean_session_s"`
	SeeksPerHour       float64 `json:"seeks_per_hour"`
	AbruptExitFraction float64 `json:"abrupt_exit_fraction"`
	ReturnFraction     float64 `json:"return_fraction"`
	MeanReturn         Seconds `json:"mean_return_s"`
	LowBalanceFraction float64 `json:"low_balance_fraction"`
	// SwitchesPerHour counts each drop by one rendition, and each return.
	SwitchesPerHour float64 `json:"switches_per_hour,omitempty"`
}

// UploadClass is a share of the viewers with equal upload capacity.
type UploadClass struct {
	Fraction float64 `json:"fraction"`
	// UploadMbps is 0 for viewers that never upload. It is the uplink's capacity in a
	// workload with a Network, and otherwise the rate that the uplink has to spare.
	UploadMbps float64 `json:"upload_mbit_s"`
	CacheMiB   float64 `json:"cache_mib"`
	// MeanLinger is the mean time for which a device stays online, able to upload,
	// after an orderly end of its session.
	MeanLinger Seconds `json:"mean_linger_s,omitempty"`
}

// Peering tells the bench driver who pays whom and for how long.
type Peering struct {
	PeerShare            float64 `json:"peer_share"`
	UploadersPerViewer   int     `json:"uploaders_per_viewer"`
	MeanPairLifetime     Seconds `json:"mean_pair_lifetime_s"`
	UploaderZipfExponent float64 `json:"uploader_zipf_exponent"`
}

// Behavior is how a viewer treats its peers and the ledger.
type Behavior string

// The behaviors. Each but Honest is named like its field in Cheaters.
const (
	Honest        Behavior = ""
	PhantomUpload Behavior = "phantom_upload"
	Replay        Behavior = "replay"
	DoubleSpend   Behavior = "double_spend"
	Ring          Behavior = "ring"
	CorruptChunk  Behavior = "corrupt_chunk"
	Nonpayer      Behavior = "nonpayer"
	FalseSupply   Behavior = "false_supply"
)

// Cheaters holds the fraction of viewers with each dishonest Behavior.
type Cheaters struct {
	PhantomUpload float64 `json:"phantom_upload"`
	Replay        float64 `json:"replay"`
	DoubleSpend   float64 `json:"double_spend"`
	Ring          float64 `json:"ring"`
	CorruptChunk  float64 `json:"corrupt_chunk"`
	Nonpayer      float64 `json:"nonpayer"`
	// FalseSupply is the number of lying accounts for each viewer. They are not viewers.
	FalseSupply float64 `json:"false_supply,omitempty"`
	RingSize    int     `json:"ring_size"`
}

// Quota is the fraction of viewers with one Behavior.
type Quota struct {
	Behavior Behavior
	Fraction float64
}

// ListQuotas returns the quota of every dishonest Behavior of viewers, in a fixed order.
func (c Cheaters) ListQuotas() []Quota {
	return []Quota{
		{Ring, c.Ring}, {PhantomUpload, c.PhantomUpload}, {Replay, c.Replay},
		{DoubleSpend, c.DoubleSpend}, {CorruptChunk, c.CorruptChunk}, {Nonpayer, c.Nonpayer},
	}
}

// EventType selects which fields of an Event apply.
type EventType string

// The event types.
const (
	Join       EventType = "join"
	Leave      EventType = "leave"
	Switch     EventType = "switch"
	Disconnect EventType = "disconnect"
	Fault      EventType = "fault"
)

// FaultAction is what a fault does to its target.
type FaultAction string

// The fault actions.
const (
	Kill           FaultAction = "kill"
	Pause          FaultAction = "pause"
	Isolate        FaultAction = "isolate"
	WipeDisk       FaultAction = "wipe_disk"
	RestoreOldDisk FaultAction = "restore_old_disk"
)

// FaultTarget selects the processes that a fault affects.
type FaultTarget string

// The fault targets.
const (
	LedgerLeader   FaultTarget = "ledger_leader"
	LedgerFollower FaultTarget = "ledger_follower"
	LedgerMinority FaultTarget = "ledger_minority"
	LedgerAll      FaultTarget = "ledger_all"
	Gateway        FaultTarget = "gateway"
)

// Event is a change of the audience, or a fault, at a given time.
type Event struct {
	At    Seconds   `json:"at_s"`
	Type  EventType `json:"type"`
	Count int       `json:"count,omitempty"`
	Over  Seconds   `json:"over_s,omitempty"`
	// Title restricts a Join or Leave to one title. It may exceed the catalog.
	Title *int `json:"title,omitempty"`
	// OnlineBefore is how long the devices of a Join are online before they play.
	OnlineBefore Seconds     `json:"online_before_s,omitempty"`
	For          Seconds     `json:"for_s,omitempty"`
	Action       FaultAction `json:"action,omitempty"`
	Target       FaultTarget `json:"target,omitempty"`
}

// Scale returns a copy of w with every viewer count and the title count
// multiplied by factor. A count that was positive remains at least 1.
func (w *Workload) Scale(factor float64) (*Workload, error) {
	if !(factor > 0) || math.IsInf(factor, 0) {
		return nil, fmt.Errorf("scale is %v, expected a number above 0", factor)
	}
	scaleCount := func(count *int) {
		if *count > 0 {
			*count = int(min(max(math.Round(float64(*count)*factor), 1), math.MaxInt32))
		}
	}
	scaled := *w
	scaled.UploadClasses, scaled.Events = slices.Clone(w.UploadClasses), slices.Clone(w.Events)
	scaleCount(&scaled.Viewers.InitialCount)
	scaleCount(&scaled.Catalog.TitleCount)
	for index := range scaled.Events {
		scaleCount(&scaled.Events[index].Count)
	}
	if err := scaled.Validate(); err != nil {
		return nil, fmt.Errorf("at scale %v: %w", factor, err)
	}
	return &scaled, nil
}

// CountTitles returns the number of titles up to the last one that the catalog or an event names.
func (w *Workload) CountTitles() int {
	titleCount := w.Catalog.TitleCount
	for _, event := range w.Events {
		if event.Title != nil {
			titleCount = max(titleCount, *event.Title+1)
		}
	}
	return titleCount
}

// SecondCount returns the number of seconds that the run begins.
func (w *Workload) SecondCount() int { return int(math.Ceil(float64(w.Duration))) }
