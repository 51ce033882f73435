package mobile

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
)

// PrepareTitle names the title that is likely to follow, such as the next episode, or none if name is empty.
// The Open of that title then needs no exchange with the service. Call it again after each Open.
func (s *Session) PrepareTitle(name string) error {
	if err := manifest.ValidateName(name); name != "" && err != nil {
		return err
	}
	connection, err := s.getConnection()
	if err != nil {
		return err
	}
	return connection.PrepareTitle(name)
}

// endTitle precedes the start of the title nextName. It returns the current viewer if that title can take over its
// pairs, and otherwise closes it. The caller holds titleMutex.
func (s *Session) endTitle(nextName string) (previous *watch.Viewer) {
	previous = s.getViewer()
	// The seeder serves an earlier title for longer, on a connection of its own.
	isSeeded := s.getSeeder() != nil && s.GetSettings().ServeEarlierTitles
	if previous != nil && previous.Title.Name() != nextName && !isSeeded {
		s.proxy.setHandler(nil)
		return previous
	}
	s.closeTitleQuickly()
	s.transferTitleToSeeder(previous, nextName)
	return nil
}

// closeTitleQuickly leaves to the connection what the title has not redeemed within handoverTimeout.
func (s *Session) closeTitleQuickly() {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	if err := s.closeTitle(ctx); errors.Is(err, client.ErrEarningsLost) || errors.Is(err, client.ErrEarningsUnknown) {
		s.earningsErr = errors.Join(s.earningsErr, err)
	}
}

// resolveTitleCache returns the cache directory of the title name, or with "" the directory of those.
func (s *Session) resolveTitleCache(name string) string {
	return filepath.Join(s.config.CacheDirectory, "chunkpay", name)
}

// deleteOtherCaches keeps the cache within its size, which the titles keptNames share. The caller holds titleMutex.
func (s *Session) deleteOtherCaches(keptNames ...string) {
	entries, _ := os.ReadDir(s.resolveTitleCache("")) // Without the directory, there is no cache.
	for _, entry := range entries {
		if !slices.Contains(keptNames, entry.Name()) {
			_ = os.RemoveAll(s.resolveTitleCache(entry.Name())) // The next Open tries again.
		}
	}
}

// deleteCacheAfterUploads deletes the cache of earlier once next has outlasted it.
func (s *Session) deleteCacheAfterUploads(earlier, next *watch.Viewer) {
	<-earlier.Stopped()
	s.titleMutex.Lock()
	defer s.titleMutex.Unlock()
	if s.getViewer() == next {
		s.deleteOtherCaches(next.Title.Name())
	}
}
