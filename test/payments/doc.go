// Package payments checks what real clients report of their payments against the ledger's own record,
// under faults and in virtual time. Package virtualcluster runs the services.
//
//   - A client reports as credited only what the ledger has credited, and never reports credited tokens as lost.
//   - Stats.CreditPaid is an upper bound of the charge, and is exact for each chain on which the ledger has replied.
//   - A chain is released only by the viewer that holds it, or by a gateway that never delivered it.
//   - No copy of a request, however late, opens its chains again.
package payments
