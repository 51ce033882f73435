package client

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// walletHost is what a wallet needs from its Client.
type walletHost interface {
	scheduler
	// collectWalletContents returns the state to save. It requires the lock.
	collectWalletContents() walletContents
}

// wallet keeps a Store current, with at most one background save in each interval.
// Unless its comment says otherwise, a method requires the lock.
type wallet struct {
	host     walletHost
	store    Store
	interval time.Duration
	logger   *slog.Logger

	// dueAt is when the next background save starts, or zero if nothing changed.
	dueAt, savedAt time.Time
	saving         bool

	// storeMutex serializes the calls of store, and guards closed. It is acquired before the lock.
	storeMutex sync.Mutex
	closed     bool
}

// open locks the store and returns its contents. It needs no lock.
func (w *wallet) open() (*walletContents, error) {
	data, err := w.store.Open()
	if err != nil || data == nil {
		return new(walletContents), err
	}
	contents, err := decodeWallet(data)
	if err != nil {
		return nil, errors.Join(err, w.store.Close())
	}
	return contents, nil
}

// markChanged arranges a save. The first change after a quiet interval is saved
// at once, without the timer, which browsers throttle in hidden tabs.
func (w *wallet) markChanged(now time.Time) {
	if w.dueAt.IsZero() {
		w.dueAt = now.Add(w.interval - min(now.Sub(w.savedAt), w.interval))
	}
	w.startDueSave(now)
	w.host.scheduleAt(w.findDeadline(), now)
}

// saveSoon starts a save now, or as soon as the one in progress has ended.
func (w *wallet) saveSoon(now time.Time) {
	if store, isUrgent := w.store.(UrgentStore); isUrgent && !w.host.isStopped() {
		store.SaveUrgently(new(w.host.collectWalletContents()).encode())
	}
	w.dueAt = now
	w.startDueSave(now)
}

// findDeadline returns when startDueSave next has work, or zero.
func (w *wallet) findDeadline() time.Time {
	if w.saving {
		return time.Time{}
	}
	return w.dueAt
}

func (w *wallet) startDueSave(now time.Time) {
	if !isDue(w.findDeadline(), now) || w.host.isStopped() {
		return
	}
	w.saving = true
	go func() {
		err := w.save()
		if err != nil && !errors.Is(err, ErrClosed) {
			w.logger.Warn("saving the wallet failed", "error", err)
		}
		w.host.lock()
		defer w.host.unlock()
		w.saving = false
		w.host.schedule(time.Now())
	}()
}

// save writes the current state, and arranges another save if that fails. It acquires the lock.
func (w *wallet) save() error {
	w.storeMutex.Lock()
	defer w.storeMutex.Unlock()
	if w.closed {
		return ErrClosed
	}
	w.host.lock()
	contents := w.host.collectWalletContents()
	w.dueAt, w.savedAt = time.Time{}, time.Now()
	w.host.unlock()
	err := w.store.Save(contents.encode())
	if err == nil {
		return nil
	}
	w.host.lock()
	defer w.host.unlock()
	now := time.Now()
	w.dueAt = now.Add(w.interval)
	w.host.schedule(now)
	return fmt.Errorf("client: save wallet: %w", err)
}

// close unlocks the store. Its caller must not hold the lock.
func (w *wallet) close() error {
	w.storeMutex.Lock()
	defer w.storeMutex.Unlock()
	if w.closed {
		return nil
	}
	w.closed = true
	return w.store.Close()
}
