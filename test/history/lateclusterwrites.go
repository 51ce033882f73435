package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	clusterWriteCount = 12
	// memberViewTimeout is the time within which every broker knows an acknowledged change of the members.
	memberViewTimeout = 5 * time.Second
)

// ClusterState is what the writes of copyClusterWrites can change.
type ClusterState struct {
	SettingsRevision uint64
	Zone             string
}

// clusterWriter changes the settings, and the zone of one broker.
type clusterWriter struct {
	*injector
	sender   *lateCopySender
	brokerID uint16
	// zone is that of the last acknowledged change.
	zone string
}

// copyClusterWrites sends writes that concern no account, restarts a minority, and sends a copy of each in random order.
func (n *injector) copyClusterWrites() {
	if n.isMixed.Load() {
		return
	}
	w := &clusterWriter{injector: n, sender: &lateCopySender{recorder: n.recorder, random: n.random, adminToken: n.adminToken}, brokerID: n.shuffled[0].ID}
	w.zone = w.readZone()
	originalZone := w.zone
	var writes []AdminWrite
	for range clusterWriteCount {
		writes = append(writes, w.sendRandomWrite())
	}
	n.interrupt(n.drawMinority(), n.killOrPowerOff, n.restart)
	for _, index := range n.random.Perm(len(writes)) {
		w.sendCopy(writes[index])
	}
	w.setZone(originalZone)
}

func (w *clusterWriter) sendRandomWrite() AdminWrite {
	name := fmt.Sprint("late-", w.random.Uint32())
	switch w.random.IntN(6) {
	case 0:
		return w.send(http.MethodDelete, admin.PathGatewayHosts+name+".invalid:1", nil)
	case 1:
		return w.send(http.MethodDelete, admin.PathBrokers+"99", nil)
	case 2, 3:
		return w.setZone(name)
	}
	// A future revision is refused. It may be the current one when the copy arrives.
	settings := w.readSettings()
	settings.Revision += w.random.Uint64N(2)
	settings.Gateways = []string{name + ".invalid:1"}
	return w.send(http.MethodPut, admin.PathSettings, settings)
}

func (w *clusterWriter) setZone(zone string) AdminWrite {
	write := w.send(http.MethodPut, fmt.Sprint(admin.PathBrokers, w.brokerID), admin.BrokerChange{Member: admin.Member{Zone: zone}})
	if write.Code == protocol.CodeOK {
		w.zone = zone
	}
	return write
}

func (w *clusterWriter) send(method, path string, body any) AdminWrite {
	write := AdminWrite{Method: method, Path: path, CallID: fmt.Sprint("call-", w.random.Uint64())}
	if body != nil {
		write.Body, _ = json.Marshal(body) // No field can fail to encode.
	}
	write.Code = w.sendUntilFinal(write)
	return write
}

func (w *clusterWriter) sendUntilFinal(write AdminWrite) (code protocol.Code) {
	w.waitUntil("a write of the cluster has a final code", func(ctx context.Context) error {
		if code = w.sender.sendWrite(ctx, write); code.Retryable() {
			return fmt.Errorf("%s %s returned %v", write.Method, write.Path, code)
		}
		return nil
	})
	return code
}

func (w *clusterWriter) sendCopy(write AdminWrite) {
	sent := LateCopy{Write: write, ClusterBefore: ClusterState{w.readSettings().Revision, w.zone}}
	sent.Code = w.sendUntilFinal(write)
	sent.ClusterAfter = ClusterState{w.readSettings().Revision, w.readZone()}
	for deadline := time.Now().Add(memberViewTimeout); sent.ClusterAfter.Zone != w.zone && time.Now().Before(deadline) && sleep.For(w.ctx, retryInterval) == nil; {
		sent.ClusterAfter.Zone = w.readZone()
	}
	if w.err == nil {
		w.recordLateCopy(sent)
	}
}

func (w *clusterWriter) readSettings() (settings admin.Settings) {
	w.waitUntil("the settings are read", func(ctx context.Context) error {
		current, err := w.admin.GetSettings(ctx)
		if err == nil {
			settings = *current
		}
		return err
	})
	return settings
}

func (w *clusterWriter) readZone() (zone string) {
	w.waitUntil("the zone is read", func(ctx context.Context) error {
		status, err := w.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		member, err := status.FindBroker(w.brokerID)
		if err == nil {
			zone = member.Zone
		}
		return err
	})
	return zone
}
