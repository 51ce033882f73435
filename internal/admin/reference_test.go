package admin

import (
	"errors"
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

func TestScientificReferenceOfTheOldestReleaseIsAmongTheCheckedForms(t *testing.T) {
	var violation error
	if !slices.Contains(ListPaddedForms("1230"), "123e1") {
		violation = errors.New("a write with the reference 1230 does not check 123e1")
	}
	testutil.ExpectBug(t, "K10", violation)
}
