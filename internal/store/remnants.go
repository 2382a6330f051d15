package store

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
)

// A remnant is a stored object of a file against which an order is in force, that no other file
// counts. There are some until an erasure has purged the file, and for as long as a publish that
// the order overtook keeps it. An order doesn't list a file's chunks, so they are found by
// working out what would be freed if the file's entries counted nothing.

// remnants caches them, for readers.
type remnants struct {
	finding sync.Mutex
	current atomic.Pointer[map[object.ID]bool] // nil when out of date; changes under [entryTable.mu]

	// The rest is under [entryTable.mu].
	orders  takedown.Set       // the last that were given, even if they couldn't be saved
	serial  uint64             // of those, or 0 if it is unknown
	watched map[object.ID]bool // the entries that the last search read
	changes int
	// unlisted has the files of which the last search missed a chunk list.
	unlisted map[object.ID]bool
}

func (r *remnants) invalidate() {
	r.changes++
	r.current.Store(nil)
}

// account follows a change of an index entry from old to e.
func (r *remnants) account(old index.Item, e index.Entry) {
	if r.watched[old.ID] && (old.Refs != e.Refs || old.Sealed != e.Sealed || old.Exists() != e.Exists() || old.Damaged != e.Damaged) {
		r.invalidate()
	}
}

// currentRemnants returns a set that must not be changed.
func (wh *withholder) currentRemnants() map[object.ID]bool {
	if found := wh.entries.remnants.current.Load(); found != nil {
		return *found
	}
	wh.entries.remnants.finding.Lock()
	defer wh.entries.remnants.finding.Unlock()
	if found := wh.entries.remnants.current.Load(); found != nil {
		return *found
	}
	// The counts may change under a search, and a reader can't wait for them to settle.
	const tries = 3
	for try := 1; ; try++ {
		if found, settled := wh.findRemnants(); settled || try == tries {
			return found
		}
	}
}

// A remnantSearch takes counts away on paper.
type remnantSearch struct {
	withholder *withholder
	taken      map[object.ID]int64
	found      map[object.ID]bool
	failed     bool // a read did, and may not next time
	missedList bool
}

func (wh *withholder) findRemnants() (found map[object.ID]bool, settled bool) {
	wh.entries.mu.Lock()
	orders, began := wh.entries.remnants.orders, wh.entries.remnants.changes
	wh.entries.remnants.watched = map[object.ID]bool{}
	aboveWithheld := maps.Clone(wh.entries.aboveWithheld)
	unrecounted := map[object.ID]bool{}
	for file, w := range orders {
		unrecounted[file] = wh.entries.overcounted[file] > 0 || !w.Equal(wh.entries.withdrawals()[file])
	}
	wh.entries.mu.Unlock()

	search := remnantSearch{withholder: wh, taken: map[object.ID]int64{}, found: map[object.ID]bool{}}
	unlisted := map[object.ID]bool{}
	for file, w := range orders {
		if w.Lifted {
			continue
		}
		search.missedList = false
		var counts int64
		if unrecounted[file] {
			counts = math.MaxUint32 // for all that is known, each is from one of the file's own entries
		}
		for _, ref := range w.Content(file) {
			search.take(ref, counts)
		}
		if search.missedList {
			unlisted[file] = true
		}
	}
	wh.dropOwnNodes(aboveWithheld)
	for id := range aboveWithheld {
		search.takeFromChildren(id, 1, orders.Overtakes)
	}
	wh.pieces.add(maps.Keys(search.taken))

	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	wh.entries.remnants.unlisted = unlisted
	if wh.entries.remnants.changes != began || search.failed {
		return search.found, false
	}
	wh.entries.remnants.current.Store(&search.found)
	return search.found, true
}

// dropOwnNodes takes out of a set the nodes of trees that hold no published files. If a piece
// of the record has the bytes of a file that is taken down, it is as another file that contains it.
func (wh *withholder) dropOwnNodes(aboveWithheld map[object.ID]bool) {
	if len(aboveWithheld) == 0 {
		return
	}
	var trees []object.ID
	for _, ref := range wh.refs.All() {
		if !ref.Kind.HasFiles() {
			trees = append(trees, ref.Tree)
		}
	}
	_, _ = wh.reader.walk(context.Background(), asNodes(trees), func(c child) bool { // a failure only withholds more
		defer delete(aboveWithheld, c.ID)
		return aboveWithheld[c.ID]
	})
}

// take lowers an object's count. If none is left it is a remnant, and its own counts go too.
func (r *remnantSearch) take(ref manifest.Ref, counts int64) {
	wh := r.withholder
	wh.entries.mu.Lock()
	wh.entries.remnants.watched[ref.ID] = true
	wh.entries.mu.Unlock()
	stored, err := wh.index.Get(ref.ID)
	if err != nil {
		r.failed = true
		return
	}
	r.taken[ref.ID] += counts
	r.missedList = r.missedList || (ref.Node && !readable(stored.Entry))
	if !stored.Exists() || r.found[ref.ID] || r.taken[ref.ID] < int64(stored.Refs) {
		return
	}
	r.found[ref.ID] = true
	all := func(manifest.Ref) bool { return true }
	if stored.Sealed {
		r.takeFromChildren(ref.ID, 1, all)
	} else if ref.Node {
		r.takeFromChildren(ref.ID, 0, all)
	}
}

// takeFromChildren is take for each object that a node counts only for the chosen references.
func (r *remnantSearch) takeFromChildren(id object.ID, counts int64, chosen func(manifest.Ref) bool) {
	node, err := r.withholder.reader.storedNode(context.Background(), id)
	if err != nil {
		r.failed = r.failed || !errors.Is(err, fail.ErrCorrupt) // its repair is a change that is watched
		return
	}
	needed := slices.DeleteFunc(slices.Collect(node.Refs()), r.withholder.entries.Withdrawn)
	done := map[object.ID]bool{}
	for _, ref := range needed {
		done[ref.ID] = done[ref.ID] || !chosen(ref)
	}
	for _, ref := range needed {
		if !done[ref.ID] {
			done[ref.ID] = true
			r.take(ref, counts)
		}
	}
}
