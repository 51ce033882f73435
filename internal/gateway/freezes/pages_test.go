package freezes

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func buildPageMessage(body []byte) protocol.RawMessage {
	return protocol.FinishMessage(append(protocol.BeginMessage(nil, wire.TypeFrozenPage, 0), body...), 0)
}

// pushPage sends a page as a leader of release 0.5 does, with entryCount as its position.
func pushPage(t *testing.T, poller *Poller, number uint32, entryCount uint64, date time.Time, accounts ...payword.AccountID) {
	sendPart := func(index int, part []payword.AccountID) {
		page := pushedPage{pageKey{number + uint32(index)*partStep, date.UnixMilli()}, part}
		testutil.RequireNoError(t, poller.ReceivePage(buildPageMessage(codec.Append(nil, &page))))
	}
	var position payword.AccountID
	binary.BigEndian.PutUint64(position[2:], entryCount)
	sendPart(positionPartIndex, []payword.AccountID{position})
	parts := slices.Collect(slices.Chunk(accounts, wire.MaxFrozenPerMessage))
	if len(parts) == 0 {
		sendPart(0, nil)
	}
	for index, part := range slices.Backward(parts) {
		sendPart(index, part)
	}
}

func startWithPages(t *testing.T, date time.Time) *Poller {
	poller := NewPoller(NewTable(1))
	for number := range uint32(pagesPerShard) {
		testutil.RequireEqual(t, "list before the last page", poller.table.lists[0], nil)
		pushPage(t, poller, number, 300, date)
	}
	requireList(t, "after all pages", poller.table)
	return poller
}

func TestPagesOfThePreviousReleaseAreOrderedWithoutTheirDates(t *testing.T) {
	accounts := buildAccounts(2*wire.MaxFrozenPerMessage + 1)
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		poller := startWithPages(t, time.Now().Add(offset))
		pushPage(t, poller, 0, 301, time.Now(), accounts...)
		requireList(t, "after a freeze", poller.table, accounts...)
		pushPage(t, poller, 0, 299, time.Now().Add(offset))
		requireList(t, "after the page of a former leader", poller.table, accounts...)
		pushPage(t, poller, 1, 302, time.Now())
		requireList(t, "after another page", poller.table, accounts...)
		pushPage(t, poller, 0, 303, time.Now(), accounts[1])
		requireList(t, "after most accounts are unfrozen", poller.table, accounts[1])
		testutil.RequireEqual(t, "unused parts", len(poller.pageParts), 0)
	}
}

func TestListFollowsLeadersOfBothReleases(t *testing.T) {
	accounts, router, poller := buildAccounts(2), newShardRouter(t), startWithPages(t, time.Now())
	router.setFrozen(time.Now(), true, accounts[0])
	poller.pollShard(t.Context(), router, 0)
	requireList(t, "of the upgraded leader", poller.table, accounts[0])
	pushPage(t, poller, 0, 300, time.Now())
	poller.pollShard(t.Context(), router, 0)
	requireList(t, "one poll after a late page", poller.table, accounts[0])

	router.setFrozen(time.Now(), false, accounts[0])
	router.afterRead = func() bool {
		pushPage(t, poller, 0, 400, time.Now(), accounts[1])
		return true
	}
	poller.pollShard(t.Context(), router, 0)
	requireList(t, "after a page that has overtaken a reply", poller.table, accounts[1])
}

func FuzzReceivePage(f *testing.F) {
	f.Add(codec.Append(nil, &pushedPage{pageKey{number: 3}, buildAccounts(2)}))
	f.Add(codec.Append(nil, &pushedPage{pageKey{number: positionPartIndex * partStep}, buildAccounts(1)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		poller := startWithPages(t, time.Now())
		if len(body) < 1<<16 && poller.ReceivePage(buildPageMessage(body)) != nil {
			requireList(t, "after a refused page", poller.table)
		}
		if accounts := poller.table.lists[0].Accounts; !slices.IsSortedFunc(accounts, payword.AccountID.Compare) {
			t.Errorf("accounts %v are not in ascending order", accounts)
		}
	})
}
