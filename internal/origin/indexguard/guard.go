// Package indexguard compares two trees as package managers would read them, and finds what the second breaks:
// a name in an index that leads to no file or to other bytes, an index that can't be read, a detached signature
// that was left behind, or a Release whose Date goes back. An index that stays the same may keep the faults that it had.
//
// It looks only at the trees, never at how one came from the other. The work still follows the change,
// since a [Guard] remembers where each recent tree has its indexes, and what those name. No verdict depends on that.
package indexguard

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/keylock"
)

// The caches' sizes. What falls out of them is worked out again.
const (
	keptCatalogs     = 16
	keptCatalogBytes = 256 << 20 // which only a publish of very many indexes comes near
	keptListBytes    = 128 << 20 // twenty of Debian's lists
	keptSummaryBytes = 16 << 20
	keptFilterBytes  = 32 << 20 // 170 of those lists
	keptProofBytes   = 32 << 20 // 60
	keptShardBytes   = 32 << 20 // two million packages in 60,000 shards
	keptSums         = 1 << 14
)

// A Source is a store, as one request may read it.
type Source struct {
	Nodes manifest.Loader
	Files interface {
		manifest.Loader
		object.Getter
	}
	// Withdrawn reports whether a takedown has erased a file, which then counts as absent.
	Withdrawn func(manifest.Entry) bool
	// TakenDown, unless nil, reports whether a takedown is in force for a SHA-256.
	TakenDown func(indexfile.ShortSum) bool
	// Unsent says that the store need not have the new files, as in a dry run. Those that it lacks then pass.
	Unsent bool
	// Unlimited lets its trees have any number of symlinks and indexes.
	Unlimited bool
	// Key is whose share of the memory it reads indexes with.
	Key string
	// Growth, unless nil, is what it needs for a large move.
	Growth *Growth
}

// A Guard has what all of a node's requests share. It is safe for concurrent use.
type Guard struct {
	catalogs  *cache[object.ID, *catalog]
	latest    atomic.Pointer[catalog]
	surveying *semaphore.Weighted
	warming   warming

	summaries *cache[content, *summary]
	filters   *cache[object.ID, filter]
	shards    *cache[indexfile.Name, indexfile.Names] // the steps of each one's paths, by its record in their list
	lists     *cache[listKey, *indexfile.List]
	proofs    *cache[place, *proof]
	sums      *cache[sumKey, indexfile.ShortSum]
	pairings  *cache[pairing, bool]
	shelf     shelf

	tuning
	catalogBytes int // the most that a request may bring a catalog to
	growing      *semaphore.Weighted
	budget       *budget
	parsing      keylock.Set[content]
}

// tuning has the sizes at which the guard changes its ways. None affects a verdict.
type tuning struct {
	// quickFile is that up to which a move parses an index. A larger one stays unread until a check or [Guard.Warm] has.
	quickFile uint64
	// fewNames is the most that a summary holds in memory, if the rest can go on the shelf.
	fewNames int
	// provenBytes is that of a list from which it is quicker to keep a proof than to look all of it up again.
	provenBytes int
}

// New returns a guard that keeps some of what it learns in a folder, unless that is "". The folder may be deleted at any time.
func New(dir string) *Guard {
	return &Guard{
		catalogs: newCache[object.ID](keptCatalogBytes, func(c *catalog) int {
			return min(max(c.ownBytes, keptCatalogBytes/keptCatalogs), keptCatalogBytes)
		}),
		surveying: semaphore.NewWeighted(1),
		summaries: newCache[content](keptSummaryBytes, (*summary).bytes),
		filters:   newCache[object.ID](keptFilterBytes, func(f filter) int { return entryBytes + 8*len(f) }),
		shards:    newCache[indexfile.Name](keptShardBytes, func(names indexfile.Names) int { return entryBytes + 8*cap(names) }),
		lists:     newCache[listKey](keptListBytes, func(l *indexfile.List) int { return entryBytes + l.Bytes() }),
		proofs:    newCache[place](keptProofBytes, func(p *proof) int { return entryBytes + p.Bytes() }),
		sums:      newCache[sumKey](keptSums, func(indexfile.ShortSum) int { return 1 }),
		pairings:  newCache[pairing](keptSums, func(bool) int { return 1 }),
		shelf:     shelf{dir: dir, spare: map[content]int{}, maxSpare: maxSpareBytes},
		growing:   semaphore.NewWeighted(1),
		budget:    newBudget(),

		catalogBytes: maxCatalogBytes,
		tuning:       tuning{quickFile: 16 << 10, fewNames: 1024, provenBytes: 64 << 10},
	}
}

// A Fault is the reason to refuse a tree.
type Fault struct {
	Problem, Advice string
	// Final says that it is a limit of the guard's own, which no publisher can waive.
	Final bool
}

func (f Fault) Error() string { return f.Problem + "; " + f.Advice }

func faultf(advice, problem string, args ...any) error {
	return Fault{Problem: fmt.Sprintf(problem, args...), Advice: advice}
}

// An UnavailableError is a file that the store should have, and can't give.
type UnavailableError struct {
	Path string
	// Changed says that the second tree brings it.
	Changed bool
	Err     error
}

func (e *UnavailableError) Error() string { return fmt.Sprintf("read %q: %v", e.Path, e.Err) }
func (e *UnavailableError) Unwrap() error { return e.Err }

// A view is one tree, as one request reads it.
type view struct {
	*Guard
	Source
	*catalog
}

func (v view) tree() manifest.Tree { return manifest.Tree{Nodes: v.Nodes, Root: v.root} }

// view works a tree's catalog out from the last one.
func (g *Guard) view(ctx context.Context, source Source, root object.ID) (v view, err error) {
	known, found := g.catalogs.get(root)
	if !found {
		if err := g.surveying.Acquire(ctx, 1); err != nil {
			return view{}, err
		}
		defer g.surveying.Release(1)
		if known = g.latest.Load(); known == nil {
			known = g.shelf.catalog()
		}
	}
	if known != nil {
		v, _, err = view{g, source, known}.moveTo(ctx, root, nil)
	}
	if (known == nil || err != nil) && ctx.Err() == nil { // the last tree may have expired
		v, err = g.survey(ctx, source, root)
	}
	if err != nil || v.catalog == nil {
		return view{}, cmp.Or(err, ctx.Err())
	}
	g.catalogs.add(root, v.catalog)
	g.latest.Store(v.catalog)
	return v, nil
}
