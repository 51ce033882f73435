package admin

import (
	"errors"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSignedReferenceOfTheOldestReleaseIsAmongTheCheckedForms(t *testing.T) {
	var violation error
	if !slices.Contains(ListPaddedForms("123"), "+123") {
		violation = errors.New("a write with the reference 123 does not check +123")
	}
	testutil.ExpectBug(t, "K10", violation)
}
