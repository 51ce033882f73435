package savings

import (
	"encoding/csv"
	"io"
	"strconv"

	"github.com/novellastream/chunkpay/internal/admin/billcsv"
)

// WriteCSV writes a header and the rows, without the total.
func (r *Report) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error.
	_ = writer.Write([]string{"date", "title", "peer_bytes", "origin_bytes", "reported_peer_bytes", "paid_chunks", "credit_paid", "saved", "net_saved"})
	for _, row := range r.Rows {
		fields := []string{row.Date, billcsv.EscapeFormulas(row.Title)}
		for _, count := range []int64{row.PeerBytes, row.OriginBytes, row.ReportedPeerBytes, row.PaidChunks, row.CreditPaid} {
			fields = append(fields, strconv.FormatInt(count, 10))
		}
		_ = writer.Write(append(fields, strconv.FormatFloat(row.Saved, 'f', -1, 64), strconv.FormatFloat(row.NetSaved, 'f', -1, 64)))
	}
	writer.Flush()
	return writer.Error()
}
