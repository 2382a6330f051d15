// Package bulletin holds the signed documents that a server passes on: the key
// chain, the newest known root, the heartbeat, the mirror list, the takedowns and the checkpoint.
//
// Everything on a Board has been verified against its chain, and is replaced
// only by something newer, or when a key list voids it. Posting a root waits for no disk, so that it crosses
// a relay at once; only key lists are durable on return, and Run saves the rest.
//
// A root is announced with the manifest nodes that are new in it, as a patch
// against those that they replace. It is made once, and relays pass it on
// unchanged. That is only a shortcut: a follower keeps what the signed tree
// names, and fetches the rest.
package bulletin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Store is the part of a *store.Store that a Board needs.
type Store interface {
	Metadata
	SetMeta(key string, value []byte) error
	SetMetaLazily(key string, value []byte) error
	SyncMeta() error
	Newest() (trust.SignedRoot, bool)
	Acquire(version uint64) (trust.SignedRoot, func(), error)
	Nodes() manifest.Loader
	Record(id object.ID, buf []byte) (object.Record, error)
	object.Getter
	Put(o object.Object) error
	Await(ctx context.Context, id object.ID) error
	Withhold(orders trust.Takedowns)
	Withdraw(orders []trust.Order) error
	Erase(ctx context.Context) error
}

// State is an unchanging view of a Board. Absent documents are zero.
type State struct {
	Chain *trust.Chain
	// Newest is the newest known root. The server may not hold it yet.
	Newest trust.SignedRoot
	// Whole is the newest version that the server holds whole.
	Whole uint64
	// BehindSince is when the server learned of the oldest version above Whole.
	BehindSince   time.Time
	Heartbeat     trust.Heartbeat
	HeartbeatNote []byte
	// Mirrors outlasts its key, as the only record of the fleet's addresses. MirrorsNote doesn't.
	Mirrors     trust.MirrorList
	MirrorsNote []byte
	Patches     PatchNotes
	Takedowns   trust.SignedTakedowns
	// Checkpoint outlasts its key, until the next key's arrives. Takedowns are at least as new as its own.
	Checkpoint *checkpoint.Checkpoint
	Displaced  Displaced
	// Erased is the serial of the last Takedowns whose bytes have left the disk.
	Erased uint64
	// savedTags are those of the last Checkpoint to become durable.
	savedTags []checkpoint.Tag
	// undecided are the versions of which the origin can't yet say whether they will have a patch.
	undecided []uint64
	// held is the state before the news that is being held, if any is.
	held *State
	// Changed is closed when the Board has a later State.
	Changed <-chan struct{}
}

// MirrorsAt is the time in the mirror list, or zero if there is none to give.
func (s *State) MirrorsAt() time.Time {
	if s.MirrorsNote == nil {
		return time.Time{}
	}
	return s.Mirrors.Time
}

// Board is a server's signed documents. Its methods are safe for concurrent use.
type Board struct {
	store    Store
	state    atomic.Pointer[State]
	nodeSets nodeSetCache
	saved    checkpointLog

	extending sync.Mutex            // held while a key list is added
	showing   sync.Mutex            // orders reach the store and the state in one sequence
	noted     trust.SignedTakedowns // the orders as their note has them
	admin     ed25519.PublicKey     // see [Board.KeepWarrantedOrders]

	syncing sync.Mutex                            // held while a checkpoint is made durable
	durable atomic.Pointer[checkpoint.Checkpoint] // not in the State, since no watcher should wake for it

	withdrawing sync.Mutex      // held while orders are saved
	withdrawn   trust.Takedowns // the orders that the store has
	transfers   map[*transfer]struct{}
	onTakedown  atomic.Pointer[takedownHooks]

	downloads downloads

	slowPatches atomic.Pointer[SlowPatchSupplier]

	mu      sync.Mutex // serializes changes to state
	changed chan struct{}
	recent  []postedRoot // the last few roots posted, oldest first
}

// postedRoot records a root that was posted. The server may announce it without ever holding
// that version whole.
type postedRoot struct {
	version uint64
	tree    object.ID
	at      time.Time
	note    []byte
}

const maxPostedRoots = 256

