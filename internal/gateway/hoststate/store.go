// Package hoststate keeps what a gateway host must know without the brokers: the other
// hosts, the brokers' addresses, the admin keys and the latest rollout order. The processes of a host share it
// through files, which also outlast a restart.
package hoststate

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// MaxOrderRequestSize limits the body of a request to registry.OrderPath.
const MaxOrderRequestSize = 1 << 10

// State is the content of a Store. Callers do not modify it.
type State struct {
	Notice registry.Notice
	Order  auth.RolloutOrder
	// Rollouts has the last setting of each generation. A restore or an override may have lost that of Notice.
	Rollouts map[uint64]registry.RolloutSetting
}

func getGeneration(metadataRevision uint64) uint64 { return metadataRevision >> 32 }

// findRollout returns the last setting in the generation of metadataRevision, or the zero value.
func (s State) findRollout(metadataRevision uint64) registry.RolloutSetting {
	setting, found := s.Rollouts[getGeneration(metadataRevision)]
	// Release 0.4 stored only the notice.
	if !found && getGeneration(s.Notice.Rollout.MetadataRevision) == getGeneration(metadataRevision) {
		return s.Notice.Rollout
	}
	return setting
}

// FindRolloutLimit returns the highest rollout that metadata of the given revision may have.
func (s State) FindRolloutLimit(metadataRevision uint64) uint8 {
	setting := s.findRollout(metadataRevision)
	// The metadata of a new generation precedes its first notice. An order that a later setting had lifted stays lifted meanwhile.
	if _, isKnown := s.Rollouts[getGeneration(metadataRevision)]; !isKnown && s.Notice.Rollout.SetAtMillis > s.Order.IssuedAtMillis {
		setting = s.Notice.Rollout
	}
	if s.Order.Token == "" || setting.SetAtMillis >= s.Order.IssuedAtMillis && metadataRevision >= setting.MetadataRevision {
		return 100
	}
	return s.Order.MaxPercent
}

// file is a JSON file whose content is read again only after it has been replaced.
type file[Content any] struct {
	path    string
	info    fs.FileInfo
	content Content
}

func (f *file[Content]) read() Content {
	info, err := os.Stat(f.path)
	if err != nil || os.SameFile(info, f.info) && info.ModTime().Equal(f.info.ModTime()) {
		return f.content
	}
	var content Content
	data, err := os.ReadFile(f.path)
	if err != nil {
		return f.content
	}
	if f.info, err = info, json.Unmarshal(data, &content); err != nil {
		slog.Error("a state file of the gateway is damaged, and is ignored", "path", f.path, "error", err)
	} else {
		f.content = content
	}
	return f.content
}

func (f *file[Content]) write(content Content) error {
	data, _ := json.Marshal(content) // No field can fail to encode.
	if err := durable.MakeDirectory(filepath.Dir(f.path)); err != nil {
		return err
	}
	f.info = nil
	return durable.WriteOutput(f.path, data, 0o600)
}

// Store is safe for concurrent use. It implements registry.Listener.
type Store struct {
	clusterID string
	// auditLogger writes JSON, like that of a broker's admin API.
	auditLogger *slog.Logger

	mutex    sync.Mutex
	notice   file[registry.Notice]
	order    file[auth.RolloutOrder]
	brokers  file[[]wire.BrokerAddress]
	rollouts file[map[uint64]registry.RolloutSetting]
	// reportedSetAtMillis is the time of the rollout setting in the last notice that this process has received.
	reportedSetAtMillis int64
}

// Open returns the Store of a gateway in the cluster directory.
func Open(cluster *config.Cluster, identity config.Identity) *Store {
	s, directory := &Store{clusterID: cluster.ID}, cluster.ResolvePath(filepath.Join("state", identity.String()))
	s.auditLogger = slog.New(slog.NewJSONHandler(log.Writer(), nil)).With("gateway", identity.String())
	s.notice.path, s.order.path = filepath.Join(directory, "notice.json"), filepath.Join(directory, "rollout-order.json")
	s.brokers.path, s.rollouts.path = filepath.Join(directory, "brokers.json"), filepath.Join(directory, "rollout-settings.json")
	return s
}

// ReadBrokers returns the last argument of StoreBrokers in any process of the host. Callers do not modify it.
func (s *Store) ReadBrokers() []wire.BrokerAddress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.brokers.read()
}

// StoreBrokers passes the brokers of the cluster's metadata to the process that sends the host's heartbeats.
func (s *Store) StoreBrokers(brokers []wire.BrokerAddress) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(brokers, s.brokers.read()) {
		return nil
	}
	return s.brokers.write(brokers)
}

