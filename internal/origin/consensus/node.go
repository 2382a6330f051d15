package consensus

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

const (
	tickInterval = 100 * time.Millisecond
	keepEntries  = 1024
)

// A Node is one running member. Its methods may be called concurrently.
type Node struct {
	id       uint64
	cluster  string
	client   *http.Client
	identify func(tls.ConnectionState) (uint64, bool)
	logger   *slog.Logger
	log      *logFile
	mark     *markFile
	marked   bool // at the start

	ctx      context.Context // ends at Close
	stop     context.CancelFunc
	workers  sync.WaitGroup
	fetching chan struct{} // full during a fetch; a wait for a mutex would stop a simulated clock
	closing  sync.Once

	mu       sync.Mutex // never held across I/O or a call of the state machine
	replica  *replica.Replica
	queues   map[queueKey]chan replica.Envelope
	status   Status
	changed  chan struct{}
	replayed func()
}

// Start opens the log, replays it into sm and joins the cluster. It does not
// wait for peers, and calls sm before it returns.
func Start(cfg Config, sm StateMachine) (*Node, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	n := &Node{
		fetching: make(chan struct{}, 1),
		id:       cfg.ID,
		cluster:  cfg.Cluster,
		client:   cfg.Client,
		identify: cfg.Identify,
		logger:   cmp.Or(cfg.Logger, slog.Default()),
		queues:   map[queueKey]chan replica.Envelope{},
		changed:  make(chan struct{}),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	replayed := make(chan struct{})
	n.replayed = sync.OnceFunc(func() { close(replayed) })
	if err := n.open(cfg, sm); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.workers.Go(n.tick)
	n.workers.Go(n.report)
	n.workers.Go(func() { n.mark.keepRenewing(n.ctx) })
	<-replayed
	return n, nil
}

func (n *Node) open(cfg Config, sm StateMachine) (err error) {
	var contents logContents
	if n.log, contents, err = openLog(cfg, n.logger); err != nil {
		return err
	}
	if contents.owner != "" && contents.owner != n.log.owner {
		return fmt.Errorf("%w: %s was written by %q, and this is %q", ErrOtherCluster, n.log.path, contents.owner, n.log.owner)
	}
	if n.mark, err = openMark(cfg); err != nil {
		return fmt.Errorf("open the mark: %w", err)
	}
	evidence, err := n.gatherEvidence(cfg, contents)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.marked = evidence.Marked
	n.replica, err = replica.New(replica.Config{
		ID:          cfg.ID,
		Boot:        rand.Uint64(),
		Members:     cfg.Members,
		Disk:        contents.image,
		Evidence:    evidence,
		KeepEntries: keepEntries,
	}, host{n, sm})
	if err == nil {
		n.publishStatus()
	}
	return err
}

// QuickRestart reports whether a mark proved the disk at the start.
func (n *Node) QuickRestart() bool { return n.marked }

// Found takes the admin's word that the cluster has never acknowledged anything. Empty nodes elect nobody without it.
func (n *Node) Found() { n.do((*replica.Replica).Found) }

// Vouch takes the admin's word that this node's disk has not been replaced or restored since the
// node was last proven. It refuses if the node can tell otherwise. For a while after a move it
// fails with [fail.ErrUnavailable].
func (n *Node) Vouch() error {
	err := ErrStopped
	n.do(func(r *replica.Replica) { err = r.Vouch() })
	return err
}

// Dispute tells a sole voter that a mirror has something that its state machine lacks.
func (n *Node) Dispute() { n.do((*replica.Replica).Dispute) }

// Close stops the node. The mark stays, so that a Start within its lifetime can trust the log.
func (n *Node) Close() (err error) {
	n.closing.Do(func() {
		n.mu.Lock()
		n.stop()
		n.status.Leading = false
		n.status.Proven = false
		n.status.Waiting = ErrStopped.Error()
		n.announce()
		n.mu.Unlock()
		n.workers.Wait()
		if n.mark != nil {
			err = n.mark.close()
		}
		if n.log != nil {
			err = errors.Join(err, n.log.close())
		}
	})
	return err
}

// do calls f with the replica to itself, unless the node has stopped.
func (n *Node) do(f func(*replica.Replica)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.replica.SetUptime(time.Duration(now().Monotonic))
	f(n.replica)
	n.publishStatus()
	return true
}

func (n *Node) publishStatus() {
	before := n.status
	now := n.replica.Status()
	n.status = now
	before.Commit = now.Commit
	before.Applied = now.Applied
	if !reflect.DeepEqual(before, now) {
		n.announce()
	}
	if !n.replica.Replaying() {
		n.replayed()
	}
}

func (n *Node) announce() {
	close(n.changed)
	n.changed = make(chan struct{})
}

// tick is the replica's clock.
func (n *Node) tick() {
	time.Sleep(rand.N(tickInterval)) // nodes that tick together would split their votes
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
			n.do((*replica.Replica).Tick)
		}
	}
}