// State returns the Board's current contents. It doesn't block.
func (b *Board) State() *State { return b.state.Load() }

// Chain returns the verified key lists.
func (b *Board) Chain() *trust.Chain { return b.State().Chain }

// Wait returns the first State that satisfies done, or the last one and the
// context's error.
func (b *Board) Wait(ctx context.Context, done func(*State) bool) (*State, error) {
	for {
		s := b.State()
		if done(s) {
			return s, nil
		}
		select {
		case <-s.Changed:
		case <-ctx.Done():
			return s, ctx.Err()
		}
	}
}

// update publishes a copy of the State if edit says that it changed it.
func (b *Board) update(edit func(*State) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next := *b.State()
	if !edit(&next) {
		return
	}
	previous := b.changed
	b.changed = make(chan struct{})
	next.Changed = b.changed
	b.state.Store(&next)
	close(previous)
}

// PostKeyList adds the next key list to the chain, durably. One that the chain
// already has is ignored.
func (b *Board) PostKeyList(note []byte) error {
	b.extending.Lock()
	defer b.extending.Unlock()
	chain, isNew, err := b.chainWith(note)
	if !isNew {
		return err
	}
	if err := b.store.SetMeta(keyListKey(chain.Seq()), note); err != nil {
		return err
	}
	b.adoptChain(chain)
	return nil
}

// keyListPatience is how long a key list waits for a disk that has stalled.
const keyListPatience = 2 * time.Second

// heedKeyList is PostKeyList, but the list takes effect even if the disk fails or stalls.
func (b *Board) heedKeyList(note []byte) error {
	b.extending.Lock()
	defer b.extending.Unlock()
	chain, isNew, err := b.chainWith(note)
	if !isNew {
		return err
	}
	defer b.adoptChain(chain)
	saved := make(chan error, 1)
	go func() { saved <- b.store.SetMeta(keyListKey(chain.Seq()), note) }()
	select {
	case err := <-saved:
		return err
	case <-time.After(keyListPatience):
		return nil
	}
}

// chainWith returns the chain with one more key list, if that is valid and new.
func (b *Board) chainWith(note []byte) (_ *trust.Chain, isNew bool, _ error) {
	chain := b.Chain()
	for seq := chain.Seq(); seq > 0; seq-- {
		if string(chain.Note(seq)) == string(note) {
			return chain, false, nil
		}
	}
	chain, err := chain.Extend(note)
	return chain, err == nil, err
}

func (b *Board) adoptChain(chain *trust.Chain) {
	b.update(func(s *State) bool {
		s.Chain = chain
		// What a retired key signed would only be refused by those we gave it to.
		if _, err := chain.OpenHeartbeat(s.HeartbeatNote); err != nil {
			s.Heartbeat = trust.Heartbeat{}
			s.HeartbeatNote = nil
		}
		if _, err := chain.OpenMirrors(s.MirrorsNote); err != nil {
			s.MirrorsNote = nil
		}
		b.forgetVoidVersions(s)
		return true
	})
}

// forgetVoidVersions drops the news of versions that the chain no longer allows. Their
// numbers may be used again, and would hide every true version up to them.
func (b *Board) forgetVoidVersions(s *State) {
	s.Patches = slices.DeleteFunc(slices.Clone(s.Patches), func(p trust.SignedPatch) bool {
		_, err := s.Chain.OpenPatch(p.Note)
		return err != nil
	})
	if _, err := s.Chain.OpenRoot(s.Newest.Note); err == nil || s.Newest.Version == s.Whole {
		return
	}
	s.Newest, _ = b.store.Newest()
	s.BehindSince = time.Time{}
	b.recent = nil
	b.nodeSets.clear()
}

// FetchKeyLists extends the chain as far as list seq. fetch is typically a
// wire.Client's KeyList. A list that can't be saved takes effect despite the error, or a
// read-only disk would keep out the new key's takedowns. [Board.SaveKeyLists] tries again.
func (b *Board) FetchKeyLists(ctx context.Context, seq uint64, fetch func(context.Context, uint64) ([]byte, error)) error {
	return wire.EachKeyList(ctx, b.Chain().Seq()+1, seq, fetch, func(next uint64, note []byte) error {
		err := b.heedKeyList(note)
		if err == nil && b.Chain().Seq() < next {
			return errors.New("got an earlier one")
		}
		return err
	})
}

