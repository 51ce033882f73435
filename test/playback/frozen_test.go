package playback

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/liar"
)

func (f *fixture) sendFreeze(t *testing.T, freeze admin.Freeze) {
	testutil.RequireNoError(t, testutil.Must(f.admin.SetFrozen(t.Context(), []admin.Freeze{freeze}))[0].Err())
}

func TestFrozenUploaderLeavesTheSwarmAndRedeemsItsTokens(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 8)
	f.sendFreeze(t, admin.Freeze{Account: uploader.subject, Frozen: true})
	testutil.WaitUntil(t, waitTimeout, "the uploader has left the swarm", func() bool {
		return !uploader.Statistics().PeersEnabled && downloader.Statistics().UploaderCount == 0
	})
	f.expectSettlement(t, downloader, uploader, countChunks(uploader.Statistics().UploadedBytes))
}

func TestOperatorFindsAndFreezesALiar(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	liars := f.startLiars(t, 1, liar.Strategy{})
	f.startUploader(t, "honest", fastUpload, viewerOptions{})
	var victims []*viewer
	for index := range 6 {
		victims = append(victims, f.startViewer(t, fmt.Sprint("victim", index), viewerOptions{}))
	}
	var suspects []admin.Suspect
	isLiarListed := func() bool {
		suspects = testutil.Must(f.admin.ListSuspects(t.Context())).Suspects
		return slices.ContainsFunc(suspects, func(suspect admin.Suspect) bool { return liars.HasAccount(suspect.Account) })
	}
	testutil.WaitUntil(t, 2*waitTimeout, "the liar is listed", func() bool {
		for _, victim := range victims {
			victim.play(0, 1)
			victim.Client().FlushAnnounce() // The outcomes would otherwise wait for the periodic frame.
		}
		return isLiarListed()
	})
	if !liars.HasAccount(suspects[0].Account) || suspects[0].FailedCount == 0 || suspects[0].ServedCount != 0 {
		t.Fatalf("suspects = %+v, expected first the liar, with failed pairs and no served one", suspects)
	}
	f.sendFreeze(t, admin.Freeze{Account: suspects[0].Account.String(), ByID: true, Frozen: true})
	// The list holds only members of a swarm, and the liar keeps announcing.
	testutil.WaitUntil(t, waitTimeout, "the liar has left the swarm", func() bool { return !isLiarListed() })
}
