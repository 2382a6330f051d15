package patch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// fetchGrace allows for the round trips of fetching a patch.
	fetchGrace = time.Second
	// passOnFor is how much longer a patch that came too late is fetched for other mirrors.
	passOnFor = time.Minute
	// fetchesAtOnce is how many patches of a chain are fetched side by side.
	fetchesAtOnce = 8
	// assumedRate is a link's bytes a second until it has been measured. It is low,
	// since patches cost a fast link a moment and whole objects cost a slow one minutes.
	assumedRate = 10e6 / 8
	// minMeasured is the least transfer that tells a link's rate.
	minMeasured = 1 << 20
)

// A Follower is a mirror's use of patches.
type Follower struct {
	patchStore
	pool    *fetch.Pool
	sources func() []*wire.Client // best first
	log     *slog.Logger

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	compressors sync.Pool
	announcer   atomic.Pointer[wire.Client] // the source that was first with the newest note

	// The rest belongs to the caller of Sync.
	link delta.Receiver
	last *attempt // nil before the first
}

// An attempt is one try at rebuilding a version from patches.
type attempt struct {
	after, through uint64 // the versions that it leads from and to
	link           delta.Receiver
	// over is closed once the attempt will rebuild nothing more. It may still be
	// fetching the patch, for the mirrors that this one feeds.
	over     chan struct{}
	giveUp   func()
	late     atomic.Bool          // the patch took longer than the whole objects should have
	replaces func(object.ID) bool // the files that it is expected to rebuild
}

// NewFollower returns a Follower, which must be closed before the store.
func NewFollower(s *store.Store, board *bulletin.Board, pool *fetch.Pool, sources func() []*wire.Client, log *slog.Logger) (*Follower, error) {
	patches, err := openPatchStore(s, board)
	if err != nil {
		return nil, err
	}
	for _, name := range s.Leases() {
		if strings.HasPrefix(name, prefix) {
			_ = s.Release(name) // left by a crash; on a full disk, the next start tries again
		}
	}
	f := &Follower{patchStore: patches, pool: pool, sources: sources, log: log, link: delta.Receiver{Rate: assumedRate, Workers: delta.ApplyWorkers()}}
	f.compressors.New = func() any { return new(object.Compressor) }
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f, nil
}

// Close abandons the work under way.
func (f *Follower) Close() {
	f.stop()
	f.running.Wait()
}

// Heard takes the patch note, if any, that a source sent with a root. It must
// come before that root is posted.
func (f *Follower) Heard(source *wire.Client, note []byte) {
	if len(note) == 0 {
		return
	}
	before := f.board.State().Patches.Last().Version
	if p, err := f.board.PostPatch(note); err == nil && p.Version > before {
		f.announcer.Store(source)
	}
}

// Sync is [transfer.Sync] with patches, for a store that holds version have.
// Files that no patch is for are fetched meanwhile. Calls must not overlap.
func (f *Follower) Sync(ctx context.Context, have uint64, target trust.Root, o transfer.SyncOptions) error {
	a := f.attemptFor(have, target.Version)
	if a != nil {
		o.Later = a.replaces
		o.BeforeLast = a.over
	}
	start := time.Now()
	before := f.pool.Received()
	err := transfer.Sync(ctx, f.store, f.pool, target.Tree, o)
	if a != nil && !a.late.Load() {
		return err // its time may have gone on rebuilding, and tells nothing of the link
	}
	if received := f.pool.Received() - before; received >= minMeasured {
		f.link.Rate = float64(received) / max(time.Since(start), time.Millisecond).Seconds()
	}
	return err
}

