package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/priority"
	"github.com/harborline/slipway/internal/origin/refkeeper"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/patch"
	"github.com/harborline/slipway/internal/transfer/push/bundle"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// A replica is the log's [consensus.StateMachine]. It holds the agreed state, and
// keeps two things in line with it: the store, which has each version's objects, and
// the bulletin board, through which mirrors and clients hear of a version.
//
// Applying an entry changes only the state, and can't fail for lack of disk. The
// store follows in [replica.reconcile], which is repeated until it succeeds.
type replica struct {
	store   *store.Store
	board   *bulletin.Board
	peers   *peer.Clients
	fetcher *replication.Fetcher
	inbox   *replication.Inbox
	leases  *lease.Table
	patches *patch.Maker
	bundles *bundle.Maker
	indexes *indexguard.Guard
	disk    *disk.Health
	log     *slog.Logger
	repo    config.Repo
	first   *trust.Chain // as far as key list 1

	entryRefs  *refkeeper.Keeper // of publishes
	recordRefs *refkeeper.Keeper
	stageRefs  *refkeeper.Keeper

	gathering keylock.Set[struct{}] // a start's check of the store wants much the same objects as the log does

	mu    sync.RWMutex
	state *state.State
	// madeAt is, for each retained version, a log index at or after its entry.
	madeAt map[uint64]uint64
	// recordAt is the same for the record's tree.
	recordAt uint64
	// stageTrees is the same for the stages'.
	stageTrees map[object.ID]stageTree
	// expiredThrough is the last index of an entry whose tree is no longer kept.
	expiredThrough atomic.Uint64
	expiries       chan struct{} // signalled when expiredThrough rises

	commits commitTimes // see dates.go
	lost    lostObjects

	firstCopySize atomic.Uint64 // that of the head which an empty node is fetching

	lostKeys atomic.Pointer[trust.KeyList] // see lostdata.go

	peerOrders       atomic.Pointer[trust.SignedTakedowns] // see lostorders.go
	savingPeerOrders sync.Mutex

	reconciling  sync.Mutex
	reconcileErr atomic.Pointer[error] // why the store is behind the state
}

func newReplica(c Config, dir string, objects *store.Store, health *disk.Health, peers *peer.Clients, log *slog.Logger) (*replica, error) {
	first, err := c.Repo.Chain()
	if err != nil {
		return nil, err
	}
	board, err := bulletin.Open(objects, first)
	if err != nil {
		return nil, err
	}
	leases, err := lease.Open(objects, time.Duration(c.Retention), health.Free)
	if err != nil {
		return nil, err
	}
	patches, err := patch.NewMaker(objects, board, leases.UseOnce, log)
	if err != nil {
		return nil, err
	}
	r := &replica{
		store: objects, board: board, peers: peers, disk: health, log: log, repo: c.Repo, first: first,
		fetcher: &replication.Fetcher{Store: objects, Board: board, Clients: peers},
		inbox:   &replication.Inbox{Store: objects, Leases: leases, Priority: priority.NewGate()},
		leases:  leases, entryRefs: refkeeper.New(objects, refs.Entry), recordRefs: refkeeper.New(objects, refs.Record), patches: patches,
		stageRefs: refkeeper.New(objects, refs.Stage), stageTrees: map[object.ID]stageTree{}, indexes: indexguard.New(filepath.Join(dir, indexesDirName)),
		state: state.New(first), madeAt: map[uint64]uint64{}, expiries: make(chan struct{}, 1),
	}
	r.bundles = &bundle.Maker{Store: objects, Board: board, Hub: feed.NewHub(board), Forecasts: r.patches.Forecasts(), Steps: make(chan bundle.Step, bundle.MaxSteps),
		Log: log, Signer: func() trust.Signer { return view(r, (*state.State).Signer) }}
	r.patches.Signer = r.bundles.Signer
	r.loadLostKeys()
	r.loadPeerOrders()
	return r, nil
}

// view returns what read makes of the state.
func view[T any](r *replica, read func(*state.State) T) T {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return read(r.state)
}

func (r *replica) head() trust.SignedRoot { return view(r, (*state.State).Head) }

func (r *replica) keys() *trust.Chain { return view(r, (*state.State).Chain) }

func (r *replica) takedowns() trust.SignedTakedowns { return view(r, (*state.State).Takedowns) }

func (r *replica) clusterVersion() state.ClusterVersion {
	return view(r, (*state.State).ClusterVersion)
}

