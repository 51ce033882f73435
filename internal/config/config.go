// Package config reads, validates and writes chunkpay.toml, the configuration in a
// cluster directory.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const (
	// FileName is the name of the configuration file in a cluster directory.
	FileName = "chunkpay.toml"
	// MaxShardCount is the limit on Cluster.ShardCount.
	MaxShardCount = 256

	fileVersion = 1
)

// Cluster is the content of chunkpay.toml.
type Cluster struct {
	// Store has the cluster directory, and the key files in it.
	keystore.Store `toml:"-"`

	Version int `toml:"version"`
	// ID is random, and tells the disks and messages of clusters apart.
	ID           string `toml:"id"`
	ShardCount   uint16 `toml:"shard_count"`
	ReplicaCount int    `toml:"replica_count"`
	// IsDrill marks a cluster of `init --drill-of`, whose restores discard nothing of production.
	IsDrill bool `toml:"drill,omitempty"`
	// OverrideGeneration is the highest generation that `broker override`, or an abandoned restore, has
	// started under a release up to 0.5.0. The next restore starts a higher one, and clears it.
	OverrideGeneration uint16 `toml:"override_generation,omitzero"`

	Restore Restore `toml:"restore,omitempty"`
	// Override is only kept for the nodes that still run release 0.5.0, whose `broker override` wrote it.
	Override map[string]any `toml:"override,omitempty"`

	Payments    Payments        `toml:"payments"`
	Login       Login           `toml:"login"`
	Staff       *Staff          `toml:"staff,omitempty"`
	Origin      Origin          `toml:"origin"`
	Broker      BrokerSettings  `toml:"broker"`
	Gateway     GatewaySettings `toml:"gateway"`
	GatewayPool GatewayPool     `toml:"gateway_pool,omitempty"`
	Monitoring  Monitoring      `toml:"monitoring,omitempty"`
	Events      Events          `toml:"events,omitempty"`
	STUN        STUN            `toml:"stun,omitempty"`
	ICEServers  []ICEServer     `toml:"ice_servers,omitempty"`
	Brokers     []Node          `toml:"brokers"`
	Gateways    []Node          `toml:"gateways"`
}

// Payments holds the initial economic settings. Amounts are in micro-credits.
type Payments struct {
	Price               uint32        `toml:"price"`
	Fee                 uint32        `toml:"fee"`
	QualityPricePerHour int64         `toml:"quality_price_per_hour"`
	SpendWindow         time.Duration `toml:"spend_window"`
	RedemptionWindow    time.Duration `toml:"redemption_window"`
	// EpochLength is the time after which a range of chains ends and starts to wait for its seal.
	EpochLength time.Duration `toml:"epoch_length"`
	// AllowShortWindows permits windows of seconds, so that a test sees seals. It is off
	// because uploaders then lose tokens. See journal/decisions/replicated-windows.md.
	AllowShortWindows bool `toml:"allow_short_windows,omitempty"`
}

// Login describes the issuer of viewers' login tokens.
type Login struct {
	Issuer   string `toml:"issuer"`
	Audience string `toml:"audience"`
	// JWKS is an https URL, or a path relative to the cluster directory.
	JWKS string `toml:"jwks"`
	// SubjectClaim and TitlesClaim override the names of those claims; see auth.Rules.
	SubjectClaim string `toml:"subject_claim,omitempty"`
	TitlesClaim  string `toml:"titles_claim,omitempty"`
}

// Origin describes the bundled origin server.
type Origin struct {
	Address string `toml:"address"`
	// Listen overrides Address as the address to bind.
	Listen string `toml:"listen,omitempty"`
}

// Node is one broker or gateway process.
type Node struct {
	// ID is positive, and unique among the nodes of one role.
	ID uint16 `toml:"id"`
	// Address is where services reach a broker, or viewers reach a gateway.
	Address string `toml:"address"`
	// AdminAddress serves a broker's admin API, and each node's metrics and health.
	AdminAddress string `toml:"admin_address"`
	// ListenHost overrides the host of both addresses when the node binds them.
	ListenHost string `toml:"listen_host,omitempty"`
	// Zone is the failure zone of a broker.
	Zone string `toml:"zone,omitempty"`

	// listen overrides Address as the address to bind, in the pool.
	listen string
}

