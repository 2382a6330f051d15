package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// repairWait is how long a search waits in all for damaged nodes to be fetched again.
const repairWait = 5 * time.Second

// A fileFinder finds where the retained versions have a file. It reads each of their
// nodes once, and remembers about 60 bytes of each: 50 MB for 2M files.
type fileFinder struct {
	store *store.Store
	file  object.ID // its SHA-256

	visited  map[object.ID]struct{}
	objects  []object.ID // that its entries point to
	path     string      // of one of those entries
	stamps   []int64     // of those entries
	versions []uint64    // in which each stamp was first met
	// embedded says that something else needs the whole file's object, as one of
	// its chunks or nodes. The order then names no object, since servers that run
	// 0.4.0 would erase it from that too.
	embedded bool
	unread   bool          // a node stayed damaged, and may hide a container
	waited   time.Duration // for repairs
}

func newFileFinder(s *store.Store, file object.ID, objects ...object.ID) *fileFinder {
	return &fileFinder{store: s, file: file, visited: map[object.ID]struct{}{}, objects: objects}
}

// search looks through what it has not yet seen of the versions, and returns the last one's number.
func (f *fileFinder) search(ctx context.Context, roots []trust.SignedRoot) (last uint64, err error) {
	for _, root := range roots {
		last = root.Version
		_, release, err := f.store.Acquire(root.Version)
		if errors.Is(err, fail.ErrExpired) {
			continue
		}
		if err != nil {
			return 0, awaitRepair(err)
		}
		err = f.follow(ctx, manifest.Ref{ID: root.Tree, Node: !root.Tree.IsZero()}, "", root.Version)
		release()
		if err != nil {
			return 0, err
		}
	}
	return last, nil
}

// follow looks at a reference that is not one of the file's entries, and beneath it.
func (f *fileFinder) follow(ctx context.Context, ref manifest.Ref, dir string, version uint64) error {
	if slices.Contains(f.objects, ref.ID) {
		f.embedded = true
	}
	if _, seen := f.visited[ref.ID]; seen || !ref.Node {
		return ctx.Err()
	}
	f.visited[ref.ID] = struct{}{}
	node, err := f.load(ctx, ref.ID)
	switch {
	case errors.Is(err, store.ErrIndexDamaged):
		return awaitRepair(err)
	case errors.Is(err, fail.ErrNotFound), errors.Is(err, fail.ErrCorrupt):
		// It may be beyond repair, so the order can wait no longer. The version may have added the file there.
		f.unread = true
		f.versions = slices.Compact(append(f.versions, version))
		return nil
	case err != nil:
		return err
	}
	for _, link := range node.Links {
		if err := f.follow(ctx, manifest.Ref{ID: link.ID, Node: node.Height > 0}, dir, version); err != nil {
			return err
		}
	}
	for _, entry := range node.Entries {
		child, _ := entry.Ref()
		if entry.Kind == manifest.File && entry.Sum == f.file {
			f.note(child, version)
			f.path = dir + entry.Name
			continue
		}
		below := dir
		if entry.Kind == manifest.Dir {
			below += entry.Name + "/"
		}
		if err := f.follow(ctx, child, below, version); err != nil {
			return err
		}
	}
	return nil
}

// load reads a node, and gives the other origin nodes a moment to replace one that is damaged.
func (f *fileFinder) load(ctx context.Context, id object.ID) (*manifest.Node, error) {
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

func (f *fileFinder) note(entry manifest.Ref, version uint64) {
	if !slices.Contains(f.objects, entry.ID) {
		f.objects = append(f.objects, entry.ID)
	}
	if !slices.Contains(f.stamps, entry.Stamp) {
		f.stamps = append(f.stamps, entry.Stamp)
		f.versions = slices.Compact(append(f.versions, version))
	}
}

// order draws up the order. It lists the head too, so that it covers all the patches so far.
func (f *fileFinder) order(reason string, head uint64) trust.Order {
	order := trust.Order{File: f.file, Reason: reason, Versions: slices.Compact(slices.Concat(f.versions, []uint64{head}))}
	if !f.embedded {
		order.Objects = f.objects
	}
	return order
}