// haltReason is empty unless publishing has halted because the origin has lost data.
func (r *replica) haltReason() string {
	if err := r.checkKeysNotLost(); err != nil {
		return err.Error()
	}
	return view(r, func(s *state.State) string { return s.Halt })
}

func (r *replica) grantedMirrors() map[string]bool {
	return view(r, func(s *state.State) map[string]bool { return s.Granted(credential.Mirror) })
}

func (r *replica) authorize(caller credential.Identity, need control.Permission) (control.Grant, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.state.Authorize(caller, need)
}

func (r *replica) root(version uint64) (root trust.SignedRoot, retained bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.state.Root(version)
}

// Apply carries out a committed entry, on every node. For a publish, the state signs
// the new root, and reconcile then announces it and commits it to the store.
func (r *replica) Apply(index uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	var result state.Result
	edit := func() {
		before := len(r.state.Roots())
		segments := r.state.Record.Segments
		head := r.state.Head().Version
		result = r.state.ApplyAt(index, command)
		r.commits.note(command, head, r.state.Head().Version)
		if command.Staging != nil && command.Trees() != nil {
			r.noteStaging(index, command.Staging.To.Tree)
		}
		// The tree of a publish that was refused, stale or repeated is soon freed.
		adopted := len(r.state.Roots())-before == command.Drafts() && (command.Archive == nil || r.state.Record.Segments != segments)
		if !adopted && command.Trees() != nil {
			r.noteExpired(index)
		}
	}
	r.inStep(command, func() { r.change(index, edit) })
	return result, nil
}

func (r *replica) Snapshot() ([]byte, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.state.Snapshot()
}

func (r *replica) Restore(index uint64, snapshot []byte) error {
	restored, err := state.Restore(r.first, snapshot, r.store.Versions()...)
	if err == nil {
		r.change(index, func() { r.state = restored })
	}
	return err
}

// change edits the state as of a log index, and has the store follow. If the
// store can't, the trees keep their refs and housekeeping tries again.
func (r *replica) change(index uint64, edit func()) {
	r.mu.Lock()
	before := r.state.Roots()
	keys := r.state.Chain()
	orders := r.state.Takedowns().Serial
	signed := r.state.Checkpoint()
	record := r.state.Record
	stageTrees := r.state.Stages().Trees()
	edit()
	r.trackStages(index, stageTrees)
	r.trackRecord(index, record)
	made, expired := changedVersions(before, r.state.Roots())
	r.trackEntries(index, made, expired)
	changed := keys != r.state.Chain() || orders != r.state.Takedowns().Serial || signed != r.state.Checkpoint() || len(made) > 0 || len(expired) > 0
	head := r.state.Head().Version
	r.mu.Unlock()
	// A store that is ahead of the state shows that the log is being replayed. The
	// entry that catches up with it, or the node's proof, reconciles them all at once.
	stored, _ := r.store.Newest()
	if changed && stored.Version <= head {
		_ = r.reconcile() // it is kept in r.reconcileErr
	}
}

// trackEntries keeps madeAt up to date. It needs mu.
func (r *replica) trackEntries(index uint64, made []trust.SignedRoot, expired []uint64) {
	for _, root := range made {
		r.madeAt[root.Version] = index
	}
	for _, version := range expired {
		r.noteExpired(r.madeAt[version])
		delete(r.madeAt, version)
	}
}

// noteExpired says that the tree of the entry at a log index is no longer kept.
// A follower that lacks that entry could never fetch for it, and must get a snapshot.
func (r *replica) noteExpired(index uint64) {
	r.expiredThrough.Store(max(index, r.expiredThrough.Load()))
	select {
	case r.expiries <- struct{}{}:
	default:
	}
}

