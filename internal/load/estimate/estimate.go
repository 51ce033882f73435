package estimate

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

// MaxErrorPoints is the largest difference between the model's offload and that of sim
// on the audiences of journal/decisions/offload-model.md, in percentage points.
const MaxErrorPoints = 8

// uploadingShares are the fractions of uploading viewers that an Estimate compares.
var uploadingShares = []float64{0.1, 0.2, 0.3, 0.5, 0.75, 1}

// Prices are in the currency of the CDN's bill, unless stated otherwise.
type Prices struct {
	CDNPerGB float64
	// CreditValue is what one earned credit costs the operator, or nil if unknown.
	CreditValue *float64
	// TokenEarning is the price of a token less its fee, in micro-credits.
	TokenEarning int64
}

// Row is one hour of the audience, with UploadingShare of its viewers uploading.
type Row struct {
	UploadingShare float64 `json:"uploading_share"`
	// IsWorkload marks the workload's own share.
	IsWorkload  bool    `json:"is_workload"`
	Offload     float64 `json:"offload"`
	OffloadedGB float64 `json:"offloaded_gb"`
	CDNSaving   float64 `json:"cdn_saving"`
	// CreditsPaidOut are whole credits, earned by uploaders.
	CreditsPaidOut float64 `json:"credits_paid_out"`
	// NetSaving is nil without Prices.CreditValue.
	NetSaving *float64 `json:"net_saving"`
}

// Estimate is the model's result for a workload.
type Estimate struct {
	Workload       string `json:"workload"`
	ViewerCount    int    `json:"viewers"`
	MaxErrorPoints int    `json:"max_error_points"`
	// BreakEvenCreditValue is the value of a credit at which nothing is saved.
	BreakEvenCreditValue float64 `json:"break_even_credit_value"`
	Rows                 []Row   `json:"rows"`
}

func (p Prices) validate() error {
	isPrice := func(value float64) bool { return value >= 0 && !math.IsInf(value, 0) }
	switch {
	case !isPrice(p.CDNPerGB):
		return fmt.Errorf("the CDN price is %v, expected at least 0", p.CDNPerGB)
	case p.CreditValue != nil && !isPrice(*p.CreditValue):
		return fmt.Errorf("the value of a credit is %v, expected at least 0", *p.CreditValue)
	case p.TokenEarning < 1:
		return fmt.Errorf("a token earns %d micro-credits, expected at least 1", p.TokenEarning)
	}
	return nil
}

// Compute runs the model for the workload's share of uploading viewers, and for others.
func Compute(source *workload.Workload, options Options, prices Prices) (*Estimate, error) {
	var ownShare float64
	for _, class := range source.UploadClasses {
		if class.UploadMbps > 0 {
			ownShare += class.Fraction
		}
	}
	if ownShare == 0 || source.Viewers.InitialCount == 0 {
		return nil, errors.New("the model needs viewers.initial_count above 0, and an upload class whose upload_mbit_s is above 0")
	}
	if err := errors.Join(prices.validate(), options.Validate()); err != nil {
		return nil, err
	}
	creditsPerGB := 1e9 / payword.ChunkSize * float64(prices.TokenEarning) / 1e6
	result := &Estimate{Workload: source.Name, ViewerCount: source.Viewers.InitialCount, MaxErrorPoints: MaxErrorPoints, BreakEvenCreditValue: prices.CDNPerGB / creditsPerGB}
	shares := append(slices.DeleteFunc(slices.Clone(uploadingShares), func(share float64) bool { return math.Abs(share-ownShare) < 0.025 }), ownShare)
	slices.Sort(shares)
	for _, share := range shares {
		offload, peerShare := computeShares(changeUploadingShare(source, ownShare, share), options)
		playedGB := float64(result.ViewerCount) * 3600 * source.ComputeMeanMbps() / 8000
		row := Row{
			UploadingShare: share, IsWorkload: share == ownShare, Offload: offload, OffloadedGB: offload * playedGB,
			CDNSaving: offload * playedGB * prices.CDNPerGB, CreditsPaidOut: peerShare * playedGB * creditsPerGB,
		}
		if prices.CreditValue != nil {
			row.NetSaving = new(row.CDNSaving - row.CreditsPaidOut**prices.CreditValue)
		}
		result.Rows = append(result.Rows, row)
	}
	return result, nil
}

// changeUploadingShare keeps the proportions of the classes that upload.
func changeUploadingShare(source *workload.Workload, ownShare, share float64) *workload.Workload {
	changed := *source
	changed.UploadClasses = []workload.UploadClass{{Fraction: max(1-share, 0)}}
	for _, class := range source.UploadClasses {
		if class.UploadMbps > 0 {
			class.Fraction *= share / ownShare
			changed.UploadClasses = append(changed.UploadClasses, class)
		}
	}
	return &changed
}

// WriteTable prints the estimate for a person to read.
func (e *Estimate) WriteTable(output io.Writer) {
	fmt.Fprintf(output, "Model of one hour of %s, with %d viewers. This is not a measurement: on the audiences checked,\n", e.Workload, e.ViewerCount)
	fmt.Fprintf(output, "its offload was within %d points of chunkpay sim. It ignores the workload's events.\n\n", e.MaxErrorPoints)
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "UPLOADING\tOFFLOAD\tGB OFFLOADED\tCDN SAVING\tCREDITS PAID OUT\tNET SAVING\t")
	for _, row := range e.Rows {
		netSaving, note := "-", ""
		if row.NetSaving != nil {
			netSaving = fmt.Sprintf("%.2f", *row.NetSaving)
		}
		if row.IsWorkload {
			note = "  (this workload)"
		}
		fmt.Fprintf(table, "%.0f%%\t%.0f%%\t%.0f\t%.2f\t%.0f\t%s\t%s\n", 100*row.UploadingShare, 100*row.Offload, row.OffloadedGB, row.CDNSaving, row.CreditsPaidOut, netSaving, note)
	}
	_ = table.Flush() // Like the other lines, it has nowhere to report a closed output.
	fmt.Fprintf(output, "\nNothing is saved once an earned credit costs about %.4g. The service's own machines are not counted.\n", e.BreakEvenCreditValue)
}
