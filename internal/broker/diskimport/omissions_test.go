package diskimport

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/replica/store"
	"github.com/novellastream/chunkpay/payword"
)

func TestOmissionsCoverEveryDiskOfAMinority(t *testing.T) {
	layout := core.Layout{GroupCount: 1, ReplicaCount: 5, Members: []core.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}}
	// buildDisk returns a log with one deposit to each of accounts.
	buildDisk := func(node core.NodeID, commitIndex uint64, accounts ...byte) disk {
		groups := core.FormatDisk(node, layout).Groups
		for index, account := range accounts {
			batch := ledger.NewBatch(1)
			batch.Append(&op.Deposit{Account: payword.AccountID{account}, Reference: op.Reference{account}, Amount: 1, Class: payword.Cash})
			data := batch.Finish(time.UnixMilli(int64(account)), ledger.DefaultTariff())
			groups[0].Entries = append(groups[0].Entries, &pb.Entry{Term: new(uint64(1)), Index: new(uint64(index + 1)), Data: data})
		}
		groups[0].State.Replica.CommitIndex, groups[0].State.Replica.LastIndex = commitIndex, uint64(len(accounts))
		return disk{&store.Stopped{Node: node, Groups: groups}, t.TempDir()}
	}
	disks := &Disks{disks: []disk{buildDisk(1, 1, 1, 2, 3, 5, 6), buildDisk(2, 2, 1, 2, 3, 4)}}
	selected, isComplete, err := disks.loadShard(t.Context(), 0)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "isComplete", isComplete, false)
	testutil.RequireEqual(t, "entry count", selected.recorder.Ledger.Position().EntryCount, 2)
	for archivedCount, expected := range map[uint64]string{2: "[3 4 5 6]", 4: "[6]", 5: "[]"} {
		var accounts []int
		for _, write := range testutil.Must(describeOmissions(selected.omitted, archivedCount)).AdminWrites {
			accounts = append(accounts, int(write.Account[0]))
		}
		testutil.RequireEqual(t, fmt.Sprint("omitted deposits after entry ", archivedCount), fmt.Sprint(accounts), expected)
	}
}
