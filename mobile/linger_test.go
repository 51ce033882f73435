//go:build linux

package mobile_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/mobile"
)

func TestLingerLastsUntilTheLinkIsMetered(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	title := f.publishTitle(t, "film")
	session, _ := f.startSeeding(t, func(*mobile.Settings) {})
	playSegments(t, testutil.Must(session.Open(title)), 0, 1)
	testutil.Must(session.GetBalance()) // This frame starts a period.
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		session.Linger()
	}()
	select {
	case <-returned:
		t.Fatal("Linger returned at once, expected it to wait for the periodic frame")
	case <-time.After(time.Second):
	}
	testutil.RequireNoError(t, session.SetMetered(true))
	select {
	case <-returned:
	case <-time.After(20 * time.Second):
		t.Fatal("Linger has outlasted the consent to upload")
	}
}