// attemptFor returns the attempt that a sync should wait for, or nil. A sync that
// is restarted, even towards a later version, doesn't repeat what was tried before.
func (f *Follower) attemptFor(have, target uint64) *attempt {
	previous := f.last
	after := have
	if previous != nil && previous.through > have {
		after = previous.through
	} else {
		previous = nil
	}
	newest := f.board.State().Patches.Last()
	if have == 0 || target <= after || newest.Version <= after {
		return previous
	}
	a := &attempt{after: after, through: min(target, newest.Version), link: f.link, over: make(chan struct{})}
	a.giveUp = sync.OnceFunc(func() { close(a.over) })
	a.replaces = func(object.ID) bool { return true }
	if previous == nil && newest.Version == have+1 {
		if newest.AllListed {
			a.replaces = func(file object.ID) bool { return slices.Contains(newest.Files, file) }
		}
		if f.holdsAll(newest.Files) { // as after a revert
			a.giveUp()
		}
	}
	f.last = a
	f.running.Go(func() {
		defer a.giveUp()
		ctx, end := f.board.BeginTransfer(f.ctx)
		defer end()
		if err := f.try(ctx, a, previous); err != nil && ctx.Err() == nil {
			f.log.Warn("fetching whole objects in place of a patch", "version", a.through, "error", err)
		}
	})
	return a
}

func (f *Follower) holdsAll(files []object.ID) bool {
	for _, id := range files {
		if held, _ := f.store.Has(id); !held {
			return false
		}
		if node, err := f.store.Nodes().Load(f.ctx, id); err == nil && node.ChunkList {
			if whole, _ := f.store.Whole(id); !whole {
				return false
			}
		}
	}
	return true
}

// try gets an attempt's patches and keeps them, and applies them if that is sooner than whole objects.
func (f *Follower) try(ctx context.Context, a, previous *attempt) error {
	lease := prefix + rand.Text()
	if err := f.store.Lease(lease); err != nil {
		return err
	}
	defer func() { _ = f.store.Release(lease) }() // or else at the next start

	chain := f.askForChain(ctx, a)
	if !a.link.Prefers(chain, replacedBy(chain)) {
		a.giveUp()
		if a.through > a.after+1 {
			return nil // nobody relies on a mirror that is behind
		}
	}
	if err := f.fetch(ctx, a, chain); err != nil {
		return err
	}
	if previous != nil { // it is rebuilding this one's bases
		<-previous.over
	}
	for _, p := range chain {
		if a.isOver() {
			break
		}
		if err := f.apply(ctx, p.Patch); err != nil {
			return err
		}
	}
	a.giveUp()
	for _, p := range chain {
		if err := f.keep(p); err != nil {
			return err
		}
	}
	return nil
}

// replacedBy returns the least that a chain should spare its last version. Its
// patches mostly rebuild the same files over and over, so only the largest counts.
func replacedBy(chain bulletin.PatchNotes) (bytes uint64) {
	for _, p := range chain {
		bytes = max(bytes, p.Replaces)
	}
	return bytes
}

func (a *attempt) isOver() bool {
	select {
	case <-a.over:
		return true
	default:
		return false
	}
}

// fetch gets the trees of patches. The attempt gives up when the whole objects would have come.
func (f *Follower) fetch(ctx context.Context, a *attempt, chain bulletin.PatchNotes) error {
	whole := a.link.TimeFor(replacedBy(chain))
	defer time.AfterFunc(whole+fetchGrace, func() {
		a.late.Store(true)
		a.giveUp()
	}).Stop()
	ctx, cancel := context.WithTimeout(ctx, whole+passOnFor)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	for _, p := range chain {
		group.Go(func() error {
			return transfer.Sync(ctx, f.store, f.pool, p.Tree, transfer.SyncOptions{Version: p.Version})
		})
	}
	return group.Wait()
}

// apply rebuilds a patch's objects. Any that no version needs are garbage to the store.
func (f *Follower) apply(ctx context.Context, p trust.Patch) error {
	patch, err := delta.OpenTree(ctx, f.store, p.Tree)
	if err != nil {
		return err
	}
	w := f.store.NewWriter()
	put := func(o object.Object) error {
		compressor := f.compressors.Get().(*object.Compressor)
		defer f.compressors.Put(compressor)
		return w.Put(compressor.Compress(o))
	}
	err = delta.Apply(ctx, patch, delta.ApplyOptions{
		Bases:   f.store,
		Put:     put,
		MaxWork: p.Work,
		Workers: delta.ApplyWorkers(),
	})
	if err := errors.Join(err, w.Flush()); err != nil {
		return fmt.Errorf("apply the patch to version %d: %w", p.Version, err)
	}
	return nil
}
