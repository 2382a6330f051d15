package consensus

import (
	"context"
	"errors"
	"net/http"
)

// A Node is one running member. Its methods may be called concurrently.
type Node struct{}

// Start opens the log, replays it into sm and joins the cluster. It does not
// wait for peers, and calls sm before it returns.
func Start(cfg Config, sm StateMachine) (*Node, error) { return nil, errors.ErrUnsupported }

// Close stops the node. The mark stays, so that the next Start is proven.
func (n *Node) Close() error { return errors.ErrUnsupported }

// Handler receives peers' messages. peer returns the authenticated ID of the
// node that sent a request, or false for anyone else.
func (n *Node) Handler(peer func(*http.Request) (id uint64, ok bool)) http.Handler {
	return http.NotFoundHandler()
}

// Propose commits data, whose objects must already be durable here, and returns
// what Apply made of it. An error that is [fail.ErrUnknownOutcome] means that
// the entry may yet commit; after any other, such as [*NotLeaderError], it never will.
func (n *Node) Propose(ctx context.Context, data []byte) (any, error) {
	return nil, errors.ErrUnsupported
}

// ReadBarrier returns once this node is proven and has applied every entry that
// was committed before the call. It works on followers too. Success shows that
// a quorum was in touch after the call began.
func (n *Node) ReadBarrier(ctx context.Context) error { return errors.ErrUnsupported }

// Status reports what the node knows now. It never blocks.
func (n *Node) Status() Status { return Status{} }

// Changed returns a channel that is closed when anything in Status but Commit
// and Applied next changes. Call it before Status, to miss nothing.
func (n *Node) Changed() <-chan struct{} { return nil }

// Unapplied returns the data of the entries in this node's log that are not yet
// applied. Their objects must be kept.
func (n *Node) Unapplied(ctx context.Context) ([][]byte, error) { return nil, errors.ErrUnsupported }

// AddMember, on the leader, admits m without a vote. It gets one by itself once
// it has started, caught up and been proven. Adding a member again is harmless.
func (n *Node) AddMember(ctx context.Context, m Member) error { return errors.ErrUnsupported }

// RemoveMember, on the leader, takes a node out for good.
func (n *Node) RemoveMember(ctx context.Context, id uint64) error { return errors.ErrUnsupported }

// Compact snapshots the applied state and drops this node's entries up to index
// through, so that it sends a laggard the snapshot instead. Every node should
// call it when objects that those entries, or its last snapshot, name expire.
// It returns at once, and may be called from Apply. The log stays bounded without it.
func (n *Node) Compact(through uint64) {}

// Recover turns the stopped node's log in cfg.Dir into the start of a new
// cluster, cfg.Cluster, of cfg.Members. The others must start empty. Every entry
// in the log counts as committed, and sm is left with all of them applied. Then
// last, if not nil, is called, and the entry that it returns is applied too.
func Recover(cfg Config, sm StateMachine, last func() ([]byte, error)) error {
	return errors.ErrUnsupported
}
