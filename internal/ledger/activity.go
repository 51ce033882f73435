package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/paged"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// activityBatchSize lets the observer prefetch for a whole batch.
const activityBatchSize = prefetchWindow

// Activity is the short form of an [Event], for an observer that only sums the
// payments of each account. The amounts are 0 for an event that concerns no chain.
type Activity struct {
	// AccountIndex is the number of accounts that the shard had before this one.
	AccountIndex uint32
	// TokenCount, Earned and Fees are those of an EventEarned.
	TokenCount   uint32
	Earned, Fees int64
	// Paid and Refunded are those of an EventSettled.
	Paid, Refunded int64
}

// SetActivityObserver makes Apply pass to observer, in batches, one element for each
// event of an account except EventEscrowed. The observer must neither keep its
// argument nor call the shard.
func (s *Shard) SetActivityObserver(observer func([]Activity)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activityObserver = observer
}

// addActivity returns a new element for the account at accountIndex, valid until the next call.
func (s *Shard) addActivity(accountIndex uint32) *Activity {
	if s.activityCount == len(s.activities) {
		s.flushActivities()
	}
	activity := &s.activities[s.activityCount]
	*activity = Activity{AccountIndex: accountIndex}
	s.activityCount++
	return activity
}

func (s *Shard) flushActivities() {
	if s.activityObserver != nil && s.activityCount > 0 {
		s.activityObserver(s.activities[:s.activityCount])
	}
	s.activityCount = 0
}

// FindAccountIndex returns the Activity.AccountIndex of the account id.
func (s *Shard) FindAccountIndex(id payword.AccountID) (index uint32, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accounts.findRow((*[16]byte)(&id))
}

// CountAccounts returns the number of accounts, which exceeds every Activity.AccountIndex.
func (s *Shard) CountAccounts() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accounts.rowCount
}

// ReadBalancesAt calls receive with the account and the balance of each Activity.AccountIndex in
// accountIndexes, and with its position there. receive must not call the shard.
func (s *Shard) ReadBalancesAt(accountIndexes *paged.Array[uint32], receive func(uint32, payword.AccountID, protocol.Balance)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position := range accountIndexes.Len() {
		row := s.accounts.readRow(*accountIndexes.At(position))
		receive(position, row.key, s.readBalance(&row.value))
	}
}
