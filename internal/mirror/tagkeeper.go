package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	tagLeasePrefix = "tag/"
	begunTagsKey   = "mirror/tags/1"
	// After a tagged version has filled the disk, a mirror waits shortageFactor times as long as it had
	// downloaded in vain, and at least twice as long as last time. So a passing shortage costs little, and a lasting one few downloads.
	shortageFactor = 10
)

// A tagKeeper fetches the tagged versions that a mirror has skipped or let expire, newest first.
// It takes only those below the one on offer, so it never causes a switch.
//
// Few peers have such a version, and none is about to get it. So the keeper has a pool of its
// own, with no routes, which stands still while the mirror is behind.
type tagKeeper struct {
	*Mirror
	lease *lease
	pool  *fetch.Pool
	// begun has the trees of the versions whose transfer has started, by number.
	begun map[uint64]object.ID
	// paused is how long the pool has stood still during the current tag.
	paused time.Duration
	// wasted is how long the current round has downloaded tags that didn't fit.
	wasted time.Duration
}

func (m *Mirror) newTagKeeper() *tagKeeper {
	k := &tagKeeper{Mirror: m, lease: findLease(m.store, tagLeasePrefix), pool: m.sources.tagPool, begun: map[uint64]object.ID{}}
	_ = loadMeta(m.store, begunTagsKey, &k.begun) // or else their bytes may be fetched again
	return k
}

// keepsTagged reports whether a tag keeps a version from expiring here.
func (m *Mirror) keepsTagged(version uint64) bool {
	return m.config.KeepTags && m.board.State().Checkpoint.Keeps(version)
}

func (k *tagKeeper) run(ctx context.Context) {
	var shortageWait time.Duration
	for retry := (backoff{longest: 10 * time.Second}); ctx.Err() == nil; {
		err := k.fetchAll(ctx)
		if ctx.Err() != nil || !k.config.KeepTags {
			return
		}
		k.health.report(keepingTags, err)
		switch {
		case errors.Is(err, store.ErrFull):
			shortageWait = min(max(time.Second, 2*shortageWait, shortageFactor*k.wasted), longestShortageWait)
			k.awaitOtherTags(ctx, shortageWait)
		case err != nil:
			retry.pause(ctx)
		default:
			retry.reset()
			shortageWait = 0
			delay.For(ctx, time.Second)
		}
	}
}

// awaitOtherTags waits that long, unless the tags that are lacking change.
func (k *tagKeeper) awaitOtherTags(ctx context.Context, longest time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	tried := k.lacking(k.board.State())
	_, _ = k.board.Wait(ctx, func(state *bulletin.State) bool { return !slices.Equal(k.lacking(state), tried) })
}

// fetchAll tries each tag that is lacking. It keeps what it has of unfinished ones, unless the disk is full.
func (k *tagKeeper) fetchAll(ctx context.Context) (failures error) {
	k.wasted = 0
	for _, tag := range slices.Backward(k.lacking(k.board.State())) {
		began := time.Now()
		k.paused = 0
		err := k.fetch(ctx, tag)
		if errors.Is(err, store.ErrFull) {
			k.wasted += time.Since(began) - k.paused
			clear(k.begun)
			err = errors.Join(err, k.lease.release(), k.store.Collect(ctx))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("tag %s: %w", tag.Name, err))
		}
	}
	if len(k.unfinished()) == 0 || k.health.status().DiskFull {
		return errors.Join(failures, k.lease.release())
	}
	return errors.Join(failures, k.renewLease(ctx))
}

func (k *tagKeeper) unfinished() (trees []object.ID) {
	for _, tag := range k.lacking(k.board.State()) {
		if tree, ok := k.begun[tag.Number]; ok {
			trees = append(trees, tree)
		}
	}
	return trees
}

func (k *tagKeeper) renewLease(ctx context.Context) error {
	return k.lease.renew(func() error { return k.protectHeld(ctx, k.unfinished()) })
}

func (k *tagKeeper) lacking(state *bulletin.State) (tags []checkpoint.Tag) {
	if !k.config.KeepTags {
		return nil
	}
	held := k.store.VersionNumbers()
	for _, tag := range state.Checkpoint.Tags() {
		if _, found := slices.BinarySearch(held, tag.Number); !found && !tag.Deleted && tag.Number < state.Whole {
			tags = append(tags, tag)
		}
	}
	return tags
}

func (k *tagKeeper) fetch(ctx context.Context, tag checkpoint.Tag) error {
	root, err := k.rootOf(ctx, tag)
	if err != nil {
		return err
	}
	if k.begun[root.Version] != root.Tree {
		k.begun[root.Version] = root.Tree
		_ = saveMeta(k.store, begunTagsKey, k.begun) // for a start at which no source gives the root
	}
	for err = errNewPlan; errors.Is(err, errNewPlan); {
		err = k.sync(ctx, root)
	}
	if err != nil {
		return err
	}
	if err := k.store.Commit(root); err != nil {
		return err
	}
	k.expirer.addTagged(root)
	return nil
}

func (k *tagKeeper) rootOf(ctx context.Context, tag checkpoint.Tag) (trust.SignedRoot, error) {
	note, err := rootAt(ctx, k.sources.origins(), tag.Number)
	if err != nil {
		return trust.SignedRoot{}, err
	}
	root, err := k.board.Chain().OpenRoot(note)
	if err != nil {
		return root, err
	}
	if root.ID() != tag.Root {
		return root, fail.As(fail.ErrCorrupt, "the origin's version %d is not the one that was tagged", tag.Number)
	}
	return root, nil
}

// sync returns errNewPlan when it is time for a new lease, since an old one also keeps what has expired meanwhile.
func (k *tagKeeper) sync(ctx context.Context, root trust.SignedRoot) error {
	ctx, end := k.board.BeginTransfer(ctx)
	defer end()
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	beside.Go(func() { stop(k.giveWay(ctx, root)) })

	k.pool.Use(fetch.Sources{Peers: asSources(k.sources.relays()), LastResorts: asSources(k.sources.origins())})
	err := k.renewLease(ctx)
	if err == nil {
		err = transfer.Sync(ctx, k.store, k.pool, root.Tree, transfer.SyncOptions{})
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// giveWay leaves the link and the disk to newer versions, and returns why the sync should stop.
func (k *tagKeeper) giveWay(ctx context.Context, root trust.SignedRoot) error {
	for renewal := time.Now().Add(max(time.Minute, root.Retention/16)); time.Now().Before(renewal); {
		state := k.board.State()
		resume := func() {}
		switch {
		case !state.Checkpoint.Keeps(root.Version):
			return errors.New("it has been deleted")
		case k.config.Once || state.Newest.Version <= state.Whole:
		case k.health.status().DiskFull:
			return store.ErrFull
		default:
			since, unpause := time.Now(), k.pool.Pause()
			resume = func() {
				unpause()
				k.paused += time.Since(since)
			}
		}
		running := delay.For(ctx, reviewEvery/5)
		resume()
		if !running {
			return ctx.Err()
		}
	}
	return errNewPlan
}

func (n node) OnlyTagged(version uint64) bool { return n.expirer.isTagOnly(version) }