// Status reports what the node knows now. It never waits for a disk or a peer.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := n.status
	status.Members = slices.Clone(status.Members)
	return status
}

// Changed returns a channel that is closed when anything in Status but Commit
// and Applied next changes. Call it before Status, to miss nothing.
func (n *Node) Changed() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changed
}

// Propose commits data, whose objects must already be durable here, and returns
// what Apply made of it. An error that is [fail.ErrUnknownOutcome] means that
// the entry may yet commit; after any other, such as [*NotLeaderError], it never will.
func (n *Node) Propose(ctx context.Context, data []byte) (any, error) {
	return n.Append(ctx, data)()
}

// Append is Propose that returns once data has its place in the log, if it gets one. Call wait once for the rest.
func (n *Node) Append(ctx context.Context, data []byte) (wait func() (any, error)) {
	return n.begin(ctx, func(r *replica.Replica, done func(any, error)) error {
		if len(data) > MaxEntrySize {
			return fail.As(fail.ErrUsage, "entry of %d bytes is over the limit of %d", len(data), MaxEntrySize)
		}
		return r.Propose(data, done)
	})
}

// AddMember has the leader admit m without a vote. It gets one by itself once
// it has started, caught up and been proven. Adding a member again is harmless.
func (n *Node) AddMember(ctx context.Context, m Member) error {
	_, err := n.begin(ctx, func(r *replica.Replica, done func(any, error)) error { return r.AddMember(m, done) })()
	return err
}

// RemoveMember has the leader take a node out for good, unless that would
// leave no quorum. Asked to remove itself, a leader steps down and returns a
// [*NotLeaderError], so that the next one does it.
func (n *Node) RemoveMember(ctx context.Context, id uint64) error {
	_, err := n.begin(ctx, func(r *replica.Replica, done func(any, error)) error { return r.RemoveMember(id, done) })()
	return err
}

// Yield has a leader step down and let another stand first. The sole voter stays.
func (n *Node) Yield() { n.do((*replica.Replica).Yield) }

// HandOver has a leader pass the lead to a voter. It reports false if that is not fit to take it.
func (n *Node) HandOver(to uint64) (begun bool) {
	n.do(func(r *replica.Replica) { begun = r.HandOver(to) })
	return begun
}

// SetSuccessor says which node should stand first if this leader is lost.
func (n *Node) SetSuccessor(leader, successor uint64) {
	n.do(func(r *replica.Replica) { r.SetSuccessor(leader, successor) })
}

func (n *Node) begin(ctx context.Context, propose func(*replica.Replica, func(any, error)) error) (wait func() (any, error)) {
	type outcome struct {
		result any
		err    error
	}
	decided := make(chan outcome, 1)
	err := ctx.Err()
	if err == nil {
		err = ErrStopped
		n.do(func(r *replica.Replica) {
			err = propose(r, func(result any, err error) { decided <- outcome{result, err} })
		})
	}
	return func() (any, error) {
		if err != nil {
			return nil, err
		}
		select {
		case o := <-decided:
			return o.result, o.err
		case <-ctx.Done():
			return nil, fail.As(fail.ErrUnknownOutcome, "entry is not yet committed: %w", ctx.Err())
		case <-n.ctx.Done():
			return nil, fail.As(fail.ErrUnknownOutcome, "node stopped before the entry committed")
		}
	}
}

// ReadBarrier returns once this node is proven and has applied every entry that
// was committed before the call. It works on followers too. Success shows that
// a quorum was in touch after the call began. Without one it waits until ctx
// ends, and then returns a [fail.ErrUnavailable] that says what is missing.
func (n *Node) ReadBarrier(ctx context.Context) error {
	passed := make(chan struct{})
	var cancel func()
	n.do(func(r *replica.Replica) { cancel = r.Read(func() { close(passed) }) })
	select {
	case <-passed:
		return nil
	case <-n.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		n.do(func(*replica.Replica) { cancel() })
		return fail.As(fail.ErrUnavailable, "%s: %w", cmp.Or(n.Status().Waiting, "no quorum has answered"), ctx.Err())
	}
}

// Unapplied returns the data of the entries in this node's log that are not yet
// applied. Their objects must be kept.
func (n *Node) Unapplied() (entries [][]byte, err error) {
	if !n.do(func(r *replica.Replica) { entries = r.Unapplied() }) {
		return nil, ErrStopped
	}
	return entries, nil
}

// Compact snapshots the applied state and drops this node's entries up to index
// through, so that it sends a laggard the snapshot instead. Every node should
// call it when objects that those entries, or its last snapshot, name expire.
// It returns at once, and may be called from Apply. It takes effect within about a second,
// or if the snapshot is large, once a follower lags. The log stays bounded without it.
func (n *Node) Compact(through uint64) {
	n.do(func(r *replica.Replica) { r.Compact(through) })
}
