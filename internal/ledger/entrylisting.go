package ledger

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// ListedOperation is one operation of an entry.
type ListedOperation struct {
	op.Operation
	// Text is the encoded op.Note or the name that belongs to the operation, or empty.
	Text []byte
}

// ListOperations decodes entry without applying it, and returns its time and its operations.
func ListOperations(entry []byte) (time.Time, []ListedOperation, error) {
	var decoded decodedEntry
	if err := decoded.decode(entry); err != nil {
		return time.Time{}, nil, err
	}
	operations := make([]ListedOperation, len(decoded.operations))
	for index, operation := range decoded.operations {
		operations[index].Operation = operation
	}
	for _, text := range decoded.texts {
		if int(text.operationIndex) < len(operations) {
			operations[text.operationIndex].Text = text.text
		}
	}
	return time.UnixMilli(decoded.wallMillis).UTC(), operations, nil
}
