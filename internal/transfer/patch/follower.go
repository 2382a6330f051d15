package patch

import (
	"cmp"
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

	"github.com/harborline/slipway/internal/base/delay"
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
)

// A Follower is a mirror's use of patches.
type Follower struct {
	patchStore
	pool    *fetch.Pool
	sources func() []*wire.Client // best first
	log     *slog.Logger
	// SlowMemory is the bytes that rebuilding xz files may take. It is set before the first Sync.
	SlowMemory int64

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	compressors sync.Pool
	announcer   atomic.Pointer[wire.Client] // the source that was first with the newest note

	slow       *slowSupply
	slowSource atomic.Pointer[wire.Client] // the last that gave the notes of slow patches

	// The rest belongs to the caller of Sync.
	last     *attempt // nil before the first
	lastSlow *attempt // likewise, of those with slow patches
}

// An attempt is one try at rebuilding a version from patches.
type attempt struct {
	after, through uint64 // the versions that it leads from and to
	link           delta.Receiver
	// over is closed once the attempt will rebuild nothing more. It may still be
	// fetching the patch, for the mirrors that this one feeds.
	over     chan struct{}
	giveUp   func()
	failed   atomic.Bool          // set before over is closed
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
	f := &Follower{patchStore: patches, pool: pool, sources: sources, log: log, SlowMemory: delta.UsualSlowMemory}
	f.slow = newSlowSupply(patches, f.runSlow)
	f.compressors.New = func() any { return new(object.Compressor) }
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f, nil
}

// Close abandons the work under way.
func (f *Follower) Close() {
	f.stop()
	f.slow.close()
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
	for {
		// The sync starts again when a slow patch is chosen, and when a wait ends beside that one.
		slow := f.lastSlow
		if slow != nil && (slow.through <= have || slow.isOver()) {
			slow = nil
		}
		syncing, restart := context.WithCancel(ctx)
		var beside sync.WaitGroup
		switch {
		case a != nil && !a.isOver() && slow != nil:
			o.Later, o.BeforeLast = func(file object.ID) bool { return a.replaces(file) || slow.replaces(file) }, syncing.Done()
			beside.Go(func() {
				select {
				case <-a.over:
					restart()
				case <-syncing.Done():
				}
			})
		case slow != nil:
			o.Later, o.BeforeLast = slow.replaces, slow.over
		case a != nil:
			o.Later, o.BeforeLast = a.replaces, a.over
		}
		beside.Go(func() {
			if f.considerSlow(syncing, have, target.Version) {
				restart()
			}
		})
		err := transfer.Sync(syncing, f.store, f.pool, target.Tree, o)
		restarted := syncing.Err() != nil && ctx.Err() == nil
		restart()
		beside.Wait()
		if err == nil || !restarted {
			return err
		}
	}
}

// link returns what is known of the mirror's link and cores.
func (f *Follower) link() delta.Receiver {
	return delta.Receiver{Rate: cmp.Or(float64(f.pool.Rate()), assumedRate), Workers: delta.ApplyWorkers()}
}

// linkOf returns an attempt's link, which may have proved slower than it seemed at the start.
func (f *Follower) linkOf(a *attempt) delta.Receiver {
	link := a.link
	if rate := float64(f.pool.Rate()); rate > 0 {
		link.Rate = min(link.Rate, rate)
	}
	return link
}

// limit calls expire once the time that an attempt's link allows has passed, unless stop is called first.
func (f *Follower) limit(a *attempt, allowed func(delta.Receiver) time.Duration, expire func()) (stop func()) {
	ctx, stop := context.WithCancel(f.ctx)
	began := time.Now()
	f.running.Go(func() {
		for left := allowed(a.link); delay.For(ctx, left); {
			if left = allowed(f.linkOf(a)) - time.Since(began); left <= 0 {
				expire()
				return
			}
		}
	})
	return stop
}

func newAttempt(after, through uint64, link delta.Receiver) *attempt {
	a := &attempt{after: after, through: through, link: link, over: make(chan struct{})}
	a.giveUp = sync.OnceFunc(func() { close(a.over) })
	return a
}

// start runs an attempt in the background, under a lease.
func (f *Follower) start(a *attempt, try func(context.Context) error) {
	f.running.Go(func() {
		defer a.giveUp()
		ctx, end := f.board.BeginTransfer(f.ctx)
		defer end()
		err := f.withLease(func() error { return try(ctx) })
		a.failed.Store(err != nil)
		if err != nil && ctx.Err() == nil {
			f.log.Warn("fetching whole objects in place of a patch", "version", a.through, "error", err)
		}
	})
}

