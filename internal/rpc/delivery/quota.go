package delivery

import (
	"sync"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

const (
	// maxNewTitlesPerAccount is the number of titles that an account may be the first to
	// report on one UTC day.
	maxNewTitlesPerAccount = 50
	// maxKnownTitleCount bounds the memory of a titleQuota, which starts again when it is full.
	maxKnownTitleCount = 5 * MaxTitleCount
)

// titleQuota limits the rows that an account can create. The service has no list of the
// real titles, but a title that is already known costs nothing. The zero value is ready.
type titleQuota struct {
	day            int64
	knownTitles    map[string]struct{}
	newTitleCounts map[payword.AccountID]uint8
}

func (q *titleQuota) admitTitle(account payword.AccountID, title string, now time.Time) bool {
	if day := now.UnixMilli() / (24 * time.Hour).Milliseconds(); q.knownTitles == nil || day != q.day || len(q.knownTitles) == maxKnownTitleCount {
		*q = titleQuota{day, map[string]struct{}{"": {}}, map[payword.AccountID]uint8{}}
	}
	if _, isKnown := q.knownTitles[title]; isKnown {
		return true
	}
	if q.newTitleCounts[account] == maxNewTitlesPerAccount {
		return false
	}
	q.newTitleCounts[account]++
	q.knownTitles[title] = struct{}{}
	return true
}

// TitleFilter applies the quota of each account across gateway processes. The zero value is ready,
// and its methods are safe for concurrent use.
type TitleFilter struct {
	mutex sync.Mutex
	quota titleQuota
}

// ClearExcessTitles clears each title of deliveries that exceeds the quota of its reporter.
func (f *TitleFilter) ClearExcessTitles(deliveries []Delivery, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, delivery := range deliveries {
		if !f.quota.admitTitle(delivery.Reporter, delivery.Title, now) {
			deliveries[index].Title = ""
		}
	}
}
