package hoststate

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"log"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

func TestOrderIsLiftedOnlyInAHistoryThatHasALaterSetting(t *testing.T) {
	const orderMillis, restored = 2000, 1 << 32
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	store := Open(cluster, config.PoolIdentity)
	testutil.RequireNoError(t, store.order.write(auth.RolloutOrder{MaxPercent: 7, IssuedAtMillis: orderMillis, Token: "order"}))
	for _, step := range []struct {
		description string
		// The notice has setAtMillis and noticeRevision.
		setAtMillis                      int64
		noticeRevision, metadataRevision uint64
		expectedLimit                    uint8
		expectedPending                  string
	}{
		{"an earlier setting", 1000, 3, 3, 7, "order"},
		{"a later setting that the gateway lacks", orderMillis, 5, 3, 7, ""},
		{"a later setting", orderMillis, 5, 5, 100, ""},
		{"a broker that is behind", 1000, 3, 5, 100, "order"},
		{"a restore before its first notice", orderMillis, 5, restored | 4, 7, ""},
		{"a restore that has lost the setting", 1000, restored | 4, restored | 4, 7, "order"},
		{"a setting on the restored cluster", 3000, restored | 5, restored | 5, 100, ""},
		{"another restore before its first notice", 3000, restored | 5, 2*restored | 5, 100, ""},
		{"another restore that has never had a setting", 0, 2*restored | 5, 2*restored | 5, 7, "order"},
		{"the return to the earlier disks", orderMillis, 5, 5, 100, ""},
		{"a rollback that has passed the revision", 1000, 6, 6, 7, "order"},
	} {
		store.ReceiveNotice(registry.Notice{Rollout: registry.RolloutSetting{SetAtMillis: step.setAtMillis, MetadataRevision: step.noticeRevision}})
		// Another process of the host reads the files.
		limit := Open(cluster, config.PoolIdentity).Read().FindRolloutLimit(step.metadataRevision)
		if pending := store.GetPendingOrder(); limit != step.expectedLimit || pending != step.expectedPending {
			t.Errorf("after %s, the limit is %d and the pending order %q, expected %d and %q", step.description, limit, pending, step.expectedLimit, step.expectedPending)
		}
	}
}

// K402: an order changed the rollout without an audit record.
func TestStoredOrderHasOneAuditRecord(t *testing.T) {
	var output bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	store := Open(cluster, config.PoolIdentity)
	publicKey, key, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	store.ReceiveNotice(registry.Notice{AdminKeySet: testutil.Must(auth.MarshalKeySet(publicKey))})

	order := auth.RolloutOrder{MaxPercent: 7, IssuedAtMillis: 2000, Actor: "local:dana\n{}"}
	token := testutil.Must(auth.NewIssuer(key, cluster.ID, "").SignRolloutOrder(order))
	for _, next := range []string{token, token, "unsigned"} {
		if refusal := store.storeOrder(next); (refusal == nil) != (next == token) {
			t.Fatalf("the refusal of order %q is %v", next, refusal)
		}
	}
	var record struct {
		Message string `json:"msg"`
		auth.RolloutOrder
	}
	if err := json.Unmarshal(output.Bytes(), &record); err != nil || record.Message != "admin request" || record.RolloutOrder != order {
		t.Errorf("the log is %q (%v), expected one record of %+v", output.String(), err, order)
	}
}
