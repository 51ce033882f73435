package admin

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSignedReferenceOfTheOldestReleaseIsAmongTheCheckedForms(t *testing.T) {
	for _, stored := range []string{"+123", "'123", "123.0", "123.00", "000123"} {
		testutil.RequireEqual(t, "123 checks "+stored, slices.Contains(ListPaddedForms("123"), stored), true)
		testutil.RequireEqual(t, stored+" checks itself", slices.Contains(ListPaddedForms(stored), stored), false)
	}
}

// Release 0.2.0 claimed no canonical forms, and only a finite list of spellings can be looked up. docs/finance.md states this bound.
func TestRareSpellingIsFoundOnlyThroughItsCanonicalForm(t *testing.T) {
	testutil.RequireEqual(t, "spellings that 1230 looks up", len(ListPaddedForms("1230")), 4+maxPaddedLength-len("1230"))
	testutil.RequireEqual(t, "1230 looks up 123e1", slices.Contains(ListPaddedForms("1230"), "123e1"), false)
	testutil.RequireEqual(t, "a repeated import of 123e1 claims 1230", slices.Equal(ListCanonicalForms("123e1"), []string{"1230"}), true)
}
