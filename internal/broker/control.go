package broker

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// controlDialTimeout is how long a paused or partitioned broker delays an admin request.
	controlDialTimeout = 700 * time.Millisecond
	controlTimeout     = 10 * time.Second
	// checkpointApplyTimeout is how long a replica may lag and still be audited. It
	// includes the interval at which a follower applies.
	checkpointApplyTimeout = 700 * time.Millisecond
)

// Control is the RPC service through which the broker that received an admin
// request asks each broker about itself. It is exported for package net/rpc.
type Control struct {
	broker *broker
	// ctx ends when the broker stops.
	ctx context.Context
}

func (b *broker) serveControl(ctx context.Context, stream net.Conn) {
	server := rpc.NewServer()
	if err := server.Register(&Control{b, ctx}); err != nil {
		panic(err)
	}
	_ = stream.SetDeadline(time.Now().Add(controlTimeout))
	server.ServeCodec(jsonrpc.NewServerCodec(stream))
}

// controlAnswer is one broker's answer to a Control method.
type controlAnswer[Result any] struct {
	node   config.Node
	result Result
	err    error
}

// callBrokers calls a Control method on nodes, concurrently.
func callBrokers[Result any](ctx context.Context, b *broker, nodes []config.Node, method string, argument any) []controlAnswer[Result] {
	answers := make([]controlAnswer[Result], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			answers[index].node = node
			answers[index].err = b.callBroker(ctx, node, method, argument, &answers[index].result)
		})
	}
	calls.Wait()
	return answers
}

func (b *broker) callBroker(ctx context.Context, node config.Node, method string, argument, result any) error {
	dialContext, cancelDial := context.WithTimeout(ctx, controlDialTimeout)
	defer cancelDial()
	stream, err := b.network.DialBroker(dialContext, node, controlProtocol)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { stream.NetConn().Close() })
	return jsonrpc.NewClient(stream).Call("Control."+method, argument, result)
}

// Description is a broker's view of itself.
type Description struct {
	Replicas replica.Status
	// Ledgers has one element for each shard, hosted or not.
	Ledgers    []ledger.Status
	PublicKeys []protocol.PublicKey
}

// Describe also loads newly installed keys, so that it lists what the broker can use.
func (c *Control) Describe(_ struct{}, description *Description) error {
	if err := c.broker.keys.reload(); err != nil {
		c.broker.logger.Error("ledger keys cannot be read", "error", err)
	}
	description.Replicas, description.PublicKeys = c.broker.node.Status(), c.broker.keys.listPublicKeys()
	for _, s := range c.broker.shards {
		description.Ledgers = append(description.Ledgers, s.ledger.Status())
	}
	return nil
}

// describeBrokers asks every member of the cluster.
func (b *broker) describeBrokers(ctx context.Context) []controlAnswer[Description] {
	return callBrokers[Description](ctx, b, b.listMembers(), "Describe", struct{}{})
}

// listMembers returns the brokers that are members, as far as this broker knows.
func (b *broker) listMembers() []config.Node {
	members := b.node.Status().Members
	return slices.DeleteFunc(b.listBrokers(), func(node config.Node) bool {
		return len(members) > 0 && node.ID != b.id && findMember(members, node.ID) == nil
	})
}

func findMember(members []replica.Member, id uint16) *replica.Member {
	if index := slices.IndexFunc(members, func(m replica.Member) bool { return uint16(m.ID) == id }); index >= 0 {
		return &members[index]
	}
	return nil
}

// CommitCheckpoints commits a checkpoint entry on each shard that the broker
// serves. indexes[shard] is the log index of the entry, or 0.
func (c *Control) CommitCheckpoints(_ struct{}, indexes *[]uint64) error {
	*indexes = make([]uint64, len(c.broker.shards))
	var proposals sync.WaitGroup
	for _, s := range c.broker.shards {
		if s.isServing() {
			proposals.Add(1)
			c.broker.node.Propose(replica.GroupID(s.id), replica.Proposal{
				Data: buildCheckpointEntry(), Context: &(*indexes)[s.id], Done: func(error) { proposals.Done() },
			})
		}
	}
	proposals.Wait()
	return nil
}

// ReadCheckpoints returns, for each shard, the checkpoint at indexes[shard], or
// nil if the broker has none.
func (c *Control) ReadCheckpoints(indexes []uint64, checkpoints *[]*Checkpoint) error {
	*checkpoints = make([]*Checkpoint, len(c.broker.shards))
	applyDeadline := time.Now().Add(checkpointApplyTimeout)
	for _, group := range c.broker.node.Status().Groups {
		if group.Role == roleAbsent || int(group.Group) >= len(indexes) {
			continue
		}
		store := &c.broker.shards[group.Group].checkpoints
		if checkpoint, exists := store.waitForCheckpoint(c.ctx, indexes[group.Group], applyDeadline); exists {
			(*checkpoints)[group.Group] = &checkpoint
		}
	}
	return nil
}

// SetMember must be called on the leader of shard 0.
func (c *Control) SetMember(member replica.Member, failure *protocol.Error) error {
	return c.changeCluster(failure, func(ctx context.Context) error { return c.broker.node.SetMember(ctx, member) })
}

// RemoveMember must be called on the leader of shard 0.
func (c *Control) RemoveMember(id replica.NodeID, failure *protocol.Error) error {
	return c.changeCluster(failure, func(ctx context.Context) error { return c.broker.node.RemoveMember(ctx, id) })
}

// GenerationStart is the argument of Control.Override.
type GenerationStart struct{ Shard, Generation uint16 }

// Override makes the broker the only voter of a shard, in a new generation.
func (c *Control) Override(start GenerationStart, failure *protocol.Error) error {
	batch := ledger.NewBatch(c.broker.cluster.ShardCount)
	batch.StartGeneration(start.Generation)
	entry := batch.Finish(time.Now(), ledger.DefaultTariff())
	return c.changeCluster(failure, func(ctx context.Context) error {
		return c.broker.node.Override(ctx, replica.GroupID(start.Shard), entry)
	})
}

// changeCluster runs change and sets failure, whose code is protocol.CodeOK on success.
func (c *Control) changeCluster(failure *protocol.Error, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.ctx, controlTimeout/2)
	defer cancel()
	err := change(ctx)
	code := classifyReplicaError(err)
	if code == protocol.CodeUnknown && ctx.Err() == nil && !errors.Is(err, replica.ErrUnknownOutcome) {
		code = protocol.CodeConflict
	}
	*failure = *protocol.Errorf(code, "%v", err)
	return nil
}