// Read returns the current state.
func (s *Store) Read() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return State{s.notice.read(), s.order.read(), s.rollouts.read()}
}

// GetPendingOrder implements registry.Listener.
func (s *Store) GetPendingOrder() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if order := s.order.read(); order.IssuedAtMillis > s.reportedSetAtMillis {
		return order.Token
	}
	return ""
}

// ReceiveNotice implements registry.Listener.
func (s *Store) ReceiveNotice(notice registry.Notice) {
	err := errors.Join(s.storeRollout(notice.Rollout), s.storeNotice(notice))
	// The admin key of the stored order may have been retired since.
	if notice.Order != "" && notice.Order != s.Read().Order.Token {
		if refusal := s.storeOrder(notice.Order); refusal != nil {
			err = errors.Join(err, refusal)
		}
	}
	if err != nil {
		slog.Error("cannot store a broker's notice", "error", err)
	}
}

// storeRollout keeps setting, unless it is from a broker that is behind the others of its generation.
func (s *Store) storeRollout(setting registry.RolloutSetting) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportedSetAtMillis = setting.SetAtMillis
	state := State{Notice: s.notice.read(), Rollouts: s.rollouts.read()}
	stored := state.findRollout(setting.MetadataRevision)
	// An earlier time at a revision that is as high shows a rollback of the disks.
	isRolledBack := setting.SetAtMillis < stored.SetAtMillis && setting.MetadataRevision >= stored.MetadataRevision
	holdsEarlier := setting.SetAtMillis == stored.SetAtMillis && setting.MetadataRevision < stored.MetadataRevision
	// A generation in which the rollout has never been set must become known too, or it would lift the order for good.
	_, isKnown := state.Rollouts[getGeneration(setting.MetadataRevision)]
	isFirst := !isKnown && setting.MetadataRevision != 0 && stored == registry.RolloutSetting{}
	if setting.SetAtMillis <= stored.SetAtMillis && !isRolledBack && !holdsEarlier && !isFirst {
		return nil
	}
	rollouts := map[uint64]registry.RolloutSetting{}
	maps.Copy(rollouts, state.Rollouts)
	rollouts[getGeneration(setting.MetadataRevision)] = setting
	return s.rollouts.write(rollouts)
}

func (s *Store) storeNotice(notice registry.Notice) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.notice.read()
	// A broker may be behind the others, or have lost its disk.
	if notice.Rollout.SetAtMillis <= stored.Rollout.SetAtMillis {
		notice.Rollout = stored.Rollout
	}
	if len(notice.AdminKeySet) == 0 {
		notice.AdminKeySet = stored.AdminKeySet
	}
	if notice.Order = ""; reflect.DeepEqual(notice, stored) {
		return nil
	}
	return s.notice.write(notice)
}

// storeOrder verifies token, and keeps it unless a later order is stored.
func (s *Store) storeOrder(token string) *protocol.Error {
	keySet := s.Read().Notice.AdminKeySet
	if len(keySet) == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "the gateway has not stored the admin keys from a broker")
	}
	order, err := auth.VerifyRolloutOrder(keySet, s.clusterID, token)
	if err != nil {
		return protocol.Errorf(protocol.CodeUnauthenticated, "%v", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.order.read()
	if order.IssuedAtMillis < stored.IssuedAtMillis || order.IssuedAtMillis == stored.IssuedAtMillis && order.MaxPercent >= stored.MaxPercent {
		return nil
	}
	if err := s.order.write(order); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the order cannot be stored: %v", err)
	}
	// Anybody can send a request to the pool's address, so a refusal or a repeat has no record.
	s.auditLogger.Info("admin request", "actor", order.Actor, "operation", "POST "+registry.OrderPath,
		"max_percent", order.MaxPercent, "issued_at_ms", order.IssuedAtMillis, "code", protocol.CodeOK)
	return nil
}

// ServeOrder answers a request for registry.OrderPath.
func (s *Store) ServeOrder(writer http.ResponseWriter, request *http.Request) {
	var body registry.OrderRequest
	refusal := httpjson.ReadBody(request, MaxOrderRequestSize, &body)
	if refusal == nil {
		refusal = s.storeOrder(body.Order)
	}
	state := s.Read()
	httpjson.WriteResponse(writer, registry.OrderReceipt{
		LatestMillis: max(state.Order.IssuedAtMillis, state.Notice.Rollout.SetAtMillis), Peers: state.Notice.Peers,
	}, refusal)
}
