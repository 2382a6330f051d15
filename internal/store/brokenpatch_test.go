package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/trust"
)

// brokenOffPatchOutlastsOrder uploads all but the last of a patch's objects, and takes its file down.
func brokenOffPatchOutlastsOrder(t *testing.T, topDown bool) bool {
	s, file := open(t, onePack()), noise(7, 600_000)
	defer kill(s)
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
	return slices.ContainsFunc(objects, func(o object.Object) bool { return o.Size > 4096 && packsHold(t, s, o.Plain[:64]) })
}

func TestAPatchThatBrokeOffIsErased(t *testing.T) {
	t.Parallel()
	if brokenOffPatchOutlastsOrder(t, true) {
		t.Fatal("a pack still holds withdrawn bytes")
	}
}

// Release 0.4.0 sends a patch's folder last.
func TestKnownAPatchThatBrokeOffBeforeItsFolderIsErased(t *testing.T) {
	t.Parallel()
	var fault error
	if brokenOffPatchOutlastsOrder(t, false) {
		fault = errors.New("a pack holds a piece of the file")
	}
	testbug.Known(t, "new-broken-off-patch-survives-takedown", fault)
}