// reconcile brings the board and the store in line with the state. Posting the head on
// the board is what wakes the mirrors that watch this node. While the log is replayed
// the store is ahead of the state, and is left so.
func (r *replica) reconcile() (err error) {
	r.reconciling.Lock()
	defer r.reconciling.Unlock()
	defer func() { r.reconcileErr.Store(&err) }()
	r.mu.RLock()
	roots := r.state.Roots()
	head := r.state.Head()
	chain := r.state.Chain()
	signed := r.state.Checkpoint()
	stages := r.state.Staged
	r.mu.RUnlock()

	r.store.Disclose(head.Tree) // before anyone hears of it
	r.discloseSpreading()
	for seq := r.board.Chain().Seq() + 1; seq <= chain.Seq(); seq++ {
		if err := r.board.PostKeyList(chain.Note(seq)); err != nil {
			return fmt.Errorf("key list %d: %w", seq, err)
		}
	}
	if err := r.board.AdoptTakedowns(view(r, (*state.State).TakedownsNote)); err != nil {
		return fmt.Errorf("takedowns: %w", err)
	}
	if err := r.board.AdoptCheckpoint(signed); err != nil {
		return err
	}
	// The head is durable on a majority, so mirrors needn't wait for this disk.
	if head.Version > r.board.State().Newest.Version {
		r.beginPatch(head)
		if _, err := r.board.PostRoot(head.Note); err != nil {
			return fmt.Errorf("announce version %d: %w", head.Version, err)
		}
	}
	r.patches.SetSpread(func(ctx context.Context) []object.ID { // only now, since the head may have ended a stage
		return stage.Objects{Store: r.store}.PreparedLandings(ctx, stages)
	})

	lacking, extra := compareVersions(roots, r.store.VersionNumbers())
	err = r.commit(lacking)
	if newest, ok := r.store.Newest(); ok {
		r.board.PostWhole(newest)
	}
	missed := lastExpired(roots)
	if err == nil && missed > 0 && !r.expiredHere(missed) {
		extra = append(extra, missed) // so that versions which this node never held are known to be gone
	}
	keepFrom := min(head.Version, r.board.State().Whole)
	extra = slices.DeleteFunc(extra, func(version uint64) bool { return version >= keepFrom })
	return errors.Join(err, r.expire(extra...)) // on a full disk too: this makes room
}

// beginPatch has a patch made to a version that is about to be announced.
func (r *replica) beginPatch(head trust.SignedRoot) {
	r.mu.RLock()
	previous, retained := r.state.Root(head.Version - 1)
	signer := r.state.Signer()
	r.mu.RUnlock()
	if retained {
		r.patches.Committed(previous.Tree, head.Root, signer)
	}
}

// enforceTakedowns erases what has been taken down, until ctx ends.
func (r *replica) enforceTakedowns(ctx context.Context, dataDir string) {
	warn := warnOnce(r.log, "a takedown is not complete")
	tars := dropped.Eraser{Dir: dataDir, Room: r.store.Room}
	sweep := func() error { return errors.Join(r.patches.Sweep(), tars.Erase(ctx, r.board.State().Takedowns)) }
	r.board.Enforce(ctx, sweep, func(err error) { warn(ctx, err) })
}

const (
	// lingerFor is longer than a snapshot takes to be replaced, and the new one to be sent.
	lingerFor = 5 * time.Second
	// longestLinger bounds the wait for a peer that is still fetching for one.
	longestLinger = time.Minute
)

// expire ends versions. Their objects linger while a peer catches up, or may be about to: snapshots
// are up to a second old, so under steady expiry each could name one that is gone.
func (r *replica) expire(versions ...uint64) error {
	if r.peers.Any(func(m consensus.MemberStatus) bool { return m.CatchingUp || !m.Reachable }) {
		for _, version := range versions {
			if _, release, err := r.store.Acquire(version); err == nil {
				r.linger(longestLinger, release)
			}
		}
	}
	return r.store.Expire(versions...)
}

// linger calls release after lingerFor, or up to a limit, once no peer is fetching for a snapshot
// or room is short: a slow peer must not fill the disks that publishing needs.
func (r *replica) linger(limit time.Duration, release func()) {
	time.AfterFunc(lingerFor, func() {
		free, _ := r.disk.Free() // or none
		if limit > lingerFor && free >= succession.AmpleRoom && r.peers.Any(func(m consensus.MemberStatus) bool { return m.FetchingSnapshot }) {
			r.linger(limit-lingerFor, release)
			return
		}
		release()
	})
}

// commit adds versions to the store, with one sync for them all.
func (r *replica) commit(roots []trust.SignedRoot) error {
	roots = slices.DeleteFunc(roots, func(root trust.SignedRoot) bool { return r.expiredHere(root.Version) })
	if len(roots) == 0 {
		return nil
	}
	if err := r.store.CommitAll(roots); err != nil {
		return fmt.Errorf("store version %d: %w", roots[0].Version, err)
	}
	return nil
}

// expiredHere reports whether the store let a version go before the log was replayed.
func (r *replica) expiredHere(version uint64) bool {
	_, release, err := r.store.Acquire(version)
	if err == nil {
		release()
	}
	return errors.Is(err, fail.ErrExpired)
}

// behind returns why the store does not match the state, if it doesn't.
func (r *replica) behind() error {
	if err := r.reconcileErr.Load(); err != nil {
		return *err
	}
	return nil
}
