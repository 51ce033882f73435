package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// storeGracePeriod is how long a call waits for the store after its context has ended.
// A call that has timed out on the network must still save its state.
const storeGracePeriod = 3 * time.Second

// waitForStore returns the result of operation, or an error if that outlasts ctx by
// storeGracePeriod. operation then continues in the background.
func waitForStore(ctx context.Context, operation func() error) error {
	done := make(chan error, 1)
	go func() { done <- operation() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(storeGracePeriod):
		return fmt.Errorf("client: the wallet's store does not respond: %w", ctx.Err())
	}
}

// wallet keeps a Store current, with at most one background save in each interval.
type wallet struct {
	env             *environment
	collectContents func() walletContents

	// dueAt is when the next background save starts, or zero if nothing changed.
	dueAt, savedAt time.Time
	// hasFailed is set if the last background save has failed.
	saving, hasFailed bool

	// storeLock serializes the calls of the Store, and guards closed. It is acquired before the lock.
	storeLock chan struct{}
	closed    bool
}

// open locks the store and returns its contents. It needs no lock.
func (w *wallet) open() (*walletContents, error) {
	data, err := w.env.config.Wallet.Open()
	if err != nil || data == nil {
		return new(walletContents), err
	}
	contents, err := decodeWallet(data)
	if err != nil {
		return nil, errors.Join(err, w.env.config.Wallet.Close())
	}
	return contents, nil
}

// markChanged arranges a save. The first change after a quiet interval is saved
// at once, without the timer, which browsers throttle in hidden tabs.
func (w *wallet) markChanged(now time.Time) {
	if w.dueAt.IsZero() {
		w.dueAt = now.Add(w.env.config.Policy.SaveInterval - min(now.Sub(w.savedAt), w.env.config.Policy.SaveInterval))
	}
	w.startDueSave(now)
	w.env.scheduleAt(w.findDeadline(), now)
}

// saveSoon starts a save now, or as soon as the one in progress has ended.
func (w *wallet) saveSoon(now time.Time) {
	if store, isUrgent := w.env.config.Wallet.(UrgentStore); isUrgent && !w.env.isStopped() {
		store.SaveUrgently(new(w.collectContents()).encode())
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
	if !isDue(w.findDeadline(), now) || w.env.isStopped() {
		return
	}
	w.saving = true
	isRepeat := w.hasFailed
	go func() {
		err := w.save()
		if err != nil && !isRepeat && !errors.Is(err, ErrClosed) {
			w.env.config.Logger.Warn("saving the wallet failed", "error", err)
		}
		w.env.mutex.Lock()
		defer w.env.mutex.Unlock()
		w.saving, w.hasFailed = false, err != nil
		// After Suspend, the next save is already due, and the timer may never fire.
		now := time.Now()
		w.startDueSave(now)
		w.env.schedule(now)
	}()
}

// save writes the current state, and arranges another save if that fails. It acquires the lock.
func (w *wallet) save() error {
	w.storeLock <- struct{}{}
	defer func() { <-w.storeLock }()
	if w.closed {
		return ErrClosed
	}
	w.env.mutex.Lock()
	contents := w.collectContents()
	w.dueAt, w.savedAt = time.Time{}, time.Now()
	w.env.mutex.Unlock()
	err := w.env.config.Wallet.Save(contents.encode())
	if err == nil {
		return nil
	}
	w.env.mutex.Lock()
	defer w.env.mutex.Unlock()
	now := time.Now()
	w.dueAt = now.Add(w.env.config.Policy.SaveInterval)
	w.env.schedule(now)
	return fmt.Errorf("client: save wallet: %w", err)
}

// close unlocks the store. Its caller must not hold the lock.
func (w *wallet) close() error {
	w.storeLock <- struct{}{}
	defer func() { <-w.storeLock }()
	if w.closed {
		return nil
	}
	w.closed = true
	return w.env.config.Wallet.Close()
}
