package origin

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// uses finds where the retained versions have a file. It reads each of their
// nodes once, and remembers about 60 bytes of each: 50 MB for 2M files.
type uses struct {
	store *store.Store
	file  manifest.Entry

	visited  map[object.ID]struct{}
	objects  []object.ID // that its entries point to
	stamps   []int64     // of those entries
	versions []uint64    // in which each stamp was first met
	// embedded says that something else needs the whole file's object, as one of
	// its chunks or nodes. Then all of the file is shared, and nothing can be erased.
	embedded bool
}

func newUses(s *store.Store, file manifest.Entry) *uses {
	ref, _ := file.Ref()
	return &uses{store: s, file: file, visited: map[object.ID]struct{}{}, objects: []object.ID{ref.ID}}
}

// search looks through what it has not yet seen of the versions, and returns the last one's number.
func (u *uses) search(ctx context.Context, roots []trust.SignedRoot) (last uint64, err error) {
	for _, root := range roots {
		last = root.Version
		_, release, err := u.store.Acquire(root.Version)
		if errors.Is(err, fail.ErrExpired) {
			continue
		}
		if err != nil {
			return 0, awaitRepair(err)
		}
		err = u.follow(ctx, manifest.Ref{ID: root.Tree, Node: !root.Tree.IsZero()}, root.Version)
		release()
		if err != nil {
			return 0, err
		}
	}
	return last, nil
}

// follow looks at a reference that is not one of the file's entries, and beneath it.
func (u *uses) follow(ctx context.Context, ref manifest.Ref, version uint64) error {
	if slices.Contains(u.objects, ref.ID) {
		u.embedded = true
	}
	if _, seen := u.visited[ref.ID]; seen || !ref.Node {
		return ctx.Err()
	}
	u.visited[ref.ID] = struct{}{}
	node, err := mending{u.store.NodesLessWithdrawn()}.Load(ctx, ref.ID)
	if err != nil {
		return err
	}
	for _, link := range node.Links {
		if err := u.follow(ctx, manifest.Ref{ID: link.ID, Node: node.Height > 0}, version); err != nil {
			return err
		}
	}
	for _, entry := range node.Entries {
		child, _ := entry.Ref()
		if entry.Kind == manifest.File && entry.Sum == u.file.Sum {
			u.note(child, version)
		} else if err := u.follow(ctx, child, version); err != nil {
			return err
		}
	}
	return nil
}

func (u *uses) note(entry manifest.Ref, version uint64) {
	if !slices.Contains(u.objects, entry.ID) {
		u.objects = append(u.objects, entry.ID)
	}
	if !slices.Contains(u.stamps, entry.Stamp) {
		u.stamps = append(u.stamps, entry.Stamp)
		u.versions = slices.Compact(append(u.versions, version))
	}
}

func (u *uses) order(reason string) trust.Order {
	order := trust.Order{File: u.file.Sum, Reason: reason}
	if !u.embedded {
		order.Objects = u.objects
		order.Versions = u.versions
	}
	return order
}
