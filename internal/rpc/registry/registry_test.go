package registry

import (
	"encoding/json"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

type emptyBroker struct{}

func (emptyBroker) ReceiveOrder(string) {}

func (emptyBroker) BuildNotice() Notice { return Notice{} }

func sendHeartbeat(t *testing.T, table *Table, id uint16, host Host) {
	near, far := net.Pipe()
	go func() {
		defer near.Close()
		_ = json.NewEncoder(near).Encode(host) // The table shows whether it has arrived.
	}()
	table.ServeHeartbeats(t.Context(), far, id, emptyBroker{})
}

func TestHeartbeatsAreValidated(t *testing.T) {
	var table Table
	for _, host := range []Host{
		{AdminAddress: "edge/path:1"}, {AdminAddress: "user@edge:1"}, {AdminAddress: "edge:port"}, {AdminAddress: "edge:000001"},
		{AdminAddress: "edge:1", Name: "\x1b[2J"}, {AdminAddress: "edge:1", Zone: "a\nb"},
	} {
		sendHeartbeat(t, &table, 0, host)
	}
	testutil.RequireEqual(t, "hosts after invalid heartbeats", len(table.ListHosts()), 0)

	sendHeartbeat(t, &table, 0, Host{AdminAddress: "edge:1", StartedAtMillis: 1 << 60})
	sendHeartbeat(t, &table, 7, Host{AdminAddress: "edge:1", Stopped: true})
	if host := table.ListHosts()[0]; !host.IsInPool() || time.Until(time.UnixMilli(host.StartedAtMillis)) > time.Minute {
		t.Errorf("the host is %+v, expected a running host of the pool with a current start time", host)
	}
}

func TestRemovalOverridesTheSavedRecordOfAnotherBroker(t *testing.T) {
	var before, restarted, other Table
	host, path := Host{AdminAddress: "edge:1"}, filepath.Join(t.TempDir(), "hosts")
	sendHeartbeat(t, &before, 0, host)
	testutil.RequireNoError(t, before.Save(path))
	testutil.RequireNoError(t, restarted.Load(path))
	testutil.RequireEqual(t, "the host is listed after a restart", restarted.ListHosts()[0].IsInPool(), true)
	other.RecordStop(host)
	testutil.RequireEqual(t, "the host is removed", MergeHosts(append(other.ListHosts(), restarted.ListHosts()...))[0].Stopped, true)
}
