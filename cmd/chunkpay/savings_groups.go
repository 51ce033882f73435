package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/savings"
)

// printGroups prints the playback of the rollout groups side by side.
func printGroups(output io.Writer, report *savings.Report) {
	if len(report.Groups) == 0 {
		return
	}
	fmt.Fprint(output, "\nPlayback as viewers report it. The control group is outside the rollout, and uses no peers.\n\n")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	heading := "GROUP"
	if report.Compare != savings.CompareGroups {
		heading = strings.ToUpper(string(report.Compare)) + " AND GROUP"
	}
	fmt.Fprintf(table, "%s\tHOURS\tMBIT/S\tLOW BUFFER\tREBUFFERING\tSTALLS/HOUR\tSTART-UP\t", heading)
	fmt.Fprint(table, "ORIGIN GB/HOUR\tPEER SHARE\tLOCAL\tTURN\tCONNECTED\t\n")
	hourMillis := float64(time.Hour.Milliseconds())
	for _, row := range report.Groups {
		connectedCount := float64(row.DirectPairCount) + float64(row.TURNPairCount)
		cells := []string{
			strings.TrimSpace(row.Label + " " + row.Group),
			fmt.Sprintf("%.1f", float64(row.PlayMillis)/hourMillis),
			formatRatio("%.2f", float64(row.PlayedBytes)*8/1000, float64(row.MeasuredMillis)),
			formatRatio("%.2f%%", 100*float64(row.LowBufferMillis), float64(row.MeasuredMillis)),
			formatRatio("%.3f%%", 100*float64(row.RebufferMillis), float64(row.PlayMillis)),
			formatRatio("%.2f", hourMillis*float64(row.StallCount), float64(row.MeasuredMillis)),
			formatRatio("%.2f s", float64(row.StartupMillis)/1000, float64(row.StartupCount)),
			formatRatio("%.3f", hourMillis*float64(row.OriginBytes)/1e9, float64(row.PlayMillis)),
			formatRatio("%.1f%%", 100*float64(row.PeerBytes), float64(row.PeerBytes)+float64(row.OriginBytes)),
			formatRatio("%.1f%%", 100*float64(row.LocalBytes), float64(row.PeerBytes)),
			formatRatio("%.1f%%", 100*float64(row.TURNBytes), float64(row.PeerBytes)),
			formatRatio("%.1f%%", 100*connectedCount, connectedCount+float64(row.FailedPairCount)),
		}
		fmt.Fprintf(table, "%s\t\n", strings.Join(cells, "\t"))
	}
	table.Flush()
}

// formatRatio returns "-" if denominator is 0.
func formatRatio(format string, numerator, denominator float64) string {
	if denominator == 0 {
		return "-"
	}
	return fmt.Sprintf(format, numerator/denominator)
}