// ListenAddress returns the address to bind for Address.
func (n Node) ListenAddress() string { return cmp.Or(n.listen, n.applyListenHost(n.Address)) }

// AdminListenAddress returns the address to bind for AdminAddress.
func (n Node) AdminListenAddress() string { return n.applyListenHost(n.AdminAddress) }

func (n Node) applyListenHost(address string) string {
	_, port, err := net.SplitHostPort(address)
	if err != nil || n.ListenHost == "" {
		return address
	}
	return net.JoinHostPort(n.ListenHost, port)
}

// NewCluster returns the default settings, without nodes.
func NewCluster() *Cluster {
	return &Cluster{
		Version:      fileVersion,
		ShardCount:   16,
		ReplicaCount: 3,
		Payments: Payments{
			Price: 100, Fee: 10, QualityPricePerHour: 500_000,
			SpendWindow: time.Hour, RedemptionWindow: 24 * time.Hour, EpochLength: 10 * time.Minute,
		},
		Login:   Login{Issuer: "novella", Audience: "chunkpay", JWKS: keystore.DirectoryName + "/" + keystore.LoginName + ".jwks"},
		Broker:  newBrokerSettings(),
		Gateway: newGatewaySettings(),
	}
}

// Load reads and validates the configuration in directory.
func Load(directory string) (*Cluster, error) {
	text, err := os.ReadFile(filepath.Join(directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no cluster in %s (run `chunkpay init` or `chunkpay up`, or pass --dir): %w", directory, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	return decodeCluster(directory, text)
}

// decodeCluster validates text, the content of the configuration file in directory.
func decodeCluster(directory string, text []byte) (*Cluster, error) {
	cluster := NewCluster()
	var err error
	if cluster.Directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	metadata, err := toml.Decode(string(text), cluster)
	if err == nil {
		err = cluster.validate(metadata.Undecoded())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cluster.ResolvePath(FileName), err)
	}
	return cluster, nil
}

// Save validates the configuration and replaces its file atomically, so a crash
// or a concurrent Load never sees part of it.
func (c *Cluster) Save() error {
	if err := c.Validate(); err != nil {
		return err
	}
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	path := c.ResolvePath(FileName)
	if err := durable.WriteFile(path, data); err != nil {
		return err
	}
	// The file holds no secret, and the services may run as another user.
	return os.Chmod(path, 0o644)
}

// ResolvePath resolves path against the cluster directory, unless it is absolute.
func (c *Cluster) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Directory, path)
}

// DataDirectory returns the default disk directory of a broker.
func (c *Cluster) DataDirectory(brokerID uint16) string {
	return filepath.Join(c.Directory, "data", Identity{RoleBroker, brokerID}.String())
}

// OriginDirectory returns the directory that the bundled origin serves.
func (c *Cluster) OriginDirectory() string { return c.ResolvePath("origin") }

// OriginURL returns the base URL of the bundled origin.
func (c *Cluster) OriginURL() string { return "http://" + c.Origin.Address }

// Nodes returns the nodes of role.
func (c *Cluster) Nodes(role Role) []Node {
	if role == RoleBroker {
		return c.Brokers
	}
	return c.Gateways
}

// FindNode returns the node with the given identity.
func (c *Cluster) FindNode(identity Identity) (Node, error) {
	if identity == PoolIdentity {
		if c.GatewayPool.Address == "" {
			return Node{}, fmt.Errorf("%s has no [gateway_pool]; create it with `chunkpay gateway pool`", c.ResolvePath(FileName))
		}
		return c.GatewayPool.buildNode(), nil
	}
	nodes := c.Nodes(identity.Role)
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.ID == identity.ID })
	if index < 0 {
		return Node{}, fmt.Errorf("%s lists no %s with id %d", c.ResolvePath(FileName), identity.Role, identity.ID)
	}
	return nodes[index], nil
}
