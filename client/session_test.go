package client

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func buildToken(claims string) string {
	return "header." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".signature"
}

func TestFindIssueTime(t *testing.T) {
	now := time.Unix(7, 0)
	for token, expected := range map[string]int64{
		buildToken(`{"sub":"a","iat":1800000000}`):              1_800_000_000,
		buildToken("{ \"iat\" :\n 1800000000.25, \"exp\": 9 }"): 1_800_000_000,
		buildToken(`{"sub":"a","exp":1800000000}`):              7,
		buildToken(`{"iat":99999999999}`):                       7,
		buildToken(`{"iat":`):                                   7,
		"opaque":                                                7,
	} {
		testutil.RequireEqual(t, "issue time of "+token, findIssueTime(token, now).Unix(), expected)
	}
}

func FuzzFindIssueTime(f *testing.F) {
	f.Add("alice", uint32(1_800_000_000))
	f.Fuzz(func(t *testing.T, text string, seconds uint32) {
		findIssueTime(text, time.Time{})
		findIssueTime(buildToken(text), time.Time{})
		claims := fmt.Sprintf(`{"iat":%d,"sub":%s}`, seconds, testutil.Must(json.Marshal(text)))
		testutil.RequireEqual(t, "issue time", findIssueTime(buildToken(claims), time.Time{}).Unix(), int64(seconds))
	})
}

func TestSessionNameHasTheTimeOfTheLoginToken(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader := f.startClient("downloader/" + buildToken(`{"iat":1800000000}`))
		f.takeFrames("downloader")
		f.openChain(downloader, f.startClient("uploader"))
		open := fakeservice.DecodeMessage[protocol.Open](f.takeFrames("downloader")[0].Messages[0])
		testutil.RequireEqual(t, "time of the name", open.Session.ClientTime(), 1_800_000_000)
	})
}

func TestJoinWhoseSessionIsRefusedFallsBackToStartSession(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeJoin, protocol.NewError(protocol.CodeUnknownSession), false)
		joiner, holders := f.startJoiner()
		completeExchange()
		f.requireFrames("joiner",
			[]protocol.Type{protocol.TypeAnnounce, protocol.TypeJoin}, []protocol.Type{protocol.TypeFindPeers, protocol.TypeStartSession})
		payer := testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		completeExchange()
		testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
	})
}
