package protocol

import (
	"bytes"
	"encoding/hex"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

// readReleasedMessages returns one message of each type, by its name, as release 0.5.0 has encoded it with request
// ID 7. Each list has one element, each flag is set, and the numbers of a message count up from 1 in field order.
func readReleasedMessages() map[string]RawMessage {
	messages := map[string]RawMessage{}
	for line := range strings.Lines(string(testutil.Must(os.ReadFile("testdata/messages-0.5.0.txt")))) {
		name, encoded, _ := strings.Cut(strings.TrimSpace(line), " ")
		messages[name] = testutil.Must(hex.DecodeString(encoded))
	}
	return messages
}

func TestMessagesWithoutAnExtensionKeepTheirReleasedEncoding(t *testing.T) {
	released := readReleasedMessages()
	for _, message := range []Message{
		new(Error), new(Hello), new(Welcome), new(Announce), new(FindPeers), new(Peers), new(Signal), new(Ping), new(Pong), new(Report),
		new(IssueTicket), new(TicketIssued), new(Join), new(Joined), new(Outcomes), new(FindSeedRange), new(SeedRange), new(ReleaseOpen),
		new(GetDirectory), new(Directory), new(StartSession), new(SessionStarted), new(Open), new(Opened), new(Redeem), new(PackedRedeem),
		new(Redeemed), new(GetBalance), new(Balance), new(Spend), new(Spent), new(GetEntitlement), new(EntitlementState), new(Purchase),
		new(Purchased), new(RetireHandles), new(HandlesRetired),
	} {
		name := reflect.TypeOf(message).Elem().Name()
		if refusal := released[name].Decode(message); refusal != nil {
			t.Errorf("the released %s is refused: %v", name, refusal)
		} else if encoded := RemoveExtension(AppendMessage(nil, 7, message), 0); !bytes.Equal(encoded, released[name]) {
			t.Errorf("%s is encoded as %x, expected %x", name, encoded, []byte(released[name]))
		}
	}
}

func TestReleasedPurchaseKeepsItsFields(t *testing.T) {
	released := readReleasedMessages()
	var state EntitlementState
	var purchase Purchase
	if released["EntitlementState"].Decode(&state) != nil || released["Purchase"].Decode(&purchase) != nil {
		t.Fatal("a released message is refused")
	}
	state.Entitlement = payword.Entitlement{}
	testutil.RequireEqual(t, "state", state, EntitlementState{
		ExpiresAt: 5, QualityPrice: 6, BillAmount: 7, BillSpent: 8, BillPeriod: 15, Frozen: true,
		Balance: Balance{Cash: 9, Allowance: 10, Promo: 11, Escrow: 12, Debt: 13, Earned: 14},
	})
	testutil.RequireEqual(t, "purchase", purchase, Purchase{
		Session:  payword.SessionID{Shard: 1, Generation: 2, Number: 3},
		Sequence: 4, Purpose: 5, Amount: 6, QualityPrice: 7, ExpiresAt: 8, BillSpent: 9, BillPeriod: 10,
	})
}
