package ledger

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/payword"
)

func TestAuditDetectsCorruptState(t *testing.T) {
	editPayer := func(d *device) *account {
		_, row := d.shards[0].ensureAccount(&payer)
		return &row.value
	}
	for _, testCase := range []struct {
		name, expectedViolation string
		corrupt                 func(d *device, terms payword.Terms)
	}{
		{"minted credit", "promo in balances and escrow", func(d *device, _ payword.Terms) { editPayer(d).available.Promo++ }},
		{"lost escrow", "escrow of accounts", func(d *device, _ payword.Terms) { editPayer(d).escrow-- }},
		{"lost high-water mark", "acknowledged token count", func(d *device, terms payword.Terms) {
			mark, _ := d.shards[1].counterparts[0].received[0].marks.editChain(&versions{}, terms.Chain.Sequence)
			*mark = 0
			d.redeemChain(terms, 30, false)
		}},
		{"doubled refund", "cash in balances and escrow", func(d *device, terms payword.Terms) {
			issued := d.shards[0].counterparts[1].currentIssued()
			record, _ := issued.chains.editChain(&versions{}, terms.Chain.Sequence)
			d.shards[0].scratch = new(scratch)
			d.shards[0].settleChain(1, issued, terms.Chain.Sequence, *record, 30)
		}},
		{"refund of redeemed tokens", "unrefunded escrow", func(d *device, _ payword.Terms) {
			d.shards[0].scratch = new(scratch)
			d.shards[0].refundSealedChains(1, d.shards[0].counterparts[1].currentIssued(), 1)
		}},
		{"dropped settlement item", "acknowledged token count", func(d *device, terms payword.Terms) {
			d.redeemChain(terms, 30, true)
			d.shards[1].counterparts[0].outbox = nil
		}},
		{"redemption at another price", "fully settled redeemed value", func(d *device, terms payword.Terms) {
			d.openChain(payee, 100)
			terms.Price++
			d.redeemChain(terms, 31, true)
			d.drainOutboxes()
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			d := newFundedDevice(t, payword.Cash, 1_000_000)
			terms := d.openChain(payee, 100)
			d.redeemChain(terms, 30, false)
			d.expectBalanced()
			testCase.corrupt(d, terms)
			reports := d.collectReports()
			if result := Audit(reports, reports); result.Balanced || !strings.Contains(strings.Join(result.Violations, "\n"), testCase.expectedViolation) {
				t.Fatalf("Audit found violations %q, expected one about %q", result.Violations, testCase.expectedViolation)
			}
		})
	}
}

func TestAuditRequiresEveryShard(t *testing.T) {
	reports := newFixture(t, 3).collectReports()
	expectEqual(t, "Balanced with a missing shard", Audit(reports[:2], reports[:2]).Balanced, false)
	expectEqual(t, "Balanced with no shard", Audit(nil, nil).Balanced, false)
}
