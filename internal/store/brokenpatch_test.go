package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// breakOffPatch uploads all but the last of a patch's objects, and takes its file down. left returns
// the pieces that are still in a pack.
func breakOffPatch(t *testing.T, topDown bool) (s *Store, left func() []object.Object) {
	options, file := onePack(), noise(7, 600_000)
	options.TakesUploads = true
	s = open(t, options)
	t.Cleanup(func() { kill(s) })
	publish(t, s, 1, build(t, files{"file": file}))
	patch := slices.Clone(file)
	for i := 0; i < len(patch); i += 4096 {
		patch[i]++ // so that it shares no chunk with the file
	}
	objects := slices.Clone(build(t, files{"patch": patch}).objects)
	if topDown {
		slices.Reverse(objects)
	}
	objects = objects[:len(objects)-1]
	check(t, s.Lease("upload"))
	for _, o := range objects {
		check(t, s.Put(o))
	}
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	wantSound(t, s)
	return s, func() []object.Object {
		return slices.DeleteFunc(slices.Clone(objects), func(o object.Object) bool { return o.Size <= 4096 || !packsHold(t, s, o.Plain[:64]) })
	}
}

func TestAPatchThatBrokeOffIsErased(t *testing.T) {
	t.Parallel()
	if s, left := breakOffPatch(t, true); len(left()) > 0 || !s.Complied() {
		t.Fatalf("%d pieces are left, and complied is %v", len(left()), s.Complied())
	}
}

// Nothing ties such pieces to the order.
func TestAPatchThatBrokeOffBeforeItsFolderIsPendingUntilItIsErased(t *testing.T) {
	t.Parallel()
	s, left := breakOffPatch(t, false)
	if len(left()) == 0 {
		t.Fatal("an upload has lost its objects to the order")
	}
	wantPending(t, s, left()...)
	check(t, errors.Join(s.Release("upload"), s.Collect(ctx)))
	if len(left()) > 0 || !s.Complied() {
		t.Fatalf("%d pieces are left, and complied is %v", len(left()), s.Complied())
	}
}
