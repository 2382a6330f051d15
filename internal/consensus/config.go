// Package consensus is a replicated log for 1, 3 or 5 nodes that stays correct
// when a node comes back with an old or empty disk.
//
// It is etcd's Raft under one more rule. Every start draws a boot id and is
// unproven. A quorum is a majority of the membership counting only proven
// nodes, or every member. A node is proven once it has applied a committed
// entry that names its boot id and holds every retained object, or at once if
// its disk matches the mark that it keeps in memory-backed storage.
//
// Bulk bytes travel beside the log: a node counts for an entry or a snapshot
// only after its [StateMachine] has fetched the objects that they name.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/harborline/slipway/internal/fail"
)

// Path is where [Node.Handler] must be mounted, for POST requests that stream
// for as long as both nodes run. It must be exempt from the server's deadlines.
const Path = "/consensus/v1"

// MaxEntrySize bounds the data of one proposal.
const MaxEntrySize = 4 << 20

// A Member is one node of a cluster.
type Member struct {
	ID   uint64 `json:"id"`   // never zero, never reused after removal
	Addr string `json:"addr"` // HOST:PORT at which peers reach Path over HTTPS
}

// Config describes one node. The same Config starts it with a current, old or
// empty disk.
type Config struct {
	ID uint64
	// Members is the membership as the operator knows it, this node included.
	// Empty nodes with equal lists found a cluster once all of them are up.
	// After that the log decides who the members are.
	Members []Member
	// Cluster names the cluster. Nodes of different clusters ignore each other,
	// and Start refuses a Dir that another wrote: see ErrOtherCluster.
	Cluster string
	// Dir holds the log.
	Dir string
	// MarkDir holds the mark, and must be lost when the machine restarts. The
	// default is $SLIPWAY_MARK_DIR, or else a private directory in /dev/shm.
	MarkDir string
	// Client reaches peers and authenticates them. It must have no Timeout.
	Client *http.Client
	Logger *slog.Logger
}

// A StateMachine is what the log drives. Apply, Snapshot and Restore are called
// one at a time; the Fetch methods run beside them. An error from any of them
// means a local failure, such as a full disk: the call is made again later.
//
// Its state lives in memory. Each Start restores the newest snapshot, if there
// is one, and applies the entries after it again, so effects on disk must be
// safe to repeat.
type StateMachine interface {
	// Apply executes a committed entry, deterministically. The result goes to the
	// caller of Propose. Indexes rise, with gaps. A failed Apply changes nothing.
	Apply(index uint64, data []byte) (result any, err error)
	// Snapshot encodes the state that the entries applied so far have made.
	Snapshot() ([]byte, error)
	// Restore replaces the state with a snapshot that was taken at index.
	Restore(index uint64, snapshot []byte) error

	// FetchEntry returns nil once the objects that an entry names are durable
	// here, and will stay until an entry at or past index has been applied. Only
	// then is the entry stored and acknowledged. It may take as long as it needs,
	// but must end with ctx. It is called for one entry at a time, in order, never
	// for this node's own proposals, and perhaps for entries that never commit.
	FetchEntry(ctx context.Context, from Member, index uint64, data []byte) error
	// FetchSnapshot is FetchEntry for all that a snapshot retains.
	FetchSnapshot(ctx context.Context, from Member, index uint64, snapshot []byte) error
	// FetchRetained returns nil once this node holds the objects of every version
	// that the applied state retains. A node is not proven before.
	FetchRetained(ctx context.Context, peers []Member) error
}

var (
	// ErrStopped is returned by a node that has been closed.
	ErrStopped = fail.As(fail.ErrUnavailable, "node has stopped")
	// ErrOtherCluster is returned by Start when Dir belongs to another cluster or
	// node, as the disks that Recover left behind do.
	ErrOtherCluster = errors.New("log belongs to another cluster or node")
)

// A NotLeaderError says that a proposal was not made, and never will take
// effect. It is a [fail.ErrUnavailable].
type NotLeaderError struct {
	Leader Member // zero when none is known
}

func (e *NotLeaderError) Error() string {
	if e.Leader.ID == 0 {
		return "no leader is ready"
	}
	return fmt.Sprintf("not the leader: node %d at %s is", e.Leader.ID, e.Leader.Addr)
}

func (e *NotLeaderError) Unwrap() error { return fail.ErrUnavailable }

// Status is what one node knows of its cluster.
type Status struct {
	ID     uint64 `json:"id"`
	Term   uint64 `json:"term"`
	Leader Member `json:"leader"` // zero when none is known
	// Leading says that this node is the leader, is proven, and has applied all
	// that earlier leaders committed. Only then does it take proposals.
	Leading bool `json:"leading"`
	// Proven says that this node may answer.
	Proven  bool           `json:"proven"`
	Removed bool           `json:"removed,omitempty"` // from the membership
	Commit  uint64         `json:"commit"`
	Applied uint64         `json:"applied"`
	Members []MemberStatus `json:"members"` // by ID
	// Waiting says in words what keeps this node from being proven or the cluster
	// from committing. It is empty when all is well.
	Waiting string `json:"waiting,omitempty"`
}

// MemberStatus is what a node has lately heard from a member.
type MemberStatus struct {
	Member
	Voter     bool `json:"voter"` // false while a new member catches up
	Reachable bool `json:"reachable"`
	Proven    bool `json:"proven"`
}
