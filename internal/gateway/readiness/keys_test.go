package readiness

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestEitherDigestShowsEqualKeys(t *testing.T) {
	own := OwnState{State: State{KeysDigest: "document", UsableKeysDigest: "keys", KeysAge: time.Minute}, HasKeyFetchFailed: true}
	for other, expected := range map[State]Cause{
		{IsReady: true, KeysDigest: "document"}:                              NoCause,
		{IsReady: true, KeysDigest: "reordered", UsableKeysDigest: "keys"}:   NoCause,
		{IsReady: true, KeysDigest: "rotated"}:                               CauseLoginKeys,
		{IsReady: true, KeysDigest: "rotated", UsableKeysDigest: "new keys"}: CauseLoginKeys,
	} {
		testutil.RequireEqual(t, "cause for "+other.KeysDigest+" "+other.UsableKeysDigest, own.findCause(other), expected)
	}
}
