package savings

import (
	"encoding/csv"
	"io"
	"reflect"
	"strconv"

	"github.com/novellastream/chunkpay/internal/admin/billcsv"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// WriteCSV writes a header and the rows, without the total.
func (r *Report) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error.
	_ = writer.Write([]string{"date", "title", "peer_bytes", "origin_bytes", "reported_peer_bytes", "paid_chunks", "credit_paid", "saved", "net_saved", "turn_bytes"})
	for _, row := range r.Rows {
		fields := []string{row.Date, billcsv.EscapeFormulas(row.Title)}
		for _, count := range []int64{row.PeerBytes, row.OriginBytes, row.ReportedPeerBytes, row.PaidChunks, row.CreditPaid} {
			fields = append(fields, strconv.FormatInt(count, 10))
		}
		fields = append(fields, strconv.FormatFloat(row.Saved, 'f', -1, 64), strconv.FormatFloat(row.NetSaved, 'f', -1, 64))
		_ = writer.Write(append(fields, strconv.FormatInt(row.TURNBytes, 10)))
	}
	writer.Flush()
	return writer.Error()
}

// WriteGroupsCSV writes a header and the rows of Groups, with the columns that their JSON has.
func (r *Report) WriteGroupsCSV(output io.Writer) error {
	records := [][]string{{"label", "group"}}
	for field := range reflect.TypeFor[op.PlaybackSums]().Fields() {
		records[0] = append(records[0], field.Tag.Get("json"))
	}
	for _, row := range r.Groups {
		record := []string{billcsv.EscapeFormulas(row.Label), row.Group}
		for _, sum := range row.ListFields() {
			record = append(record, strconv.FormatInt(*sum, 10))
		}
		records = append(records, record)
	}
	return csv.NewWriter(output).WriteAll(records)
}
