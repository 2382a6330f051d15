package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// banned is a large file, a small one, and a third that shares the large one's start.
type banned struct {
	large, small, sibling []byte
	tree                  *tree
	orders                []trust.Order
}

func newBanned(t *testing.T) banned {
	b := banned{large: noise(1, 2<<20), small: noise(2, 3000)}
	b.sibling = slices.Concat(b.large[:1<<20], noise(3, 1000))
	b.tree = build(t, files{"large": b.large, "a/copy": b.large, "small": b.small, "sibling": b.sibling})
	for _, content := range [][]byte{b.large, b.small} {
		file, err := manifest.StreamFile(bytes.NewReader(content), manifest.Discard)
		check(t, err)
		ref, _ := file.Ref()
		b.orders = append(b.orders, trust.Order{File: file.Sum, Stamp: 1, Objects: []object.ID{ref.ID}})
	}
	return b
}

func packsHold(t fataler, s *Store, data []byte) bool {
	names, err := s.packDir.FS.List(s.packDir.Path)
	check(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		pack, err := s.packDir.ReadFile(name)
		check(t, err)
		return bytes.Contains(pack, data)
	})
}

func (b banned) wantErased(t *testing.T, s *Store) {
	t.Helper()
	check(t, s.Erase(ctx))
	if packsHold(t, s, b.large[len(b.large)-64:]) || packsHold(t, s, b.small) {
		t.Fatal("a pack still holds withdrawn bytes")
	}
	_, err := manifest.BuildFile(bytes.NewReader(b.sibling), func(o object.Object) error {
		_, err := s.Get(ctx, o.ID)
		return err
	})
	check(t, err)
	check(t, s.Verify(ctx, func(p Problem) { t.Error(p) }))
	if stats := s.Stats(); stats.Damaged > 0 || len(s.Incomplete()) > 0 {
		t.Fatalf("the store wants the bytes back: %+v", stats)
	}
	audit(t, s)
}

func TestWithdrawnBytesLeaveThePacksAndSharedOnesStay(t *testing.T) {
	b := newBanned(t)
	for name, between := range map[string]func(*Store, setup) *Store{
		"at once": func(s *Store, _ setup) *Store { return s },
		"after a crash": func(s *Store, o setup) *Store {
			kill(s)
			return open(t, o)
		},
		"after the index is lost": func(s *Store, o setup) *Store {
			check(t, s.index.Forget())
			kill(s)
			return open(t, o)
		},
		"after they arrive again": func(s *Store, _ setup) *Store {
			check(t, s.Erase(ctx))
			check(t, putAll(s, b.tree))
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := roomy(vfs.NewMem())
			s := open(t, options)
			check(t, s.Lease("a transfer that lasts for days"))
			publish(t, s, 1, b.tree)
			check(t, s.checkpoint())
			check(t, s.Withdraw(b.orders))
			s = between(s, options)
			defer s.Close()
			b.wantErased(t, s)

			check(t, s.Release("a transfer that lasts for days"))
			check(t, s.Expire(1))
			check(t, s.Collect(ctx))
			wantOnly(t, s)
		})
	}
}

func TestAnOrderThatComesAfterItsLiftSparesWhatWasPublishedSince(t *testing.T) {
	b := newBanned(t)
	s := open(t, roomy(vfs.NewMem()))
	defer s.Close()
	publish(t, s, 1, b.tree)

	small, err := manifest.BuildFile(bytes.NewReader(b.small), s.Put)
	check(t, err)
	again, err := manifest.Tree{Nodes: s.Nodes(), Root: b.tree.id}.Apply(ctx,
		sequence([]manifest.Change{{Path: "again", New: small}}), manifest.ApplyOptions{Stamp: 2, Put: s.Put})
	check(t, err)
	check(t, s.Commit(rootOf(t, 2, again.Root.Tree)))

	for i := range b.orders {
		b.orders[i].Lifted = true
	}
	check(t, s.Withdraw(b.orders))
	check(t, s.Erase(ctx))
	if !packsHold(t, s, b.small) || packsHold(t, s, b.large[len(b.large)-64:]) {
		t.Fatal("only the file that was published again should be left")
	}
	check(t, s.Verify(ctx, func(p Problem) { t.Error(p) }))
	audit(t, s)
}

func TestAVersionStaysWholeUntilARestoredFileHasArrived(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	tr, order := build(t, files{"file": file}), orderAgainst(t, file)
	s := open(t, roomy(vfs.NewMem()))
	defer kill(s)
	publish(t, s, 1, tr)
	check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
	order.Lifted = true
	restored := []trust.Order{order.AsRestored()}
	check(t, s.Withdraw(restored))
	if s.Restore(order.File) == nil {
		t.Error("it was restored without its bytes")
	}
	wantSound(t, s)
	check(t, errors.Join(putAll(s, tr), s.Restore(order.File), s.Withdraw(restored), s.Erase(ctx), s.Collect(ctx)))
	wantReadable(t, s, tr)
	wantSound(t, s)
	order.Lifted = false
	check(t, errors.Join(s.Withdraw(append(restored, order)), s.Erase(ctx)))
	wantComplied(t, s, file)
}
