package redirector

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// comparesAtOnce versions are compared together, since each takes a round trip for each level of its tree.
	comparesAtOnce = 32
	// pruneEvery is how often the servers are asked which versions they still have.
	pruneEvery = time.Minute
)

// A revision is the next [past], while it is being made.
type revision struct {
	past
	of      *history
	session *session.Session
}

// run follows the offer until ctx ends.
func (h *history) run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saved := h.past.Load()
	saving.Go(func() { h.keepSaved(ctx, saved) })
	var pruned time.Time
	for ctx.Err() == nil {
		current := h.offer.current.Load()
		if current.Version != 0 {
			h.behindSince.CompareAndSwap(nil, new(time.Now()))
		}
		if s := h.cache.Session(); s != nil && current.Version != 0 {
			r := &revision{past: *h.past.Load(), of: h, session: s}
			r.versions = slices.Clone(r.versions)
			if r.update(ctx, current) {
				h.behindSince.Store(nil)
			}
			if time.Since(pruned) >= pruneEvery {
				pruned = time.Now()
				r.prune(ctx)
			}
		}
		pause := pruneEvery
		if since := h.behindSince.Load(); since != nil {
			pause = min(longestPause+time.Since(*since)/4, followAgainAfter)
		}
		select {
		case <-current.replaced:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (r *revision) publish() {
	if last := r.of.past.Load(); last.progress != r.progress || !slices.Equal(last.versions, r.versions) {
		next := &past{versions: slices.Clone(r.versions), progress: r.progress, lost: r.lost, replaced: make(chan struct{})}
		next.anyFailed = slices.ContainsFunc(r.versions, func(v *retained) bool { return v.failed })
		close(r.of.past.Swap(next).replaced)
	}
}

// update brings the history up to a version, publishes each step, and reports whether it is then whole.
func (r *revision) update(ctx context.Context, newest *offered) bool {
	r.dropDisowned()
	if _, known := r.index(newest.Version); !known {
		r.add(&retained{root: newest.SignedRoot})
	}
	// Only the origin has the versions that mirrors skip. While it is out of reach, what the newest has deleted doesn't wait for those.
	if !r.of.offer.mirrors.OriginAnswers() {
		r.compareSome(ctx, func(v *retained) bool { return !v.failed })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.of.yieldToNext(ctx, newest, cancel)
	r.list(ctx, newest.Version)
	r.publish()
	whole := r.compareAll(ctx)
	if whole {
		r.Compared = r.Listed
		r.publish()
	}
	return whole && r.Compared >= newest.Version
}

// yieldToNext calls stop once a later version is on offer while the origin is out of reach, or ctx has ended.
func (h *history) yieldToNext(ctx context.Context, current *offered, stop func()) {
	defer stop()
	select {
	case <-current.replaced:
	case <-ctx.Done():
	}
	for h.offer.mirrors.OriginAnswers() {
		if !delay.For(ctx, longestPause) {
			return
		}
	}
}

// dropDisowned drops the versions that a recovery or a rotation has given up.
func (r *revision) dropDisowned() {
	chain := r.of.cache.Reader().Chain()
	if r.KeySeq == chain.Seq() {
		return
	}
	r.KeySeq = chain.Seq()
	r.versions = slices.DeleteFunc(r.versions, func(v *retained) bool {
		_, err := chain.OpenRoot(v.root.Note)
		if err != nil { // its number may be used again
			r.Listed, r.Compared = min(r.Listed, v.root.Version-1), min(r.Compared, v.root.Version-1)
		}
		return err != nil
	})
}

func (r *revision) add(versions ...*retained) {
	r.versions = append(versions, r.versions...)
	slices.SortFunc(r.versions, func(a, b *retained) int { return cmp.Compare(b.root.Version, a.root.Version) })
}

// list adds the versions below one that the servers have and the history lacks.
func (r *revision) list(ctx context.Context, newest uint64) {
	known := func(version uint64) bool {
		_, found := r.index(version)
		return found
	}
	var added []*retained
	whole := true
	for root, err := range r.session.Retained(ctx, r.Listed, newest, known) {
		if err != nil {
			whole = false
		} else {
			added = append(added, &retained{root: root})
		}
	}
	if r.add(added...); whole {
		r.Listed = max(r.Listed, newest)
	}
}

// isOnlyTagged reports whether a version has outlasted its successor by a tag. It then gives no file to a URL without a version.
func (r *revision) isOnlyTagged(v, next *retained) bool {
	state := r.of.server.Board.State()
	return next.root.Version <= r.Listed && next.root.Version != v.root.Version+1 && len(state.Checkpoint.TagsOf(v.root.Version)) > 0 &&
		state.Chain.Latest().Before(next.root.Version) != v.root.Version
}

// compareAll compares each version with the next, newest first, and reports whether none is left.
func (r *revision) compareAll(ctx context.Context) (whole bool) {
	return r.compareSome(ctx, func(*retained) bool { return true })
}

func (r *revision) compareSome(ctx context.Context, wanted func(*retained) bool) (whole bool) {
	var due []int
	for i := 1; i < len(r.versions); i++ {
		switch v, next := r.versions[i], r.versions[i-1]; {
		case r.isOnlyTagged(v, next):
			if !v.Next.IsZero() || v.failed {
				r.versions[i] = &retained{root: v.root}
			}
		case v.Next != next.root.ID() && wanted(v):
			due = append(due, i)
		}
	}
	whole = true
	gone := map[uint64]bool{}
	for batch := range slices.Chunk(due, 4*comparesAtOnce) {
		var comparing errgroup.Group
		var noting sync.Mutex
		comparing.SetLimit(comparesAtOnce)
		results := make([]*retained, len(batch))
		for n, i := range batch {
			comparing.Go(func() error {
				v, next := r.versions[i].root, r.versions[i-1].root
				compared, err := r.compare(ctx, v, next)
				if results[n] = (&retained{root: v, comparison: compared, failed: err != nil}); err == nil {
					return nil
				}
				vGone, nextGone := r.of.isGone(ctx, v), r.of.isGone(ctx, next)
				noting.Lock()
				defer noting.Unlock()
				gone[v.Version], gone[next.Version] = gone[v.Version] || vGone, gone[next.Version] || nextGone
				return err
			})
		}
		whole = comparing.Wait() == nil && whole
		if ctx.Err() != nil {
			return false
		}
		for n, i := range batch {
			r.versions[i] = results[n]
		}
		r.publish()
	}
	if r.drop(func(version uint64) bool { return gone[version] }) {
		return r.compareSome(ctx, wanted)
	}
	return whole
}

func (r *revision) compare(ctx context.Context, root, next trust.SignedRoot) (comparison, error) {
	var lost []uint64
	for change, err := range r.session.DiffTrees(ctx, root.Tree, next.Tree) {
		if err != nil {
			return comparison{}, err
		}
		if kind := change.Old.Kind; kind == manifest.Symlink || kind == manifest.File && filename.IsVersioned(change.Path) {
			lost = append(lost, pathKey(change.Path))
		}
	}
	slices.Sort(lost)
	r.lost.add(lost)
	return comparison{Next: next.ID(), Lost: slices.Clone(lost)}, nil
}

// prune drops the versions that the servers no longer have.
func (r *revision) prune(ctx context.Context) {
	asking, cancel := context.WithTimeout(ctx, 2*versionWait)
	defer cancel()
	if expired, err := r.session.Expired(asking); err == nil && r.drop(expired) {
		r.lost = newLostFilter(r.versions)
		r.compareAll(ctx) // which clears a tagged version whose successor has gone
		r.publish()
	}
}

// drop takes versions out, and reports whether there were any. The one before each takes over what that had lost.
func (r *revision) drop(gone func(version uint64) bool) bool {
	var kept []*retained // oldest first
	var heirs []*retained
	for i, v := range slices.Backward(r.versions) {
		if i == 0 || !gone(v.root.Version) {
			kept = append(kept, v)
			continue
		}
		if last := len(kept) - 1; last >= 0 && kept[last].Next == v.root.ID() {
			if len(heirs) == 0 || heirs[len(heirs)-1] != kept[last] {
				kept[last] = &retained{root: kept[last].root, comparison: comparison{Lost: slices.Clone(kept[last].Lost)}}
				heirs = append(heirs, kept[last])
			}
			kept[last].Next, kept[last].Lost = v.Next, append(kept[last].Lost, v.Lost...)
		}
	}
	for _, heir := range heirs {
		slices.Sort(heir.Lost)
		heir.Lost = slices.Compact(heir.Lost)
	}
	dropped := len(kept) < len(r.versions)
	slices.Reverse(kept)
	r.versions = kept
	return dropped
}