// PostRoot verifies a root and, if it is the newest so far, wakes the watchers.
func (b *Board) PostRoot(note []byte) (trust.SignedRoot, error) {
	chain := b.Chain()
	root, err := chain.OpenRoot(note)
	if err != nil {
		return trust.SignedRoot{}, err
	}
	if err := b.postVerified(root, chain); err != nil {
		return trust.SignedRoot{}, err
	}
	return root, nil
}

// postVerified posts a root that a chain has verified, unless a later key list has voided it since.
func (b *Board) postVerified(root trust.SignedRoot, by *trust.Chain) (err error) {
	b.update(func(s *State) bool {
		if s.Chain != by {
			_, err = s.Chain.OpenRoot(root.Note)
		}
		return err == nil && b.advanceNewest(s, root)
	})
	return err
}

// PostWhole says that the store now holds root whole, and posts it if new. The
// root is taken on trust, as the store took it.
func (b *Board) PostWhole(root trust.SignedRoot) {
	b.update(func(s *State) bool {
		if root.Version <= s.Whole {
			return false
		}
		b.advanceNewest(s, root)
		s.Whole = root.Version
		s.BehindSince = time.Time{}
		for _, seen := range b.recent {
			if seen.version > s.Whole {
				s.BehindSince = seen.at
				break
			}
		}
		return true
	})
}

// advanceNewest makes root the newest in s, if it is.
func (b *Board) advanceNewest(s *State, root trust.SignedRoot) bool {
	if root.Version <= s.Newest.Version {
		return false
	}
	now := time.Now()
	s.Newest = root
	if s.BehindSince.IsZero() {
		s.BehindSince = now
	}
	b.recent = append(b.recent[max(0, len(b.recent)+1-maxPostedRoots):], postedRoot{root.Version, root.Tree, now, root.Note})
	return true
}

// Recent returns the root of a version that was the newest at some time since then, or nil.
func (b *Board) Recent(version uint64, since time.Time) (note []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.IndexFunc(b.recent, func(r postedRoot) bool { return r.version == version })
	if i < 0 || (i+1 < len(b.recent) && b.recent[i+1].at.Before(since)) {
		return nil
	}
	return b.recent[i].note
}

// PostHeartbeat verifies a heartbeat and keeps it if it is the newest so far.
func (b *Board) PostHeartbeat(note []byte) error {
	beat, err := b.Chain().OpenHeartbeat(note)
	if err != nil {
		return err
	}
	b.update(func(s *State) bool {
		order := cmp.Or(cmp.Compare(beat.KeySeq, s.Heartbeat.KeySeq), cmp.Compare(beat.Version, s.Heartbeat.Version))
		if order < 0 || (order == 0 && !trust.Supersedes(beat.Time, s.Heartbeat.Time)) {
			return false
		}
		s.Heartbeat = beat
		s.HeartbeatNote = note
		return true
	})
	return nil
}

// PostMirrors verifies a mirror list and keeps it if it is the newest so far.
func (b *Board) PostMirrors(note []byte) error { return b.postMirrors(note, false) }

// PostOriginsMirrors is PostMirrors for the list that an origin node gives. That also
// replaces one from the future, which the origin may have forgotten and so never pass.
func (b *Board) PostOriginsMirrors(note []byte) error { return b.postMirrors(note, true) }

func (b *Board) postMirrors(note []byte, fromOrigin bool) error {
	chain := b.Chain()
	list, err := chain.OpenMirrors(note)
	if err != nil {
		return err
	}
	b.update(func(s *State) bool {
		earlier := s.MirrorsNote != nil && list.Time.Before(s.Mirrors.Time)
		overrules := fromOrigin && trust.InFuture(s.Mirrors.Time)
		keyRetired := s.Chain != chain
		if (earlier && !overrules) || keyRetired {
			return false
		}
		changed := string(note) != string(s.MirrorsNote)
		s.Mirrors = list
		s.MirrorsNote = note
		return changed
	})
	return nil
}
