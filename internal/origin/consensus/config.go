// Package consensus is a replicated log for 1, 3 or 5 nodes that stays correct
// when a node comes back with an old or empty disk.
//
// It is etcd's Raft under one more rule. Every start draws a boot id and is
// unproven. A quorum is a majority of the membership counting only proven
// nodes, or every member. A node is proven once its log is known to be current
// and its store holds every object that the log retains. The log is current if
// it matches the mark that the node keeps in memory-backed storage for a minute, or once the
// node has applied a committed entry that names its boot id.
//
// Bulk bytes travel beside the log: a node counts for an entry or a snapshot
// only after its [StateMachine] has fetched the objects that they name.
//
// Package replica makes every decision. This one gives it a log file, the mark,
// streams to its peers and a clock.
package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// Path is where [Node.Handler] must be mounted, for POST requests that stream
// for as long as both nodes run. It must be exempt from the server's deadlines.
const Path = "/consensus/v1"

// MaxEntrySize bounds the data of one proposal.
const MaxEntrySize = 4 << 20

type (
	// A Member is one node of a cluster.
	Member = replica.Member
	// An Entry is a command for the state machine, and its place in the log.
	Entry = replica.Entry
	// Status is what one node knows of its cluster.
	Status = replica.Status
	// MemberStatus is what a node has lately heard from a member.
	MemberStatus = replica.MemberStatus
	// A NotLeaderError says that a proposal was not made, and who leads.
	NotLeaderError = replica.NotLeaderError
)

// Config describes one node. The same Config starts it with a current, old or
// empty disk.
type Config struct {
	ID uint64
	// Members is the membership as the operator knows it, this node included.
	// Empty nodes with equal lists found a cluster at [Node.Found], once all of them are up.
	// After that the log decides who the members are, but keep the list current:
	// it is what stops an old disk from acting on an old membership, and its
	// addresses override the log's.
	Members []Member
	// Cluster names the cluster. Nodes of different clusters ignore each other,
	// and Start refuses a Dir that another wrote: see ErrOtherCluster.
	Cluster string
	// Dir holds the log.
	Dir string
	// MarkDir holds the mark, and must be lost when the machine restarts. The
	// default is $SLIPWAY_MARK_DIR, or else a private directory in /dev/shm.
	MarkDir string
	// TrustOwnDisk lets a sole voter go on with no mark and no outsider's word, unless it can
	// tell that its disk is a copy or has been altered. On a snapshot it then loses entries.
	TrustOwnDisk bool
	// Client reaches peers and authenticates them. It must have no Timeout.
	Client *http.Client
	// Identify, if set, says which node a connection has reached. Nothing is sent
	// to one that sits at another's address, as a removed node could.
	Identify func(tls.ConnectionState) (id uint64, ok bool)
	Logger   *slog.Logger
}

func (c Config) check() error {
	for i, m := range c.Members {
		if err := m.Check(); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Members[:i], func(o Member) bool { return o.ID == m.ID }) {
			return fail.As(fail.ErrUsage, "node %d is listed twice", m.ID)
		}
	}
	if !slices.ContainsFunc(c.Members, func(m Member) bool { return m.ID == c.ID }) {
		return fail.As(fail.ErrUsage, "node %d is not among the members", c.ID)
	}
	if c.Cluster == "" || c.Dir == "" {
		return fail.As(fail.ErrUsage, "a node needs a cluster name and a directory")
	}
	return nil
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

	// FetchEntries returns nil once the objects that each entry names are durable
	// here, and will stay until an entry at or past its index has been applied. Only
	// then are the entries stored and acknowledged. It may take as long as it needs,
	// but must end with ctx. Calls come one at a time, in the log's order, never
	// for this node's own proposals, and perhaps for entries that never commit.
	FetchEntries(ctx context.Context, from Member, entries []Entry) error
	// FetchSnapshot is FetchEntries for all that a snapshot retains. If some of that
	// has since expired it should fail, and is then given a newer snapshot. It
	// fails with ErrForked if the applied state can't have led to the snapshot's.
	FetchSnapshot(ctx context.Context, from Member, index uint64, snapshot []byte) error
	// FetchRetained returns nil once this node holds the objects of every version
	// that the applied state retains. A node is not proven before. The peers are
	// the other voters.
	FetchRetained(ctx context.Context, peers []Member) error
	// FetchLogged is FetchRetained for an entry that Start found in the log, and that
	// is not known to be committed. It fails with ErrLost if there are peers, and
	// each has answered that it too lacks one of the entry's objects.
	FetchLogged(ctx context.Context, peers []Member, data []byte) error
}

var (
	// ErrStopped is returned by a node that has been closed.
	ErrStopped = fail.As(fail.ErrUnavailable, "node has stopped")
	// ErrLost is how a [StateMachine] says that an entry's objects are gone for good.
	ErrLost = replica.ErrLost
	// ErrForked is how it says that this node has another history than its leader.
	ErrForked = replica.ErrForked
	// ErrOtherCluster is returned by Start when Dir belongs to another cluster or
	// node, as the disks that Recover left behind do.
	ErrOtherCluster = errors.New("log belongs to another cluster or node")
)
