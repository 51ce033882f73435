package main

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// K403: the name of an operator could add lines and terminal commands to the list.
func TestBatchListQuotesTheOperator(t *testing.T) {
	var output strings.Builder
	printBatches(&output, ledger.BatchSummary{ID: 1, Operator: "staff:dana\n\x1b[2J"})
	if expected := `"staff:dana\n\x1b[2J"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the list is %q, expected the operator %s", output.String(), expected)
	}
}