func (f *Follower) withLease(do func() error) error {
	lease := prefix + rand.Text()
	if err := f.store.Lease(lease); err != nil {
		return err
	}
	defer func() { _ = f.store.Release(lease) }() // or else at the next start
	return do()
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
	a := newAttempt(after, min(target, newest.Version), f.link())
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
	f.start(a, func(ctx context.Context) error { return f.try(ctx, a, previous) })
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
	chain := f.askForChain(ctx, a)
	if !f.linkOf(a).Prefers(chain, replacedBy(chain)) || !f.hasRoomFor(chain) {
		a.giveUp()
		if a.through > a.after+1 {
			return nil // nobody relies on a mirror that is behind
		}
	}
	// A version with no patch may have rewritten the bases of the later ones, which no note tells.
	// So such a chain is tried before more of it is fetched, in steps that double.
	step := len(chain)
	if uint64(len(chain)) < a.through-a.after {
		step = 1
	}
	var waited time.Duration
	for rest := chain; len(rest) > 0; step *= 2 {
		next := rest[:min(step, len(rest))]
		rest = rest[len(next):]
		began := time.Now()
		if err := f.fetch(ctx, a, next, replacedBy(chain), waited); err != nil {
			return err
		}
		waited += time.Since(began)
		if previous != nil { // it is rebuilding this one's bases
			<-previous.over
		}
		if useful, err := f.applyAll(ctx, a, next); err != nil || (!useful && len(rest) > 0) {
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

// applyAll applies patches until the attempt is over, and reports whether a fair part of their bases were held.
func (f *Follower) applyAll(ctx context.Context, a *attempt, patches bulletin.PatchNotes) (useful bool, _ error) {
	var promised, rebuilt uint64
	for _, p := range patches {
		if a.isOver() {
			return false, nil
		}
		bytes, err := f.apply(ctx, p.Patch)
		if err != nil {
			return false, err
		}
		promised, rebuilt = promised+p.Replaces, rebuilt+bytes
	}
	return rebuilt >= promised/2, nil
}

// hasRoomFor reports whether the disk can spare what a chain rebuilds of the versions that it passes.
func (f *Follower) hasRoomFor(chain bulletin.PatchNotes) bool {
	var all uint64
	for _, p := range chain {
		all += p.Replaces
	}
	passing := all - replacedBy(chain)
	return passing == 0 || int64(passing) <= f.store.Room()/2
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

// fetch gets the trees of patches. The attempt gives up when so many bytes of whole objects would
// have come, counting the time that it has waited for earlier patches.
func (f *Follower) fetch(ctx context.Context, a *attempt, chain bulletin.PatchNotes, whole uint64, waited time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer f.limit(a, func(link delta.Receiver) time.Duration { return link.TimeFor(whole) + fetchGrace - waited }, a.giveUp)()
	defer f.limit(a, func(link delta.Receiver) time.Duration { return link.TimeFor(whole) + passOnFor - waited }, cancel)()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	for _, p := range chain {
		group.Go(func() error {
			return transfer.Sync(ctx, f.store, f.pool, p.Tree, transfer.SyncOptions{Version: p.Version})
		})
	}
	return group.Wait()
}

// apply rebuilds a patch's objects, and returns their plain size. Any that no version needs are garbage to the store.
func (f *Follower) apply(ctx context.Context, p trust.Patch) (uint64, error) {
	patch, err := delta.OpenTree(ctx, f.store, p.Tree)
	if err != nil {
		return 0, err
	}
	w := f.store.NewWriter()
	var rebuilt atomic.Uint64
	put := func(o object.Object) error {
		rebuilt.Add(uint64(len(o.Plain)))
		compressor := f.compressors.Get().(*object.Compressor)
		defer f.compressors.Put(compressor)
		return w.Put(compressor.Compress(o))
	}
	options := delta.ApplyOptions{Bases: f.store, Put: put, MaxWork: p.Work, Workers: delta.ApplyWorkers()}
	if p.Slow {
		err = delta.ApplySlow(ctx, patch, options, f.SlowMemory)
	} else {
		err = delta.Apply(ctx, patch, options)
	}
	if err := errors.Join(err, w.Flush()); err != nil {
		return 0, fmt.Errorf("apply the patch to version %d: %w", p.Version, err)
	}
	return rebuilt.Load(), nil
}
