// Package filefinder draws up a takedown order, by finding where a store has the file.
package filefinder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// repairWait is how long a search waits in all for damaged nodes to be fetched again.
const repairWait = 5 * time.Second

// MaxListed is how many of a file's chunk lists, and of its versions, an order names. A publisher can
// make any number of either. Stores find the other lists themselves, and only the last version matters.
const MaxListed = 16

// A Finder finds where a store's refs have a file. It reads each of their folders'
// nodes once, and remembers about 60 bytes of each: 50 MB for 2M files.
type Finder struct {
	store *store.Store
	file  object.ID // its SHA-256

	visited  map[object.ID]struct{}
	objects  []object.ID // that its entries point to
	path     string      // of one of those entries
	entries  map[placedEntry]bool
	versions []uint64      // in which each entry was first met; 0 for a ref of another kind
	waited   time.Duration // for repairs
}

// A placedEntry identifies one of a file's entries by path and stamp. Versions that share a stamp never change
// the same path.
type placedEntry struct {
	path  string
	stamp int64
}

// New returns a Finder for a file, of whose objects some may be known.
func New(s *store.Store, file object.ID, objects []object.ID) *Finder {
	return &Finder{store: s, file: file, visited: map[object.ID]struct{}{}, entries: map[placedEntry]bool{}, objects: slices.Clone(objects)}
}

// Search looks through what it has not yet seen of the refs, which must include the retained
// versions. It returns the last version's number.
func (f *Finder) Search(ctx context.Context, retained []trust.SignedRoot) (last uint64, err error) {
	if last, err = f.searchVersions(ctx, retained); err != nil {
		return 0, err
	}
	for _, ref := range f.store.Refs() {
		if !ref.Kind.HasFiles() || ref.Kind == refs.Entry { // an entry's hashes may not have been checked yet
			continue
		}
		release, ok := f.store.AcquireRef(ref)
		if !ok {
			continue // it has ended meanwhile
		}
		err := f.follow(ctx, ref.Tree, "", 0)
		release()
		if err != nil {
			return 0, err
		}
	}
	return last, nil
}

// searchVersions goes from the oldest, to learn which of them added the file.
func (f *Finder) searchVersions(ctx context.Context, roots []trust.SignedRoot) (last uint64, err error) {
	for _, root := range roots {
		last = root.Version
		_, release, err := f.store.Acquire(root.Version)
		if errors.Is(err, fail.ErrExpired) {
			continue
		}
		if err != nil {
			return 0, commit.Damaged(err)
		}
		err = f.follow(ctx, root.Tree, "", root.Version)
		release()
		if err != nil {
			return 0, err
		}
	}
	return last, nil
}

// follow looks beneath a node of a folder. version is 0 in a ref of another kind.
func (f *Finder) follow(ctx context.Context, id object.ID, dir string, version uint64) error {
	if _, seen := f.visited[id]; seen || id.IsZero() {
		return ctx.Err()
	}
	f.visited[id] = struct{}{}
	node, err := f.load(ctx, id)
	switch {
	case errors.Is(err, store.ErrIndexDamaged):
		return commit.Damaged(err)
	case errors.Is(err, fail.ErrNotFound), errors.Is(err, fail.ErrCorrupt):
		// It may be beyond repair, so the order can wait no longer. The version may have added the file there.
		f.versions = slices.Compact(append(f.versions, version))
		return nil
	case err != nil:
		return err
	}
	for _, link := range node.Links {
		if err := f.follow(ctx, link.ID, dir, version); err != nil {
			return err
		}
	}
	for _, entry := range node.Entries {
		child, _ := entry.Ref()
		if entry.Kind == manifest.File && entry.Sum == f.file && entry.Stamp != takedown.Exempt {
			f.path = dir + entry.Name
			f.note(child, version)
		}
		if entry.Kind != manifest.Dir {
			continue
		}
		if err := f.follow(ctx, child.ID, dir+entry.Name+"/", version); err != nil {
			return err
		}
	}
	return nil
}

// load reads a node, and gives the other origin nodes a moment to replace one that is damaged.
func (f *Finder) load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	nodes := f.store.NodesLessWithdrawn()
	node, err := nodes.Load(ctx, id)
	if !errors.Is(err, fail.ErrCorrupt) || f.waited >= repairWait {
		return node, err
	}
	began := time.Now()
	waiting, cancel := context.WithTimeout(ctx, repairWait-f.waited)
	defer cancel()
	_ = f.store.Await(waiting, id) // the second read tells how it went
	f.waited += time.Since(began)
	return nodes.Load(ctx, id)
}

func (f *Finder) note(entry manifest.Ref, version uint64) {
	if len(f.objects) < MaxListed && !slices.Contains(f.objects, entry.ID) {
		f.objects = append(f.objects, entry.ID)
	}
	if placed := (placedEntry{f.path, entry.Stamp}); !f.entries[placed] {
		f.entries[placed] = true
		f.versions = slices.Compact(append(f.versions, version))
	}
}

// Path returns that of one of the file's entries.
func (f *Finder) Path() string { return f.path }

// Order draws up the order. It lists the head too, so that it covers all the patches so far.
func (f *Finder) Order(reason string, head uint64) trust.Order {
	versions := slices.DeleteFunc(slices.Concat(f.versions[:min(len(f.versions), MaxListed-1)], []uint64{head}), func(version uint64) bool { return version == 0 })
	order := trust.Order{File: f.file, Reason: reason, Objects: f.objects, Versions: slices.Compact(versions)}
	if len(order.Objects) == 0 { // no ref has the file
		order.Objects = []object.ID{f.file}
	}
	return order
}
