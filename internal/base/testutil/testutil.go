// Package testutil holds the functions that the tests of several packages share.
package testutil

import (
	"testing"
	"time"
)

const pollInterval = 10 * time.Millisecond

// Must returns value, or panics if err is not nil.
func Must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireEqual ends the test if actual differs from expected.
func RequireEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// WaitUntil polls condition until it is true, and fails the test after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}

// ExpectBug marks a test as expected to fail because of the open bug with id, such as "K22". violation
// describes the broken promise, or is nil if the promise held, which fails the test.
func ExpectBug(t testing.TB, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("%s no longer shows: assert the correct behaviour here, and remove it from docs/known-issues.md", id)
	}
	t.Logf("expected failure, %s: %v", id, violation)
}
