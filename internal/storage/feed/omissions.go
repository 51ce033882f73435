package feed

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Omissions describes entries that an import or a restore leaves out.
type Omissions struct {
	// OperationCounts counts, by name, the operations that a viewer or an admin caller has requested.
	OperationCounts map[string]int `json:"operation_counts,omitempty"`
	// AdminWrites lists those of them that concern one account and come from the admin API. Their sender can repeat them.
	AdminWrites []OmittedWrite `json:"admin_writes,omitempty"`
}

// OmittedWrite is one item of the admin API.
type OmittedWrite struct {
	Time      time.Time         `json:"time"`
	Operation string            `json:"operation"`
	Account   payword.AccountID `json:"account"`
	Reference string            `json:"reference,omitempty"`
}

// AddOperation counts an operation of the entry at entryTime, and lists it if it is an admin write.
func (o *Omissions) AddOperation(entryTime time.Time, operation ledger.ListedOperation) {
	definition := operation.Definition()
	if definition.Sender == op.SenderLeader {
		return
	}
	if o.OperationCounts == nil {
		o.OperationCounts = map[string]int{}
	}
	o.OperationCounts[definition.Name]++
	account := operation.RoutingKey()
	if definition.Outcomes == op.StoreNoOutcome || account == nil {
		return
	}
	write := OmittedWrite{Time: entryTime, Operation: definition.Name, Account: *account}
	var note op.Note
	if _, isReferenced := operation.Operation.(op.Referenced); isReferenced && codec.Decode(operation.Text, &note) == nil {
		write.Reference = note.Reference
	}
	o.AdminWrites = append(o.AdminWrites, write)
}
